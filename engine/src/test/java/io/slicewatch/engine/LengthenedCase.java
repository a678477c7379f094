package io.slicewatch.engine;

import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.LookupValues;
import io.slicewatch.reference.RandomLengthening;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.Lengthening;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/** A random case whose failing timers are lengthened one to three times while its trace runs. */
public final class LengthenedCase {
  public final Program program;
  private final StringBuilder texts;

  /** Edits at about some of these times. */
  public LengthenedCase(RandomCase given, List<Long> timesNs) {
    List<AppliedRules> history = new ArrayList<>(List.of(AppliedRules.always(given.rules)));
    Set<Long> editsNs = new TreeSet<>();
    for (int i = given.random.nextInt(1, 4); i > 0; i--) {
      editsNs.add(timesNs.get(given.random.nextInt(timesNs.size())) + given.random.nextInt(2));
    }
    String text = given.text;
    texts = new StringBuilder(text);
    for (long editNs : editsNs) {
      text = RandomLengthening.of(text, file -> file, given.tickNs, given.random);
      history.add(
          new AppliedRules(RuleSet.compile(text), editNs, given.rules.events().keySet())
              .lengthening());
      texts.append("\nFrom ").append(editNs).append(":\n").append(text);
    }
    program = Program.of(history, given.program.seed());
  }

  /** Writes files until one has a timer that can be lengthened. */
  public static Function<RandomCase, String> withFailingTimer(Function<RandomCase, String> file) {
    return given ->
        Stream.generate(() -> file.apply(given))
            .filter(text ->
                RuleSet.compile(text).rules().stream()
                    .anyMatch(rule ->
                        rule.states().stream()
                            .anyMatch(state -> Lengthening.isPossible(rule, state))))
            .findFirst()
            .orElseThrow();
  }

  /** The reference's verdicts for a trace that is in order, with each edit moved by so much. */
  public List<Finding> interpret(List<TraceEvent> trace, long untilNs, long shiftNs) {
    RuleSet first = program.history().getFirst().rules();
    List<Finding> all = new ArrayList<>();
    for (Rule rule : first.rules()) {
      Interpreter interpreter = new Interpreter(rule);
      for (AppliedRules edit : program.history().subList(1, program.history().size())) {
        interpreter.adjustFrom(
            edit.fromNs() + shiftNs, edit.rules().rule(rule.name()).orElseThrow());
      }
      LookupValues.addTo(trace, first).forEach(interpreter::apply);
      interpreter.advance(untilNs);
      all.addAll(interpreter.findings());
    }
    return all.stream().sorted().toList();
  }

  /** The program of an engine that has yet to hear of the last edit. */
  public Program unaware() {
    return Program.of(program.history().subList(0, program.history().size() - 1), program.seed());
  }

  public long lastEditNs() {
    return program.history().getLast().fromNs();
  }

  @Override
  public String toString() {
    return texts.toString();
  }
}
