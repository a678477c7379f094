package io.slicewatch.engine.gaps;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.gaps.GapNotice.Dismissed;
import io.slicewatch.testing.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A script dismisses gaps every minute, for a week. */
class OldDismissalsTest {
  private static final long MINUTE_NS = 60_000_000_000L;
  private static final int MINUTES = 10_000;

  private final Ledger ledger = new Ledger();

  @Test
  void thoseThatALaterDismissalOfAllRepeatsAreForgotten() {
    dismissEachMinute(minute ->
        new Dismissed(
            minute * MINUTE_NS,
            minute % 2 == 0 ? Gap.ALL : minute,
            minute * MINUTE_NS - 1,
            Map.of()));

    assertThat(ledger.dismissalsBefore(Long.MAX_VALUE)).hasSizeBetween(60, 200);
  }

  @Test
  void aDismissedGapStaysSoIfTheLaterOnesDoNotReachIt() {
    Gap gap = new Gap(1, "app", List.of("e"), 10, Gap.Reason.DROPPED);
    ledger.add(new GapNotice.Opened(10, gap), () -> 0);
    ledger.add(new Dismissed(20, gap.id()), () -> 0);
    dismissEachMinute(minute ->
        new Dismissed(minute * MINUTE_NS, Gap.ALL, minute * MINUTE_NS - 1, Map.of("e", 5L)));

    assertThat(ledger.reaching(15)).hasSize(1);
    assertThat(ledger.reaching(MINUTES * MINUTE_NS)).isEmpty();
  }

  @Test
  @KnownBug("N2952")
  void thoseOfSingleGapsAreBoundedToo() {
    dismissEachMinute(minute -> new Dismissed(minute * MINUTE_NS, minute));

    assertThat(ledger.dismissalsBefore(Long.MAX_VALUE).size()).isLessThan(MINUTES);
  }

  private void dismissEachMinute(IntFunction<Dismissed> dismissal) {
    IntStream.rangeClosed(1, MINUTES)
        .mapToObj(dismissal)
        .forEach(word -> ledger.add(word, word::atNs));
  }
}
