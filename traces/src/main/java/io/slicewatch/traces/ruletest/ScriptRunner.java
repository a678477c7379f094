package io.slicewatch.traces.ruletest;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.rules.program.Program;
import io.slicewatch.traces.ruletest.Script.Expectation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a test on the real engine, and compares the verdicts with those that it expects. */
public final class ScriptRunner {
  private static final int MAX_VERDICTS = 10_000;

  private record Difference(long timeNs, String text) {}

  private ScriptRunner() {}

  /**
   * Returns the differences in order of time: "-" for a verdict that did not come and "+" for one
   * that was not expected. The test passes if there are none.
   */
  public static List<String> differences(Script script, RuleSet ruleSet) {
    List<Verdict> verdicts = new ArrayList<>();
    run(
        script,
        ruleSet.withRules(script.rules()),
        script.events(),
        verdict -> {
          if (verdicts.size() < script.expectations().size() + MAX_VERDICTS) {
            verdicts.add(verdict);
          }
        });
    verdicts.sort(Comparator.comparingLong(Verdict::decidedNs));
    List<Difference> differences = new ArrayList<>();
    // Those that name a message come first, so a looser one is what is reported as missing.
    List<Expectation> expectations = new ArrayList<>(script.expectations());
    expectations.sort(Comparator.comparing(expected -> expected.message() == null));
    Matching matching = new Matching(verdicts);
    for (Expectation expected : expectations) {
      if (!matching.add(expected)) {
        differences.add(new Difference(expected.untilNs(), missing(script, expected)));
      }
    }
    for (Verdict verdict : matching.unexpected()) {
      // Every drop is also reported for the whole rule, which would say nothing new in a test.
      if (!verdict.isAboutWholeRule() && !followsExpectedDoubt(verdict, script)) {
        differences.add(new Difference(verdict.decidedNs(), unexpected(script, verdict)));
      }
    }
    differences.sort(Comparator.comparingLong(Difference::timeNs));
    return differences.stream().map(Difference::text).toList();
  }

  static void run(Script script, RuleSet rules, List<Script.Event> events, Consumer<Verdict> sink) {
    Program program = Program.of(rules);
    Sources sources = new Sources();
    int source = sources.intern("test", 0);
    BitSet all = new BitSet();
    all.set(0, program.rules().size());
    EventBlock block = new EventBlock(1);
    try (Engine engine = Engine.create(program, PositionRange.ALL, sources, sink::accept)) {
      long sequence = 0;
      for (Script.Event event : events) {
        int type = program.typesNamed(event.type().name()).getFirst().index();
        int index = block.add(type, event.timeNs(), source, sequence++, event.fields(), 0);
        if (event.lost()) {
          block.markLost(index);
        }
        engine.apply(block, all);
        block.clear();
      }
      engine.advance(all, script.endNs());
    }
  }

  /** A test that has expected a binding to be inconclusive need not list its later suspects. */
  private static boolean followsExpectedDoubt(Verdict verdict, Script script) {
    return verdict.suspect()
        && script.expectations().stream()
            .anyMatch(expected ->
                !expected.violation()
                    && expected.rule().equals(verdict.rule().name())
                    && verdict.binding().entrySet().containsAll(expected.binding().entrySet())
                    && expected.fromNs() <= verdict.decidedNs());
  }

  private static String missing(Script script, Expectation expected) {
    String when =
        expected.fromNs() == expected.untilNs()
            ? "at " + offset(script, expected.untilNs())
            : offset(script, expected.fromNs()) + " to " + offset(script, expected.untilNs());
    return "- %s  # %s: line %d expects this, and it did not come"
        .formatted(
            expect(expected.violation(), expected.rule(), expected.binding(), expected.message()),
            when,
            expected.place().line());
  }

  private static String unexpected(Script script, Verdict verdict) {
    String message = verdict.isViolation() ? verdict.message() : null;
    return "+ %s  # at %s: this came, and nothing expects it%s"
        .formatted(
            expect(verdict.isViolation(), verdict.rule().name(), verdict.binding(), message),
            offset(script, verdict.decidedNs()),
            verdict.isViolation() ? "" : " (" + verdict.reason() + ")");
  }

  /** The line that a test would have for a verdict. */
  static String expect(
      boolean violation, String rule, Map<String, String> binding, @Nullable String message) {
    StringJoiner keys = new StringJoiner(", ", "(", ")");
    binding.forEach((parameter, key) -> keys.add(parameter + " = " + RuleText.quote(key)));
    return (violation ? "expect violation " : "expect inconclusive ")
        + rule
        + keys
        + (message == null ? "" : " " + RuleText.quote(message));
  }

  private static String offset(Script script, long timeNs) {
    return timeNs == script.startNs() ? "0s" : RuleText.duration(timeNs - script.startNs());
  }
}
