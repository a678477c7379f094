package io.slicewatch.engine;

import static io.slicewatch.engine.EngineDriver.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.reference.TraceEvent;
import io.slicewatch.testing.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An account with many holds closes, and they all time out. Other rules must get their turns. */
class DoubtInTurnsTest {
  private static final int HOLDS = 2000;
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
      while (driver.engine.isInterrupted(0)) {
        driver.engine.startTurn(100, _ -> true);
        driver.engine.resume(0);
      }
      assertThat(driver.engine.cutNs(0)).isEqualTo(20 * SECOND);
      assertThat(driver.engine.stats().getFirst().steps()).isLessThan(10 * HOLDS);
    }
  }

  @Test
  @KnownBug("N1361")
  void theDropItselfTakesSeveralTurns() {
    try (EngineDriver driver = afterOneTurn(3 * SECOND, CLOSE.lost())) {
      assertThat(driver.verdicts.size()).isLessThan(HOLDS);
    }
  }

  private static boolean isInterruptedAfter(Input.Event... closes) {
    try (EngineDriver driver = afterOneTurn(20 * SECOND, closes)) {
      return driver.engine.isInterrupted(0);
    }
  }

  private static EngineDriver afterOneTurn(long untilNs, Input.Event... closes) {
    EngineDriver driver = new EngineDriver(RULE);
    for (int hold = 0; hold < HOLDS; hold++) {
      driver.emit(SECOND, "hold", "account", "a", "hold", "h" + hold);
    }
    driver.flush();
    for (Input.Event close : closes) {
      driver.queue(close, driver.engine.program().latestType("close"));
    }
    driver.engine.startTurn(100, _ -> true);
    driver.advance(untilNs);
    return driver;
  }
}
