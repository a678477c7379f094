package io.slicewatch.cluster.clock;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The leader's care of cluster time, for which its own clock is the reference. A leader that was a
 * follower just runs on. One that has only now started asks the others what time it is.
 *
 * <p>No one wall clock is ever believed. After a whole-cluster outage the time is the median of
 * what the nodes work out, and while the cluster runs, it leans towards their median wall clock so
 * slowly that even a wrong majority does no harm.
 */
public final class ClockKeeper {
  private static final long VOTING_NS = Duration.ofSeconds(2).toNanos();
  private static final long SLOWEST_NS = Duration.ofSeconds(1).toNanos();
  private static final long NEAR_NS = Duration.ofMinutes(1).toNanos();
  private static final long CLOSE_TO_WALL_NS = Duration.ofMillis(50).toNanos();

  /** The lean is one part in this many: about two seconds a day. */
  private static final int LEAN_DIVISOR = 40_000;

  /** A vote may take this long to come, and on a slow network ever longer. */
  private static final long PROMPT_NS = Duration.ofMillis(10).toNanos();

  private static final int PATIENCE_DIVISOR = 25;

  /** A vote as offsets from this node's monotonic clock. */
  private record Counted(ClockVote vote, long offsetNs, long wallOffsetNs) {}

  private final SlewedClock clock;
  private final int self;
  private final long startedNs;
  private final Map<Integer, Counted> votes = new TreeMap<>();
  private long leanedNs;

  public ClockKeeper(SlewedClock clock, int self, long nowNs) {
    this.clock = clock;
    this.self = self;
    this.startedNs = nowNs;
    this.leanedNs = nowNs;
  }

  /**
   * Counts a vote that was cast between two monotonic times, unless they are too far apart. Sets
   * the clock once every voter has been heard, or most have and the others have been waited for.
   */
  public void count(
      int node, ClockVote vote, long notBeforeNs, long nowNs, Collection<Integer> voters) {
    long waitedNs = nowNs - startedNs;
    if (nowNs - notBeforeNs > Math.clamp(waitedNs / PATIENCE_DIVISOR, PROMPT_NS, SLOWEST_NS)) {
      return;
    }
    long castNs = notBeforeNs + (nowNs - notBeforeNs) / 2;
    votes.put(node, new Counted(vote, vote.nowNs() - castNs, vote.wallNs() - castNs));
    if (!clock.isSet()) {
      long heard = voters.stream().filter(votes::containsKey).count();
      if (heard == voters.size() || (heard > voters.size() / 2 && waitedNs > VOTING_NS)) {
        clock.aimAt(decide(nowNs));
      }
    }
  }

  public void lean(long nowNs) {
    long reachNs = (nowNs - leanedNs) / LEAN_DIVISOR;
    leanedNs = nowNs;
    if (clock.isSet() && !votes.isEmpty()) {
      long wallNs = median(votes.values().stream().map(Counted::wallOffsetNs).toList());
      long errorNs = wallNs - clock.targetOffsetNs();
      if (Math.abs(errorNs) > CLOSE_TO_WALL_NS) {
        clock.aimAt(clock.targetOffsetNs() + Math.clamp(errorNs, -reachNs, reachNs));
      }
    }
  }

  private long decide(long nowNs) {
    List<Long> running = offsets(ClockVote.Basis.RUNNING);
    if (!running.isEmpty()) {
      return median(running);
    }
    long floorNs = votes.values().stream().mapToLong(c -> c.vote.floorNs()).max().orElseThrow();
    List<Long> possible =
        votes.values().stream().map(Counted::offsetNs).filter(o -> nowNs + o >= floorNs).toList();
    if (possible.isEmpty()) {
      return floorNs + 2 * ClockMemory.SAVE_PERIOD_NS - nowNs;
    }
    // A bare wall clock can outvote one that has jumped, but a remembered one near it is more
    // exact.
    long roughNs = median(possible);
    List<Long> near =
        offsets(ClockVote.Basis.REMEMBERED).stream()
            .filter(offset -> possible.contains(offset) && Math.abs(offset - roughNs) < NEAR_NS)
            .toList();
    long chosenNs = near.isEmpty() || near.contains(roughNs) ? roughNs : median(near);
    // This node's own vote did not cross the network, so it is the most exact of those that agree.
    Counted own = votes.get(self);
    boolean ownAgrees = own != null && Math.abs(own.offsetNs - chosenNs) < PROMPT_NS;
    return own != null && ownAgrees ? own.offsetNs : chosenNs;
  }

  private List<Long> offsets(ClockVote.Basis basis) {
    return votes.values().stream()
        .filter(c -> c.vote.basis() == basis)
        .map(Counted::offsetNs)
        .toList();
  }

  /** The lower of two middle values: a clock that is behind can catch up, but cannot go back. */
  private static long median(List<Long> values) {
    return values.stream().sorted().toList().get((values.size() - 1) / 2);
  }
}
