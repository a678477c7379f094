package io.slicewatch.cluster.feed;

import io.slicewatch.cluster.feed.FeedMessage.Subscription;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.engine.PositionRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;

/** The copies that subscribe to one feed. */
final class Subscribers {
  /** Windows are for one copy. This keeps a node's many copies from flooding its link together. */
  private static final long CATCH_UP_BYTES_PER_NODE = 24 << 20;

  /** A few seconds of a busy lane: what a failover or a pause leaves a subscriber short of. */
  private static final int NEAR_ENTRIES = 128;

  private final Map<Long, Subscriber> byCopy = new LinkedHashMap<>();

  /** Opens, renews or restarts each of a node's subscriptions. */
  void update(Address from, List<Subscription> subscriptions, long nowNs) {
    for (Subscription subscription : subscriptions) {
      Subscriber subscriber = byCopy.get(subscription.copy());
      if (subscriber == null || subscriber.session != subscription.session()) {
        subscriber = new Subscriber(from, subscription, nowNs);
        byCopy.put(subscriber.copy, subscriber);
      }
      subscriber.heard(subscription, nowNs);
    }
  }

  void dropSilentSince(long timeNs) {
    byCopy.values().removeIf(subscriber -> subscriber.heardNs - timeNs < 0);
  }

  Collection<Subscriber> all() {
    return byCopy.values();
  }

  long nextOffset(long copy) {
    Subscriber subscriber = byCopy.get(copy);
    return subscriber == null ? Long.MAX_VALUE : subscriber.nextOffset;
  }

  /** Whether a subscriber with room in its window needs an entry in [fromOffset, toOffset) next. */
  boolean anyBetween(long fromOffset, long toOffset) {
    for (Subscriber each : all()) {
      if (each.nextOffset >= fromOffset && each.nextOffset < toOffset && each.hasRoom()) {
        return true;
      }
    }
    return false;
  }

  List<PositionRange> ranges(int change) {
    return all().stream()
        .filter(each -> each.change == change)
        .map(each -> each.range)
        .distinct()
        .toList();
  }

  /**
   * The subscribers that lack entries and can take more, by their next offset.
   *
   * @param liveOffset those near this are keeping up, and are never held back for a link's sake
   */
  NavigableMap<Long, List<Subscriber>> waiting(
      int change, long liveOffset, long endOffset, long nowNs) {
    Map<Integer, Long> catchUpBytes = new HashMap<>();
    Set<Integer> flooded = new HashSet<>();
    for (Subscriber each : all()) {
      if (each.nextOffset < liveOffset
          && each.hasRoom()
          && catchUpBytes.merge(each.address.node(), each.unackedBytes(), Long::sum)
              > CATCH_UP_BYTES_PER_NODE) {
        flooded.add(each.address.node());
      }
    }
    TreeMap<Long, List<Subscriber>> waiting = new TreeMap<>();
    for (Subscriber each : all()) {
      if (each.nextOffset < endOffset
          && each.change <= change
          && each.hasRoom()
          && nowNs - each.retryNs >= 0
          && (each.nextOffset >= liveOffset - NEAR_ENTRIES
              || !flooded.contains(each.address.node()))) {
        waiting.computeIfAbsent(each.nextOffset, _ -> new ArrayList<>()).add(each);
      }
    }
    return waiting;
  }

  /**
   * Picks the offset to read next for groups that are behind. Alerts wait only for the copy of each
   * range that is furthest ahead, so those come first, and before the others those that are nearly
   * there. Otherwise it is the lowest, which takes the other groups along as it passes.
   */
  long mostUrgent(NavigableMap<Long, List<Subscriber>> groups, long liveOffset) {
    Map<PositionRange, Long> furthest = new HashMap<>();
    all().forEach(each -> furthest.merge(each.range, each.nextOffset, Math::max));
    for (long fromOffset : new long[] {liveOffset - NEAR_ENTRIES, 0}) {
      for (Map.Entry<Long, List<Subscriber>> group : groups.entrySet()) {
        if (group.getKey() >= fromOffset
            && group.getValue().stream()
                .anyMatch(each -> group.getKey().equals(furthest.get(each.range)))) {
          return group.getKey();
        }
      }
    }
    return groups.firstKey();
  }

  /**
   * The least, over all positions, of what the best copy of that position has taken; or {@code
   * Long.MIN_VALUE} if a position has no subscriber.
   */
  long takenNs() {
    List<Subscriber> byFirst = new ArrayList<>(all());
    byFirst.sort(Comparator.comparing(each -> each.range));
    PriorityQueue<Subscriber> over =
        new PriorityQueue<>(Comparator.comparingLong((Subscriber each) -> each.takenNs).reversed());
    long leastNs = Long.MAX_VALUE;
    int next = 0;
    // The best copy can get worse only where its range ends, so the sweep jumps from end to end.
    for (long position = 0; ; ) {
      while (next < byFirst.size()
          && Long.compareUnsigned(byFirst.get(next).range.first(), position) <= 0) {
        over.add(byFirst.get(next++));
      }
      while (!over.isEmpty() && !over.element().range.contains(position)) {
        over.remove();
      }
      if (over.isEmpty()) {
        return Long.MIN_VALUE;
      }
      leastNs = Math.min(leastNs, over.element().takenNs);
      position = over.element().range.last() + 1;
      if (position == 0) {
        return leastNs;
      }
    }
  }
}
