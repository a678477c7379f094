package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.verdicts.Retention;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A replaced text has no instance left, but a silent source holds back one of its violations. */
class ReplacedTextWaitsTest {
  private static final String RULES =
      """
      event hold(id: key) event capture(id: key)
      rule settled per id { expect hold followed by capture within 20s }
      """;
  private static final int RETENTION_S = 120;

  @Test
  void itOutlastsAnOutageThatIsLongerThanTheRetentionAndStopsOnceItHasReported() {
    try (ShardRig rig = new ShardRig(RULES)) {
      long retentionNs = Duration.ofSeconds(RETENTION_S).toNanos();
      rig.operator.await(
          OperatorRequest.SetValue.of(Retention.AGE_KEY, Long.toString(retentionNs)));
      Application captures = rig.source("captures", "capture");
      rig.source("holds", "hold").emit("hold", Map.of("id", "h"));
      Map<String, String> edited = Map.of("all", RULES.replace("20s", "10s"));
      assertThat(rig.operator.await(new OperatorRequest.ApplyRules(edited, false, false)))
          .get()
          .isInstanceOf(OperatorReply.Applied.class);
      rig.run(5);
      rig.world.network().isolate(captures.host().id());
      rig.await(() -> rig.inconclusive().stream().anyMatch(Verdict::suspect));

      rig.cluster.hosts().forEach(Host::losePower);
      rig.run(RETENTION_S + 10);
      rig.cluster.hosts().forEach(rig.cluster::boot);
      rig.run(90);
      assertThat(rig.subscriber.violations()).isEmpty();
      rig.world.network().healAll();
      rig.run(20);

      assertThat(rig.violated("settled", "id")).containsExactly("h");
      rig.await(() ->
          rig.cluster.map().changes().stream().anyMatch(change -> change.retired().contains(0)));
    }
  }
}
