package io.slicewatch.cluster.entries;

import io.slicewatch.engine.gaps.Rehearsal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far a lane's log is complete: no later entry holds an event, or a notice about a type, whose
 * place in time is at or before that type's frontier. No type's frontier ever goes back. The events
 * of sources that the lane was waiting for are later even at the early end of their error bounds.
 * The one exception is a late drop that {@code RuleFrontiers} places.
 *
 * @param commonNs the frontier of most types; all but the overdue sources have promised this much
 * @param lagging the types that an overdue source holds back, with their earlier frontiers, and
 *     {@link Rehearsal#POSTED_TYPES} if any of them is posted without times
 * @param change the number of the newest change whose marker is in the log
 * @param markNs that marker's time. Until a shard knows that change to be in force, it goes no
 *     further than this; and if it does not know the change before, it ignores this frontier
 */
public record LaneFrontier(long commonNs, Map<String, Long> lagging, int change, long markNs) {
  public long ofType(String eventType) {
    return lagging.getOrDefault(eventType, commonNs);
  }

  /** Keeps types from passing their limits, though none goes back from where it was before. */
  public LaneFrontier holding(Map<String, Long> limitNsByType, LaneFrontier before) {
    if (limitNsByType.isEmpty()) {
      return this;
    }
    Map<String, Long> held = new TreeMap<>(lagging);
    limitNsByType.forEach((type, limitNs) -> {
      long heldNs = Math.max(limitNs, before.ofType(type));
      if (heldNs < ofType(type)) {
        held.put(type, heldNs);
      }
    });
    return new LaneFrontier(commonNs, held, change, markNs);
  }

  /** Tells scouts how far back a post of these types may yet prove to have happened. */
  public LaneFrontier withPosted(Collection<String> postedTypes) {
    long postedNs = ofAll(postedTypes);
    if (postedNs >= commonNs) {
      return this;
    }
    Map<String, Long> told = new TreeMap<>(lagging);
    told.put(Rehearsal.POSTED_TYPES, postedNs);
    return new LaneFrontier(commonNs, told, change, markNs);
  }

  /** How far both this lane's log and another's are complete. */
  public LaneFrontier and(LaneFrontier other) {
    long bothNs = Math.min(commonNs, other.commonNs);
    Map<String, Long> behind = new TreeMap<>(lagging);
    other.lagging.forEach((type, timeNs) -> behind.merge(type, timeNs, Math::min));
    behind.values().removeIf(timeNs -> timeNs >= bothNs);
    return new LaneFrontier(bothNs, behind, 0, 0);
  }

  public long leastNs() {
    return lagging.values().stream().reduce(commonNs, Math::min);
  }

  /** The earliest frontier of any of these types. */
  public long ofAll(Collection<String> eventTypes) {
    return eventTypes.stream().mapToLong(this::ofType).min().orElse(commonNs);
  }

  /** The latest frontier of any of these types. */
  public long ofAny(List<String> eventTypes) {
    if (lagging.isEmpty() || eventTypes.isEmpty()) {
      return commonNs;
    }
    long latestNs = Long.MIN_VALUE;
    for (String type : eventTypes) {
      latestNs = Math.max(latestNs, ofType(type));
    }
    return latestNs;
  }
}
