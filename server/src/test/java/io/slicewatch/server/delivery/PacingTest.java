package io.slicewatch.server.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A courier's turns in virtual time. Three violations are stored every two seconds. */
class PacingTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final int OK = 200;

  private final List<Notification.Loss> losses = new ArrayList<>();
  private final DeliveryBacklog backlog =
      new DeliveryBacklog(Subject.VIOLATIONS, 0, 1 << 20, losses::add);
  private final Pacing pacing = new Pacing(backlog);
  private final Map<Integer, Long> delayNs = new HashMap<>();
  private @Nullable Notification next;
  private long nowNs;
  private int rules = 1;
  private int stored;
  private int calls;

  @ParameterizedTest
  @ValueSource(ints = {400, 403, 500})
  void verdictsThatAlwaysFailHoldUpNoOthers(int status) {
    IntPredicate isBad = number -> number % 6 == 0;

    run(180, 240, numbers -> numbers.stream().anyMatch(isBad::test) ? status : OK);

    assertThat(delayNs.keySet())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 180).filter(isBad.negate()).boxed().toList());
    assertThat(delayNs.values()).allMatch(delay -> delay <= 10 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {PostFailure.UNREACHABLE, PostFailure.NO_ANSWER, 400, 403, 429, 500, 503})
  void aReceiverThatFailsOnEverythingIsSparedAndThenGetsIt(int status) {
    run(45, 120, _ -> status);
    calls = 0;
    run(90, 300, _ -> status);
    assertThat(calls).as("calls in three minutes").isLessThanOrEqualTo(3 * 180 / 15 + 3);

    run(90, 360, _ -> OK);

    assertThat(delayNs).hasSize(90);
    assertThat(losses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {403, 500, 503})
  void afterAnOutageManyRulesCatchUpTogether(int status) {
    rules = 45;
    run(90, 60, _ -> status);
    calls = 0;

    run(90, 100, _ -> OK);

    assertThat(delayNs).hasSize(90);
    assertThat(calls).isLessThan(rules / 2);
  }

  @Test
  void aReceiverThatTakesOneCallASecondRecoversFromAnOutage() {
    rules = 10;
    run(90, 6, _ -> 503);
    long[] takenNs = {0};

    run(
        90,
        70,
        _ -> {
          assertThat(nowNs - takenNs[0]).isGreaterThanOrEqualTo(SECOND);
          takenNs[0] = nowNs;
          return OK;
        });

    assertThat(delayNs).hasSize(90);
  }

  /** New verdicts keep coming, and could take every call that the receiver allows. */
  @ParameterizedTest
  @CsvSource({"429,2,8", "429,3,8", "429,4,60", "429,10,8", "429,60,8", "503,2,8", "503,3,60"})
  void aSlowerOneGetsTheVerdictsOfItsOutageToo(int busy, int everySeconds, int outageSeconds) {
    run(Integer.MAX_VALUE, outageSeconds, _ -> 503);
    int before = stored;
    long[] takenNs = {0};

    run(
        Integer.MAX_VALUE,
        outageSeconds + 60 * everySeconds,
        _ -> {
          boolean allows = nowNs - takenNs[0] >= everySeconds * SECOND;
          takenNs[0] = allows ? nowNs : takenNs[0];
          return allows ? OK : busy;
        });

    assertThat(delayNs.keySet()).containsAll(IntStream.range(0, before).boxed().toList());
  }

  @ParameterizedTest
  @CsvSource({"5,60", "6,8", "7,60", "10,8", "12,60", "20,60", "40,8", "60,8"})
  void evenIfItIsVerySlowAndSaysSoWithA503(int everySeconds, int outageSeconds) {
    aSlowerOneGetsTheVerdictsOfItsOutageToo(503, everySeconds, outageSeconds);
  }

  /** One verdict always gets a 503, and takes the service behind the proxy down for a while. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 5, 10, 15, 30})
  void aVerdictThatCrashesItsReceiverDoesNotKeepItDown(int downSeconds) {
    long[] upNs = {0};

    run(
        900,
        1200,
        numbers -> {
          if (nowNs >= upNs[0] && !numbers.contains(30)) {
            return OK;
          }
          upNs[0] = nowNs < upNs[0] ? upNs[0] : nowNs + downSeconds * SECOND;
          return 503;
        });

    assertThat(delayNs).hasSize(899);
    assertThat(losses).isEmpty();
  }

  private void run(int mostStored, int untilSecond, ToIntFunction<List<Integer>> receiver) {
    while (nowNs < untilSecond * SECOND) {
      while (next == null && stored < mostStored && storedNs(stored) <= nowNs) {
        int number = stored++;
        String rule = "rule" + number % rules;
        backlog.add(Subject.VIOLATIONS, rule, () -> CourierTest.violation(rule, number));
        backlog.reach(stored);
      }
      next = next != null ? next : backlog.next(nowNs);
      if (next == null) {
        nowNs += SECOND / 10;
        continue;
      }
      List<Integer> numbers =
          next.groups().stream()
              .flatMap(group -> group.verdicts().stream())
              .map(verdict -> (int) verdict.id().low())
              .toList();
      int status = receiver.applyAsInt(numbers);
      calls++;
      if (status == OK) {
        pacing.accepted(nowNs);
        numbers.forEach(number -> delayNs.put(number, nowNs - storedNs(number)));
        next = null;
      } else if (pacing.failed(new PostFailure("failed", status), nowNs)) {
        next = null;
      }
      nowNs += pacing.pause().toNanos();
    }
  }

  private static long storedNs(int number) {
    return number / 3 * (2 * SECOND);
  }
}
