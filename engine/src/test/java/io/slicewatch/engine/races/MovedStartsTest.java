package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An instance opens while another source of its opening event has a wrong clock. */
final class MovedStartsTest extends StampedScenarios {
  private static final int TRACES = Integer.getInteger("movedStarts.traces", 200);
  private static final List<String> TYPES = List.of("hold", "pay", "close");
  private static final String CLOSING =
      "state open { on pay -> done on close -> closing after 20s -> done }"
          + " state closing { on pay fail \"paid\" -> done after 2s fail \"open\" -> done }";

  private static String rule(String states) {
    return "event hold(k: key, j: key) event pay(k: key, j: key) event close(k: key)"
        + " rule r per k, j { state start { on hold -> open } "
        + states
        + " }";
  }

  private static GapNotice wrongClock(long toldMs, long fromMs, long untilMs) {
    Gap gap = new Gap(1, "moved", List.of("hold"), at(fromMs), Gap.Reason.CLOCK);
    return new GapNotice.Stretch(at(toldMs), gap, at(untilMs));
  }

  private List<String> closeAHoldOf(String source) {
    emit(4000, 1, source, "hold");
    emit(5000, 1, "x", "close");
    return failures(rule(CLOSING));
  }

  @Test
  void itFailsWheneverItBegan() {
    notice(wrongClock(1000, 1000, 9000));
    emit(500, 1, "x", "close");

    assertThat(closeAHoldOf("x")).containsExactly("violation 7000");
  }

  @Test
  @KnownBug("V23")
  void alsoIfTheOtherHoldsWereDelayedPosts() {
    Gap gap = new Gap(1, "moved", List.of("hold"), at(1000), Gap.Reason.DELAYED);
    notice(new GapNotice.Stretch(at(1000), gap, at(3000)));

    assertThat(closeAHoldOf("x")).containsExactly("violation 7000");
  }

  @Test
  void unlessThatSourceOpenedIt() {
    notice(wrongClock(1000, 1000, 9000));

    assertThat(closeAHoldOf("moved")).containsExactly("suspect 7000");
  }

  @ParameterizedTest
  @ValueSource(longs = {1000, 3500})
  void orAnEarlierInstanceWouldHaveMetAnotherEvent(long toldMs) {
    notice(wrongClock(toldMs, 1000, 9000));
    emit(3000, 1, "x", "close");

    assertThat(closeAHoldOf("x")).containsExactly("suspect 7000");
  }

  @ParameterizedTest
  @CsvSource({"pay, false", "pay, true", "close, false", "close, true"})
  void orOneWhoseBoundReachesIntoTheGap(String type, boolean isLost) {
    notice(wrongClock(2000, 2000, 9000));
    emit(1900, 500, "y", type);
    if (isLost) {
      lost();
    }
    emit(4000, 0, "x", "hold");
    String other = type.equals("pay") ? "close" : "pay";
    emit(5000, 0, "x", other);
    String states =
        "state open { on %s -> over on %s -> due after 1h -> done }".formatted(type, other)
            + " state over { after 1h -> done } state due { after 1s fail \"x\" -> done }";

    assertThat(failures(rule(states))).contains("suspect 6000").doesNotContain("violation 6000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        CLOSING,
        "state open { on pay -> paid on close -> closing after 8s -> done }"
            + " state paid { after 3s -> done } state closing { after 2s fail \"x\" -> done }",
        "state open { on pay -> paid on close -> closing after 5s -> done }"
            + " state paid { on close fail \"y\" after 1s fail \"x\" -> done }"
            + " state closing { on pay -> open after 4s -> done }",
        "state open { on pay -> paid on close -> closing after 8s -> done }"
            + " state paid { on close -> done } state closing { after 2s fail \"x\" -> done }",
        "state open { on pay -> paid on close -> done after 6s -> idle }"
            + " state paid { after 1s fail \"x\" -> idle } state idle { after 3s -> done }"
      })
  void noViolationIsFalseInAShortRandomTrace(String states) {
    RuleSet rules = RuleSet.compile(rule(states));
    for (int seed = 0; seed < TRACES; seed++) {
      MovedStartsTest logged = new MovedStartsTest();
      List<TraceEvent> truth = logged.emitAtRandom(new SplittableRandom(seed));
      List<Finding> failures = Interpreter.check(rules, truth, at(60_000));
      List<Verdict> violations =
          logged.verdicts(rule(states)).stream().filter(Verdict::isViolation).toList();

      assertThat(violations).as("seed %d", seed).hasSizeLessThanOrEqualTo(failures.size());
    }
  }

  /** Returns what truly happened. */
  private List<TraceEvent> emitAtRandom(SplittableRandom random) {
    List<TraceEvent> truth = new ArrayList<>();
    Map<String, Object> keys = Map.of("k", "k1", "j", "j1");
    long fromMs = random.nextLong(1000, 4000);
    long untilMs = fromMs + random.nextLong(1, 4000);
    notice(wrongClock(fromMs, fromMs, untilMs));
    for (int i = random.nextInt(2, 7); i > 0; i--) {
      // Two of the events are a hold and a later close, which alone would fail.
      String type = i == 1 ? "hold" : i == 2 ? "close" : TYPES.get(random.nextInt(3));
      long ms =
          (i <= 2 ? 300 + 150 * i + random.nextLong(150) : random.nextLong(100, 700)) * 10 + i;
      int boundMs = random.nextBoolean() ? 0 : random.nextInt(900);
      emit(ms, boundMs, "x" + i, type, keys);
      if (random.nextInt(20) == 0) {
        lost();
      }
      long offMs = boundMs == 0 ? 0 : random.nextLong(1 - boundMs, boundMs);
      truth.add(TraceEvent.of(type, "x" + i, at(ms + offMs), keys));
    }
    if (random.nextInt(4) == 0) {
      String type = TYPES.get(random.nextInt(3));
      long ms = random.nextLong(10, 900) * 10;
      gap(type, ms, ms);
      truth.add(TraceEvent.of(type, "gone", at(ms), keys));
    }
    if (random.nextBoolean()) {
      String type = TYPES.get(random.nextInt(3));
      emit(fromMs - random.nextInt(400), 500, "edge", type, keys);
      if (random.nextInt(3) == 0) {
        lost();
      }
      truth.add(TraceEvent.of("hold", "moved", at(fromMs), keys));
      truth.add(TraceEvent.of(type, "edge", at(fromMs + 50), keys));
    }
    int moved = random.nextInt(1, 3);
    for (long ms : random.longs(moved, fromMs, untilMs + 1).sorted().toArray()) {
      if (random.nextBoolean()) {
        emit(ms, 0, "moved", "hold", keys);
      }
      truth.add(TraceEvent.of("hold", "moved", at(random.nextLong(fromMs, untilMs)) + 1, keys));
    }
    return truth;
  }
}
