package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Costs;
import io.slicewatch.testing.KnownBug;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** How much work the lanes let in ahead of shards that cannot keep up. */
class AdmittedWorkTest {
  private static final int CAPACITY = 500;

  @Test
  @KnownBug("H10")
  void whatWasAcceptedAtThreeTimesCapacityIsCheckedWithinTenSeconds() {
    try (ShardRig rig =
        new ShardRig("event e(id: key) rule each per id { state s { on e fail \"seen\" } }")) {
      Application source = rig.source("app", "e");
      Costs costs = rig.world.costs();
      costs.startCounting();
      rig.play(10 * CAPACITY, 10, i -> source.emit("e", Map.of("id", "a" + i)));
      costs.setPrices(Duration.ofSeconds(10).toNanos(), 0);
      rig.play(3 * 30 * CAPACITY, 30, i -> source.emit("e", Map.of("id", "b" + i)));
      source.host().pause();
      rig.run(10);
      int checked = rig.subscriber.violations().size();
      // Half a minute with no verdict may only be a stall of the verdict log.
      rig.run(150);

      assertThat(rig.subscriber.violations().size()).isEqualTo(checked);
    }
  }
}
