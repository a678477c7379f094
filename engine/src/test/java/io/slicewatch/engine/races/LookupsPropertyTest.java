package io.slicewatch.engine.races;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Takes events out of a random trace with look-ups and exact times. */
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

  /**
   * Several events of any types are late, from one source, and some by more than a look-up lasts.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  @ValueSource(ints = {2_100_000_266, 2_100_000_410})
  void lateEventsWithdrawEveryFalseViolationHoweverTheLogIsCut(int seed) {
    RandomCase given =
        new RandomCase(
            seed,
            60,
            start ->
                seed % 3 == 0
                    ? start.writer.file(2)
                    : withChain(RacedTrace.commonRuleWithLookups(start), seed / 3));
    List<Finding> truth = Interpreter.check(given.rules, given.trace, given.endNs);
    for (int round = 0; round < 10; round++) {
      List<Stamped> logged = new ArrayList<>();
      // Two like events of different times may be moved to one place.
      IdentityHashMap<Stamped, Long> refusedNs = new IdentityHashMap<>();
      for (TraceEvent event : given.trace) {
        boolean isLate = given.random.nextInt(20) == 0;
        long placeNs = event.timeNs() + given.random.nextInt(1, 30) * given.tickNs;
        TraceEvent moved = TraceEvent.of(event.type(), "late", placeNs, event.fields());
        logged.add(new Stamped(isLate ? moved : event, 0, 0, Tags.NONE));
        if (isLate) {
          refusedNs.put(logged.getLast(), event.timeNs());
        }
      }
      logged.sort(Comparator.comparingLong(Stamped::timeNs));
      long firstLateNs = refusedNs.values().stream().reduce(Long.MAX_VALUE, Math::min);
      List<Finding> beforeEveryLateEvent =
          truth.stream().filter(real -> real.isViolation() && real.timeNs() < firstLateNs).toList();
      List<Set<Finding>> standingByCut = new ArrayList<>();
      for (int entryEvents : List.of(1, 1000)) {
        RacingShards shards =
            new RacingShards(given.program, logged, given.endNs, entryEvents)
                .withGaps(refusedNs, List.of())
                .whole();
        List<Verdict> standing = new ArrayList<>(shards.verdicts);
        standing.removeAll(shards.withdrawn());
        standing.removeIf(verdict -> !verdict.isViolation());
        assertThat(standing)
            .as("round %d of %s", round, given.text)
            .allMatch(told -> truth.stream().anyMatch(real -> bearsOut(real, told)));
        standingByCut.add(standing.stream().map(Fleet::finding).collect(toSet()));
        assertThat(standingByCut.getLast())
            .as("what came before every late event, in round %d of %s", round, given.text)
            .containsAll(beforeEveryLateEvent);
      }
      assertThat(standingByCut.getFirst()).as(given.text).isEqualTo(standingByCut.getLast());
    }
  }

  /** Leaves the chain as it is, takes it out, or has it look up its own keys. */
  private static String withChain(String rules, int choice) {
    return switch (choice % 3) {
      case 0 -> rules.replaceAll("z\\(c: key\\) with .*", "z(a: key)");
      case 1 ->
          rules.replace("z(c: key) with a from last q by c", "z(a: key) with c from last q by a");
      default -> rules;
    };
  }

  /** A late event is taken to overflow nothing, and a violation may say that it came earlier. */
  static boolean bearsOut(Finding real, Verdict told) {
    if (!real.rule().equals(told.rule().name()) || real.timeNs() > told.timeNs()) {
      return false;
    } else if (!real.isViolation()) {
      return told.binding().entrySet().containsAll(real.binding().entrySet());
    }
    return real.binding().equals(told.binding())
        && (real.timeNs() == told.timeNs() || told.reason().equals(Verdicts.PERHAPS_EARLIER));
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
