package io.slicewatch.engine.races;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random stamped traces of which some events are dropped, and others hidden in gaps. */
final class GapsInRacesPropertyTest {
  static IntStream seeds() {
    return IntStream.concat(RandomCase.seedsOfWholeLanguage(200), RandomCase.seedsOfLookups(40));
  }

  /** Each gap is the very instant at which its event truly happened. */
  static final class Damaged {
    final RacedTrace trace;
    final List<TraceEvent> truth;
    final List<Stamped> logged = new ArrayList<>();
    final Map<Stamped, Long> dropped = new HashMap<>();
    final List<GapNotice> gaps = new ArrayList<>();
    boolean refusesDrops;

    Damaged(int seed) {
      this(seed, false);
    }

    Damaged(int seed, boolean hasLateEvents) {
      this(new RacedTrace(seed), seed, hasLateEvents, 1);
    }

    /** Damages a trace, so many times more seldom than usual. */
    Damaged(RacedTrace trace, int seed, boolean hasLateEvents, int rarity) {
      SplittableRandom random = new SplittableRandom(seed);
      this.trace = trace;
      truth = trace.someTruth(random);
      for (int i = 0; i < truth.size(); i++) {
        Stamped event = trace.stamped.get(i);
        long trueNs = truth.get(i).timeNs();
        boolean isHit = random.nextInt(rarity * (hasLateEvents ? 40 : 16)) == 0;
        if (hasLateEvents && random.nextInt(rarity * 25) == 0) {
          refuseAsLate(event, i, random);
        } else if (isHit && random.nextBoolean()) {
          Gap gap = new Gap(i + 1, "gone", List.of(event.event().type()), trueNs, Gap.Reason.DIED);
          gaps.add(new GapNotice.Stretch(trueNs, gap, trueNs));
        } else {
          logged.add(event);
          if (isHit) {
            dropped.put(event, event.timeNs());
          }
        }
      }
    }

    /** Its source is a newcomer, or returns from a silence. */
    private void refuseAsLate(Stamped event, int index, SplittableRandom random) {
      long atNs = event.timeNs() + 1 + random.nextLong(1L << random.nextInt(26, 34));
      atNs = Math.max(event.timeNs() + 1, Math.min(atNs, trace.endNs));
      String source = "late" + index;
      TraceEvent own = event.event();
      logged.add(
          new Stamped(
              TraceEvent.of(own.type(), source, atNs, own.fields()),
              event.earlyNs(),
              event.lateNs(),
              Tags.NONE));
      dropped.put(logged.getLast(), event.timeNs());
      if (random.nextBoolean()) {
        long fromNs = event.earliestNs() - random.nextLong(trace.given.tickNs);
        Gap silence = new Gap(index + 1, source, List.of(own.type()), fromNs, Gap.Reason.SILENT);
        gaps.add(new GapNotice.Opened(fromNs, silence));
        gaps.add(new GapNotice.Ended(atNs, silence.id(), atNs, true));
      }
    }

    /**
     * Adds events that truly happened anywhere in a gap, or for a delay at any earlier moment of
     * it. They are copies of others, so that they have the same keys.
     */
    Damaged withMovedEvents(int seed) {
      SplittableRandom random = new SplittableRandom(~seed);
      Supplier<Stamped> any = () -> trace.stamped.get(random.nextInt(trace.stamped.size()));
      long fromNs = any.get().timeNs() + random.nextLong(trace.given.tickNs);
      long spanNs = trace.given.tickNs * random.nextInt(1, 20);
      List<String> types =
          Stream.generate(any).limit(random.nextInt(1, 3)).map(e -> e.event().type()).toList();
      boolean isDelay = random.nextInt(3) == 0;
      Gap.Reason reason = isDelay ? Gap.Reason.DELAYED : Gap.Reason.CLOCK;
      Gap gap = new Gap(truth.size() + 1, "moved", types, fromNs, reason);
      gaps.add(new GapNotice.Stretch(fromNs, gap, fromNs + spanNs));
      int count = random.nextInt(8);
      long[] stampsNs = random.longs(count, fromNs, fromNs + spanNs).sorted().toArray();
      long[] truthsNs = random.longs(count, fromNs, fromNs + spanNs).sorted().toArray();
      for (int i = 0; i < count; i++) {
        TraceEvent like =
            Stream.generate(any)
                .map(Stamped::event)
                .filter(each -> types.contains(each.type()))
                .findFirst()
                .orElseThrow();
        long trueNs = isDelay ? Math.min(truthsNs[i], stampsNs[i]) : truthsNs[i];
        long mostNs = Math.min(Protocol.MAX_ERROR_NS, spanNs >> random.nextInt(8));
        truth.add(TraceEvent.of(like.type(), "moved", trueNs, like.fields()));
        logged.add(
            new Stamped(
                TraceEvent.of(like.type(), "moved", stampsNs[i], like.fields()),
                (int) Math.min(mostNs, stampsNs[i] - fromNs),
                (int) Math.min(mostNs, fromNs + spanNs - stampsNs[i]),
                Tags.NONE));
      }
      return this;
    }

    /** Has the gap of the moved events told only later, if their clock was wrong. */
    Damaged toldLate(int seed) {
      GapNotice.Stretch moved = (GapNotice.Stretch) gaps.getLast();
      if (moved.gap().reason() == Gap.Reason.CLOCK) {
        long laterNs = new SplittableRandom(seed).nextLong(40 * trace.given.tickNs);
        long atNs = Math.max(moved.atNs(), Math.min(moved.atNs() + laterNs, trace.endNs));
        gaps.set(gaps.size() - 1, new GapNotice.Stretch(atNs, moved.gap(), moved.untilNs()));
      }
      return this;
    }

    RacingShards shards(int entryEvents) {
      RacingShards shards =
          new RacingShards(
                  trace.given.program, logged, trace.endNs + RacedTrace.RUN_ON_NS, entryEvents)
              .withGaps(dropped, gaps);
      return refusesDrops ? shards.refusingDrops() : shards;
    }

    List<String> failures(RacingShards shards) {
      return trace.verdicts(shards).stream()
          .filter(verdict -> verdict.isViolation() || verdict.suspect())
          .map(Verdict::toJson)
          .distinct()
          .sorted()
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noBindingHasMoreViolationsThanItTrulyHad(int seed) {
    assertNoViolationIsFalse(new Damaged(seed));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norMoreThatStandAfterLateEvents(int seed) {
    assertNoViolationIsFalse(new Damaged(seed, true));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norAfterAWrongClockOrADelay(int seed) {
    assertNoViolationIsFalse(new Damaged(seed).withMovedEvents(seed));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @ValueSource(ints = {308, 470, 2013, 2517, 2988, 4245, 1_000_001_376, 1_000_004_862})
  void norIfTheWrongClockIsToldOfLate(int seed) {
    Damaged hardly = new Damaged(new RacedTrace(seed), seed, false, 1000);

    assertNoViolationIsFalse(hardly.withMovedEvents(seed).toldLate(seed));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norIfTheDroppedEventsWereRefusedWhichWithdrawsNothing(int seed) {
    Damaged damaged = new Damaged(seed);
    damaged.refusesDrops = true;

    assertNoViolationIsFalse(damaged);
    assertThat(damaged.shards(1000).whole().withdrawn()).isEmpty();
  }

  static void assertNoViolationIsFalse(Damaged damaged) {
    RacedTrace trace = damaged.trace;
    List<Finding> truly =
        Interpreter.check(trace.given.rules, damaged.truth, trace.endNs + RacedTrace.RUN_ON_NS);

    RacingShards shards = damaged.shards(1000).whole();
    List<Verdict> verdicts = new ArrayList<>(trace.verdicts(shards));
    verdicts.removeAll(shards.withdrawn());

    Map<String, Long> failures =
        truly.stream().collect(groupingBy(f -> f.rule() + new TreeMap<>(f.binding()), counting()));
    verdicts.stream()
        .filter(Verdict::isViolation)
        // A gap is taken to hold no overflow.
        .filter(
            v -> truly.stream().allMatch(f -> f.isViolation() || !f.rule().equals(v.rule().name())))
        .collect(groupingBy(v -> v.rule().name() + new TreeMap<>(v.binding()), counting()))
        .forEach((slice, violations) ->
            assertThat(violations)
                .as("%s in %s", slice, trace.given.text)
                .isLessThanOrEqualTo(failures.getOrDefault(slice, 0L)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void verdictsDoNotDependOnBatchesRestartsOrSplits(int seed) {
    assertVerdictsAreTheSame(new Damaged(seed));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norDoTheyAfterAWrongClockOrADelay(int seed) {
    assertVerdictsAreTheSame(new Damaged(seed).withMovedEvents(seed));
  }

  static void assertVerdictsAreTheSame(Damaged damaged) {
    RandomCase given = damaged.trace.given;

    RacingShards shaken =
        damaged.shards(given.random.nextInt(1, 6)).shaken(given.random, 3 * given.tickNs);

    assertThat(damaged.failures(shaken))
        .as(given.text)
        .containsExactlyInAnyOrderElementsOf(damaged.failures(damaged.shards(1000).whole()));
  }
}
