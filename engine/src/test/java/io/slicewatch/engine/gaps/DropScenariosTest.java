package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.GapNotice.Dismissed;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What lost and late events, whose keys are known, do to verdicts. */
class DropScenariosTest extends Scenarios {
  @Test
  void aLostCaptureIsReportedAtOnceAndItsTimeoutIsOnlyASuspect() {
    trace.hold(0, "a", "h1").hold(0, "a", "h2").capture(5, "h1", 100).lost();

    assertThat(verdicts(SETTLED))
        .containsExactlyInAnyOrder(
            "* 5 inconclusive",
            "h1 5 inconclusive",
            "h1 30 inconclusive",
            "h2 30 neither captured nor released");
    assertThat(run())
        .filteredOn(Verdict::suspect)
        .extracting(Verdict::binding, Verdict::message)
        .containsExactly(tuple(Map.of("hold", "h1"), "neither captured nor released"));
    assertThat(verdicts(CLOSED)).isEmpty();
  }

  @Test
  void aLostEventWhoseEffectIsCertainStillLeadsToViolations() {
    trace.close(1, "a").lost().hold(2, "a", "h").reopen(3, "a").hold(4, "a", "i");

    assertThat(verdicts(CLOSED))
        .containsExactlyInAnyOrder(
            "* 1 inconclusive", "a 1 inconclusive", "a 2 new hold on a closed account");
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, false"})
  void aFailureAfterALostEventHasTheMessageOfTheStateThatItLeft(
      boolean isInGap, boolean isCertain) {
    String rule =
        """
        event arm(k: key)
        event fire(k: key)
        rule r per k {
          state start { on arm -> armed  on fire fail "never armed" }
          state armed { on fire fail "fired while armed" -> done  on arm -> safe  after 10s -> done }
          state safe  { after 10s -> done }
        }
        """;
    program = Program.of(RuleSet.compile(rule));
    if (isInGap) {
      Gap clock = new Gap(GAP, "*", List.of("arm", "fire"), at(0), Gap.Reason.CLOCK);
      trace.notice(new GapNotice.Stretch(at(0), clock, at(20)));
    }
    trace.event(1, "arm", Map.of("k", "k")).lost().event(2, "fire", Map.of("k", "k"));

    assertThat(run())
        .filteredOn(verdict -> verdict.timeNs() == at(2))
        .extracting(Verdict::message, Verdict::isViolation, Verdict::suspect)
        .containsExactly(tuple("fired while armed", isCertain, !isCertain));
  }

  @ParameterizedTest
  @CsvSource({
    "1 / (token / 0), true",
    "1 / (token * 0), true",
    "1 / (token - token), true",
    "1 / token, false",
    "1 / (token - 1), false"
  })
  void aLostEventThatMustOverflowNamesItsKey(String quotient, boolean mustOverflow) {
    String rule =
        """
        event write(file: key, token: int)
        event erase(file: key)
        rule r per file {
          state start { on write if 0 >= ceil(%s, 6) -> done  on erase fail "erased" }
        }
        """
            .formatted(quotient);
    program = Program.of(RuleSet.compile(rule));
    write(1, 5).trace.lost().event(2, "erase", Map.of("file", "g"));

    assertThat(verdicts("r")).contains("g 2 erased");
    assertThat(verdicts("r").contains("f 1 inconclusive")).isEqualTo(mustOverflow);
  }

  /** The search for races follows rows, which lack the drop, so it cannot vouch for this. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1_000})
  void aFailureThatOnlyADropLeadsToIsASuspectIfItsTimeIsInexact(int errorNs) {
    String rule = "event beat(k: key) rule r per k { expect beat every 1s }";
    program = Program.of(RuleSet.compile(rule));
    Sources sources = new Sources();
    EventBlock block = new EventBlock(1);
    int drop = block.add(0, at(1), sources.intern("app", 0), 0, Keys.pack("k"), 0);
    block.markLost(drop);
    block.setTiming(drop, errorNs, errorNs, Tags.NONE);
    BitSet rules = BitSet.valueOf(new long[] {1});
    List<Verdict> verdicts = new ArrayList<>();

    try (Engine engine = Engine.create(program, PositionRange.ALL, sources, verdicts::add)) {
      engine.apply(block, rules);
      engine.advance(rules, at(5));
    }

    assertThat(verdicts)
        .filteredOn(verdict -> verdict.timeNs() == at(2))
        .extracting(Verdict::isViolation, Verdict::suspect)
        .containsExactly(tuple(errorNs == 0, errorNs > 0));
  }

  @Test
  void aLostParentEventReachesEveryLiveChildAndNoOther() {
    trace
        .hold(0, "a", "h1")
        .hold(0, "a", "h2")
        .hold(0, "b", "h3")
        .close(1, "a")
        .lost()
        .release(2, "h2");

    assertThat(verdicts(ENDS))
        .containsExactlyInAnyOrder(
            "* 1 inconclusive",
            "a,h1 1 inconclusive",
            "a,h2 1 inconclusive",
            "a,h1 11 still open after the account closed");
  }

  @Test
  void aLostAmountIsInDoubtUntilItsInstanceEnds() {
    trace.hold(0, "a", "h").lost().capture(1, "h", 500).hold(2, "a", "h").capture(3, "h", 500);

    assertThat(verdicts(WITHIN))
        .containsExactlyInAnyOrder(
            "* 0 inconclusive", "h 0 inconclusive", "h 3 captured more than was held");
  }

  @Test
  void aLateEventThatLacksAKeyReachesInstancesThatTheRowsHaveForgotten() {
    program = Program.of(RuleSet.compile(EXEMPT));
    trace.hold(0, "a", "h").release(5, "h").arrivingAt(20);
    trace.hold(30, "a", "h").hold(30, "a", "other").close(31, "a");

    assertThat(verdicts("r"))
        .containsExactlyInAnyOrder(
            "* 5 inconclusive", "h 5 inconclusive", "a,h 31 inconclusive", "a,other 31 closed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pardon", "excuse"})
  void dismissingTheSecondOfTwoSuchEventsLeavesTheDoubtOfTheFirst(String type) {
    program =
        Program.of(
            RuleSet.compile(
                """
                event open(k: key, j: key) event use(k: key, j: key)
                event pardon(k: key) event excuse(j: key)
                rule r per k, j {
                  state start { on open -> opened }
                  state opened { on pardon or excuse -> exempt  on use fail "used"  after 10s -> done }
                  state exempt { }
                }
                """));
    Map<String, Object> keys = Map.of("k", "k", "j", "j");
    trace.event(0, "open", keys).event(5, type, keys).arrivingAt(20);
    trace.event(15, type, keys).arrivingAt(21);
    dismiss(22, run().stream().filter(v -> v.binding().isEmpty() && v.timeNs() == at(15)).toList());
    trace.event(30, "open", keys).event(31, "use", keys);

    assertThat(verdicts("r")).contains("k,j 31 inconclusive");
  }

  @Test
  void dismissingAllLeavesADropThatWasLoggedLaterAtAnEarlierPlace() {
    useARunningTotal();
    trace.hold(0, "a", "h").hold(1, "a", "h").lost().hold(2, "a", "h");
    trace.notice(new Dismissed(at(4), Gap.ALL, at(0), Map.of())).hold(5, "a", "h");

    assertThat(verdicts("total")).contains("a 5 inconclusive").doesNotContain("a 5 over");
  }

  @Test
  void aRunningTotalIsInDoubtFromALostAmountUntilThatIsDismissed() {
    useARunningTotal();
    trace.hold(0, "a", "h").hold(1, "a", "h").lost().hold(2, "a", "h").hold(3, "a", "h");
    trace.notice(new Dismissed(at(4), Gap.ALL)).hold(5, "a", "h");

    assertThat(verdicts("total"))
        .containsExactlyInAnyOrder(
            "* 1 inconclusive", "a 1 inconclusive", "a 3 inconclusive", "a 5 over");
    assertThat(run()).anyMatch(verdict -> verdict.reason().contains("has missed an amount"));
  }

  @Test
  void dismissingSomeOfABindingsDropsLeavesItInDoubt() {
    program = Program.of(RuleSet.compile(TOKENS.replace("token < last", "token == last")));
    write(0, 10);
    for (int second = 1; second <= 5; second++) {
      write(second, 0).trace.lost();
    }
    List<Verdict> reports = run().stream().filter(v -> v.binding().isEmpty()).toList();
    for (int named : List.of(0, 1, 4)) {
      trace.notice(new Dismissed(at(6), Gap.parseId(reports.get(named).gaps().getFirst().id())));
    }
    write(7, 10);

    assertThat(verdicts("tokens"))
        .contains("f 7 inconclusive")
        .allMatch(v -> v.endsWith("inconclusive"));
  }

  @Test
  void dismissingEachOfABindingsDropsEndsItsDoubt() {
    program = Program.of(RuleSet.compile(TOKENS.replace("token < last", "token == last")));
    write(0, 10);
    for (int second = 1; second <= 5; second++) {
      write(second, 0).trace.lost();
    }
    dismiss(6, run().stream().filter(verdict -> verdict.binding().isEmpty()).toList());
    write(7, 10);

    assertThat(verdicts("tokens")).contains("f 7 went down");
  }

  @Test
  void dismissingJoinedDropsLeavesThoseThatCameLater() {
    program =
        Program.of(
            RuleSet.compile(
                """
                event write(file: key, token: int)
                rule total per file {
                  var sum: int = 0
                  state start { on write if token > sum + 10 fail "over"  on write set sum = sum + token }
                }
                """));
    write(0, 10);
    for (int second = 1; second <= 4; second++) {
      write(second, 0).trace.lost();
    }
    write(5, 99);
    List<Verdict> suspects = run().stream().filter(v -> v.timeNs() == at(5)).toList();
    write(6, 0).trace.lost();
    dismiss(7, suspects);
    write(8, 99);
    assertThat(verdicts("total")).contains("f 8 inconclusive");

    dismiss(9, run().stream().filter(v -> v.binding().isEmpty() && v.timeNs() == at(6)).toList());
    write(10, 99);

    assertThat(verdicts("total")).contains("f 10 over");
  }

  private void dismiss(int second, List<Verdict> naming) {
    naming.stream()
        .flatMap(verdict -> verdict.gaps().stream())
        .forEach(gap -> trace.notice(new Dismissed(at(second), Gap.parseId(gap.id()))));
  }

  @Test
  void aHundredThousandDropsInARowAreAllKnownByKey() {
    int drops = 100_000;
    for (int i = 0; i < drops; i++) {
      trace.close(i / 10_000, "a" + i).lost();
    }
    trace.close(20, "other").hold(21, "other", "h").hold(21, "a7", "i");

    List<String> verdicts = verdicts(CLOSED);

    assertThat(verdicts.stream().filter(summary -> summary.startsWith("*"))).hasSize(10);
    assertThat(verdicts.size()).isEqualTo(10 + drops + 2);
    assertThat(verdicts.subList(10 + drops, verdicts.size()))
        .containsExactlyInAnyOrder(
            "other 21 new hold on a closed account", "a7 21 new hold on a closed account");
  }

  @Test
  void aSequenceNumberThatConditionsAdvanceIsWidenedAtOnce() {
    String rule =
        """
        event write(file: key, token: int)
        rule counts per file {
          var seen: int = 0
          state start { on write if token == seen + 1 set seen = token  on write fail "skipped" }
        }
        """;
    program = Program.of(RuleSet.compile(rule));
    write(0, 1).write(1, 2).trace.arrivingAt(5);
    write(6, 3);

    assertThat(verdicts("counts")).contains("f 6 inconclusive").noneMatch(v -> v.contains("skip"));
  }

  private void useARunningTotal() {
    String rule =
        """
        event hold(account: key, hold: key, amount: int)
        rule total per account {
          var sum: int = 0
          state start { on hold if sum >= 200 fail "over"  on hold set sum = sum + amount }
        }
        """;
    program = Program.of(RuleSet.compile(rule));
  }
}
