package io.slicewatch.emitter.sender;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.emitter.host.UnslewedClock;
import io.slicewatch.wire.Protocol;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Questions about the time that a partition holds up. The two clocks agree throughout. */
final class SlowReadingsTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long EVENT_NS = 500 * MILLISECOND;

  private final ClockReadings readings = new ClockReadings(UnslewedClock::nowNs, () -> 0);
  private long nowNs;

  private void read(long heldUpMillis) {
    long askedNs = nowNs;
    nowNs += heldUpMillis * MILLISECOND + MILLISECOND / 10;
    readings.add(askedNs, nowNs, nowNs, 0);
    nowNs += 10 * MILLISECOND;
  }

  @Test
  void anEventWaitsOutAFewThatWouldMakeItAGap() {
    read(0);
    nowNs = 2 * EVENT_NS;
    for (int i = 0; i < 4; i++) {
      read(1200);
      assertThat(readings.confirms(EVENT_NS)).isFalse();
    }
    read(0);

    assertThat(readings.confirms(EVENT_NS)).isTrue();
    assertThat(readings.find(EVENT_NS).latestNs() - EVENT_NS).isLessThan(20 * MILLISECOND);
  }

  @Test
  void aQuestionThatWaitedInTheSamePartitionIsNoRetry() {
    read(0);
    nowNs = 2400 * MILLISECOND;
    readings.add(1000 * MILLISECOND, nowNs, nowNs, 0);
    readings.add(2000 * MILLISECOND, nowNs, nowNs, 0);
    assertThat(readings.confirms(EVENT_NS)).isFalse();
    read(0);

    assertThat(readings.confirms(EVENT_NS)).isTrue();
    assertThat(readings.find(EVENT_NS).latestNs() - EVENT_NS).isLessThan(20 * MILLISECOND);
  }

  @Test
  void anEventDoesNotWaitForEverOnANetworkThatStaysSlow() {
    read(0);
    nowNs = 2 * EVENT_NS;
    for (int i = 0; i < 10; i++) {
      read(1200);
    }

    assertThat(readings.confirms(EVENT_NS)).isTrue();
    assertThat(readings.find(EVENT_NS).latestNs() - EVENT_NS).isGreaterThan(Protocol.MAX_ERROR_NS);
  }

  @Test
  void theBacklogOfAStallWaitsForTheRushAfterItToPass() {
    read(0);
    nowNs = 2 * EVENT_NS;
    read(20_000);
    for (int heldUpMillis : List.of(480, 400, 450, 150, 300)) {
      read(heldUpMillis);
      assertThat(readings.confirms(EVENT_NS)).isFalse();
    }
    read(0);

    assertThat(readings.confirms(EVENT_NS)).isTrue();
    assertThat(readings.find(EVENT_NS).latestNs() - EVENT_NS).isLessThan(30 * MILLISECOND);
  }

  @Test
  void evenIfDriftCouldExplainASlowReadingAfterSoLong() {
    read(0);
    long eventNs = 59_000 * MILLISECOND;
    nowNs = 60_000 * MILLISECOND;
    read(70);
    assertThat(readings.confirms(eventNs)).isFalse();
    read(0);

    assertThat(readings.confirms(eventNs)).isTrue();
    assertThat(readings.find(eventNs).latestNs() - eventNs).isLessThan(5 * MILLISECOND);
  }

  @Test
  void andAReadingThatIsOnlyALittleSlowIsRetriedSeveralTimes() {
    read(0);
    long eventNs = 9_000 * MILLISECOND;
    nowNs = 10_000 * MILLISECOND;
    read(90);
    nowNs += 3_000 * MILLISECOND;
    read(90);
    assertThat(readings.confirms(eventNs)).isFalse();
    read(0);

    assertThat(readings.confirms(eventNs)).isTrue();
    assertThat(readings.find(eventNs).latestNs() - eventNs).isLessThan(10 * MILLISECOND);
  }

  @Test
  void butNotForOverThreeSeconds() {
    read(0);
    nowNs = 2 * EVENT_NS;
    read(60_000);
    for (int i = 0; i < 10; i++) {
      read(300);
    }

    assertThat(readings.confirms(EVENT_NS)).isTrue();
  }

  @Test
  void andThatOfAFailoverIsNotHeldUp() {
    read(0);
    nowNs = 2 * EVENT_NS;
    read(900);
    read(100);

    assertThat(readings.confirms(EVENT_NS)).isTrue();
  }

  @Test
  void aReadingThatIsForgottenNoLongerConfirmsWhatASlowOneWouldBound() {
    ClockHistory first = new ClockHistory(new Slews(() -> 0, () -> 0, () -> 0));
    first.add(0, 2_000_000, -1_000_000, 1_000_000);
    first.add(3_000_000, 3_003_000_000L, -1_000_000, 3_000_000_000L);
    first.forgetAllButLast();
    assertThat(first.confirms(-1)).isFalse();
  }
}
