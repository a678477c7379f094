package io.slicewatch.engine.rows;

import static io.slicewatch.engine.EngineDriver.SECOND;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.memory.MemoryBudget;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of many rules keeps too few keys to be worth a batch, and together they fill the memory. */
class ManySmallMapsTest {
  private static final int RULES = 40;
  private static final int KEYS = 1500;
  private static final String EVENTS =
      """
      event pay(payer: key, amount: int)
      event ask(payer: key) with amount from last pay by payer within 1h
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "window paid = sum(pay.amount) in any 1h state s { on ask if paid > 0 fail \"x\" }",
        "state s { on ask if amount > 0 fail \"x\" }"
      })
  void aCopyThatStandsStillForWantOfMemorySendsThemToDisk(String body) {
    String rules =
        IntStream.range(0, RULES)
            .mapToObj(i -> "rule r%d per payer { %s }".formatted(i, body))
            .collect(joining("\n", EVENTS, ""));
    MemoryBudget budget = new MemoryBudget(64 << 20);
    try (EngineDriver driver = new EngineDriver(rules).limitMemory(budget)) {
      for (int key = 0; key < KEYS; key++) {
        driver.emit(SECOND + key, "pay", "payer", "p" + key, "amount", 1L);
      }
      driver.advance(2 * SECOND);
      long before = budget.residentBytes();
      long others = 256 << 20;

      budget.add(others, others);
      driver.engine.makeRoom();

      assertThat(budget.residentBytes() - others).isLessThan(before / 4);
      driver.emit(3 * SECOND, "ask", "payer", "p7");
      driver.advance(4 * SECOND);
      assertThat(driver.verdicts).hasSize(RULES);
    }
  }
}
