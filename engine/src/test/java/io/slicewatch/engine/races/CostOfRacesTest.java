package io.slicewatch.engine.races;

import static io.slicewatch.engine.races.StampedScenarios.MS;
import static io.slicewatch.engine.races.StampedScenarios.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.testing.KnownBug;
import io.slicewatch.wire.Tags;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Races that break no rule must not take memory or time without bound. */
final class CostOfRacesTest {
  private final List<Stamped> events = new ArrayList<>();

  @Test
  @KnownBug("H3")
  void handOffsThatLeaveNoInstanceAreNotAllKeptInMemory() {
    int handOffs = 20_000;
    for (int i = 0; i < handOffs; i++) {
      emit(i, "shop", "ask", "k" + i, "");
      emit(i + 1, "store", "answer", "k" + i, "");
    }

    RacingShards run =
        run(
            """
            event ask(k: key) event answer(k: key)
            rule answered per k { expect ask followed by answer within 1h }
            """);

    assertThat(run.keptBindings).isLessThan(handOffs / 2);
  }

  @Test
  @KnownBug(value = "H7", always = false)
  void aParentsRacesAreNotReplayedForEachBusyChild() {
    long fewNs = cpuNsWithBusyChildren(2);

    assertThat(cpuNsWithBusyChildren(2000)).isLessThan(4 * fewNs);
  }

  private long cpuNsWithBusyChildren(int children) {
    events.clear();
    for (int i = 0; i < 2000; i++) {
      emit(i / 2, "shop", "open", "parent", "j" + i % children);
    }
    for (int i = 0; i < 400; i++) {
      emit(5L * i, "bank", "freeze", "parent", "");
      emit(5L * i + 1, "desk", "thaw", "parent", "");
    }
    long beforeNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    run(
        """
        event open(k: key, j: key) event freeze(k: key) event thaw(k: key)
        rule r per k, j {
          state start  { on open -> live }
          state live   { on freeze -> frozen }
          state frozen { on thaw -> live  after 1h fail "frozen" -> done }
        }
        """);
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - beforeNs;
  }

  private void emit(long ms, String source, String type, String k, String j) {
    events.add(
        new Stamped(
            TraceEvent.of(type, source, at(ms), Map.of("k", k, "j", j)), MS, MS, Tags.NONE));
  }

  private RacingShards run(String rules) {
    return new RacingShards(Program.of(RuleSet.compile(rules)), events, at(60_000), 1000).whole();
  }
}
