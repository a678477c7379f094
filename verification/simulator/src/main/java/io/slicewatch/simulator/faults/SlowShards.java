package io.slicewatch.simulator.faults;

import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Makes the shards take their input too slowly for the usual load. Nothing else is slow, so the
 * oracle excuses no more than it does in any run.
 */
public final class SlowShards implements Backlog {
  private static final Duration WARM_UP = Duration.ofSeconds(4);
  private static final Duration MEASURED = Duration.ofSeconds(3);

  /** After the faults, the busiest shard has this many times the capacity that it needs. */
  private static final int HEADROOM = 4;

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final Consumer<String> history;
  private final int times;
  private long usualBytes;

  public SlowShards(SimulatedCluster cluster, Consumer<String> history) {
    this.world = cluster.world();
    this.random = world.newRandom();
    this.history = history;
    this.times = random.nextInt(2, 7);
  }

  @Override
  public void buildUp() {
    world.runFor(WARM_UP);
    world.costs().startCountingInput();
    world.runFor(MEASURED);
    usualBytes = world.costs().mostInputBytes();
    history.accept("the load is %d times what the shards can check".formatted(times));
    world.costs().setPriceOfInput(times * MEASURED.toNanos() / usualBytes);
    world.runFor(Duration.ofSeconds(random.nextInt(4) == 0 ? 70 : random.nextInt(5, 25)));
  }

  @Override
  public void ease() {
    world.costs().setPriceOfInput(MEASURED.toNanos() / HEADROOM / usualBytes);
  }
}
