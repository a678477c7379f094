package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.control.balance.Loads.RangeLoad;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.engine.PositionRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Rations the steps that only even the nodes out. After the load or the members change, the cluster
 * may take as many as it needs. Once it has settled, it may take one every five minutes, so noise
 * in the measurements cannot keep it moving.
 */
final class MoveRateLimit {
  /** After a change, the measurements need this long to show it. */
  private static final int SECONDS_TO_WAIT = 8;

  private static final int SECONDS_TO_ADAPT = 90;

  /** Adapting goes on for this long after each of its steps has ended. */
  private static final int SECONDS_BETWEEN_STEPS = 10;

  private static final int SECONDS_BETWEEN_STEADY_STEPS = 305;

  /** The load has changed when this share of it is new, gone or in other ranges. */
  private static final double CHANGED_SHARE = 0.3;

  /** Any change counts for little beside these. */
  private static final Weight LITTLE = new Weight(0.3, 500e6, 0);

  private final Map<PositionRange, Weight> settledOn = new HashMap<>();
  private List<Member> lastMembers = List.of();
  private List<Long> lastEpochs = List.of();
  private long second;
  private long waitsUntil;
  private long adaptsUntil;
  private long lastStep;
  private int calmSeconds;

  /** Notes that the load or the nodes are no longer those that were measured. */
  void changed() {
    settledOn.clear();
    waitsUntil = second + SECONDS_TO_WAIT;
    adapt();
  }

  /** Lifts the ration for a while. */
  void adapt() {
    adaptsUntil = second + SECONDS_TO_ADAPT;
  }

  /** Moves on by a second. {@code inUse} says whether any source is connected. */
  void advance(ClusterMap map, Map<PositionRange, RangeLoad> ranges, boolean inUse) {
    second++;
    List<Long> epochs = map.logs().stream().map(log -> log.open().epoch()).toList();
    boolean logMoved = epochs.size() == lastEpochs.size() && !epochs.equals(lastEpochs) && inUse;
    boolean sameMembers = map.members().equals(lastMembers);
    if (!sameMembers || epochs.size() != lastEpochs.size() || hasChanged(ranges)) {
      changed();
    }
    if (logMoved) {
      // A node that logs have left may be dead and not yet known to be, and would look idle.
      waitsUntil = second + SECONDS_TO_WAIT;
    }
    if (logMoved || map.shards().stream().anyMatch(copy -> !copy.live())) {
      lastStep = second;
      adaptsUntil += second < adaptsUntil && adaptsUntil < second + SECONDS_BETWEEN_STEPS ? 1 : 0;
    }
    calmSeconds = sameMembers && epochs.equals(lastEpochs) && inUse ? calmSeconds + 1 : 0;
    lastEpochs = epochs;
    lastMembers = map.members();
  }

  private boolean hasChanged(Map<PositionRange, RangeLoad> ranges) {
    settledOn.keySet().retainAll(ranges.keySet());
    Weight total = LITTLE;
    Weight difference = Weight.NOTHING;
    for (Map.Entry<PositionRange, RangeLoad> range : ranges.entrySet()) {
      if (range.getValue().known()) {
        Weight now = Weight.of(range.getValue());
        Weight before = settledOn.computeIfAbsent(range.getKey(), _ -> now);
        total = total.plus(before);
        difference =
            difference.plus(
                new Weight(
                    Math.abs(now.cores() - before.cores()),
                    Math.abs(now.bytes() - before.bytes()),
                    0));
      }
    }
    return difference.cores() > CHANGED_SHARE * total.cores()
        || difference.bytes() > CHANGED_SHARE * total.bytes();
  }

  Loads.Allowance allowance() {
    if (second < waitsUntil) {
      return Loads.Allowance.NONE;
    }
    if (second < adaptsUntil) {
      return Loads.Allowance.ANY;
    }
    return second - lastStep >= SECONDS_BETWEEN_STEADY_STEPS
        ? Loads.Allowance.ONE
        : Loads.Allowance.SPENT;
  }

  int calmSeconds() {
    return calmSeconds;
  }
}
