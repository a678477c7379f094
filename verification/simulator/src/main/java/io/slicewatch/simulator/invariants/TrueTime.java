package io.slicewatch.simulator.invariants;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.node.NodeAgent;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.List;

/**
 * Compares the nodes' clocks with the true time, once they have recovered. Time that was lost or
 * gained makes every timer that spans it wrong, which few runs would otherwise show.
 */
public final class TrueTime {
  /** An emitter takes a step of less than this for no jump. */
  private static final long MOST_STEP_NS = Duration.ofMillis(90).toNanos();

  /** The most drift that is injected, 500 parts in a million. */
  private static final int DRIFT_DIVISOR = 2_000;

  private TrueTime() {}

  /** Throws if a node's time is wrong, unless the cluster reported that it had to guess it. */
  public static void check(SimulatedCluster cluster, List<Verdict> verdicts) {
    long allowedNs = MOST_STEP_NS + cluster.world().elapsedNs() / DRIFT_DIVISOR;
    for (Host host : cluster.hosts()) {
      if (host.actor(Address.agent(host.id())) instanceof NodeAgent agent) {
        ClusterClock clock = agent.services().clock();
        long aheadNs = clock.nowNs() - cluster.world().trueTimeNs();
        Invariant.KEEPS_TRUE_TIME.require(
            Math.abs(aheadNs) <= allowedNs || isInClockGap(clock.guess().atNs(), verdicts),
            () -> "node %d is %d ms ahead of the truth".formatted(host.id(), aheadNs / 1_000_000));
      }
    }
  }

  private static boolean isInClockGap(long timeNs, List<Verdict> verdicts) {
    return verdicts.stream()
        .flatMap(verdict -> verdict.gaps().stream())
        .anyMatch(gap ->
            gap.cause().equals("clock") && gap.fromNs() <= timeNs && timeNs <= gap.untilNs());
  }
}
