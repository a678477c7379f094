package io.slicewatch.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.RandomRules;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ResolutionsTest {
  private static final String EVENTS =
      "event paid(order: key, shop: key, n: int) event shipped(order: key) event shut(shop: key)\n";

  static IntStream seeds() {
    return RandomCase.seedsOfWholeLanguage(80);
  }

  /** The reference knows no {@code resolve}, but reports a {@code fail} in the same places. */
  @ParameterizedTest
  @MethodSource("seeds")
  void eachResolvingStepIsReportedOnceAndChangesNoVerdict(int seed) {
    RandomCase given =
        new RandomCase(seed, 200, each -> RandomRules.resolving(each.writer.file(4)));
    RuleSet failing = RuleSet.compile(given.text.replace(" resolve", " fail \"resolved\""));
    List<Input> inputs = new ArrayList<>();
    given.trace.forEach(event -> inputs.add(Input.Event.accepted(event, inputs.size())));

    List<Verdict> found = Fleet.restless(given.program, given.random).run(inputs, given.endNs);

    assertThat(found.stream().map(ResolutionsTest::finding))
        .as(given.text)
        .containsExactlyInAnyOrderElementsOf(Interpreter.check(failing, given.trace, given.endNs));
  }

  private static Finding finding(Verdict each) {
    return each.isEnding()
        ? new Finding(true, each.rule().name(), each.binding(), each.timeNs(), "resolved")
        : Fleet.finding(each);
  }

  @Test
  void aLateEventResolvesAMissedDeadlineAndNoOther() {
    String rule =
        "rule r per order { show n expect paid followed by shipped within 10s, open until shipped for 1m }";
    assertThat(
            play(
                rule,
                "1 paid a",
                "2 paid b",
                "3 paid c",
                "5 shipped a",
                "20 shipped b",
                "21 shipped b",
                "99 shipped c"))
        .containsExactly("violation b 12 {n=2}", "violation c 13 {n=3}", "resolution b 20 {}");
    assertThat(play(rule, "1 paid a", "20 paid a", "40 shipped a"))
        .containsExactly("violation a 11 {n=1}", "violation a 30 {n=20}", "resolution a 40 {}");
  }

  @Test
  void aBeatThatResolvesAlsoStartsTheNextWait() {
    assertThat(
            play(
                "rule r per order { expect paid every 10s, open until paid for 1m }",
                "1 paid a",
                "15 paid a"))
        .containsExactly("violation a 11 {}", "resolution a 15 {}", "violation a 25 {}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          per order { expect paid at most once, open until shipped }                          | goes only with
          per order { expect paid followed by shipped within 1s open until shipped }          | open until EVENT
          per shop, order { expect shut or paid followed by paid within 1s, open until paid } | all the rule's keys
          per order { state s { on paid fail "x" resolve } }                                  | both fail and resolve
          """)
  void whatCannotResolveIsRefused(String rule, String why) {
    assertThatThrownBy(() -> RuleSet.compile(EVENTS + "rule r " + rule)).hasMessageContaining(why);
  }

  @Test
  void theExplainedMachineResolvesAlike() {
    RuleSet form =
        RuleSet.compile(
            EVENTS
                + "rule r per order { expect paid followed by shipped within 10s, open until shipped }");

    assertThat(play(RuleText.rule(form.rules().getFirst()), "1 paid a", "20 shipped a"))
        .containsExactly("violation a 11 {}", "resolution a 20 {}");
  }

  @Test
  void withinAnInstantAResolutionEndsOnlyEarlierSteps() {
    List<Verdict> found =
        run(
            "rule r per order { state s { on paid fail \"x\" on shipped resolve } }",
            accepted("paid", 1, 0),
            accepted("shipped", 1, 1),
            accepted("paid", 1, 2));

    assertThat(stillOpen(found))
        .extracting(Verdict::sequence)
        .containsExactly(new Verdict.Sequence(0, 2));
  }

  @Test
  void andThatGoesByIncarnationsBeforeSequences() {
    List<Verdict> found = new ArrayList<>();
    String rule = "rule r per order { state s { on paid fail \"x\" on shipped resolve } }";
    Program program = Program.of(RuleSet.compile(EVENTS + rule));
    try (EngineDriver driver =
        new EngineDriver(program, PositionRange.ALL, EngineDriver.sinkOf(found::add, found::add))) {
      driver.incarnation = -1;
      for (String type : List.of("paid", "shipped", "paid")) {
        driver.emit(accepted(type, 1, 0).event(), 5 - driver.incarnation);
        driver.incarnation++;
      }
      driver.advance(1000 * EngineDriver.SECOND);
    }

    assertThat(stillOpen(found.stream().map(each -> Verdict.fromBytes(each.toBytes())).toList()))
        .extracting(Verdict::sequence)
        .containsExactly(new Verdict.Sequence(1, 4));
  }

  @Test
  void andNoDeadlineOfThatInstant() {
    List<Verdict> found =
        run(
            "rule r per order { state s { on paid -> t } state t { on shipped resolve after 1s fail \"x\" -> done } }",
            accepted("paid", 1, 0),
            accepted("shipped", 2, 1));

    assertThat(found).filteredOn(Verdict::isEnding).hasSize(1);
    assertThat(stillOpen(found)).hasSize(1);
  }

  @Test
  void aViolationThatRestsOnADroppedEventIsResolved() {
    List<Verdict> found =
        run(
            "rule r per order { expect paid followed by shipped within 10s, open until shipped for 1m }",
            accepted("paid", 1, 0).lost(),
            accepted("shipped", 20, 1));

    assertThat(found).filteredOn(Verdict::isViolation).hasSize(1);
    assertThat(stillOpen(found)).isEmpty();
  }

  private static Input.Event accepted(String type, long second, long sequence) {
    Map<String, Object> fields = Map.of("order", "a", "shop", "s", "n", 0L);
    return Input.Event.accepted(
        TraceEvent.of(type, "app", second * EngineDriver.SECOND, fields), sequence);
  }

  private static List<Verdict> run(String rule, Input... inputs) {
    Program program = Program.of(RuleSet.compile(EVENTS + rule));
    return Fleet.plain(program).run(List.of(inputs), 1000 * EngineDriver.SECOND);
  }

  private static List<Verdict> stillOpen(List<Verdict> found) {
    return found.stream()
        .filter(each -> each.isViolation() && found.stream().noneMatch(other -> other.ends(each)))
        .toList();
  }

  /** Each event is its second, its type and its order. */
  private static List<String> play(String rule, String... events) {
    List<Verdict> found = new ArrayList<>();
    Program program = Program.of(RuleSet.compile(EVENTS + rule));
    try (EngineDriver driver =
        new EngineDriver(program, PositionRange.ALL, EngineDriver.sinkOf(found::add, found::add))) {
      for (String event : events) {
        String[] words = event.split(" ", -1);
        long second = Long.parseLong(words[0]);
        driver.emit(
            second * EngineDriver.SECOND, words[1], "order", words[2], "shop", "s", "n", second);
      }
      driver.advance(1000 * EngineDriver.SECOND);
    }
    assertThat(found)
        .allMatch(each -> Verdict.fromBytes(each.toBytes()).toJson().equals(each.toJson()));
    return found.stream()
        .map(each ->
            "%s %s %d %s"
                .formatted(
                    each.kind().word(),
                    each.binding().get("order"),
                    each.timeNs() / EngineDriver.SECOND,
                    each.evidence().getLast().variables()))
        .toList();
  }
}
