package io.slicewatch.simulator.faults;

import io.slicewatch.cluster.map.Change;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.invariants.Invariant;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Makes the shards too slow for the usual load, so that the other faults strike in a backlog.
 * Nothing else is slow, so the oracle excuses no more than it does in any run.
 */
public final class Backlog {
  private static final Duration WARM_UP = Duration.ofSeconds(4);
  private static final Duration MEASURED = Duration.ofSeconds(3);

  /** After the faults, the busiest shard has this many times the capacity that it needs. */
  private static final int HEADROOM = 4;

  /** Only the cluster's own shortages make these gaps. */
  private static final Set<String> SHORTAGES = Set.of("crowded", "abandoned");

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final Consumer<String> history;
  private final int times;
  private long usualBytes;

  public Backlog(SimulatedCluster cluster, Consumer<String> history) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.random = world.newRandom();
    this.history = history;
    this.times = random.nextInt(2, 7);
  }

  /** Slows the shards down, and runs the world while they fall behind. */
  public void buildUp() {
    world.runFor(WARM_UP);
    world.costs().startCountingInput();
    world.runFor(MEASURED);
    usualBytes = world.costs().mostInputBytes();
    history.accept("the load is %d times what the shards can check".formatted(times));
    world.costs().setPriceOfInput(times * MEASURED.toNanos() / usualBytes);
    world.runFor(Duration.ofSeconds(random.nextInt(4) == 0 ? 70 : random.nextInt(5, 25)));
  }

  /** Gives the shards enough speed to catch up. */
  public void ease() {
    world.costs().setPriceOfInput(MEASURED.toNanos() / HEADROOM / usualBytes);
  }

  /** Checks a cluster that has caught up, and makes its work free again. */
  public void end(List<Verdict> verdicts) {
    world.costs().stop();
    for (Verdict verdict : verdicts) {
      Invariant.BEING_BEHIND_COSTS_ONLY_TIME.require(
          verdict.gaps().stream().noneMatch(gap -> SHORTAGES.contains(gap.cause())),
          () -> "a backlog made a gap: " + verdict);
    }
    for (Change change : cluster.map().changes()) {
      Invariant.BEING_BEHIND_COSTS_ONLY_TIME.require(
          change.suspended().values().stream().allMatch(Change.SUSPENDED_BY_OPERATOR::equals),
          () -> "a backlog suspended " + change.suspended());
    }
  }
}
