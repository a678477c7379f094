package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.shard.ShardMessage.Standing;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Works out whether a copy leads the other copies of its positions, so that alerts wait for it. It
 * goes by what those copies report, since the map calls a dead node up for many seconds. Being
 * wrong here costs time, and never a verdict.
 */
final class Lead {
  /** What another copy said counts for this long after it last got further. */
  private static final long HEEDED_NS = TimeUnit.MILLISECONDS.toNanos(900);

  /** A copy that is asked answers between two turns, and a backlog's turns are long. */
  private static final long ANSWERS_NS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** Copies that are closer than this are level. What is heard is always a little old. */
  private static final long LEVEL_NS = TimeUnit.MILLISECONDS.toNanos(700);

  /**
   * A backlog comes in blocks, and the twin that gets one first is then far ahead. Within this the
   * choice of {@link FirstCopies} stands while both get on, or the leaders would fall on the nodes
   * at random.
   */
  private static final long LEVEL_IN_BACKLOG_NS = TimeUnit.SECONDS.toNanos(5);

  /** A copy that trails by more is spare no longer, since a failover would wait for all of that. */
  static final long MOST_TRAIL_NS = TimeUnit.MINUTES.toNanos(3);

  private static final long FORGOTTEN_NS = TimeUnit.MINUTES.toNanos(1);

  /**
   * What the map says of another copy.
   *
   * @param covers whether it has all of this one's positions
   * @param winsTies whether it leads while the two are level
   */
  record Relation(boolean covers, boolean live, boolean winsTies) {}

  private record Other(
      long copy, long reachedNs, long advancedNs, long heardNs, Relation relation) {}

  private final Map<Long, Other> others = new TreeMap<>();
  private boolean everAsked;
  private long askedNs;

  /** Picks one of two copies, as if at random. */
  static boolean winsTies(long copy, long other) {
    return copy * 0x9E37_79B9_7F4A_7C15L < other * 0x9E37_79B9_7F4A_7C15L;
  }

  void hear(long copy, Standing standing, Relation relation, long nowNs) {
    Other before = others.get(copy);
    boolean advanced = before == null || standing.reachedNs() > before.reachedNs;
    long advancedNs = before == null || advanced ? nowNs : before.advancedNs;
    others.put(copy, new Other(copy, standing.reachedNs(), advancedNs, nowNs, relation));
    others.values().removeIf(other -> nowNs - other.heardNs > FORGOTTEN_NS);
    if (standing.asks()) {
      everAsked = true;
      askedNs = nowNs;
    }
  }

  /** Whether another copy wants to hear how far this one is. */
  boolean isAsked(long nowNs) {
    return everAsked && nowNs - askedNs < 2 * HEEDED_NS;
  }

  /** Whether alerts wait for this copy, which has reached an event time. */
  boolean leads(long reachedNs, long nowNs) {
    return leaderNs(reachedNs, nowNs).isEmpty();
  }

  /** Whether it may leave its CPU to others, however late the copy that leads is. */
  boolean isSpare(long reachedNs, long nowNs) {
    return leaderNs(reachedNs, nowNs).stream().anyMatch(ns -> ns - reachedNs < MOST_TRAIL_NS);
  }

  /** How far the copy that leads this one has got. */
  OptionalLong leaderNs(long reachedNs, long nowNs) {
    return furthestNs(advancing(nowNs).stream(), reachedNs, _ -> LEVEL_NS);
  }

  /** Which copy that is. */
  OptionalLong leader(long reachedNs, long nowNs) {
    OptionalLong leaderNs = leaderNs(reachedNs, nowNs);
    return advancing(nowNs).stream()
        .filter(other -> other.relation.covers && leaderNs.equals(OptionalLong.of(other.reachedNs)))
        .mapToLong(Other::copy)
        .findFirst();
  }

  /**
   * As {@link #leaderNs}, for a live twin that answers, even if it is waiting for input, unless
   * this copy trails it too far to be spare.
   */
  OptionalLong liveLeaderNs(long reachedNs, long nowNs) {
    return furthestNs(
        others.values().stream()
            .filter(other -> other.relation.live && nowNs - other.heardNs < ANSWERS_NS)
            .filter(other -> other.reachedNs - reachedNs < MOST_TRAIL_NS),
        reachedNs,
        other -> nowNs - other.advancedNs < ANSWERS_NS ? LEVEL_IN_BACKLOG_NS : LEVEL_NS);
  }

  /** Whether a live twin was, when it was last heard, so far behind that it may want a state. */
  boolean hasLeftBehind(long twin, long reachedNs) {
    Other other = others.get(twin);
    return other != null
        && other.relation.live
        && reachedNs - other.reachedNs >= CopyingCost.LONG_TRAIL_NS;
  }

  /** How far the furthest live twin was when it was last heard. */
  long furthestLiveNs() {
    return others.values().stream()
        .filter(other -> other.relation.covers && other.relation.live)
        .mapToLong(Other::reachedNs)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  private static OptionalLong furthestNs(
      Stream<Other> some, long reachedNs, ToLongFunction<Other> levelNs) {
    return some.filter(other -> other.relation.covers)
        .filter(other ->
            other.reachedNs - reachedNs
                > (other.relation.winsTies ? -1 : 1) * levelNs.applyAsLong(other))
        .mapToLong(Other::reachedNs)
        .max();
  }

  /** Whether a live copy of its positions is getting on, and no copy is clearly ahead of it. */
  boolean isLevel(long reachedNs, long nowNs) {
    List<Other> advancing = advancing(nowNs);
    return advancing.stream().anyMatch(other -> other.relation.covers && other.relation.live)
        && advancing.stream().allMatch(other -> other.reachedNs - reachedNs <= LEVEL_NS);
  }

  private List<Other> advancing(long nowNs) {
    return others.values().stream().filter(other -> nowNs - other.advancedNs < HEEDED_NS).toList();
  }
}
