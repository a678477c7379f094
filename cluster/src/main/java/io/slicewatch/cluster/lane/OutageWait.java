package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.runtime.Context;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides for how long a lane's frontier stands still after an outage, for sources that were born
 * in it. A call that is refused or lost is repeated often at first, and then less and less. So the
 * wait grows with the outage.
 *
 * <p>A <em>stall</em> loses no call: processes stand still while their machines go on queueing for
 * them. Its newcomers are served as soon as those queues are, so the wait ends soon after every
 * node has said so. A frame that came in the middle of the stall tells it from a machine that was
 * itself stopped or cut off. See journal/first-seconds.md.
 */
public final class OutageWait {
  /** Asks a node's desk whether it has served all who called since a time. Level 4. */
  public record AskServed(long sinceNs) implements LaneMessage {}

  /** It has. Any other answer is silence. */
  public record Served(long sinceNs) implements LaneMessage {}

  private static final long FAILOVER_NS = 4_000_000_000L;
  private static final long AFTER_FAILOVER_NS = 500_000_000;
  private static final long AFTER_OUTAGE_NS = 3_000_000_000L;

  /** A node that has just woken hangs up on a newcomer, which calls again within this time. */
  private static final long CALLS_AGAIN_NS = 500_000_000;

  /** A frame proves nothing if it came as near as this to either end of a stall. */
  private static final long EDGE_NS = 500_000_000;

  /** So much of an outage may lie outside its stall, since lanes take a moment to commit. */
  private static final long MOST_UNEXPLAINED_NS = 2_000_000_000;

  private final Context context;
  private final ClusterClock clock;
  private final Set<Integer> servedBy = new HashSet<>();
  private long untilNs;

  /** What {@link #untilNs} was before nodes' answers shortened it. */
  private long fullUntilNs;

  private long outageFromNs;
  private long outageEndNs;
  private boolean mayShorten;

  private long ranNs;

  // The last long stretch in which the lane did not run, and whether a frame came meanwhile.
  private long stallFromNs;
  private long stallEndNs;
  private boolean wasReachable;

  OutageWait(Context context, ClusterClock clock, boolean newLane) {
    this.context = context;
    this.clock = clock;
    ranNs = clock.nowNs();
    // However short the change of primary was, a source that was born in it must find the new one.
    untilNs = newLane ? 0 : ranNs + SourceWatch.NEWCOMER_SLACK_NS;
  }

  boolean isOn() {
    return clock.nowNs() < untilNs;
  }

  /** The lane has committed again, having been out of touch for a while from some time on. */
  void outageEnded(long fromNs, long lengthNs) {
    long waitNs =
        Math.clamp(AFTER_FAILOVER_NS + lengthNs - FAILOVER_NS, AFTER_FAILOVER_NS, AFTER_OUTAGE_NS);
    // The newcomers of an outage that is still waited for may have met this one too.
    mayShorten = untilNs <= fromNs;
    outageFromNs = fromNs;
    outageEndNs = clock.nowNs();
    untilNs = Math.max(mayShorten ? 0 : Math.max(untilNs, fullUntilNs), outageEndNs + waitNs);
    fullUntilNs = untilNs;
    servedBy.clear();
  }

  /** Takes the time for which a frame that has just been read had been on this machine. */
  void frameWaited(long waitedNs) {
    if (waitedNs >= EDGE_NS) {
      long arrivedNs = noteRunning() - waitedNs;
      wasReachable |= arrivedNs >= stallFromNs + EDGE_NS && arrivedNs <= stallEndNs - EDGE_NS;
    }
  }

  /** In a large cluster, so many questions would cost more than the wait. */
  void tick(ClusterMap map) {
    var _ = noteRunning();
    if (mayShorten
        && isOn()
        && wasStall()
        && map.level() >= Release.FOURTH_LEVEL
        && !map.isLarge()) {
      map.members().stream()
          .filter(node -> !servedBy.contains(node.id()))
          .forEach(node -> context.send(PostDesk.address(node.id()), new AskServed(outageFromNs)));
    }
  }

  void heard(ClusterMap map, int node, Served answer) {
    if (mayShorten && answer.sinceNs == outageFromNs) {
      servedBy.add(node);
      if (map.members().stream().allMatch(member -> servedBy.contains(member.id()))) {
        untilNs = Math.min(untilNs, clock.nowNs() + CALLS_AGAIN_NS + SourceWatch.NEWCOMER_SLACK_NS);
      }
    }
  }

  private boolean wasStall() {
    long unexplainedNs = Math.abs(stallFromNs - outageFromNs) + Math.abs(outageEndNs - stallEndNs);
    return wasReachable && unexplainedNs <= MOST_UNEXPLAINED_NS;
  }

  /** Returns the time. */
  private long noteRunning() {
    long nowNs = clock.nowNs();
    if (nowNs - ranNs > SourceWatch.OUTAGE_NS) {
      stallFromNs = ranNs;
      stallEndNs = nowNs;
      wasReachable = false;
    }
    ranNs = nowNs;
    return nowNs;
  }
}
