package io.slicewatch.cluster.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.runtime.Uptime;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlewedClockTest {
  private static final long MS = 1_000_000;

  private long monotonicNs;
  private long sleptNs;
  private final SlewedClock clock =
      new SlewedClock(() -> monotonicNs, () -> monotonicNs + sleptNs, this::uptime);

  private Uptime uptime() {
    return new Uptime("boot", (monotonicNs + sleptNs) / Uptime.GRAIN_NS * Uptime.GRAIN_NS);
  }

  /** Probes that have waited out a leader's pause bear it out bit by bit, all in one moment. */
  @Test
  void bearingOutALeapUsesUpNoneOfItsTrial() {
    clock.aimAt(0);
    monotonicNs += 5000 * MS;
    LeapCheck leapCheck = new LeapCheck(clock);
    for (long pastMs = 200; pastMs < 4800; pastMs += 200) {
      clock.confirm(pastMs * MS);
      assertThat(leapCheck.isOpen(monotonicNs)).isTrue();
    }
    for (int i = 0; i < 30; i++) {
      monotonicNs += 100 * MS;
      assertThat(leapCheck.isOpen(monotonicNs)).isTrue();
    }
    monotonicNs += 100 * MS;
    assertThat(leapCheck.isOpen(monotonicNs)).isFalse();
  }

  @Test
  void neverGoesBackWhereverItIsAimed() {
    SplittableRandom random = new SplittableRandom(1);
    clock.aimAt(0);
    for (int i = 0; i < 10_000; i++) {
      long beforeNs = clock.nowNs();
      clock.aimAt(random.nextLong() >> random.nextInt(20, 60));
      monotonicNs += random.nextLong(100 * MS);
      assertThat(clock.nowNs()).isGreaterThanOrEqualTo(beforeNs);
    }
  }

  @Test
  void aLeaderThatIsBehindDoesNotUndoASkipOverASuspension() {
    ClockFollower follower = new ClockFollower(clock, 1);
    follower.read(new ClockMessage.Reading(1, 0, 500 * MS, 0, 0, 0, TimeGuess.NONE), 0);
    sleptNs = 1500 * MS;
    follower.read(new ClockMessage.Reading(1, 0, 500 * MS, 0, 0, 0, TimeGuess.NONE), 0);
    assertThat(clock.targetOffsetNs()).isEqualTo(2000 * MS);
  }

  @ParameterizedTest
  @CsvSource({"25, 0", "3000, 0", "0, 25", "95, 120", "26, 30000", "5000, 800"})
  void theFirstReadingAfterAStopOrAJumpIsRight(int stopMs, int jumpMs) {
    clock.aimAt(0);
    monotonicNs += jumpMs * MS;
    sleptNs += (stopMs - jumpMs) * MS;
    assertThat(clock.nowNs()).isEqualTo(stopMs * MS);
  }

  @Test
  void aReadingThatWasHeldUpOneWayDoesNotMoveIt() {
    ClockFollower follower = new ClockFollower(clock, 1);
    monotonicNs = MS;
    follower.read(
        new ClockMessage.Reading(1, 0, 500 * MS + MS / 2, 0, 0, 0, TimeGuess.NONE), monotonicNs);
    for (int i = 0; i < 20; i++) {
      long sentNs = monotonicNs;
      monotonicNs += 800 * MS;
      follower.read(
          new ClockMessage.Reading(1, sentNs, 500 * MS + monotonicNs - MS, 0, 0, 0, TimeGuess.NONE),
          monotonicNs);
    }
    assertThat(clock.nowNs() - monotonicNs).isEqualTo(500 * MS);
  }
}
