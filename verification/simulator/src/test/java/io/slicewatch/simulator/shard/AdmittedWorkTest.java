package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Costs;
import io.slicewatch.testing.KnownBug;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every event is a violation, so the verdict log falls behind too. */
class AdmittedWorkTest {
  private static final int CAPACITY = 500;

  @Test
  @KnownBug("H10")
  void aStormAtThreeTimesCapacityLosesNothingAndIsWorkedOffAtHalfOfCapacityAtLeast() {
    try (ShardRig rig =
        new ShardRig("event e(id: key) rule each per id { state s { on e fail \"seen\" } }")) {
      Application source = rig.source("app", "e");
      Costs costs = rig.world.costs();
      costs.startCounting();
      rig.play(10 * CAPACITY, 10, i -> source.emit("e", Map.of("id", "a" + i)));
      costs.setPrices(Duration.ofSeconds(10).toNanos(), 0);
      rig.play(3 * 30 * CAPACITY, 30, i -> source.emit("e", Map.of("id", "b" + i)));
      rig.run(150);

      assertThat(source.dropped()).isZero();
      assertThat(rig.subscriber.violations().size()).isEqualTo(100 * CAPACITY);
    }
  }
}
