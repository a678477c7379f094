package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Input;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A random rule has its messages and limits edited, and is later replaced. */
class EditsUnderGapsTest {
  private static final Pattern LIMIT = Pattern.compile("(?<!, )\\b[0-4]\\)(?=.* fail )");

  /** The replacement uses an event that never comes, so every verdict is the edited version's. */
  private static final class Edits {
    final RandomCase given;
    final RuleSet adjusted;
    final long adjustedNs;
    final long replacedNs;
    final Program program;

    Edits(int seed) {
      given = new RandomCase(seed, 1, 80);
      adjusted =
          RuleSet.compile(given.text.lines().map(Edits::adjust).collect(Collectors.joining("\n")));
      adjustedNs = given.someTimeNs();
      replacedNs = Math.max(adjustedNs + 1, given.someTimeNs());
      RuleSet replacement =
          RuleSet.compile("event z(k: key) rule r0 per k { expect z at most once }");
      List<AppliedRules> history =
          List.of(
              AppliedRules.always(given.rules),
              new AppliedRules(adjusted, adjustedNs, adjusted.events().keySet()),
              new AppliedRules(replacement, replacedNs, Set.of()));
      program = Program.of(history, given.program.seed());
    }

    private static String adjust(String line) {
      String limited = line.contains(" set ") ? line : LIMIT.matcher(line).replaceAll("2)");
      return limited.replace("\"f", "\"now f").replaceAll("at most 2 times$", "at most 4 times");
    }

    List<Finding> truth() {
      Interpreter interpreter = new Interpreter(given.rules.rules().getFirst());
      interpreter.adjustFrom(adjustedNs, adjusted.rules().getFirst());
      interpreter.replaceFrom(replacedNs, program.rule(1).written(), false);
      given.trace.forEach(interpreter::apply);
      interpreter.advance(given.endNs);
      return interpreter.findings().stream().sorted().toList();
    }

    List<Verdict> runWithAnyCuts(List<? extends Input> inputs) {
      List<Verdict> whole = Fleet.plain(program).run(inputs, given.endNs);
      List<Verdict> cut = Fleet.restless(program, given.random).run(inputs, given.endNs);
      assertThat(Fleet.json(cut)).as(given.text).isEqualTo(Fleet.json(whole));
      return whole;
    }
  }

  static IntStream seeds() {
    return RandomCase.seedsOfWholeLanguage(300);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void withNoGapTheVerdictsAreTheInterpreters(int seed) {
    Edits edits = new Edits(seed);

    List<Verdict> verdicts = edits.runWithAnyCuts(Input.accepted(edits.given.trace));

    assertThat(verdicts.stream().map(Fleet::finding).sorted().toList())
        .as(edits.given.text)
        .isEqualTo(edits.truth());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underGapsNoViolationIsFalseAndNoneDependsOnALaterEdit(int seed) {
    Edits edits = new Edits(seed);
    RandomCase given = edits.given;
    RandomGaps gaps = new RandomGaps(given);
    gaps.add(
        List.of(RandomGaps.Fate.KNOWN_DROPS, RandomGaps.Fate.OVERFLOW, RandomGaps.Fate.RETIRED)
            .get(seed % 3));

    List<Verdict> verdicts = edits.runWithAnyCuts(gaps.inputs());

    List<Finding> truth = edits.truth();
    if (truth.stream().allMatch(Finding::isViolation)) {
      assertThat(verdicts)
          .as(given.text)
          .filteredOn(Verdict::isViolation)
          .allMatch(verdict ->
              truth.stream()
                  .anyMatch(found ->
                      found.binding().equals(verdict.binding())
                          && found.timeNs() <= verdict.timeNs()));
    }
    for (int known = 1; known <= 2; known++) {
      Program unaware = Program.of(edits.program.history().subList(0, known), given.program.seed());
      long nextEditNs = edits.program.history().get(known).fromNs();
      assertThat(decidedBefore(nextEditNs, verdicts))
          .as(given.text)
          .isEqualTo(
              decidedBefore(nextEditNs, Fleet.plain(unaware).run(gaps.inputs(), given.endNs)));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void instancesLingerAlikeUnderGapsHoweverTheyAreCut(int seed) {
    RandomCase given = new RandomCase(seed, 1, 80);
    long editNs = given.someTimeNs();
    Program program = given.replacedAt(editNs);
    RandomGaps gaps = new RandomGaps(given);
    gaps.add(RandomGaps.Fate.values()[seed % RandomGaps.Fate.values().length]);

    List<Verdict> whole = Fleet.plain(program).run(gaps.inputs(), given.endNs);

    assertThat(Fleet.json(Fleet.restless(program, given.random).run(gaps.inputs(), given.endNs)))
        .as(given.text)
        .isEqualTo(Fleet.json(whole));
    assertThat(decidedBefore(editNs, whole))
        .as(given.text)
        .isEqualTo(
            decidedBefore(editNs, Fleet.plain(given.program).run(gaps.inputs(), given.endNs)));
  }

  @Test
  void aMessageKeepsItsValuesThoughALaterEditRemovesTheField() {
    String rule = " rule r per k, j { expect never both lock and pay within 6s else fail %s }";
    RuleSet before =
        RuleSet.compile(
            "event lock(k: key, card: text) event pay(k: key, j: key, card: text)"
                + rule.formatted("f\"paid with {card}\""));
    RuleSet after =
        RuleSet.compile(
            "event lock(k: key) event pay(k: key, j: key)" + rule.formatted("\"paid\""));
    Program program =
        Program.of(
            List.of(AppliedRules.always(before), new AppliedRules(after, at(60), Set.of())), 0);
    Gap gap = new Gap(1, "gone", List.of("lock"), at(0), Gap.Reason.DELAYED);
    Tallyfin trace =
        new Tallyfin(0)
            .notice(new GapNotice.Stretch(at(0), gap, at(2)))
            .event(31, "lock", Map.of("k", "k1", "card", ""))
            .event(32, "pay", Map.of("k", "k1", "j", "j1", "card", "x"));

    assertThat(Fleet.plain(program).run(trace.inputs(), at(100)))
        .filteredOn(Verdict::isViolation)
        .extracting(Verdict::message)
        .containsExactly("paid with x");
  }

  private static List<String> decidedBefore(long timeNs, List<Verdict> verdicts) {
    return Fleet.json(verdicts.stream().filter(verdict -> verdict.decidedNs() < timeNs).toList());
  }
}
