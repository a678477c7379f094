package io.slicewatch.cluster.lane;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.runtime.CoreUse;
import org.junit.jupiter.api.Test;

class CrowdPaceTest {
  private final CrowdPace pace = new CrowdPace();
  private long second = 1_000;
  private long lagSeconds = 1;

  @Test
  void aMachineThatPacketsFillAsksForFewerUntilItHasLongHadRoom() {
    assertThat(periodMsAfter(2, new CoreUse(1, 0.6))).isEqualTo(750);
    assertThat(periodMsAfter(60, new CoreUse(1, 0.6))).isEqualTo(1000);
    assertThat(periodMsAfter(60, new CoreUse(0.8, 0.5))).isEqualTo(1000);

    assertThat(periodMsAfter(20, new CoreUse(0.5, 0.3))).isEqualTo(750);
    assertThat(NANOSECONDS.toMillis(pace.longestKeptNs())).isEqualTo(1000);
    assertThat(periodMsAfter(60, new CoreUse(0.5, 0.3))).isEqualTo(500);
    assertThat(pace.longestKeptNs()).isEqualTo(pace.periodNs());
  }

  @Test
  void oneThatIsFullOfOtherWorkDoesNot() {
    assertThat(periodMsAfter(60, new CoreUse(1, 0.3))).isEqualTo(500);
  }

  @Test
  void framesThatQueueWhileRulesWaitAreHalvedAndForTwiceAsLongTheNextTime() {
    assertThat(periodMsAfterAJam(2, 10, 3)).isEqualTo(500);
    assertThat(periodMsAfterAJam(2, 10, 3)).isEqualTo(1000);
    assertThat(periodMsAfter(20, CoreUse.IDLE)).isEqualTo(750);
    assertThat(periodMsAfter(24, CoreUse.IDLE)).isEqualTo(500);

    assertThat(periodMsAfterAJam(4, 10, 3)).isEqualTo(1000);
    assertThat(periodMsAfter(38, CoreUse.IDLE)).isEqualTo(1000);
    assertThat(periodMsAfter(2, CoreUse.IDLE)).isEqualTo(750);
  }

  @Test
  void neitherAQueueThatDelaysNoRuleNorASilentSourceSlowsTheOthers() {
    assertThat(periodMsAfterAJam(60, 50, 0)).isEqualTo(500);
    assertThat(periodMsAfterAJam(60, 2, 20)).isEqualTo(500);
  }

  @Test
  void norDoesTheRushOfABacklog() {
    lagSeconds = 10;
    assertThat(periodMsAfterAJam(60, 50, 3)).isEqualTo(500);
  }

  private long periodMsAfterAJam(int seconds, int percentQueued, int waitSeconds) {
    for (int passed = 0; passed < seconds; passed += 2) {
      for (int frame = 0; frame < 100; frame++) {
        pace.timed(frame < percentQueued ? 50_000_000 : 0);
      }
      second += 2;
      long commonNs = SECONDS.toNanos(second - lagSeconds);
      pace.review(
          CoreUse.IDLE, commonNs, commonNs - SECONDS.toNanos(waitSeconds), SECONDS.toNanos(second));
    }
    return NANOSECONDS.toMillis(pace.periodNs());
  }

  private long periodMsAfter(int seconds, CoreUse use) {
    for (int passed = 0; passed < seconds; passed += 2) {
      second += 2;
      pace.review(use, 0, 0, SECONDS.toNanos(second));
    }
    return NANOSECONDS.toMillis(pace.periodNs());
  }
}
