package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TimelinessTest {
  private static final String RULES =
      """
      event open(id: key)
      event pay(id: key)
      event ask(id: key)
      rule paid_once per id {
        state start { on open -> open }
        state open { on pay -> paid  after 1m -> done }
        state paid { on pay fail "paid twice" -> done  after 1m -> done }
      }
      rule asked_first per id {
        state start { on open -> open  on ask fail "asked about nothing" }
        state open { after 1m -> done }
      }
      """;

  @Test
  void aCutOffSourceDelaysOnlyTheAlertsThatItCouldChange() {
    try (ShardRig rig = new ShardRig(RULES)) {
      Application till = rig.source("till", "open", "pay", "ask");
      Application straggler = rig.source("slow", "open");
      rig.run(1);
      straggler.host().pause();
      rig.play(
          100,
          15,
          i -> {
            Map<String, Object> id = Map.of("id", "i" + i);
            till.emit("ask", id);
            till.emit("open", id);
            till.emit("pay", id);
            till.emit("pay", id);
          });
      rig.run(2);

      assertThat(rig.violated("paid_once", "id")).hasSize(100);
      assertThat(rig.longestDelay("paid_once")).isLessThan(Duration.ofMillis(1_500));
      assertThat(rig.violated("asked_first", "id")).isEmpty();

      straggler.host().resume();
      rig.run(5);
      assertThat(rig.violated("asked_first", "id")).hasSize(100);
      assertThat(rig.violated("paid_once", "id")).hasSize(100);
      assertThat(rig.inconclusive()).isEmpty();
    }
  }

  /** A turn takes no time here, so they are counted. A walk from 1970 takes thousands. */
  @Test
  void aNewRuleTakesNoMoreTurnsToStartOnAShardWithManyRows() {
    try (ShardRig rig =
        new ShardRig(RULES, new Shape(2, 2, 1, 1, 1L << 30, Duration.ofMinutes(1)))) {
      Application till = rig.source("till", "open", "pay");
      long withFewRows = tasksToAlertOfNewRule(rig, till, "first");
      rig.play(6_000, 1, i -> till.emit("open", Map.of("id", "i" + i)));
      rig.run(2);
      assertThat(rig.status(rig.copies().getFirst()).rows()).isGreaterThan(10_000);

      assertThat(tasksToAlertOfNewRule(rig, till, "second")).isLessThan(withFewRows + 2_000);
    }
  }

  private static long tasksToAlertOfNewRule(ShardRig rig, Application source, String name) {
    String rule = " rule %s per id { state start { on pay fail \"paid\" } }".formatted(name);
    long[] tasks = {0};
    boolean[] isApplied = {false};
    rig.operator.request(
        new OperatorRequest.ApplyRules(Map.of("all", RULES + rule), true, false),
        _ -> isApplied[0] = true);
    rig.await(() -> ++tasks[0] > 0 && isApplied[0]);
    source.emit("pay", Map.of("id", name));
    rig.await(() -> ++tasks[0] > 0 && rig.violated(name, "id").contains(name));
    return tasks[0];
  }
}
