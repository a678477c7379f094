package io.slicewatch.engine;

import static io.slicewatch.engine.EngineDriver.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.reference.TraceEvent;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An account with many holds closes, and they all time out. Other rules must get their turns. */
class DoubtInTurnsTest {
  private static final int HOLDS = 2000;
  private static final BitSet FIRST_RULE = BitSet.valueOf(new long[] {1});
  private static final String RULE =
      """
      event hold(account: key, hold: key) event close(account: key)
      rule r per account, hold {
        state start   { on hold -> open }
        state open    { on close -> closing  after 7d -> done }
        state closing { after 10s fail "still open" -> done }
      }
      """;
  private static final Input.Event CLOSE =
      Input.Event.accepted(
          TraceEvent.of("close", "app", 2 * SECOND, Map.of("account", "a")), HOLDS);
  private static final Input.Event LATER_CLOSE =
      Input.Event.accepted(
          TraceEvent.of("close", "app", 19 * SECOND, Map.of("account", "b")), HOLDS + 1);

  @Test
  void aTurnOfAHundredStepsEndsAmongTheTimeouts() {
    assertThat(isInterruptedAfter(CLOSE)).isTrue();
  }

  @Test
  void soItDoesIfTheCloseWasDropped() {
    assertThat(isInterruptedAfter(CLOSE.lost())).isTrue();
  }

  @Test
  void andIfAnotherEventComesBeforeTheAdvance() {
    assertThat(isInterruptedAfter(CLOSE.lost(), LATER_CLOSE)).isTrue();
  }

  @Test
  void theReviewsDoNotCountTowardsASuspension() {
    try (EngineDriver driver = afterOneTurn(20 * SECOND, CLOSE.lost())) {
      finishInTurns(driver);
      assertThat(driver.engine.cutNs(0)).isEqualTo(20 * SECOND);
      assertThat(driver.engine.stats().getFirst().steps()).isLessThan(10 * HOLDS);
    }
  }

  @Test
  void theDropItselfTakesSeveralTurns() {
    try (EngineDriver driver = afterOneTurn(3 * SECOND, CLOSE.lost())) {
      assertThat(driver.verdicts.size()).isLessThan(HOLDS);
    }
  }

  @Test
  void andSoDoesAnAcceptedCloseOfHoldsThatAreInDoubt() {
    try (EngineDriver driver = inDoubt()) {
      driver.emit(4 * SECOND, "close", "account", "a");

      assertThat(turnsOf(driver, driver::flush)).isGreaterThan(HOLDS / 2);
    }
  }

  @Test
  void andADismissal() {
    try (EngineDriver driver = inDoubt()) {
      GapNotice dismissal = new GapNotice.Dismissed(3 * SECOND + 1, Gap.ALL);

      assertThat(turnsOf(driver, () -> driver.engine.apply(dismissal, FIRST_RULE)))
          .isGreaterThan(HOLDS / 4);
    }
  }

  @Test
  void andTheReleaseOfWhatASilenceHeldBack() {
    try (EngineDriver driver =
        new EngineDriver(RULE.replace("after 10s", "on hold -> done after 10s"))) {
      emitHolds(driver);
      driver.emit(2 * SECOND, "close", "account", "a");
      driver.flush();
      Gap silence = new Gap(1, "app", List.of("hold"), 3 * SECOND, Gap.Reason.SILENT);
      driver.engine.apply(new GapNotice.Opened(3 * SECOND, silence), FIRST_RULE);
      driver.advance(20 * SECOND);
      assertThat(driver.verdicts).noneMatch(Verdict::isViolation);
      GapNotice end = new GapNotice.Ended(21 * SECOND, 1, 21 * SECOND, true);

      assertThat(turnsOf(driver, () -> driver.engine.apply(end, FIRST_RULE)))
          .isGreaterThan(HOLDS / 4);
      assertThat(driver.verdicts).filteredOn(Verdict::isViolation).hasSize(HOLDS);
    }
  }

  /**
   * The organisation's event must first rewrite the holds that the account's has moved together.
   */
  @Test
  void andTheEventOfASecondKindOfParent() {
    String rule =
        """
        event hold(org: key, account: key, hold: key) event close(account: key) event audit(org: key)
        rule r per org, account, hold {
          state start   { on hold -> open }
          state open    { on close -> closing }
          state closing { on audit -> open }
        }
        """;
    try (EngineDriver driver = new EngineDriver(rule)) {
      for (int hold = 0; hold < HOLDS; hold++) {
        driver.emit(SECOND, "hold", "org", "o", "account", "a", "hold", "h" + hold);
      }
      driver.emit(2 * SECOND, "close", "account", "a");
      driver.flush();
      driver.emit(3 * SECOND, "audit", "org", "o");

      assertThat(turnsOf(driver, driver::flush)).isGreaterThan(HOLDS / 200);
    }
  }

  private static EngineDriver inDoubt() {
    EngineDriver driver = afterOneTurn(3 * SECOND, CLOSE.lost());
    finishInTurns(driver);
    return driver;
  }

  private static int turnsOf(EngineDriver driver, Runnable input) {
    driver.engine.startTurn(100, _ -> true);
    input.run();
    return finishInTurns(driver);
  }

  private static int finishInTurns(EngineDriver driver) {
    int turns = 1;
    for (; driver.engine.isInterrupted(0); turns++) {
      driver.engine.startTurn(100, _ -> true);
      driver.engine.resume(0);
    }
    return turns;
  }

  private static void emitHolds(EngineDriver driver) {
    for (int hold = 0; hold < HOLDS; hold++) {
      driver.emit(SECOND, "hold", "account", "a", "hold", "h" + hold);
    }
  }

  private static boolean isInterruptedAfter(Input.Event... closes) {
    try (EngineDriver driver = afterOneTurn(20 * SECOND, closes)) {
      return driver.engine.isInterrupted(0);
    }
  }

  private static EngineDriver afterOneTurn(long untilNs, Input.Event... closes) {
    EngineDriver driver = new EngineDriver(RULE);
    emitHolds(driver);
    driver.flush();
    for (Input.Event close : closes) {
      driver.queue(close, driver.engine.program().latestType("close"));
    }
    driver.engine.startTurn(100, _ -> true);
    driver.advance(untilNs);
    return driver;
  }
}
