package io.slicewatch.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueuedVerdictsTest {
  private static final int RULES = 300;

  @Test
  void theGapsOfRulesThatAreAbandonedDuringAnOverflowComeOutBeforeAnySnapshot() {
    String rules =
        IntStream.range(0, RULES)
            .mapToObj(" rule r%d per k { expect pay at most once }"::formatted)
            .collect(joining());
    try (EngineDriver driver = new EngineDriver("event pay(k: key)" + rules)) {
      driver.room = 0;
      IntStream.range(0, RULES).forEach(rule -> driver.engine.abandon(rule, 0));
      assertThat(driver.verdicts).hasSizeLessThan(RULES);
      assertThatThrownBy(driver::snapshot).isInstanceOf(IllegalStateException.class);

      driver.room = Integer.MAX_VALUE;
      driver.engine.startTurn(Integer.MAX_VALUE, _ -> true);

      assertThat(driver.verdicts).hasSize(RULES);
      assertThat(driver.snapshot()).isNotEmpty();
    }
  }
}
