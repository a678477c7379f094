package io.slicewatch.engine.rows;

import static io.slicewatch.engine.EngineDriver.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Input;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.reference.Interpreter;
import java.math.BigDecimal;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Arithmetic on times and durations stops at the ends of time, and never freezes an instance. */
class FarDeadlinesTest {
  private static final long YEAR_9999_MS = 253_402_300_799_000L;
  private static final String TOKENS =
      """
      event issued(token: key, ms: int, hours: decimal) event revoked(token: key) event used(token: key)
      rule tokens per token {
        var due: int = 0
        var copy: int = 0
        state start { on issued set due = %s -> valid }
        state valid { on revoked set copy = due + due -> dead
                      %s fail "expired" -> done }
        state dead  { on used fail "used after revocation" }
      }
      """;

  @ParameterizedTest
  @CsvSource({
    "ms * 1ms,             at due",
    "1ms * ms,             at due + 5m",
    "ms * 1000000 * 1ms,   at due",
    "time + ms * 1s,       at due",
    "-(-1 * (ms * 1s)),    at due",
    "hours * 1h,           after due + 1s",
    "ms * 1s,              after 200000d since valid"
  })
  void aTokenThatNeverExpiresCanStillBeRevoked(String due, String timer) {
    EngineDriver driver = new EngineDriver(TOKENS.formatted(due, timer));

    driver.emit(
        SECOND, "issued", "token", "t", "ms", YEAR_9999_MS, "hours", new BigDecimal("1e11"));
    driver.emit(1_000_000_000 * SECOND, "revoked", "token", "t");
    driver.emit(1_000_000_001 * SECOND, "used", "token", "t");
    driver.flush();

    assertThat(driver.summaries()).containsExactly("[t] 1000000001 used after revocation");
  }

  @ParameterizedTest
  @CsvSource({"0 - ms * 1s, at due - 1d, 1", "hours * 1h, after due + 1s, 5402"})
  void otherDeadlinesComeOnTime(String due, String timer, long second) {
    EngineDriver driver = new EngineDriver(TOKENS.formatted(due, timer));

    driver.emit(SECOND, "issued", "token", "t", "ms", YEAR_9999_MS, "hours", new BigDecimal("1.5"));
    driver.advance(10_000 * SECOND);

    assertThat(driver.summaries()).containsExactly("[t] " + second + " expired");
  }

  @Test
  void aPlainProductStillOverflows() {
    EngineDriver driver = new EngineDriver(TOKENS.formatted("ms * 1000000", "at due"));

    driver.emit(SECOND, "issued", "token", "t", "ms", YEAR_9999_MS, "hours", BigDecimal.ONE);
    driver.flush();

    assertThat(driver.summaries()).containsExactly("[t] 1 a step's arithmetic overflowed");
  }

  static IntStream seeds() {
    return RandomCase.seeds(60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void randomRulesWithHugeDurationsMatchTheInterpreter(int seed) {
    RandomCase given =
        new RandomCase(
            seed, 200, made -> made.writer.file(6).replaceAll("([-+*]) [0-4]\\)", "$1 90000d)"));

    assertThat(
            Fleet.plain(given.program).run(Input.accepted(given.trace), given.endNs).stream()
                .map(Fleet::finding)
                .sorted())
        .as(given.text)
        .containsExactlyElementsOf(Interpreter.check(given.rules, given.trace, given.endNs));
  }
}
