package io.slicewatch.cluster.feed;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.feed.FeedMessage.Share;
import io.slicewatch.cluster.feed.FeedMessage.Subscribing;
import io.slicewatch.cluster.feed.FeedMessage.Subscription;
import io.slicewatch.cluster.feed.Subscriber.Routed;
import io.slicewatch.cluster.feed.Subscriber.Span;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.engine.PositionRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The copies that subscribe to one feed. */
final class Subscribers {
  /** Windows are for one copy. This keeps a node's many copies from flooding its link together. */
  private static final long CATCH_UP_BYTES_PER_NODE = 24 << 20;

  /** A few seconds of a busy lane: what a failover or a pause leaves a subscriber short of. */
  private static final int NEAR_ENTRIES = 128;

  private static final Comparator<Span> OLDEST_FIRST =
      Comparator.comparing(Span::from).thenComparing(Span::to);

  private final Map<Long, Subscriber> byCopy = new LinkedHashMap<>();

  /** The copies that the backup feeds. Here they count only towards {@link #takenNs}. */
  private final Map<Long, Subscriber> fedElsewhere = new LinkedHashMap<>();

  /** Opens, renews or restarts each of a node's subscriptions. */
  void update(Address from, Subscribing node, long nowNs) {
    node.subscriptions().forEach(each -> fedElsewhere.remove(each.copy()));
    renew(byCopy, from, node, nowNs);
  }

  void updateFedElsewhere(Address from, Subscribing node, long nowNs) {
    node.subscriptions().forEach(each -> byCopy.remove(each.copy()));
    renew(fedElsewhere, from, node, nowNs);
  }

  boolean areFedElsewhere() {
    return !fedElsewhere.isEmpty();
  }

  private static void renew(
      Map<Long, Subscriber> byCopy, Address from, Subscribing node, long nowNs) {
    for (Subscription subscription : node.subscriptions()) {
      Subscriber subscriber = byCopy.get(subscription.copy());
      if (subscriber == null || subscriber.session != subscription.session()) {
        subscriber = new Subscriber(from, subscription, node.next(subscription), nowNs);
        byCopy.put(subscriber.copy, subscriber);
      }
      subscriber.heard(subscription, node.acked(subscription), nowNs);
    }
  }

  void dropSilentSince(long timeNs) {
    fedElsewhere.values().removeIf(subscriber -> subscriber.heardNs - timeNs < 0);
    byCopy.values().removeIf(subscriber -> subscriber.heardNs - timeNs < 0);
  }

  Collection<Subscriber> all() {
    return byCopy.values();
  }

  /** Whether a subscriber needs an entry in [fromOffset, toOffset) routed next. */
  boolean anyBetween(long fromOffset, long toOffset) {
    for (Subscriber each : all()) {
      if (each.nextOffset() >= fromOffset && each.nextOffset() < toOffset) {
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
   * The subscribers that lack entries and have room for more, by their next offset.
   *
   * @param trimOffset earlier entries may still be on disk, but the lane has forgotten sources that
   *     they name. A copy that needs one learns from the map that it is too old
   * @param queueBytes bounds all the queues together. Half is for whoever needs it, and the other
   *     half is shared equally, so that one slow copy takes no other's room
   */
  NavigableMap<Long, List<Subscriber>> waiting(
      int change, long trimOffset, long endOffset, long queueBytes, long nowNs) {
    long queued = 0;
    for (Subscriber each : all()) {
      queued += each.queuedBytes();
    }
    long roomBytes =
        queued < queueBytes / 2 ? queueBytes : queueBytes / 2 / Math.max(1, byCopy.size());
    TreeMap<Long, List<Subscriber>> waiting = new TreeMap<>();
    for (Subscriber each : all()) {
      if (each.nextOffset() >= trimOffset
          && each.nextOffset() < endOffset
          && each.change <= change
          && each.queuedBytes() <= roomBytes
          && nowNs - each.retryNs >= 0) {
        waiting.computeIfAbsent(each.nextOffset(), _ -> new ArrayList<>()).add(each);
      }
    }
    return waiting;
  }

  /**
   * Takes what the windows allow from the queues of some subscribers: for each node, the shares of
   * each span, oldest first.
   */
  static Map<Address, Map<Span, List<Share>>> send(
      Collection<Subscriber> subscribers, long endOffset, long nowNs) {
    Map<Address, Long> inFlight = new HashMap<>();
    subscribers.forEach(each -> inFlight.merge(each.address, each.unackedBytes(), Long::sum));
    List<Subscriber> ready = new ArrayList<>(subscribers);
    ready.removeIf(each -> !each.canSend());
    ready.sort(Comparator.comparingLong(Subscriber::unsentOffset));
    Map<Address, Map<Span, List<Share>>> byNode = new LinkedHashMap<>();
    for (Subscriber each : ready) {
      while (each.canSend()
          && (each.unsentOffset() >= endOffset - NEAR_ENTRIES
              || each.unackedBytes() == 0
              || inFlight.getOrDefault(each.address, 0L) < CATCH_UP_BYTES_PER_NODE)) {
        Routed next = each.send(nowNs);
        inFlight.merge(each.address, (long) next.bytes(), Long::sum);
        byNode
            .computeIfAbsent(each.address, _ -> new TreeMap<>(OLDEST_FIRST))
            .computeIfAbsent(next.span(), _ -> new ArrayList<>())
            .add(next.share());
      }
    }
    return byNode;
  }

  /** The subscribers of some subscriptions. */
  List<Subscriber> of(List<Subscription> subscriptions) {
    return subscriptions.stream().map(each -> requireNonNull(byCopy.get(each.copy()))).toList();
  }

  /** Whether alerts wait for a subscriber at an offset. */
  boolean leadsAt(long offset) {
    return all().stream().anyMatch(each -> each.nextOffset() == offset && leads(each));
  }

  /** A new copy of part of a range does not lead while the copy that it replaces is ahead. */
  private boolean leads(Subscriber one) {
    return all().stream()
        .noneMatch(
            other -> other.unsentOffset() > one.nextOffset() && other.range.contains(one.range));
  }

  /**
   * Picks the offset to read next for groups that are behind. Alerts wait only for the copy of each
   * range that is furthest ahead, so those come first, and before the others those that are nearly
   * there. Otherwise it is the lowest, which takes the other groups along as it passes.
   */
  long mostUrgent(NavigableMap<Long, List<Subscriber>> groups, long liveOffset) {
    for (long fromOffset : new long[] {liveOffset - NEAR_ENTRIES, 0}) {
      for (Map.Entry<Long, List<Subscriber>> group : groups.entrySet()) {
        if (group.getKey() >= fromOffset && group.getValue().stream().anyMatch(this::leads)) {
          return group.getKey();
        }
      }
    }
    return groups.firstKey();
  }

  /** The furthest of some groups that has a copy of the range which is most behind, if any has. */
  @Nullable Long ofSlowestRange(NavigableMap<Long, List<Subscriber>> groups) {
    PositionRange slowest =
        all().stream()
            .sorted(Comparator.comparingLong(Subscriber::unsentOffset))
            .filter(this::leads)
            .findFirst()
            .orElseThrow()
            .range;
    return groups.descendingMap().entrySet().stream()
        .filter(group -> group.getValue().stream().anyMatch(each -> each.range.overlaps(slowest)))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  /**
   * The least, over all positions, of what the best copy of that position has taken; or {@code
   * Long.MIN_VALUE} if a position has no subscriber.
   */
  long takenNs() {
    List<Subscriber> byFirst = new ArrayList<>(all());
    byFirst.addAll(fedElsewhere.values());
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
