package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A removed rule leaves nothing behind in which twins could differ. */
class RemovedRuleTest {
  private static final String STAYING =
      """
      event hold(id: key) event capture(id: key) event open(id: key)
      rule once per id { expect open at most once in any 1s }
      """;
  private static final String LEAVING =
      "rule settled per id { expect hold followed by capture within 1s }";

  /**
   * One twin hears of another rule's gap when the removed rule has passed its start. The other
   * replays the log, and hears of it before.
   */
  @Test
  void notEvenAViolationThatAnOldGapHeldBack() {
    Shape shape = new Shape(3, 3, 1, 1, 256 << 20, Duration.ofSeconds(5));
    try (ShardRig rig = new ShardRig(STAYING + LEAVING, shape)) {
      Application shop = rig.source("shop", "hold");
      Application bank = rig.source("bank", "capture");
      Application desk = rig.source("desk", "open");
      bank.losePower(false);
      shop.emit("hold", Map.of("id", "h"));
      rig.run(10);
      for (LogChain lane : rig.cluster.map().lanes()) {
        rig.ask(lane.primary(), new LaneMessage.Retire(Set.of("bank"), null), LaneMessage.class);
      }
      rig.run(10);
      assertThat(rig.inconclusive()).filteredOn(Verdict::suspect).hasSize(1);

      Host twin = rig.world.host(rig.copies().getFirst().node());
      twin.kill();
      rig.operator.await(new OperatorRequest.ApplyRules(Map.of("all", STAYING), false, false));
      desk.losePower(false);
      rig.run(8);
      rig.cluster.boot(twin);
      rig.run(30);

      assertThat(rig.total(ShardStatus::digestsCompared)).isPositive();
      assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
    }
  }
}
