package io.slicewatch.engine.races;

import static io.slicewatch.engine.RandomCase.START_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tags;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps within their error bounds of an edit, which is at 1,000 ms. */
final class EditsInRacesTest {
  private static final int MS = 1_000_000;

  private static Stamped attempt(long ms, String ip) {
    TraceEvent event =
        TraceEvent.of("attempt", "web", START_NS + ms * MS, Map.of("k", "k1", "ip", ip));
    return new Stamped(event, MS, MS, Tags.NONE);
  }

  private static Program edited(String before, String after) {
    return Program.of(
        List.of(
            AppliedRules.always(RuleSet.compile(before)),
            new AppliedRules(RuleSet.compile(after), START_NS + 1000L * MS, Set.of())),
        0);
  }

  private static List<Verdict> run(Program program, Stamped... events) {
    return new RacingShards(program, List.of(events), START_NS + 30_000L * MS, 1000)
        .whole()
        .verdicts;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMessageMayGainOrLoseAFieldWhileAWindowFails(boolean gains) {
    String rule = " rule tries per k { expect attempt at most 2 times in any 1m else fail %s }";
    String plain = "event attempt(k: key)" + rule.formatted("\"too many\"");
    String withIp = "event attempt(k: key, ip: text)" + rule.formatted("f\"from {ip}\"");

    List<Verdict> verdicts =
        run(
            gains ? edited(plain, withIp) : edited(withIp, plain),
            attempt(100, "a"),
            attempt(200, "a"),
            attempt(gains ? 997 : 1003, "a"));

    assertThat(verdicts).extracting(Verdict::message).containsExactly("too many");
  }

  /** The payment is stamped after the change, and may have come before the failure and both. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          expect ship only after pay within 10s
          state s { on ship fail "x" -> done  on pay -> paid } state paid { after 9s -> done }
          window paid = count(pay) in any 9s state s { on ship if paid == 0 fail "x" }
          state s { on ship fail "x" -> done  on paying -> paid } state paid { after 9s -> done }
          """)
  void aRacerThatIsStampedAfterAChangeMaySpareAFailureBeforeIt(String body) {
    String events =
        "event ship(k: key) event login(k: key, j: key) event pay(k: key)"
            + " event paying(j: key) with k from last login by j within 1h ";
    String before = events + "rule r per k { " + body + " }";
    String changed = events + "rule r per k { expect pay at most once in any 1s }";

    for (String after : List.of(changed, events)) {
      Program program = edited(before, after);
      assertThat(failures(program, 0, 1010, 50)).containsExactly("suspect");
      assertThat(failures(program, 50, 1010, 0)).containsExactly("suspect");
      assertThat(failures(program, 0, 1045, 50)).containsExactly("violation");
      assertThat(failures(program, 50, 1045, 0)).containsExactly("violation");
    }
  }

  /** The timer is due 5 ms before it. */
  @Test
  void orADeadlineJustBeforeARemoval() {
    String events =
        "event ship(k: key) event login(k: key) event pay(k: key) event paying(k: key) ";
    String rule =
        "rule r per k { state s { on ship -> t } state t { on pay -> done  after 5ms fail \"x\" -> done } }";

    assertThat(failures(edited(events + rule, events), 20, 1015, 0)).containsExactly("suspect");
    assertThat(failures(edited(events + rule, events), 20, 1045, 0)).containsExactly("violation");
  }

  private static List<String> failures(
      Program program, int shipBoundMs, long paidMs, int paidBoundMs) {
    List<Stamped> events =
        List.of(
            event(100, 0, "login"),
            event(990, shipBoundMs, "ship"),
            event(paidMs, paidBoundMs, "pay"),
            event(paidMs, paidBoundMs, "paying"));
    return new RacingShards(program, events, START_NS + 30_000L * MS, 1)
        .whole().verdicts.stream()
            .filter(verdict -> verdict.isViolation() || verdict.suspect())
            .map(verdict -> verdict.suspect() ? "suspect" : "violation")
            .toList();
  }

  private static Stamped event(long ms, int boundMs, String type) {
    TraceEvent event = TraceEvent.of(type, type, START_NS + ms * MS, Map.of("k", "k1", "j", "j1"));
    return new Stamped(event, boundMs * MS, boundMs * MS, Tags.NONE);
  }

  @Test
  void aViolationJustBeforeAChangeIsTheSameInACopyThatHasHeardOfIt() {
    String rule =
        "event attempt(k: key, ip: text) rule r per k { expect attempt at most 1 distinct ip in any ";
    Stamped[] events = {attempt(100, "a"), attempt(996, "b")};

    List<Verdict> unaware = run(Program.of(RuleSet.compile(rule + "1m }")), events);

    assertThat(unaware).singleElement().matches(Verdict::isViolation);
    assertThat(run(edited(rule + "1m }", rule + "2m }"), events)).isEqualTo(unaware);
  }
}
