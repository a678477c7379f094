package io.slicewatch.engine.gaps;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Input;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One of three random rules is removed, and then stopped at a time that engines may have passed.
 */
class EarlyStopsTest {
  static IntStream seeds() {
    return RandomCase.seeds(300);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void enginesAgreeOnAllButTheGapsInsideWheneverTheyHearOfTheStop(int seed) {
    RandomCase given = new RandomCase(seed, 3, 80);
    long[] timesNs = LongStream.generate(given::someTimeNs).limit(3).sorted().toArray();
    long heardNs = timesNs[seed % 4 == 0 ? 0 : 1];
    long stopNs = timesNs[seed % 4 == 0 ? 1 : 0];
    long removedNs = timesNs[2] + 1;
    RuleSet rest = given.rules.withRules(given.rules.rules().subList(1, 3));
    List<AppliedRules> history = new ArrayList<>(given.program.history());
    history.add(new AppliedRules(rest, removedNs, Set.of()));
    Program removed = Program.of(history, given.program.seed());
    history.add(
        new AppliedRules(
            rest,
            removedNs + 1,
            Set.of(),
            Set.of(),
            Map.of(0, stopNs),
            Map.of(),
            null,
            true,
            false,
            true,
            true));
    Program stopped = Program.of(history, given.program.seed());
    RandomGaps gaps = new RandomGaps(given);
    gaps.add(RandomGaps.Fate.values()[seed % RandomGaps.Fate.values().length]);
    List<? extends Input> inputs =
        given.random.nextBoolean() ? gaps.inputs() : Input.accepted(given.trace);

    List<Verdict> unstopped = Fleet.plain(removed).run(inputs, given.endNs);
    List<Verdict> replayed = Fleet.plain(stopped).run(inputs, given.endNs);
    List<Verdict> live =
        Fleet.restless(removed, given.random).learning(stopped, heardNs).run(inputs, given.endNs);

    List<Verdict> added = new ArrayList<>(replayed);
    added.removeAll(unstopped);
    assertThat(added).as(given.text).hasSize(1);
    Verdict.Gap gap = added.getFirst().gaps().getFirst();
    assertThat(gap.fromNs()).isLessThan(stopNs);
    assertThat(gap.untilNs()).isEqualTo(removedNs - 1);
    assertThat(replayed)
        .as(given.text)
        .containsAll(
            unstopped.stream()
                .filter(each -> !each.rule().name().equals("r0") || each.decidedNs() < gap.fromNs())
                .toList());
    added.addAll(unstopped);
    assertThat(Fleet.json(live))
        .as(given.text)
        .containsAll(Fleet.json(replayed))
        .isSubsetOf(Fleet.json(added));
  }
}
