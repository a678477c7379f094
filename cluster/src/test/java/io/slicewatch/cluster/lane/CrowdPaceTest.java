package io.slicewatch.cluster.lane;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.runtime.CoreUse;
import org.junit.jupiter.api.Test;

class CrowdPaceTest {
  private final CrowdPace pace = new CrowdPace();
  private long second = 1_000;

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

  private long periodMsAfter(int seconds, CoreUse use) {
    for (int passed = 0; passed < seconds; passed += 2) {
      second += 2;
      pace.review(use, SECONDS.toNanos(second));
    }
    return NANOSECONDS.toMillis(pace.periodNs());
  }
}
