package io.slicewatch.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleChange;
import io.slicewatch.rules.RuleException;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What breaks both texts of an edited rule is at least a suspect, and what keeps both is no
 * violation. The interpreter only runs each text over the whole trace, and is told of no edit.
 */
class EditsKeepTheirPromiseTest {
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
    return RandomCase.seeds(300);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void ofRandomRules(int seed) {
    RandomCase given = new RandomCase(seed, 1, 60);
    for (int i = 0; i < EDITS_TRIED; i++) {
      check(given, i == 0 ? given.writer.file(1) : mutated(given));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void ofRulesThatKeepAKeyBusy(int seed) {
    RandomCase given = new RandomCase(seed, 60, start -> busy(start, seed));
    for (int i = 0; i < EDITS_TRIED; i++) {
      check(given, busy(given, i < 2 ? given.random.nextInt(BUSY.size()) : seed));
    }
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

  private static void check(RandomCase given, String edit) {
    RuleSet edited;
    try {
      edited = RuleSet.compile(edit);
    } catch (RuleException _) {
      return;
    }
    Rule old = given.rules.rules().getFirst();
    if (RuleChange.kindOf(old, edited.rules().getFirst()) != RuleChange.Kind.CHANGED) {
      return;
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
      return;
    }
    String story = "%s%nat %d becomes%n%s".formatted(given.text, editNs, edit);

    assertThat(verdicts.stream().filter(Verdict::isViolation).map(Fleet::finding))
        .as("violations that keep both texts, of %s", story)
        .allMatch(told ->
            ofOld.contains(told)
                || hasFailure(ofNew, told.binding(), Long.MIN_VALUE, told.timeNs()));
    List<Finding> told =
        verdicts.stream().filter(v -> v.isViolation() || v.suspect()).map(Fleet::finding).toList();
    assertThat(failuresOfBoth(given, edited.rules().getFirst(), editNs))
        .as("unreported failures of both texts, of %s", story)
        .allMatch(each -> hasFailure(told, each.binding(), editNs, each.timeNs()));
  }

  /** The steps at which both texts fail, of old instances that were live at the time of an edit. */
  private static List<Finding> failuresOfBoth(RandomCase given, Rule edited, long editNs) {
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
    Set<Map<String, String>> live = new HashSet<>(old.bindings());
    List<Finding> failures = new ArrayList<>();
    for (Consumer<Interpreter> step : steps) {
      List<Finding> ofNew = findingsOf(step, next);
      findingsOf(step, old).stream()
          .filter(each -> live.contains(each.binding()))
          .filter(each -> hasFailure(ofNew, each.binding(), each.timeNs(), each.timeNs()))
          .forEach(failures::add);
      live.retainAll(old.bindings());
    }
    return failures;
  }

  private static List<Finding> findingsOf(Consumer<Interpreter> step, Interpreter interpreter) {
    int known = interpreter.findings().size();
    step.accept(interpreter);
    return interpreter.findings().stream().skip(known).toList();
  }

  private static boolean hasFailure(
      List<Finding> findings, Map<String, String> binding, long fromNs, long untilNs) {
    return findings.stream()
        .anyMatch(each ->
            each.binding().equals(binding) && fromNs <= each.timeNs() && each.timeNs() <= untilNs);
  }
}
