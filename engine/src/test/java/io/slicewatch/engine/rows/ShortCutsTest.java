package io.slicewatch.engine.rows;

import static io.slicewatch.engine.EngineDriver.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.Sources;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The edges of decoding and packing, which small random rules seldom reach. */
class ShortCutsTest {
  @Test
  void numbersOfEveryLengthAreReadBetweenKeysThatAreOutOfOrder() {
    String rules =
        """
        event put(second: key, n: int, first: key, words: text)
        event get(first: key, second: key)
        rule kept per first, second {
          var value: int = 0
          state start { on put if words == "yes" set value = n  on get fail f"{value}" }
        }
        """;
    List<Long> numbers =
        LongStream.range(0, 64)
            .flatMap(i -> LongStream.of(1L << i, (1L << i) - 1))
            .boxed()
            .toList();
    try (EngineDriver driver = new EngineDriver(rules)) {
      for (long n : numbers) {
        String first = "é".repeat(1 + Long.bitCount(n));
        driver.emit(0, "put", "second", "s" + n, "n", n, "first", first, "words", "yes");
        driver.emit(0, "get", "first", first, "second", "s" + n);
      }
      driver.advance(0);

      assertThat(driver.verdicts.stream().map(verdict -> Long.parseLong(verdict.message())))
          .containsExactlyElementsOf(numbers);
    }
  }

  @Test
  void hundredsOfBusyRulesEachKeepTheirOwnRows() {
    String rule =
        """
        event open#(id: key)
        event shut#(id: key)
        rule shuts# per id {
          state start { on open# -> open }
          state open { on shut# -> done  after 1s fail "left open" -> done }
        }
        """;
    int count = 200;
    String rules =
        IntStream.range(0, count)
            .mapToObj(i -> rule.replace("#", Integer.toString(i)))
            .collect(Collectors.joining());
    try (EngineDriver driver = new EngineDriver(rules)) {
      for (String type : List.of("open", "shut")) {
        for (int id = type.equals("open") ? 0 : 1; id < 4; id++) {
          for (int i = 0; i < count; i++) {
            driver.emit(0, type + i, "id", Integer.toString(id));
          }
        }
      }
      driver.advance(SECOND);

      assertThat(driver.summaries()).hasSize(count).containsOnly("[0] 1 left open");
    }
  }

  @Test
  void aCauseHoldsTheLastSourceTriggerAndState() {
    long cause = ChangeCause.of(Sources.MAX_SOURCES - 1, 1023, 1022);

    assertThat(cause & ~ChangeCause.MASK).isZero();
    assertThat(
            List.of(
                ChangeCause.source(cause), ChangeCause.trigger(cause), ChangeCause.state(cause)))
        .containsExactly(Sources.MAX_SOURCES - 1, 1023, 1022);
  }
}
