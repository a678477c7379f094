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

  @Test
  void aTurnOfAHundredStepsEndsAmongTheTimeouts() {
    assertThat(isInterruptedAfter(CLOSE)).isTrue();
  }

  @Test
  @KnownBug("N1361")
  void soItDoesIfTheCloseWasDropped() {
    assertThat(isInterruptedAfter(CLOSE.lost())).isTrue();
  }

  private static boolean isInterruptedAfter(Input.Event close) {
    try (EngineDriver driver = new EngineDriver(RULE)) {
      for (int hold = 0; hold < HOLDS; hold++) {
        driver.emit(SECOND, "hold", "account", "a", "hold", "h" + hold);
      }
      driver.flush();
      driver.queue(close, driver.engine.program().latestType("close"));
      driver.engine.startTurn(100, _ -> true);
      driver.advance(20 * SECOND);
      return driver.engine.isInterrupted(0);
    }
  }
}
