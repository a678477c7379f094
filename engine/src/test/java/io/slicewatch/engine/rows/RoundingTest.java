package io.slicewatch.engine.rows;

import static io.slicewatch.engine.EngineDriver.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.EngineDriver;
import java.math.BigDecimal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundingTest {
  private static final String OVERFLOW = "a step's arithmetic overflowed";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "10.01 | decimal | round(x * 1.08345, 2)                  | 10.85",
        "10.01 | decimal | floor(x * 1.08345, 6)                  | 10.845334",
        "100   | decimal | round(x * 29 / 1000 + 0.30, 2)         | 3.2",
        "1     | decimal | floor(x / 3 * 3, 6)                    | 1",
        "2.5   | int     | round(x)                               | 3",
        "-2.5  | int     | round(x)                               | -3",
        "2.5   | int     | round_even(x)                          | 2",
        "0.135 | decimal | round_even(x, 2)                       | 0.14",
        "-7    | int     | floor(x / 2)                           | -4",
        "-7    | int     | ceil(x / 2)                            | -3",
        "7     | int     | ceil(x / -2)                           | -3",
        "7     | int     | floor(ceil(x / 2) / 3)                 | 1",
        "5     | int     | floor(x * 1d * 100000d / 1d / 100000d) | 5",
        "0     | int     | round(1 / x)                           | overflow",
        "0     | int     | round(0 * (1 / (1 / x)))               | overflow",
        "1     | decimal | ceil(999999999999.5 * x, 0)            | overflow",
        "2     | int     | round(9223372036854775807 * x)         | overflow"
      })
  void theExactValueIsRoundedOnce(BigDecimal x, String type, String expression, String result) {
    EngineDriver driver =
        new EngineDriver(
            """
            event a(k: key, x: decimal)
            rule r per k {
              var result: %s = 0
              state start { on a set result = %s -> shown }
              state shown { after 1s fail f"{result}" -> done }
            }
            """
                .formatted(type, expression));

    driver.emit(0, "a", "k", "k", "x", x);
    driver.advance(SECOND);

    assertThat(driver.verdicts)
        .extracting(verdict -> verdict.message().replace(OVERFLOW, "overflow"))
        .containsExactly(result);
  }
}
