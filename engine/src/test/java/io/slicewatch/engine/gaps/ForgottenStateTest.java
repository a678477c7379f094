package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Restore;
import io.slicewatch.engine.Snapshot;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RoutedType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A range that starts empty, with a gap until 100 s for all that it has forgotten. */
class ForgottenStateTest {
  private static final PositionRange LOW = PositionRange.ALL.below(Long.MAX_VALUE);
  private static final PositionRange HIGH = new PositionRange(LOW.last() + 1, -1);

  private final Program program =
      Program.of(
          RuleSet.compile(
              """
              event open(case: key)
              event shut(case: key)
              rule opened per case { expect shut only after open within 1h }
              """));
  private final Sources sources = new Sources();
  private final BitSet rules = BitSet.valueOf(new long[] {1});
  private final List<Verdict> verdicts = new ArrayList<>();

  @Test
  void everyRangeReportsItsOwnAtItsEnd() {
    forgetful(HIGH).close();

    assertThat(verdicts).extracting(Verdict::timeNs).containsExactly(at(100));
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 150})
  void onlyALaterDismissalEndsTheDoubtAndNoneReleasesASuspect(int second) {
    try (Engine engine = forgetful(PositionRange.ALL)) {
      shut(engine, "before", 40);
      engine.apply(new GapNotice.Dismissed(at(second), Gap.ALL, at(second), Map.of()), rules);
      shut(engine, "after", 200);
    }

    assertThat(verdicts)
        .filteredOn(Verdict::isViolation)
        .extracting(verdict -> verdict.binding().get("case"))
        .isEqualTo(second < 100 ? List.of() : List.of("after"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMergeWithAnExactRangeKeepsTheDoubt(boolean isFirst) {
    try (Engine low = isFirst ? forgetful(LOW) : exact(LOW);
        Engine high = isFirst ? exact(HIGH) : forgetful(HIGH);
        Engine whole = empty(PositionRange.ALL)) {
      Restore restore = whole.restore();
      for (Engine part : List.of(low, high)) {
        part.advance(rules, at(120));
        try (Snapshot snapshot = part.snapshot(part.range())) {
          for (byte[] chunk; (chunk = snapshot.nextChunk()) != null; ) {
            restore.add(chunk);
          }
        }
      }
      restore.finish();
      shut(whole, "soon", 200);
      shut(whole, "a day later", 100_000);
    }

    assertThat(verdicts).filteredOn(Verdict::suspect).hasSize(1);
    assertThat(verdicts)
        .filteredOn(Verdict::isViolation)
        .extracting(Verdict::timeNs)
        .containsExactly(at(100_000));
  }

  /** It has had a gap, which proved empty. */
  private Engine exact(PositionRange range) {
    Engine engine = empty(range);
    Gap gap = new Gap(9, "shop", List.of("open"), at(1), Gap.Reason.SILENT);
    engine.apply(new GapNotice.Opened(at(1), gap), rules);
    engine.apply(new GapNotice.Ended(at(2), gap.id(), at(1), true), rules);
    return engine;
  }

  private Engine empty(PositionRange range) {
    return Engine.create(program, range, sources, verdicts::add);
  }

  private Engine forgetful(PositionRange range) {
    Engine engine = empty(range);
    Gap gap = new Gap(7, Gap.SEVERAL_SOURCES, List.of("open", "shut"), 0, Gap.Reason.FORGOTTEN);
    engine.apply(new GapNotice.Stretch(0, gap, at(100)), rules);
    engine.advance(rules, at(1));
    return engine;
  }

  private void shut(Engine engine, String key, int second) {
    RoutedType type = program.typesNamed("shut").getFirst();
    byte[] fields =
        TraceEvent.of("shut", "shop", at(second), Map.of("case", key)).encode(type.schema(), false);
    EventBlock block = new EventBlock(1);
    block.add(type.index(), at(second), sources.intern("shop", 0), second, fields, 0);
    engine.apply(block, rules);
    engine.advance(rules, at(second));
  }
}
