package io.slicewatch.engine.rings;

import static java.util.Objects.requireNonNull;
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
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RoutedType;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * An event that names only a child's own key steps every instance with that key. So while one hold
 * is under two accounts, neither may be in the row of that hold.
 */
class SiblingsTest {
  private static final String CHILD =
      """
      event hold(account: key, hold: key)
      event capture(hold: key)
      rule child per account, hold {
        state start { on hold -> open }
        state open  { on capture fail "seen" -> done } }
      """;
  private static final String HOST =
      "rule host per hold { state start { on hold -> open } state open { on capture -> done } }";
  private static final List<String> ACCOUNTS = List.of("a", "b");

  /** The host is there, then it is removed, and then it is back. */
  private final List<AppliedRules> history =
      List.of(
          AppliedRules.always(RuleSet.compile(CHILD + HOST)).placingByOwnKey(true),
          new AppliedRules(RuleSet.compile(CHILD), 1, Set.of()),
          new AppliedRules(RuleSet.compile(CHILD + HOST), 100, Set.of()));

  @Test
  void neitherIsTakenBack() {
    try (Engine engine = engineAfter(1)) {
      assertThat(openBothAndTakeBack(engine)).isZero();
    }
  }

  @Test
  void neitherIsRestoredThereFromRowsThatHadBothKeys() {
    try (Engine alone = engineAfter(2);
        Engine hosted = engineAfter(3)) {
      assertThat(openBothAndTakeBack(alone)).isEqualTo(2);

      Snapshot snapshot = alone.snapshot(PositionRange.ALL);
      EngineDriver.restore(hosted, EngineDriver.drain(snapshot));

      assertThat(hosted.rows()).isEqualTo(2);
      assertThat(hosted.rings()).matches(rings -> rings != null && !rings.holdsAny(0));
    }
  }

  private Engine engineAfter(int changes) {
    Program program = Program.of(history.subList(0, changes), 0);
    Engine engine = Engine.create(program, PositionRange.ALL, new Sources(), _ -> {});
    engine.useRings();
    return engine;
  }

  private static int openBothAndTakeBack(Engine engine) {
    RoutedType hold = engine.program().latestType("hold");
    EventBlock block = new EventBlock(2);
    for (String account : ACCOUNTS) {
      TraceEvent event = TraceEvent.of("hold", "app", 5, Map.of("account", account, "hold", "h"));
      int source = engine.sources().intern("app", 0);
      block.add(hold.index(), 5, source, block.size(), event.encode(hold.schema(), false), 0);
    }
    BitSet child = BitSet.valueOf(new long[] {1});
    engine.apply(block, child);
    engine.advance(child, 9);
    RingStore rings = requireNonNull(engine.rings());
    int taken = 0;
    for (String account : ACCOUNTS) {
      Map<String, String> names = Map.of("account", account, "hold", "h");
      byte[] keys = Binding.of(engine.program().rule(0), names).keys();
      taken += rings.takeBack(0, rings.rowHash(0, keys, 0), keys, 0, keys.length) ? 1 : 0;
    }
    return taken;
  }
}
