package io.slicewatch.cluster.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SlewedClockTest {
  private static final long MS = 1_000_000;

  private long monotonicNs;
  private final SlewedClock clock =
      new SlewedClock(() -> monotonicNs, () -> monotonicNs, () -> null);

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
    follower.read(new ClockMessage.Reading(1, 0, 500 * MS, 0, 0, 0, 0), 0);
    clock.skipTo(2000 * MS, 0);
    clock.settleSkip();
    follower.read(new ClockMessage.Reading(1, 0, 500 * MS, 0, 0, 0, 0), 0);
    assertThat(clock.targetOffsetNs()).isEqualTo(2000 * MS);
  }

  @Test
  void aReadingThatWasHeldUpOneWayDoesNotMoveIt() {
    ClockFollower follower = new ClockFollower(clock, 1);
    monotonicNs = MS;
    follower.read(new ClockMessage.Reading(1, 0, 500 * MS + MS / 2, 0, 0, 0, 0), monotonicNs);
    for (int i = 0; i < 20; i++) {
      long sentNs = monotonicNs;
      monotonicNs += 800 * MS;
      follower.read(
          new ClockMessage.Reading(1, sentNs, 500 * MS + monotonicNs - MS, 0, 0, 0, 0),
          monotonicNs);
    }
    assertThat(clock.nowNs() - monotonicNs).isEqualTo(500 * MS);
  }
}
