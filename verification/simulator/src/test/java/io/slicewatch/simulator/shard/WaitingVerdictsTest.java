package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A rule that raises verdicts without end, while the verdict log takes none. */
class WaitingVerdictsTest {
  private static final int NODES = 3;
  private static final long MEMORY_BYTES = 256 << 20;
  private static final int KEYS = 40;
  private static final String LONG_KEY = "k".repeat(450);
  private static final long PERIOD_NS = 1_000_000;
  private static final String CALM =
      """
      event arm(id: key)
      rule calm per id { state start { on arm -> done } }
      """;
  private static final String NAGGING =
      """
      rule nagging per id {
        state start { on arm -> armed }
        state armed { after 1ms fail "again" -> armed }
      }
      """;

  @Test
  void theyStayWithinTheNodesMemoryThoughTheRuleIsReplacedAndNoneIsLost() {
    Shape shape = new Shape(NODES, NODES, 1, 2, MEMORY_BYTES, Duration.ofSeconds(30));
    try (ShardRig rig = new ShardRig(CALM + NAGGING, shape)) {
      Application source = rig.source("clock", "arm");
      rig.world.network().setFilter((_, _, message) -> message instanceof VerdictMessage.Publish);
      rig.play(KEYS, 1, i -> source.emit("arm", Map.of("id", LONG_KEY + i)));
      rig.run(2);
      String once = CALM + NAGGING.replace("\" -> armed", "\" -> done");
      assertThat(
              rig.operator.await(new OperatorRequest.ApplyRules(Map.of("all", once), true, false)))
          .get()
          .isNotInstanceOf(OperatorReply.Refused.class);
      rig.run(2);

      assertThat(rig.total(ShardStatus::unpublishedVerdicts) * LONG_KEY.length())
          .isBetween(1L, NODES * MEMORY_BYTES / 32);

      rig.world.network().setFilter((_, _, _) -> false);
      rig.run(20);
      assertThat(rig.total(shard -> shard.rows() + shard.unpublishedVerdicts())).isZero();
      Map<Object, List<Long>> timesByKey =
          rig.subscriber.violations().stream()
              .collect(
                  Collectors.groupingBy(
                      Verdict::binding, Collectors.mapping(Verdict::timeNs, Collectors.toList())));
      long lastNs =
          rig.subscriber.violations().stream().mapToLong(Verdict::timeNs).max().orElseThrow();
      assertThat(timesByKey).hasSize(KEYS);
      timesByKey.forEach((_, times) -> {
        long firstNs = times.stream().mapToLong(Long::longValue).min().orElseThrow();
        assertThat(times.size()).isGreaterThan(2000).isEqualTo((lastNs - firstNs) / PERIOD_NS + 1);
      });
    }
  }
}
