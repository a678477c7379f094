package io.slicewatch.simulator.shard;

import static org.assertj.core.api.Assertions.assertThat;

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
}
