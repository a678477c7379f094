package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.GapNotice.Ended;
import io.slicewatch.engine.gaps.GapNotice.Opened;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A late event is judged by the state that it would have met at its own time. */
class LateFailuresTest extends Scenarios {
  @Test
  void aSilentSourcesEventIsASuspectIfItsInstanceHasEndedSince() {
    trace.close(1, "once").close(1, "twice").close(1, "before");
    silence(5, 60);
    trace.reopen(6, "before").close(30, "after");
    for (String account : List.of("once", "twice", "before", "after", "never")) {
      trace.hold(10, account, "h").arrivingAt(60);
    }
    trace.reopen(20, "once").reopen(20, "twice").close(21, "twice").reopen(22, "twice");

    assertThat(suspects(CLOSED))
        .containsExactlyInAnyOrder(
            "once: new hold on a closed account", "twice: new hold on a closed account");
  }

  @Test
  void afterFiveMinutesOfSilenceNothingIsKeptAndTheBindingIsOnlyNamed() {
    program =
        door(
            "state start { on lock -> shut } state shut { on hold fail \"shut\" on unlock -> done }");
    silence(5, 400);
    step(1, "lock").hold(10, "a", "h").arrivingAt(400);
    step(20, "unlock");
    step(310, "lock");
    step(320, "unlock");
    Fleet early = Fleet.plain(program);
    early.run(trace.inputs().stream().filter(input -> input.placeNs() < at(350)).toList(), at(350));

    assertThat(early.doubtBytesAtEnd()).isZero();
    assertThat(suspects("r")).isEmpty();
    assertThat(verdicts("r")).contains("a 10 inconclusive");
  }

  @Test
  void anInstanceThatHasMovedOnTellsWhereItWas() {
    program =
        door(
            """
            state start { on lock -> shut  on hold fail "too soon" }
            state shut  { on hold fail "shut"  on unlock -> free }
            state free  { }
            """);
    trace.hold(0, "a", "h").arrivingAt(60).hold(10, "a", "h").arrivingAt(60);
    trace.hold(30, "a", "h").arrivingAt(60);
    step(1, "lock");
    step(20, "unlock");

    assertThat(suspects("r")).containsExactlyInAnyOrder("a: too soon", "a: shut");
  }

  private static Program door(String states) {
    return Program.of(
        RuleSet.compile(
            """
            event lock(account: key) event unlock(account: key)
            event hold(account: key, hold: key, amount: int)
            rule r per account { %s }
            """
                .formatted(states)));
  }

  private Tallyfin step(int second, String type) {
    return trace.event(second, type, Map.of("account", "a"));
  }

  private void silence(int from, int until) {
    trace.notice(new Opened(at(from), silent(from, "hold")));
    trace.notice(new Ended(at(until), GAP, at(until), true));
  }

  private List<String> suspects(String rule) {
    List<Verdict> all = run();
    for (int seed = 0; seed < 10; seed++) {
      Fleet restless = Fleet.restless(program, new SplittableRandom(seed));
      assertThat(restless.run(trace.inputs(), at(1_000))).isEqualTo(all);
    }
    return all.stream()
        .filter(verdict -> verdict.suspect() && verdict.rule().name().equals(rule))
        .map(verdict -> verdict.binding().get("account") + ": " + verdict.message())
        .toList();
  }
}
