package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Takes each looked-up event in turn out of a random trace with exact times. */
class LookupsPropertyTest {
  private enum Fate {
    HIDDEN,
    LOST,
    LATE
  }

  static IntStream seeds() {
    return RandomCase.seedsOfLookups(60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noViolationStandsThatTheWholeTraceLacks(int seed) {
    RandomCase given = new RandomCase(seed, 40, RacedTrace::commonRuleWithLookups);
    List<Finding> truth = Interpreter.check(given.rules, given.trace, given.endNs);
    for (int taken = 0; taken < given.trace.size(); taken++) {
      if (List.of("p", "q").contains(given.trace.get(taken).type())) {
        for (Fate fate : Fate.values()) {
          RacingShards shards = without(given, taken, fate).whole();
          List<Verdict> standing = new ArrayList<>(shards.verdicts);
          standing.removeAll(shards.withdrawn());
          assertThat(standing.stream().filter(Verdict::isViolation).map(Fleet::finding))
              .as("event %d %s in %s", taken, fate, given.text)
              .isSubsetOf(truth);
        }
      }
    }
  }

  private static RacingShards without(RandomCase given, int taken, Fate fate) {
    List<Stamped> logged = new ArrayList<>();
    given.trace.forEach(event -> logged.add(new Stamped(event, 0, 0, Tags.NONE)));
    TraceEvent event = given.trace.get(taken);
    long timeNs = event.timeNs();
    Map<Stamped, Long> refusedNs = new HashMap<>();
    List<GapNotice> gaps = new ArrayList<>();
    switch (fate) {
      case HIDDEN -> {
        logged.remove(taken);
        gaps.add(
            new GapNotice.Stretch(
                timeNs,
                new Gap(1, "gone", List.of(event.type()), timeNs, Gap.Reason.DIED),
                timeNs));
      }
      case LOST -> refusedNs.put(logged.get(taken), timeNs);
      case LATE -> {
        long placeNs = timeNs + given.random.nextInt(1, 20) * given.tickNs;
        logged.set(
            taken,
            new Stamped(
                TraceEvent.of(event.type(), "late", placeNs, event.fields()), 0, 0, Tags.NONE));
        refusedNs.put(logged.get(taken), timeNs);
      }
    }
    return new RacingShards(given.program, logged, given.endNs, 1000).withGaps(refusedNs, gaps);
  }
}
