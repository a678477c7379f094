package io.slicewatch.emitter.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledForJreRange;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.JRE;
import org.junit.jupiter.api.condition.OS;

class UnslewedClockTest {
  @Test
  @Timeout(60)
  @EnabledOnOs(OS.LINUX)
  @EnabledForJreRange(min = JRE.JAVA_22)
  void withNativeAccessItIsReadAndRuns() throws InterruptedException {
    while (!UnslewedClock.isLinked()) {
      Thread.sleep(10);
    }
    long startNs = UnslewedClock.nowNs();
    Thread.sleep(200);
    assertThat(UnslewedClock.nowNs() - startNs).isBetween(150_000_000L, 60_000_000_000L);
  }
}
