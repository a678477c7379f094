package io.slicewatch.engine.gaps;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Input;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random rules that divide, beside one that counts distinct values, with any cuts and gaps. */
class RoundingAndCountingTest {
  private static String counting(int limit, long windowMs) {
    return """
    event paid(a: key, other: key)
    rule cards per a { expect paid at most %d distinct other in any %dms }
    """
        .formatted(limit, windowMs);
  }

  static IntStream seeds() {
    return RandomCase.seeds(100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void verdictsAreTheInterpretersAndNoGapMakesOneFalse(int seed) {
    RandomCase given =
        new RandomCase(
            seed,
            120,
            made ->
                made.writer.withRounding().file(3) + counting(1 + seed % 2, made.tickNs / 50_000));
    RandomGaps gaps = new RandomGaps(given);
    gaps.add(seed % 3 == 0 ? RandomGaps.Fate.KNOWN_DROPS : RandomGaps.Fate.RETIRED);
    List<Finding> truth = Interpreter.check(given.rules, given.trace, given.endNs);

    List<Verdict> whole =
        Fleet.restless(given.program, given.random).run(Input.accepted(given.trace), given.endNs);
    List<Verdict> gapped = Fleet.plain(given.program).run(gaps.inputs(), given.endNs);

    assertThat(whole.stream().map(Fleet::finding).sorted().toList())
        .as(given.text)
        .isEqualTo(truth);
    List<String> overflowing =
        truth.stream().filter(found -> !found.isViolation()).map(Finding::rule).toList();
    assertThat(gapped)
        .as(given.text)
        .filteredOn(
            verdict -> verdict.isViolation() && !overflowing.contains(verdict.rule().name()))
        .allMatch(verdict ->
            truth.stream()
                .anyMatch(found ->
                    found.rule().equals(verdict.rule().name())
                        && found.binding().equals(verdict.binding())
                        && found.timeNs() <= verdict.timeNs()));
  }
}
