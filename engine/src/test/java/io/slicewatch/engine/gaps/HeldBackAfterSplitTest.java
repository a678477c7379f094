package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Snapshot;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RoutedType;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Twins of a shard that is cut inside one key must agree, whenever each took over its state. */
class HeldBackAfterSplitTest {
  private final Program program =
      Program.of(
          RuleSet.compile(
              """
              event close(account: key)
              event reopen(account: key)
              event hold(account: key)
              rule closed per account {
                state start  { on close -> closed }
                state closed { on hold fail "closed"  on reopen -> done }
              }
              """));
  private final Sources sources = new Sources();
  private final BitSet rules = BitSet.valueOf(new long[] {1});

  @Test
  void aTwinThatSplitBeforeAGapAgreesWithOneThatSplitAfterIt() {
    PositionRange key =
        Binding.of(program.rule(0), Map.of("account", "hot")).range(program, program.rule(0));
    PositionRange half = PositionRange.ALL.below(key.first() + ((key.last() - key.first()) >>> 1));

    try (Engine early = run(half);
        Engine whole = run(PositionRange.ALL);
        Engine late = Engine.create(program, half, sources, _ -> {});
        Snapshot snapshot = whole.snapshot(half)) {
      EngineDriver.restore(late, EngineDriver.drain(snapshot));

      assertThat(late.digest(0)).isEqualTo(early.digest(0));
    }
  }

  /** A silent source holds back the violations of 20 holds, which are spread over the key. */
  private Engine run(PositionRange range) {
    Engine engine = Engine.create(program, range, sources, _ -> {});
    apply(engine, "close", 0);
    Gap gap = new Gap(7, "bank", List.of("reopen"), at(1), Gap.Reason.SILENT);
    engine.apply(new GapNotice.Opened(at(1), gap), rules);
    for (int second = 2; second < 22; second++) {
      apply(engine, "hold", second);
    }
    engine.advance(rules, at(30));
    return engine;
  }

  private void apply(Engine engine, String name, int second) {
    RoutedType type = program.typesNamed(name).getFirst();
    byte[] fields =
        TraceEvent.of(name, "shop", at(second), Map.of("account", "hot"))
            .encode(type.schema(), false);
    EventBlock block = new EventBlock(1);
    block.add(type.index(), at(second), sources.intern("shop", 0), second, fields, 0);
    engine.apply(block, rules);
  }
}
