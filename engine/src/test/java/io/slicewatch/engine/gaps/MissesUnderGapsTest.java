package io.slicewatch.engine.gaps;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Input;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.lookups.Lookups;
import io.slicewatch.reference.LookupMiss;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.ast.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The reports that a look-up had no match, on random rules, traces and gaps. */
class MissesUnderGapsTest {
  static IntStream seeds() {
    return RandomCase.seedsOfLookups(100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachMissIsReportedAndEachReportIsOfANewMiss(int seed) {
    RandomCase given = new RandomCase(seed, 1, 120);
    Rule rule = given.rules.rules().getFirst();
    RandomGaps gaps = GapsPropertyTest.someGaps(given);
    List<Verdict> verdicts =
        Fleet.restless(given.program, given.random).run(gaps.inputs(), given.endNs);

    List<LookupMiss> ofAccepted = LookupMiss.in(gaps.accepted(), given.rules, rule);
    List<LookupMiss> all = missesOfDropped(given, rule, gaps.inputs());
    all.addAll(ofAccepted);
    List<LookupMiss> reported = new ArrayList<>();
    for (Verdict verdict : verdicts) {
      if (verdict.reason().startsWith(Lookups.NO_MATCH)) {
        List<LookupMiss> meant =
            all.stream()
                .filter(miss -> miss.timeNs() == verdict.timeNs())
                .filter(
                    miss -> LookupMiss.isNamed(miss.lookup(), verdict.message(), verdict.reason()))
                .filter(miss -> reported.stream().noneMatch(earlier -> earlier.standsFor(miss)))
                .toList();
        assertThat(meant).as("%s%s", given.text, verdict.toJson()).isNotEmpty();
        reported.add(meant.getFirst());
      }
    }
    assertThat(ofAccepted)
        .as(given.text)
        .allMatch(miss ->
            reported.stream().anyMatch(report -> report.standsFor(miss))
                || verdicts.stream().anyMatch(verdict -> callsOpen(verdict, miss)));
  }

  private static List<LookupMiss> missesOfDropped(RandomCase given, Rule rule, List<Input> inputs) {
    List<LookupMiss> misses = new ArrayList<>();
    List<TraceEvent> trace = new ArrayList<>();
    for (Input input : inputs.stream().sorted(Input.ORDER).toList()) {
      if (input instanceof Input.Event event) {
        trace.add(event.event());
        if (event.flags() != 0) {
          misses.addAll(LookupMiss.in(trace, given.rules, rule));
          trace.removeLast();
        }
      }
    }
    return misses;
  }

  /** A whole rule's report of an open match stands for those of the next second. */
  private static boolean callsOpen(Verdict verdict, LookupMiss miss) {
    return verdict.isAboutWholeRule()
        && verdict.reason().startsWith(Lookups.UNSURE)
        && verdict.timeNs() <= miss.timeNs()
        && miss.timeNs() - verdict.timeNs() < 1_000_000_000;
  }
}
