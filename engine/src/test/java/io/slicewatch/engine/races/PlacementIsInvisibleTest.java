package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.races.GapsInRacesPropertyTest.Damaged;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A child that is placed by its own key has the verdicts that it has beside its parent. */
final class PlacementIsInvisibleTest {
  static IntStream seeds() {
    return RandomCase.seeds(30);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underRacesGapsRestartsAndSplits(int seed) {
    RacedTrace trace = new RacedTrace(seed, 60, PlacementIsInvisibleTest::rules);
    Damaged damaged = new Damaged(trace, seed, seed % 2 == 0, 16);
    AppliedRules rules = AppliedRules.always(trace.given.rules);
    Program byOwnKey = Program.of(List.of(rules.placingByOwnKey(true)), trace.given.program.seed());
    RacingShards split =
        shards(byOwnKey, trace, damaged).shaken(new SplittableRandom(seed), 3 * trace.given.tickNs);

    assertThat(byOwnKey.rule(0).layout().ownParameter()).isEqualTo(1);
    assertThat(json(trace, split))
        .containsExactlyInAnyOrderElementsOf(
            json(trace, shards(trace.given.program, trace, damaged).whole()));
  }

  private static String rules(RandomCase start) {
    long tickMs = start.tickNs / 1_000_000;
    return RacedTrace.COMMON_EVENTS
        + """
        rule child per a, b {
          var n0: int = 0
          state start   { on x set n0 = n -> open }
          state open    { on y if n > n0 fail "more" -> done  on y -> done  on z -> closing
                          after %2$dms -> done }
          state closing { on y fail "after" -> done  on z -> open  after %1$dms fail "open" -> done } }
        rule own per b {
          state start { on x -> open }
          state open  { on y -> done  after %1$dms fail "late" -> done } }
        """
            .formatted(tickMs * start.random.nextInt(1, 9), 15 * tickMs);
  }

  private static RacingShards shards(Program program, RacedTrace trace, Damaged damaged) {
    return new RacingShards(program, damaged.logged, trace.endNs + RacedTrace.RUN_ON_NS, 4)
        .withGaps(damaged.dropped, damaged.gaps)
        .sieving(false);
  }

  private static List<String> json(RacedTrace trace, RacingShards shards) {
    return trace.verdicts(shards).stream().map(Verdict::toJson).distinct().toList();
  }
}
