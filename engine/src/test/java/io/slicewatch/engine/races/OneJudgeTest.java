package io.slicewatch.engine.races;

import static io.slicewatch.engine.RandomCase.START_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.judge.FailedStep;
import io.slicewatch.engine.judge.KeyHistory;
import io.slicewatch.engine.judge.Outlook;
import io.slicewatch.reference.EveryHistory;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.RandomSlices.Mishap;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.reference.UncertainSlice;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the one judge, which the engine does not use, with the engine and with the truth. See
 * journal/one-judge.md, whose figures come from {@code -Dseeds=500}.
 */
final class OneJudgeTest {
  private static final long SECOND_NS = 1_000_000_000;
  private static final int TRUTHS = 10;

  /** How many failures are certain, and how many violations each judge reports. */
  private static final class Tally {
    int certain;
    int engine;
    int whole;
    int fromRows;
  }

  @ParameterizedTest
  @EnumSource
  void noViolationIsFalseAndNoFewerFailuresAreViolationsThanInTheEngine(
      EveryHistoryTest.Rules rules) {
    int lead = 0;
    for (Mishap mishap : Mishap.values()) {
      Tally tally = new Tally();
      RandomCase.seeds(10)
          .forEach(seed -> compare(EveryHistoryTest.draw(rules, mishap, seed), seed, tally));
      System.out.printf(
          "%s, %s: of %d, the engine has %d, the judge %d, and from rows %d%n",
          rules, mishap, tally.certain, tally.engine, tally.whole, tally.fromRows);
      lead += Math.min(tally.whole, tally.fromRows) - tally.engine;
    }
    assertThat(lead).isNotNegative();
  }

  private static void compare(UncertainSlice slice, int seed, Tally tally) {
    EveryHistory histories = new EveryHistory(slice);
    JudgedSlice judged = new JudgedSlice(UncertainTrace.of(slice), slice.binding(), true);
    List<Long> wholeNs = judged.violationsNs(null);
    List<Long> fromRowsNs =
        new RowMemory(new JudgedSlice(UncertainTrace.of(slice), slice.binding(), false))
            .violationsNs();
    String name = "seed %d: %s".formatted(seed, slice);

    assertThat(judged.failures.stream().map(FailedStep::stampNs))
        .as(name)
        .containsAll(histories.failuresAsStamped(false));
    assertThat(histories.certainAmong(wholeNs)).as(name).isEqualTo(wholeNs);
    assertThat(histories.certainAmong(fromRowsNs)).as("from rows, %s", name).isEqualTo(fromRowsNs);
    assertThat(judged.violationsNs(new SplittableRandom(seed)))
        .as("folded, %s", name)
        .isEqualTo(wholeNs);
    int engine = new ToldSlice(slice, seed).violationsNs().size();
    tally.certain += Math.max(engine, histories.certainAmong(histories.failingStepsNs()).size());
    tally.engine += engine;
    tally.whole += wholeNs.size();
    tally.fromRows += fromRowsNs.size();
  }

  /** Fifty events of several keys, with tags, lifts and large races. Too long for brute force. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsOneFalseInLongTraces(boolean hasLosses) {
    Tally tally = new Tally();
    RandomCase.seeds(40).forEach(seed -> compare(new RacedTrace(seed), hasLosses, tally));
    System.out.printf(
        "Long traces, losses %s: of %d failures, the engine has %d and the judge %d%n",
        hasLosses, tally.certain, tally.engine, tally.whole);
    assertThat(tally.whole).isPositive();
  }

  private static void compare(RacedTrace raced, boolean hasLosses, Tally tally) {
    RandomGenerator random = raced.given.random;
    RuleSet rules = raced.given.rules;
    Stamped hidden = raced.stamped.get(random.nextInt(raced.stamped.size()));
    UncertainSlice.Gap gap =
        new UncertainSlice.Gap(
            List.of(hidden.event().type()), hidden.earliestNs(), hidden.latestNs());
    List<UncertainSlice.Gap> gaps = hasLosses ? List.of(gap) : List.of();
    List<Stamped> told =
        raced.stamped.stream().filter(event -> !hasLosses || !event.equals(hidden)).toList();
    Set<Stamped> dropped =
        told.stream().filter(_ -> hasLosses && random.nextInt(25) == 0).collect(Collectors.toSet());
    long endNs = raced.endNs + RacedTrace.RUN_ON_NS;
    List<List<Finding>> truths =
        Stream.generate(() -> Interpreter.check(rules, raced.someTruth(random), endNs))
            .limit(TRUTHS)
            .filter(truth -> !hasLosses || truth.stream().allMatch(Finding::isViolation))
            .toList();
    List<Verdict> verdicts = raced.verdicts(engine(raced, told, dropped, gaps));
    for (Rule rule : rules.rules()) {
      UncertainTrace trace =
          new UncertainTrace(rules, rule, Map.of(), told, dropped, gaps, raced.endNs);
      Set<Map<String, String>> bindings = new HashSet<>();
      for (Verdict verdict : verdicts) {
        if (verdict.rule().name().equals(rule.name())
            && (verdict.isViolation() || verdict.suspect())) {
          bindings.add(verdict.binding());
          tally.certain++;
          tally.engine += verdict.isViolation() ? 1 : 0;
        }
      }
      for (Map<String, String> binding : bindings) {
        JudgedSlice judged = new JudgedSlice(trace, binding, true);
        List<Long> violationsNs = judged.violationsNs(null);
        String name = "%s, %s of %s%n%s".formatted(raced, binding, rule.text(), judged.events);
        assertThat(judged.violationsNs(new SplittableRandom(0))).as(name).isEqualTo(violationsNs);
        truths.forEach(
            truth -> assertBorneOut(violationsNs, failuresNs(truth, rule, binding), name));
        tally.whole += violationsNs.size();
      }
    }
  }

  private static RacingShards engine(
      RacedTrace raced, List<Stamped> told, Set<Stamped> dropped, List<UncertainSlice.Gap> gaps) {
    List<GapNotice> notices = new ArrayList<>();
    for (UncertainSlice.Gap gap : gaps) {
      notices.add(
          new GapNotice.Stretch(
              gap.fromNs(),
              new Gap(1, "gone", gap.types(), gap.fromNs(), Gap.Reason.DIED),
              gap.untilNs()));
    }
    return new RacingShards(raced.given.program, told, raced.endNs + RacedTrace.RUN_ON_NS, 1000)
        .withGaps(
            dropped.stream().collect(Collectors.toMap(event -> event, Stamped::timeNs)), notices)
        .whole();
  }

  private static List<Long> failuresNs(
      List<Finding> truth, Rule rule, Map<String, String> binding) {
    return truth.stream()
        .filter(each ->
            each.isViolation() && each.rule().equals(rule.name()) && each.binding().equals(binding))
        .map(Finding::timeNs)
        .sorted()
        .toList();
  }

  /**
   * Each violation needs a failure of its own, by the time that all which races with it is over.
   */
  private static void assertBorneOut(List<Long> violationsNs, List<Long> failuresNs, String name) {
    assertThat(failuresNs).as(name).hasSizeGreaterThanOrEqualTo(violationsNs.size());
    for (int i = 0; i < violationsNs.size(); i++) {
      assertThat(failuresNs.get(i))
          .as(name)
          .isLessThanOrEqualTo(violationsNs.get(i) + RacedTrace.RUN_ON_NS);
    }
  }

  @Test
  void aHotKeyUnderAGapTakesBoundedWork() {
    JudgedSlice slice =
        oneWallet(
            List.of(
                new UncertainSlice.Gap(
                    Stories.ONE_WALLET.types, START_NS, START_NS + 60 * SECOND_NS)),
            null);
    KeyHistory history = new KeyHistory(Outlook.unseen(slice.machine, slice.startNs));
    slice.facts.forEach(history::add);
    history.fold(slice.gaps, Long.MAX_VALUE);

    assertThat(history.hasGivenUp()).isFalse();
    assertThat(history.moves()).isLessThan(10L * slice.facts.size());
  }

  /** This is why the engine's lemma for sums that commute would have to stay. */
  @Test
  void butAPlainOverdraftOfItIsOnlyASuspect() {
    TraceEvent overdraft =
        TraceEvent.of(
            "debited", "thief", START_NS + 10 * SECOND_NS, Map.of("id", "k1", "amount", 1L << 50));
    JudgedSlice slice = oneWallet(List.of(), new Stamped(overdraft, 1, 1, Tags.NONE));
    RacingShards engine =
        new RacingShards(Program.of(slice.trace.rules()), slice.events, slice.trace.endNs(), 1000)
            .whole();

    assertThat(engine.verdicts).singleElement().matches(Verdict::isViolation);
    assertThat(slice.failures).hasSize(1);
    assertThat(slice.violationsNs(null)).isEmpty();
  }

  private static JudgedSlice oneWallet(List<UncertainSlice.Gap> gaps, @Nullable Stamped last) {
    RuleSet rules = RuleSet.compile(Stories.ONE_WALLET.rules);
    List<Stamped> events = new ArrayList<>(Stories.ONE_WALLET.events(20_000, SECOND_NS / 10, 0));
    Stream.ofNullable(last).forEach(events::add);
    return new JudgedSlice(
        new UncertainTrace(
            rules,
            rules.rules().getFirst(),
            Map.of(),
            events,
            Set.of(),
            gaps,
            START_NS + 20 * SECOND_NS),
        Map.of("id", "k1"),
        true);
  }
}
