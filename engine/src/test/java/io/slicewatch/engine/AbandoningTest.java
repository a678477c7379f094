package io.slicewatch.engine;

import static io.slicewatch.engine.EngineDriver.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.rows.RowEngine;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RuleVersion;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A rule can be given up whatever is wrong with it. */
class AbandoningTest {
  private static final String RULES =
      """
      event hold(k: key) event pay(k: key)
      rule broken per k { expect hold followed by pay within 1s }
      rule sound per k { expect pay at most once }
      """;

  @Test
  void evenIfEveryAnalysisOfItThrows() throws ReflectiveOperationException {
    Program program = Program.of(RuleSet.compile(RULES));
    Field routes = RuleVersion.class.getDeclaredField("latestRoutes");
    routes.setAccessible(true);
    Arrays.fill((Object[]) routes.get(program.rule(0)), null);

    try (EngineDriver first = new EngineDriver(program, PositionRange.ALL, RowEngine.FAMILY_SIZE);
        EngineDriver next = new EngineDriver(program, PositionRange.ALL, RowEngine.FAMILY_SIZE)) {
      first.engine.abandon(0, SECOND);
      List<Verdict.Gap> gaps = first.verdicts.getFirst().gaps();
      next.restore(first.snapshot());

      assertThat(gaps).extracting(Verdict.Gap::cause).containsExactly("abandoned");
      assertThat(first.engine.gaps().gapsDoubting(0, Binding.EMPTY)).isEqualTo(gaps);
      assertThat(next.engine.gaps().gapsDoubting(0, Binding.EMPTY)).isEqualTo(gaps);
    }
  }
}
