package io.slicewatch.engine.races;

import static io.slicewatch.engine.races.GapsInRacesPropertyTest.assertNoViolationIsFalse;
import static io.slicewatch.engine.races.GapsInRacesPropertyTest.assertVerdictsAreTheSame;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.races.GapsInRacesPropertyTest.Damaged;
import io.slicewatch.reference.TraceEvent;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random traces, under rules whose races are put off, or not tried at all. */
final class UntriedRacesPropertyTest {
  private static final int MS = 1_000_000;

  /** A gap starts just after a deadline that only a drop has made. */
  private static final int SEED_OF_N6351 = 928;

  /** One event in 16 times this many is lost, so that gaps meet races which were put off. */
  private static final int[] RARITIES = {1, 3, 3, 1000};

  private static final List<String> TIMING_OUT =
      List.of(
          """
          rule r per b {
            state start { on x -> open }
            state open { on y if n > 1 -> paid  on y -> done  after WAIT fail "late" -> done }
            state paid { on y fail "twice" -> done  after LONG -> done } }\
          """,
          """
          rule r per b { var held: int = 0
            state start { on x set held = n -> open }
            state open { on y if n > held fail "more" -> done  on y -> done  after WAIT -> done } }\
          """,
          """
          rule r per a, b {
            state start { on x -> open }
            state open { on y -> done  on z -> closing  after LONG -> done }
            state closing { on y fail "after" -> done  after WAIT fail "open" -> done } }\
          """,
          """
          rule r per a, b {
            state start { on z -> barred  on x -> running }
            state barred { on x fail "barred" -> done  after LONG -> done }
            state running { on y -> done  after WAIT fail "endless" -> done } }\
          """,
          """
          rule r per b {
            state start { on x -> waiting  on y if n > 3 fail "unasked" }
            state waiting { on y -> done  on x -> waiting  after WAIT -> done } }\
          """);

  private static final List<String> TOTALS =
      List.of(
          """
          rule r per a { var total: int = 0
            state start { on x if total + n > LIMIT fail "refused"
                          on x set total = total + n
                          on y set total = total - n } }\
          """,
          """
          rule r per a { var total: int = 0
            state start { on x set total = total + n
                          on y if n > total + LIMIT fail "overdrawn"
                          on y set total = total - n } }\
          """,
          """
          rule r per a { var total: int = 0
            state start { on x set total = total + n
                          on y if total > LIMIT fail "over" -> done
                          on z set total = 0 } }\
          """);

  private static final List<String> READ_TOTALS =
      List.of(
          """
          rule r per a { var total: int = 0
            state start { on x set total = total + n
                          on y if n > total fail "short"
                          on y set total = total - n
                          on z if total > LIMIT fail "over" } }\
          """,
          """
          rule r per a { var total: int = 0
            state start { on x set total = total + n
                          on y if n > total fail "short"
                          on z if total > LIMIT fail "over" } }\
          """);

  private static final List<String> LIKE_EVENTS =
      List.of(
          "rule r per a { expect x at most 2 distinct b in any LONG }",
          "rule r per a { expect x if n > 1 at most 2 times in any LONG }",
          """
          rule r per a { var last: int = 0
            state start { on x set last = n -> seen }
            state seen { on x if n < last fail "fell" -> done
                         on x set last = n -> seen
                         after WAIT fail "quiet" -> done } }\
          """);

  private static final List<String> MOSTLY_IDLE =
      List.of(
          """
          rule r per a {
            state start { on x if n > 3 fail "high" -> alerted  on y if n > 3 fail "unalerted" }
            state alerted { on y if n < 1 -> done  after WAIT -> done } }\
          """,
          """
          rule r per a { var most: int = 0
            state start { on x if n > most set most = n -> start
                          on y if n > most + 1 fail "above" -> done } }\
          """,
          """
          rule r per a { window w = sum(x.n) in any LONG
            state start { on x if w > LIMIT fail "much" -> alerted }
            state alerted { on y if n > 3 fail "still"  after WAIT -> done } }\
          """,
          """
          rule r per a { window w = count(x if n > 1) in any LONG
            state start { on x if n > 1 and w > 2 fail "often"  on y if n > 2 and w > 1 fail "y" } }\
          """);

  static IntStream seeds() {
    return IntStream.concat(RandomCase.seeds(200), IntStream.of(SEED_OF_N6351));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void puttingOffAReplayChangesNoVerdict(int seed) {
    Damaged damaged = damaged(seed, TIMING_OUT);
    RandomCase given = damaged.trace.given;

    RacingShards putOff = damaged.shards(1 + seed % 3).shaken(given.random, given.tickNs);

    assertThat(damaged.failures(putOff))
        .as(given.text)
        .isEqualTo(damaged.failures(damaged.shards(1000).replayingAtOnce().whole()));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void sumsThatAreFarFromTheirLimitsNeedNoReplay(int seed) {
    assertNoViolationIsFalse(damaged(seed, TOTALS));
    assertVerdictsAreTheSame(damaged(seed, TOTALS));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norDoTheyAfterAGapThatHidesEveryTotal(int seed) {
    assertNoViolationIsFalse(withAPast(damaged(seed, TOTALS), seed));
    assertVerdictsAreTheSame(withAPast(damaged(seed, TOTALS), seed));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void alsoIfOtherEventsReadThem(int seed) {
    assertNoViolationIsFalse(withAPast(damaged(seed, READ_TOTALS), seed));
    assertVerdictsAreTheSame(withAPast(damaged(seed, READ_TOTALS), seed));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norDoEventsThatAreAlike(int seed) {
    assertNoViolationIsFalse(damaged(seed, LIKE_EVENTS));
    assertVerdictsAreTheSame(damaged(seed, LIKE_EVENTS));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norDoStepsThatDoNothing(int seed) {
    assertNoViolationIsFalse(damaged(seed, MOSTLY_IDLE));
    assertVerdictsAreTheSame(damaged(seed, MOSTLY_IDLE));
  }

  private static Damaged damaged(int seed, List<String> rules) {
    RacedTrace trace =
        new RacedTrace(
            seed,
            50,
            start -> {
              long tickMs = Math.max(1, start.tickNs / MS);
              return RacedTrace.COMMON_EVENTS
                  + rules
                      .get(start.random.nextInt(rules.size()))
                      .replace("WAIT", tickMs * start.random.nextInt(1, 12) + "ms")
                      .replace("LONG", tickMs * start.random.nextInt(3, 30) + "ms")
                      .replace("LIMIT", String.valueOf(start.random.nextInt(30)));
            });
    return new Damaged(trace, seed, seed % 5 == 0, RARITIES[seed / 4 % RARITIES.length]);
  }

  /** Adds a gap before the trace, which either held an amount or is dismissed on the way. */
  private static Damaged withAPast(Damaged damaged, int seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    List<Stamped> events = damaged.trace.stamped;
    Stamped any = events.get(random.nextInt(events.size()));
    long fromNs = events.getFirst().timeNs() - 5000L * MS;
    Gap past = new Gap(1000, "gone", List.of("x", "y", "z"), fromNs, Gap.Reason.DIED);
    damaged.gaps.add(new GapNotice.Stretch(fromNs, past, fromNs + 1000L * MS));
    if (random.nextBoolean()) {
      damaged.gaps.add(new GapNotice.Dismissed(any.timeNs(), past.id()));
    } else {
      Map<String, Object> fields =
          Map.of("a", any.event().fields().get("a"), "b", "b", "n", random.nextLong(-20, 20));
      damaged.truth.add(TraceEvent.of(random.nextBoolean() ? "x" : "y", "gone", fromNs, fields));
    }
    return damaged;
  }
}
