package io.slicewatch.engine.gaps;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.Input;
import io.slicewatch.engine.gaps.GapNotice.Dismissed;
import io.slicewatch.reference.TraceEvent;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A script dismisses gaps every minute, for a week. */
class OldDismissalsTest {
  private static final long MINUTE_NS = 60_000_000_000L;
  private static final int MINUTES = 10_000;

  private static final BitSet FIRST_RULE = BitSet.valueOf(new long[] {1});
  private static final String TOTAL =
      """
      event pay(id: key, n: int)
      rule r per id { window paid = sum(pay.n) in any 30d  state s { on pay if paid > 10 fail "over" } }
      """;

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
  void thoseOfSingleGapsAreBoundedToo() {
    try (EngineDriver driver = new EngineDriver(TOTAL)) {
      dismissOthersEachMinute(driver);

      assertThat(driver.engine.gaps().ledger.dismissalsBefore(Long.MAX_VALUE))
          .hasSizeBetween(60, 400);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butOneThatAQuietKeysWindowHasYetToHearOfIsKept(boolean dismisses) {
    try (EngineDriver driver = new EngineDriver(TOTAL)) {
      TraceEvent refund = TraceEvent.of("pay", "app", 1, Map.of("id", "x", "n", -5L));
      driver.queue(
          Input.Event.accepted(refund, 0).lost(), driver.engine.program().latestType("pay"));
      driver.advance(2);
      long gapId = Long.parseUnsignedLong(driver.verdicts.getFirst().gaps().getFirst().id(), 16);
      if (dismisses) {
        driver.engine.apply(new Dismissed(3, gapId), FIRST_RULE);
      }
      dismissOthersEachMinute(driver);

      driver.emit((MINUTES + 1) * MINUTE_NS, "pay", "id", "x", "n", 12L);
      driver.advance((MINUTES + 2) * MINUTE_NS);

      assertThat(driver.verdicts.getLast().isViolation()).isEqualTo(dismisses);
    }
  }

  private static void dismissOthersEachMinute(EngineDriver driver) {
    for (long minute = 1; minute <= MINUTES; minute++) {
      driver.engine.apply(new Dismissed(minute * MINUTE_NS, minute), FIRST_RULE);
      driver.advance(minute * MINUTE_NS);
    }
  }

  private void dismissEachMinute(IntFunction<Dismissed> dismissal) {
    IntStream.rangeClosed(1, MINUTES)
        .mapToObj(dismissal)
        .forEach(word -> ledger.add(word, word::atNs));
  }
}
