package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Thousands of sums of one key race near its limit. Two sources take turns, 10 µs apart. */
final class CostOfSumsTest {
  private static final int MS = 1_000_000;
  private static final int SUMS = 4000;
  private static final int STEPS_PER_TURN = 1 << 16;

  private record Run(List<Verdict> verdicts, long steps, int turns) {}

  @ParameterizedTest
  @ValueSource(ints = {50, 3})
  void aTotalThatCrossesItsLimitTakesAFewStepsForEach(int secondErrorMs) {
    Run run =
        run(
            "on pay if total + n > %d fail \"over\" -> over".formatted(49 * SUMS),
            CostOfSumsTest::payment,
            50,
            secondErrorMs);

    assertThat(run.verdicts)
        .singleElement()
        .matches(each -> each.isViolation() == (secondErrorMs == 50));
    assertThat(run.steps).isLessThan(20 * SUMS);
  }

  /** The debits within reach of each other take nine tenths of the balance. */
  @Test
  void soDoesABalanceThatNoOrderOverdraws() {
    Run run =
        run("on pay if total + n < -2200 fail \"overdrawn\"", i -> i / 2 % 2 == 0 ? -2 : 2, 10, 10);

    assertThat(run.verdicts).isEmpty();
    assertThat(run.steps).isLessThan(20 * SUMS);
  }

  /**
   * Such a race is not tried, and among all that it may leave is a fresh instance, at the limit.
   */
  @Test
  void andOneThatSomeOrderMayOverdraw() {
    Run run =
        run(
            "on pay if total + n < 0 fail \"overdrawn\"",
            i -> i == 0 ? 900 : i / 2 % 2 == 0 ? -2 : 2,
            10,
            10);

    assertThat(run.verdicts).isEmpty();
    assertThat(run.steps).isLessThan(10 * SUMS);
  }

  @Test
  void failuresFarBeyondTheLimitAreNotWeighedAgainstEachRacer() {
    Run run =
        run(
            "on pay if total + n > -1000000 set total = total + n fail \"over\"",
            CostOfSumsTest::payment,
            50,
            50);

    assertThat(run.verdicts).hasSize(SUMS).allMatch(Verdict::isViolation);
    assertThat(run.turns).isLessThan(10);
  }

  @Test
  void thoseNearItAreWeighedInTurnsAndDoNotCountTowardsASuspension() {
    Run run =
        run(
            "on pay if total + n > 150000 set total = total + n fail \"over\"",
            CostOfSumsTest::payment,
            50,
            50);

    assertThat(run.verdicts).hasSizeGreaterThan(900);
    assertThat(run.turns).isGreaterThan(20);
    assertThat(run.steps).isLessThan(20 * SUMS);
  }

  /** The first race is too large to try, so the total is unknown, and each sum may end it. */
  @Test
  void aSumThatEndsAnUnknownTotalTakesAFewStepsToo() {
    String rule =
        """
        event pay(k: key, n: int)
        rule r per k {
          var total: int = 0
          state start { on pay if n >= 1000 fail "large"  on pay set total = n -> active }
          state active {
            on pay if total + n > 90000000 fail "over" -> done
            on pay set total = total + n -> active
            after 1m -> done
          }
        }
        """;

    Random random = new Random(1);
    List<Stamped> events = new ArrayList<>();
    for (long afterNs = 0;
        events.size() < SUMS;
        afterNs += 1 + (long) (666_000 * random.nextExponential())) {
      events.add(pay("shop" + random.nextInt(4), afterNs, 1 + random.nextInt(999), 1));
    }

    Run run = run(rule, events);

    assertThat(run.verdicts).isEmpty();
    assertThat(run.steps).isLessThan(45 * SUMS);
  }

  private static long payment(int index) {
    return 1 + 37L * index % 99;
  }

  private static Run run(String failingLine, IntToLongFunction amount, int... errorsMs) {
    String rule =
        """
        event pay(k: key, n: int)
        rule r per k {
          var total: int = 0
          state start { %s  on pay set total = total + n }
          %s
        }
        """
            .formatted(
                failingLine, failingLine.endsWith("over") ? "state over { after 1d -> done }" : "");
    List<Stamped> events = new ArrayList<>();
    for (int i = 0; i < SUMS; i++) {
      events.add(pay("shop" + i % 2, 10_000L * i, amount.applyAsLong(i), errorsMs[i % 2]));
    }
    return run(rule, events);
  }

  private static Stamped pay(String source, long afterNs, long amount, int errorMs) {
    TraceEvent event =
        TraceEvent.of("pay", source, RandomCase.START_NS + afterNs, Map.of("k", "k", "n", amount));
    return new Stamped(event, errorMs * MS, errorMs * MS, Tags.NONE);
  }

  private static Run run(String rule, List<Stamped> events) {
    RacingShards shards =
        new RacingShards(
            Program.of(RuleSet.compile(rule)), events, RandomCase.START_NS + 5000L * MS, SUMS);
    long[] steps = {0};
    int[] turns = {0};
    shards
        .inBoundedTurns(
            STEPS_PER_TURN,
            engine -> {
              steps[0] = engine.stats().stream().mapToLong(each -> each.steps()).sum();
              turns[0]++;
            })
        .whole();
    return new Run(shards.verdicts, steps[0], turns[0]);
  }
}
