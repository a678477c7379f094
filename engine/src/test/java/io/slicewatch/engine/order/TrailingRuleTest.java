package io.slicewatch.engine.order;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.rows.EngineSink;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Tags;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule has waited for a source, and its input is on a disk that answers between two turns. */
final class TrailingRuleTest {
  private static final long START_NS = 1_800_000_000_000_000_000L;
  private static final long BOUND_NS = 1 << 20;
  private static final long TICK_NS = 100_000_000;
  private static final int TICK_EVENTS = 500;
  private static final int STALLED_TICKS = 20;
  private static final Program PROGRAM =
      Program.of(
          RuleSet.compile(
              """
              event close(k: key) event use(k: key)
              rule leads per k { expect no use after close }
              rule trails per k { expect no close after use }
              """));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itCatchesUpThoughAnotherRuleGetsOnInEveryTurn(boolean isSieved) {
    Sources sources = new Sources();
    InboxTest.SlowSpill spill = new InboxTest.SlowSpill();
    Inbox inbox = new Inbox(PROGRAM, sources, spill);
    SourceNames names = new SourceNames();
    names.put(0, "shop", 2);
    Router router = new Router(PROGRAM, List.of(PositionRange.ALL), names);
    router.setTiming(BOUND_NS, BOUND_NS, Tags.NONE);
    int type = PROGRAM.typesNamed("use").getFirst().index();
    int trails = PROGRAM.rulesNamed("trails").getFirst().index();
    try (Engine engine = Engine.create(PROGRAM, PositionRange.ALL, sources, _ -> {})) {
      if (isSieved) {
        engine.useSieve();
      }
      for (int tick = 1, sequence = 1; tick <= 3 * STALLED_TICKS; tick++) {
        for (; sequence <= tick * TICK_EVENTS; sequence++) {
          byte[] key = Keys.pack("k" + sequence);
          long timeNs = START_NS + sequence * (TICK_NS / TICK_EVENTS);
          router.route(type, 0, timeNs, 0, 0, sequence, key, 0, key.length, -1);
        }
        inbox.add(0, tick, requireNonNull(router.take(0)));
        router.clear();
        long nowNs = START_NS + tick * TICK_NS;
        long trailersNs = tick <= STALLED_TICKS ? START_NS : nowNs;
        inbox.advance(new EngineSink(engine), rule -> rule == trails ? trailersNs : nowNs);
        inbox.release(engine::cutNs, 10_000);
        while (!spill.reads.isEmpty()) {
          spill.reads.remove().run();
        }
      }

      assertThat(spill.written).isPositive();
      assertThat(engine.cutNs(trails)).isGreaterThan(START_NS + STALLED_TICKS * TICK_NS);
    }
  }
}
