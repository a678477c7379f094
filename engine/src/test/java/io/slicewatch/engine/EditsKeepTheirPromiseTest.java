package io.slicewatch.engine;

import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.LongerTotals;
import io.slicewatch.rules.LostKeys;
import io.slicewatch.rules.RuleChange;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.syntax.RuleException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What breaks both texts of an edited rule is at least a suspect, and what keeps both is no
 * violation. The interpreter only runs each text over the whole trace, and is told of no edit.
 */
class EditsKeepTheirPromiseTest {
  private static final int SEEDS = 300;
  private static final int ONCE_FAILED = 301;
  private static final int EDITS_TRIED = 8;
  private static final Pattern NUMBER = Pattern.compile("\\b\\d+(?=ms| times| distinct|\\))");
  private static final String EVENTS =
      "event a(k: key, n: int, v: text) event b(k: key) event c(k: key)\n";

  /** Rules that keep a key busy. Each D is a duration, and each N a small number. */
  private static final List<String> BUSY =
      List.of(
          "expect a at most N times in any D",
          "expect a or b at most N times in any D",
          "expect a at most N distinct v in any D",
          "expect a at most N times",
          "expect a at most once in any D",
          "expect a every D until c",
          "expect a every D from b until c",
          "expect a followed by b or c within D, never both for D",
          "expect never both a and b within D",
          "expect b only after a within D until c",
          "expect no b after a for D",
          """
          var sum: int = 0
          state start { on a set sum = n -> open }
          state open { on a if (sum + n > N) fail "over"
            on a set sum = sum + n -> open
            after D -> done }\
          """,
          """
          var sum: int = 0
          state start { on a set sum = 1 -> open }
          state open { on a if (sum < N) set sum = sum + 1
            on a fail "over"
            on b set sum = 0 }\
          """,
          """
          state start { on a -> held }
          state held { on b -> free
            after D fail "too long" -> late }
          state late { on b -> free
            on c fail "late" }
          state free { on a -> held
            after D -> done }\
          """);

  static IntStream seeds() {
    return IntStream.concat(RandomCase.seeds(SEEDS), IntStream.of(ONCE_FAILED));
  }

  /** What the old text has for a key, in a run over the whole trace. */
  private enum Instance {
    LIVE_SINCE_THE_EDIT,
    ENDED_SINCE_THE_EDIT,
    NONE_AT_THE_EDIT
  }

  private record Failure(Finding finding, Instance instance) {}

  /** What the engine said of an edit, and what each text says alone. */
  private record Edit(
      String story,
      boolean needsFresh,
      boolean isRefusedAsLongerTotal,
      long timeNs,
      List<Verdict> verdicts,
      List<Finding> ofOld,
      List<Finding> ofNew,
      List<Finding> ofNewWithoutPast,
      List<Failure> ofBoth) {
    List<Finding> told(Predicate<Verdict> isWanted) {
      return verdicts.stream().filter(isWanted).map(Fleet::finding).toList();
    }

    List<Finding> alerts() {
      return told(v -> (v.isViolation() || v.suspect()) && v.timeNs() >= timeNs);
    }

    List<Finding> failuresOfBoth(Instance instance) {
      return ofBoth.stream().filter(f -> f.instance == instance).map(Failure::finding).toList();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void ofRandomRules(int seed) {
    randomEdits(seed).forEach(EditsKeepTheirPromiseTest::check);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void ofRulesThatKeepAKeyBusy(int seed) {
    busyEdits(seed).forEach(EditsKeepTheirPromiseTest::check);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | state s { on a if w > 1 fail "x" }
          false | state s { on a if w > 1 fail "x" -> t } state t { after D -> done }
          false | state s { on b -> t } state t { on a if w > 1 fail "x" after D -> done }
          true  | state s { on a if w > 1 -> t } state t { after D fail "x" -> done }
          true  | state s { on b -> t } state t { on c if w == 0 -> done after D fail "x" -> done }
          true  | var most: int = 99 state s { on b set most = 1 -> t } state t { on a if w > most fail "x" after D -> done }
          true  | var seen: int = 0 state s { on b set seen = w -> t } state t { on c if seen > 0 fail "x" after D -> done }
          """)
  void aKeyWithEventsInAWindowIsToldOfUnlessTheEditIsRefused(boolean isRefused, String machine) {
    String body = "window w = count(a) in any %dms " + machine;
    int missed = 0;
    for (int seed = 0; seed < 40; seed++) {
      RandomCase given = new RandomCase(seed, 60, start -> windowed(start, body, 8));
      Edit edit = run(given, windowed(given, body, 9)).orElseThrow();
      assertThat(edit.needsFresh).isEqualTo(isRefused);
      for (Finding failure : edit.failuresOfBoth(Instance.NONE_AT_THE_EDIT)) {
        boolean wasLive =
            given.trace.stream()
                .anyMatch(event ->
                    event.type().equals("a")
                        && failure.binding().containsValue(String.valueOf(event.fields().get("k")))
                        && event.timeNs() < edit.timeNs
                        && event.timeNs() >= edit.timeNs - 8 * given.tickNs);
        missed += wasLive && !hasStep(edit.alerts(), failure) ? 1 : 0;
      }
    }
    assertThat(missed > 0)
        .as("whether a failure of both texts has no verdict")
        .isEqualTo(isRefused);
  }

  private static String windowed(RandomCase given, String body, int ticks) {
    long tickMs = given.tickNs / 1_000_000;
    return EVENTS
        + "rule r0 per k { "
        + body.formatted(ticks * tickMs).replace("D", 5 * tickMs + "ms")
        + " }";
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void afterAnEditOfALimitAndItsWindowAKeyThatHadNoInstanceIsToldOf(int form) {
    List<Edit> taken =
        IntStream.range(0, SEEDS)
            .mapToObj(seed -> new RandomCase(seed, 60, start -> busy(start, form)))
            .flatMap(given -> edits(given, _ -> busy(given, form)))
            .filter(edit -> !edit.isRefusedAsLongerTotal)
            .toList();

    assertThat(taken).hasSizeGreaterThan(SEEDS * EDITS_TRIED / 2);
    taken.forEach(edit -> assertFirstIsTold(edit, Instance.NONE_AT_THE_EDIT));
  }

  @Test
  void aFailureThatNeedsThePastOfAKeyWithNoInstanceIsCoveredByTheRulesGap() {
    List<Edit> withMisses =
        allBusyEdits()
            .filter(edit ->
                edit.failuresOfBoth(Instance.NONE_AT_THE_EDIT).stream()
                    .anyMatch(each -> edit.alerts().stream().noneMatch(t -> isNoLater(t, each))))
            .toList();

    assertThat(withMisses)
        .isNotEmpty()
        .allSatisfy(edit ->
            assertThat(edit.verdicts)
                .as(edit.story)
                .anyMatch(told ->
                    told.binding().isEmpty()
                        && told.timeNs() <= edit.timeNs
                        && told.gaps().stream().anyMatch(gap -> gap.cause().equals("past"))));
  }

  /** So a key whose failure is missed looks like one that is new, and that keeps the new text. */
  @Test
  void whatBreaksBothTextsWithNoEventFromBeforeTheEditIsToldOf() {
    allBusyEdits()
        .forEach(edit ->
            assertThat(edit.failuresOfBoth(Instance.NONE_AT_THE_EDIT))
                .as(edit.story)
                .filteredOn(each -> hasStep(edit.ofNewWithoutPast, each))
                .allMatch(each -> edit.alerts().stream().anyMatch(told -> isNoLater(told, each))));
  }

  @Test
  void eachLaterFailureOfATimerThatStartsItselfAgainIsToldOf() {
    randomEdits(4261).forEach(EditsKeepTheirPromiseTest::assertEachIsTold);
  }

  private static Stream<Edit> randomEdits(int seed) {
    RandomCase given = new RandomCase(seed, 1, 60);
    return edits(given, i -> i == 0 ? given.writer.file(1) : mutated(given));
  }

  private static Stream<Edit> allBusyEdits() {
    return IntStream.range(0, SEEDS).boxed().flatMap(EditsKeepTheirPromiseTest::busyEdits);
  }

  private static Stream<Edit> busyEdits(int seed) {
    RandomCase given = new RandomCase(seed, 60, start -> busy(start, seed));
    return edits(given, i -> busy(given, i < 2 ? given.random.nextInt(BUSY.size()) : seed));
  }

  private static Stream<Edit> edits(RandomCase given, IntFunction<String> text) {
    return IntStream.range(0, EDITS_TRIED)
        .mapToObj(text)
        .flatMap(each -> run(given, each).stream());
  }

  private static String busy(RandomCase given, int choice) {
    String body =
        Pattern.compile("\\b[DN]\\b")
            .matcher(BUSY.get(choice % BUSY.size()))
            .replaceAll(found -> found.group().equals("D") ? duration(given) : small(given, 1, 5));
    return EVENTS + "rule r0 per k {\n" + body + "\n}";
  }

  private static String duration(RandomCase given) {
    return given.tickNs / 1_000_000 * given.random.nextInt(1, 25) + "ms";
  }

  private static String small(RandomCase given, int least, int most) {
    return Integer.toString(given.random.nextInt(least, most + 1));
  }

  /** Changes a number, or leaves out a line. */
  private static String mutated(RandomCase given) {
    List<MatchResult> numbers = NUMBER.matcher(given.text).results().toList();
    if (numbers.isEmpty() || given.random.nextInt(3) == 0) {
      List<String> lines = new ArrayList<>(given.text.lines().toList());
      int first = (int) given.writer.declarations().lines().count();
      lines.remove(given.random.nextInt(first, lines.size()));
      return String.join("\n", lines);
    }
    MatchResult number = numbers.get(given.random.nextInt(numbers.size()));
    String rest = given.text.substring(number.end());
    return given.text.substring(0, number.start())
        + (rest.startsWith("ms") ? duration(given) + rest.substring(2) : small(given, 1, 4) + rest);
  }

  private static Optional<Edit> run(RandomCase given, String edit) {
    RuleSet edited;
    try {
      edited = RuleSet.compile(edit);
    } catch (RuleException _) {
      return Optional.empty();
    }
    Rule old = given.rules.rules().getFirst();
    if (RuleChange.kindOf(old, edited.rules().getFirst()) != RuleChange.Kind.CHANGED) {
      return Optional.empty();
    }
    long editNs = given.someTimeNs();
    List<AppliedRules> history =
        List.of(
            AppliedRules.always(given.rules),
            new AppliedRules(edited, editNs, edited.events().keySet()));
    List<Verdict> verdicts =
        Fleet.plain(Program.of(history, 0)).run(Input.accepted(given.trace), given.endNs);
    List<Finding> ofOld = Interpreter.check(given.rules, given.trace, given.endNs);
    List<Finding> ofNew = Interpreter.check(edited, given.trace, given.endNs);
    if (!ofOld.stream().allMatch(Finding::isViolation)
        || !ofNew.stream().allMatch(Finding::isViolation)) {
      return Optional.empty();
    }
    String story = "%s%nat %d becomes%n%s".formatted(given.text, editNs, edit);
    List<Failure> ofBoth = failuresOfBoth(given, edited.rules().getFirst(), editNs);
    return Optional.of(
        new Edit(
            story,
            LostKeys.arePossible(old, edited.rules().getFirst(), edited),
            LongerTotals.mayHideFailures(old, edited.rules().getFirst()),
            editNs,
            verdicts,
            ofOld,
            ofNew,
            Interpreter.check(
                edited,
                given.trace.stream().filter(event -> event.timeNs() >= editNs).toList(),
                given.endNs),
            ofBoth));
  }

  private static void check(Edit edit) {
    List<Finding> left = new ArrayList<>(edit.told(Verdict::isViolation));
    edit.ofOld.forEach(left::remove);
    assertThat(unmatched(left, edit.ofNew))
        .as("violations with no failure of their own, of %s", edit.story)
        .isEmpty();
    assertNoFailureCountsTwice(edit);
    assertFirstIsTold(edit, Instance.LIVE_SINCE_THE_EDIT);
    if (!edit.needsFresh) {
      assertEachIsTold(edit);
    }
    assertThat(edit.told(v -> v.rule().oldText() && (v.isViolation() || v.suspect())))
        .as("verdicts of the old text for steps that keep it, of %s", edit.story)
        .allMatch(each -> hasStep(edit.ofOld, each));
  }

  /** A key that had an instance at the edit has a verdict for each step that breaks both texts. */
  private static void assertEachIsTold(Edit edit) {
    List<Finding> alerts = edit.alerts();
    for (Instance had : List.of(Instance.LIVE_SINCE_THE_EDIT, Instance.ENDED_SINCE_THE_EDIT)) {
      assertThat(unmatched(edit.failuresOfBoth(had), alerts)).as(edit.story).isEmpty();
      assertThat(edit.failuresOfBoth(had))
          .as("steps that break both texts and have no verdict, of %s", edit.story)
          .allMatch(each -> hasStep(alerts, each));
    }
  }

  /** Both texts may report one step. But a failure that either has reported pays for no other. */
  private static void assertNoFailureCountsTwice(Edit edit) {
    List<Finding> left = new ArrayList<>(edit.told(Verdict::isViolation));
    List<Finding> unreported = new ArrayList<>(edit.ofNew);
    unreported.removeIf(real -> hasStep(left, real));
    left.removeIf(told -> edit.ofOld.contains(told) || hasStep(edit.ofNew, told));
    assertThat(unmatched(left, unreported))
        .as("violations whose failure was reported already, of %s", edit.story)
        .isEmpty();
  }

  /** A key that breaks both texts has had a verdict since the edit. */
  private static void assertFirstIsTold(Edit edit, Instance instance) {
    List<Finding> alerts = edit.alerts();
    assertThat(edit.failuresOfBoth(instance))
        .as("unreported failures of both texts, of %s", edit.story)
        .allMatch(each -> alerts.stream().anyMatch(told -> isNoLater(told, each)));
  }

  /** Gives each finding its own partner, of its binding and no later, and returns the rest. */
  private static List<Finding> unmatched(List<Finding> findings, List<Finding> partners) {
    List<Finding> free = new ArrayList<>(partners);
    List<Finding> left = new ArrayList<>();
    for (Finding each : findings.stream().sorted(comparingLong(Finding::timeNs)).toList()) {
      free.stream()
          .filter(partner -> isNoLater(partner, each))
          .findFirst()
          .ifPresentOrElse(free::remove, () -> left.add(each));
    }
    return left;
  }

  /** The steps after an edit at which both texts fail. */
  private static List<Failure> failuresOfBoth(RandomCase given, Rule edited, long editNs) {
    Interpreter old = new Interpreter(given.rules.rules().getFirst());
    Interpreter next = new Interpreter(edited);
    List<Consumer<Interpreter>> steps = new ArrayList<>();
    for (TraceEvent event : given.trace) {
      if (event.timeNs() < editNs) {
        old.apply(event);
        next.apply(event);
      } else {
        steps.add(each -> each.advance(event.timeNs() - 1));
        steps.add(each -> each.apply(event));
      }
    }
    steps.add(each -> each.advance(given.endNs));
    old.advance(editNs - 1);
    next.advance(editNs - 1);
    Map<Map<String, String>, Instance> instances = new HashMap<>();
    old.bindings().forEach(binding -> instances.put(binding, Instance.LIVE_SINCE_THE_EDIT));
    List<Failure> failures = new ArrayList<>();
    for (Consumer<Interpreter> step : steps) {
      List<Finding> ofNew = new ArrayList<>(findingsOf(step, next));
      for (Finding each : findingsOf(step, old)) {
        if (takePartner(ofNew, each)) {
          failures.add(
              new Failure(each, instances.getOrDefault(each.binding(), Instance.NONE_AT_THE_EDIT)));
        }
      }
      instances.replaceAll(
          (binding, was) -> old.bindings().contains(binding) ? was : Instance.ENDED_SINCE_THE_EDIT);
    }
    return failures;
  }

  private static List<Finding> findingsOf(Consumer<Interpreter> step, Interpreter interpreter) {
    int known = interpreter.findings().size();
    step.accept(interpreter);
    return interpreter.findings().stream().skip(known).toList();
  }

  private static boolean hasStep(List<Finding> findings, Finding step) {
    return findings.stream().anyMatch(each -> isSameStep(each, step));
  }

  private static boolean isSameStep(Finding one, Finding other) {
    return isNoLater(one, other) && isNoLater(other, one);
  }

  /** One event can fail twice, through two triggers, and each failure needs its own partner. */
  private static boolean takePartner(List<Finding> findings, Finding step) {
    return findings.stream()
        .filter(each -> isSameStep(each, step))
        .findFirst()
        .map(findings::remove)
        .orElse(false);
  }

  private static boolean isNoLater(Finding one, Finding other) {
    return one.binding().equals(other.binding()) && one.timeNs() <= other.timeNs();
  }
}
