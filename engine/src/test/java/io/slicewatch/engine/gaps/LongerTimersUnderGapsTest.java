package io.slicewatch.engine.gaps;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Input;
import io.slicewatch.engine.LengthenedCase;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.LookupMiss;
import io.slicewatch.reference.LookupValues;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random rules have their failing timers lengthened while they have instances and doubt. */
class LongerTimersUnderGapsTest {
  private static final int IMAGINED_SLICES = 20;

  /** Rules in which an instance that a gap hides spares a later event its failure. */
  private static final List<String> NEEDING_AN_INSTANCE =
      List.of(
          "on use -> done",
          "on use if n > 1 -> held",
          "on beat -> held",
          "on beat -> idle  after WAIT fail \"held\" -> done } state idle {",
          "on drop -> idle  after WAIT -> done } state idle {",
          "on drop -> done  on beat if n > 1 fail \"beat\"");

  static IntStream seeds() {
    return IntStream.concat(RandomCase.seedsOfWholeLanguage(160), RandomCase.seedsOfLookups(20));
  }

  private static boolean isOfAnyRule(int seed) {
    return seed >= RandomCase.WHOLE_LANGUAGE || seed % 4 == 0;
  }

  private static RandomCase given(int seed) {
    Function<RandomCase, String> file =
        isOfAnyRule(seed)
            ? each -> each.writer.file(1)
            : seed % 4 == 1 ? BriefRules::write : LongerTimersUnderGapsTest::needingAnInstance;
    return new RandomCase(seed, 40, LengthenedCase.withFailingTimer(file));
  }

  private static String needingAnInstance(RandomCase given) {
    return """
    event grant(a: key, b: key) event use(a: key, b: key, n: int) event drop(a: key, b: key)
    event beat(a: key, n: int)
    rule r0 per a, b {
      state start { on grant -> held  on use fail "not granted" }
      state held  { %s  after WAIT fail "ran out" -> done }
    }
    """
        .formatted(NEEDING_AN_INSTANCE.get(given.random.nextInt(NEEDING_AN_INSTANCE.size())))
        .replace("WAIT", given.tickNs / 1_000_000 * given.random.nextInt(1, 8) + "ms");
  }

  private static LengthenedCase edit(RandomCase given) {
    return new LengthenedCase(given, given.trace.stream().map(TraceEvent::timeNs).toList());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void withNoGapTheVerdictsAreTheInterpreters(int seed) {
    RandomCase given = given(seed);
    LengthenedCase edited = edit(given);
    List<Finding> expected = new ArrayList<>(edited.interpret(given.trace, given.endNs, 0));
    expected.addAll(LookupMiss.findings(given.trace, given.rules, given.rules.rules().getFirst()));

    List<Verdict> verdicts = runWithAnyCuts(given, edited, Input.accepted(given.trace));

    assertThat(edited.program.rules()).hasSize(1);
    assertThat(verdicts.stream().map(Fleet::finding))
        .as("%s", edited)
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aViolationHoldsWhateverTheGapsHeldAndNoFailureIsSilent(int seed) {
    RandomCase given = given(seed);
    LengthenedCase edited = edit(given);
    RandomGaps gaps = GapsPropertyTest.someGaps(given);

    List<Verdict> verdicts = runWithAnyCuts(given, edited, gaps.inputs());

    Map<Map<String, String>, List<Verdict>> informed =
        verdicts.stream()
            .filter(verdict -> gaps.isAllToldAt(verdict.decidedNs()))
            .collect(Collectors.groupingBy(Verdict::binding));
    informed.forEach((binding, told) -> {
      for (int i = 0; i < IMAGINED_SLICES && told.stream().anyMatch(Verdict::isViolation); i++) {
        // In any rule, an event can bear on a binding through fields of other names.
        List<TraceEvent> trace =
            isOfAnyRule(seed) || i % 4 == 0 ? gaps.imagine() : gaps.imagineFor(binding);
        assertThat(
                GapsPropertyTest.unfounded(
                    given.rules, told, edited.interpret(trace, given.endNs, 0)))
            .as("%s", edited)
            .isEmpty();
      }
    });
    assertThat(edited.interpret(gaps.accepted(), given.endNs, 0))
        .as("%s", edited)
        .filteredOn(Finding::isViolation)
        .allMatch(real ->
            verdicts.stream()
                .anyMatch(told ->
                    (told.isViolation() || told.suspect())
                        && told.timeNs() == real.timeNs()
                        && told.binding().equals(real.binding())));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLengthenedTextThatIsReplacedFinishesWithItsLongerTimers(int seed) {
    RandomCase given =
        new RandomCase(seed, 60, LengthenedCase.withFailingTimer(each -> each.writer.file(1)));
    List<AppliedRules> history = new ArrayList<>(edit(given).program.history());
    Interpreter old = new Interpreter(given.rules.rules().getFirst());
    history.forEach(each -> old.adjustFrom(each.fromNs(), each.rules().rules().getFirst()));
    // Going back to the first text shortens the timers.
    long replacedNs = Math.max(history.getLast().fromNs() + 1, given.someTimeNs());
    history.add(new AppliedRules(given.rules, replacedNs, given.rules.events().keySet()));
    Program program = Program.of(history, seed);
    if (program.rules().size() > 1) {
      old.replaceFrom(replacedNs, given.rules.rules().getFirst(), true);
    }
    LookupValues.addTo(given.trace, given.rules).forEach(old::apply);
    old.advance(given.endNs);

    List<Verdict> verdicts =
        Fleet.restless(program, given.random).run(Input.accepted(given.trace), given.endNs);

    assertThat(verdicts)
        .filteredOn(
            verdict -> verdict.timeNs() < program.rule(0).drainFromNs() || verdict.rule().oldText())
        .filteredOn(verdict -> verdict.isViolation() || verdict.suspect())
        .map(v -> new Finding(true, v.rule().name(), v.binding(), v.timeNs(), v.message()))
        .as(given.text)
        .containsExactlyInAnyOrderElementsOf(
            old.findings().stream().filter(Finding::isViolation).toList());
  }

  /** The restless engines hear of the last edit only just in time. */
  private static List<Verdict> runWithAnyCuts(
      RandomCase given, LengthenedCase edited, List<? extends Input> inputs) {
    Fleet plain = Fleet.plain(edited.program);
    Fleet restless = Fleet.restless(edited.unaware(), given.random);
    long heardNs =
        inputs.stream()
            .mapToLong(Input::placeNs)
            .filter(placeNs -> placeNs <= edited.lastEditNs())
            .max()
            .orElse(0);
    List<Verdict> whole = plain.run(inputs, given.endNs);
    List<Verdict> cut = restless.learning(edited.program, heardNs).run(inputs, given.endNs);
    assertThat(Fleet.json(cut)).as("%s", edited).isEqualTo(Fleet.json(whole));
    assertThat(restless.digestsAtEnd()).as("%s", edited).isEqualTo(plain.digestsAtEnd());
    return whole;
  }
}
