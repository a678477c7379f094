package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.engine.Evidence;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PassingSourcesTest {
  private static final String RULES =
      """
      event open(id: key)
      event audit(id: key)
      rule opened per id {
        state start { on open -> open }
        state open { on audit fail "audited" -> done }
      }
      """;
  private static final int SOURCES = 60;

  @Test
  void copiesThatShedOldSourcesKeepTheirInstancesAndEvidence() {
    Shape roomFor16Sources = new Shape(3, 3, 2, 2, 128 << 10, Duration.ofSeconds(30));
    try (ShardRig rig = new ShardRig(RULES, roomFor16Sources)) {
      for (int i = 0; i < SOURCES; i++) {
        Application job = rig.source("job-" + i, "open");
        job.emit("open", Map.of("id", Integer.toString(i)));
        job.close();
        rig.run(3);
      }
      assertThat(rig.total(ShardStatus::events))
          .as("the events that copies have taken since they last loaded their state")
          .isLessThan(2 * SOURCES);

      Application auditor = rig.source("auditor", "audit");
      rig.play(SOURCES, 1, i -> auditor.emit("audit", Map.of("id", Integer.toString(i))));
      rig.await(() -> rig.violated("opened", "id").size() == SOURCES);

      assertThat(rig.subscriber.violations())
          .allSatisfy(verdict ->
              assertThat(((Evidence.Event) verdict.evidence().getFirst()).source())
                  .isEqualTo("job-" + verdict.binding().get("id")));
      assertThat(rig.inconclusive()).isEmpty();
      assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
    }
  }
}
