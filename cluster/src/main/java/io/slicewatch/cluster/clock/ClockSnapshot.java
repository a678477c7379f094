package io.slicewatch.cluster.clock;

import io.slicewatch.cluster.runtime.Context;
import java.util.Optional;

/**
 * A process's clocks at one moment, from which a later process can put that process's monotonic
 * times into cluster time. The first need never have had cluster time.
 *
 * @param clocks has the cluster time that the process would have voted for
 * @param errorNs the error of that vote
 * @param isWitnessed whether the vote rested on more than the wall clock
 * @param floorNs a cluster time from before the process began, or 0
 */
public record ClockSnapshot(
    ClockMemory.Saved clocks, long errorNs, boolean isWitnessed, long floorNs) {

  /** The earliest time of a moment that nothing dates. */
  public static final long ANY_TIME_NS = 1;

  /** The cluster times between which a moment lay. */
  public record Dating(long earliestNs, long latestNs) {}

  /**
   * Dates a moment on that process's monotonic clock. Time is counted forwards from before the
   * process, and back from now. Counting back is exact by an uptime that ran on, unless the cluster
   * has guessed the time since. Of two counts that are equally good, either may be right. The wall
   * clock may have been set, so with no other count the moment may lie anywhere since the floor.
   */
  public Dating date(long monotonicNs, Context context, ClusterClock clock) {
    return AtOneMoment.read(context::monotonicNs, () -> count(monotonicNs, context, clock));
  }

  private Dating count(long monotonicNs, Context context, ClusterClock clock) {
    long nowNs = clock.nowNs();
    long votedNs = clocks.clusterNs() + monotonicNs - clocks.monotonicNs();
    Optional<Witness> uptime = clocks.byUptime(context);
    Witness since = uptime.orElse(new Witness(context.wallNs() + clocks.aheadOfWallNs(), 0, 0));
    Dating forwards = around(votedNs, errorNs);
    Dating back = around(votedNs + nowNs - since.nowNs(), since.errorNs());
    if (uptime.isPresent() && clock.guess().atNs() <= clocks.guessedAtNs()) {
      return back;
    }
    Dating anyTime = new Dating(Math.max(ANY_TIME_NS, floorNs), nowNs);
    if (!isWitnessed && uptime.isEmpty()) {
      return anyTime;
    }
    Dating one = isWitnessed ? forwards : back;
    Dating other = uptime.isPresent() ? back : forwards;
    long earliestNs = Math.max(Math.min(one.earliestNs, other.earliestNs), floorNs);
    long latestNs = Math.min(Math.max(one.latestNs, other.latestNs), nowNs);
    return earliestNs <= latestNs ? new Dating(earliestNs, latestNs) : anyTime;
  }

  private static Dating around(long timeNs, long errorNs) {
    return new Dating(timeNs - errorNs, timeNs + errorNs);
  }
}
