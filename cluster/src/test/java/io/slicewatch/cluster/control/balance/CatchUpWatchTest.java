package io.slicewatch.cluster.control.balance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpWatchTest {
  private final CatchUpWatch watch = new CatchUpWatch();

  private boolean after(double leadingLagSeconds, double anyLagSeconds) {
    watch.advance((long) (leadingLagSeconds * 1e9), (long) (anyLagSeconds * 1e9));
    return watch.isCatchingUp();
  }

  @Test
  void itLastsWhileTheLeadersGainAndThenWhileTheirTwinsDo() {
    for (int second = 0; second < 60; second++) {
      assertThat(after(60 - second, 60 + second)).isTrue();
    }
    for (int second = 0; second < 59; second++) {
      assertThat(after(0, 120 - 2 * second)).isTrue();
    }
    assertThat(after(0, 0)).isFalse();
  }

  @Test
  void aBacklogThatGrowsOrWouldTakeManyMinutesIsNone() {
    for (int second = 0; second < 30; second++) {
      assertThat(after(2 + second, 2 + second)).isEqualTo(second < 15);
    }
    for (int second = 0; second < 30; second++) {
      assertThat(after(31 - second / 10.0, 31)).isFalse();
    }
  }

  @Test
  void afterALongStallLeadersHaveAsLongToStartGaining() {
    for (int second = 0; second < 70; second++) {
      assertThat(after(60 + second / 10.0, 60 + second)).isEqualTo(second < 60);
    }
  }

  @Test
  void norIsATwinOnASlowNodeEvenIfAlertsAreLateOnAndOff() {
    assertThat(after(0, 5)).isFalse();
    for (int second = 0; second < 20; second++) {
      after(second % 2 * 3, 5 + second);
    }
    for (int second = 20; second < 60; second++) {
      assertThat(after(second % 2 * 3, 5 + second)).isFalse();
    }
  }
}
