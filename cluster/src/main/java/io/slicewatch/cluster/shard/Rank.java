package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.shard.ShardMessage.Standing;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Works out whether a copy is ahead of the other copies of its positions, so that alerts wait for
 * it, or can leave its CPU to others. It goes by what those copies report, since the map calls a
 * dead node up for many seconds. Being wrong here costs time, and never a verdict.
 */
final class Rank {
  /** What another copy said counts for this long after it last got further. */
  private static final long HEEDED_NS = TimeUnit.MILLISECONDS.toNanos(900);

  /** Copies that are closer than this are level. What is heard is always a little old. */
  private static final long LEVEL_NS = TimeUnit.MILLISECONDS.toNanos(700);

  /** A copy's lag is the time that a failover would take, and holds log on disk. */
  private static final long MOST_LAG_NS = TimeUnit.SECONDS.toNanos(60);

  /** With the leading copy this far behind, lanes push back and alerts are late in any case. */
  private static final long PROMPT_NS = TimeUnit.SECONDS.toNanos(5);

  enum Role {
    /** Alerts wait for this copy. */
    LEADS,
    /** Another copy raises its alerts promptly, so it can leave its CPU to others. */
    GIVES_WAY,
    /** Another copy is ahead, but this one must not fall further behind it. */
    FOLLOWS
  }

  /**
   * What the map says of another copy.
   *
   * @param covers whether it has all of this one's positions
   * @param winsTies whether it leads while the two are level
   */
  record Relation(boolean covers, boolean live, boolean winsTies) {}

  private record Other(long reachedNs, long advancedNs, Relation relation) {}

  private final Map<Long, Other> others = new TreeMap<>();
  private boolean everAsked;
  private long askedNs;

  /** Picks one of two copies, so that each node leads about half of its ranges. */
  static boolean winsTies(long copy, long other) {
    return copy * 0x9E37_79B9_7F4A_7C15L < other * 0x9E37_79B9_7F4A_7C15L;
  }

  static boolean isPrompt(long reachedNs, long clusterNs) {
    return clusterNs - reachedNs < PROMPT_NS;
  }

  void hear(long copy, Standing standing, Relation relation, long nowNs) {
    Other before = others.get(copy);
    boolean advanced = before == null || standing.reachedNs() > before.reachedNs;
    long advancedNs = before == null || advanced ? nowNs : before.advancedNs;
    others.put(copy, new Other(standing.reachedNs(), advancedNs, relation));
    others.values().removeIf(other -> nowNs - other.advancedNs > MOST_LAG_NS);
    if (standing.asks()) {
      everAsked = true;
      askedNs = nowNs;
    }
  }

  /** Whether another copy wants to hear how far this one is. */
  boolean isAsked(long nowNs) {
    return everAsked && nowNs - askedNs < 2 * HEEDED_NS;
  }

  /** The role of a copy that has reached an event time, at readings of two clocks. */
  Role role(long reachedNs, long clusterNs, long nowNs) {
    long leaderNs =
        advancing(nowNs).stream()
            .filter(other -> other.relation.covers)
            .filter(other ->
                other.reachedNs - reachedNs > (other.relation.winsTies ? -LEVEL_NS : LEVEL_NS))
            .mapToLong(Other::reachedNs)
            .max()
            .orElse(Long.MIN_VALUE);
    if (leaderNs == Long.MIN_VALUE) {
      return Role.LEADS;
    }
    return isPrompt(leaderNs, clusterNs) && clusterNs - reachedNs < MOST_LAG_NS
        ? Role.GIVES_WAY
        : Role.FOLLOWS;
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
