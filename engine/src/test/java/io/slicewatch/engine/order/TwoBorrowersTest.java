package io.slicewatch.engine.order;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.rows.EngineSink;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sieved pass borrows memory in stages, and two that do must not turn each other away. */
final class TwoBorrowersTest {
  private static final long MS = 1_000_000;
  private static final long START_NS = 1_800_000_000_000_000_000L;
  private static final int EVENTS = 50_000;
  private static final long APART_NS = 20_000;
  private static final long END_NS = START_NS + EVENTS * APART_NS;
  private static final int MOST_TURNS = 200;
  private static final Program PROGRAM =
      Program.of(
          RuleSet.compile(
              """
              event hold(account: key)
              event audit(account: key)
              rule total per account {
                var holds: int = 0
                state start { on hold set holds = holds + 1
                              on audit set holds = 0 }
              }
              """));

  private final SharedRoom room = new SharedRoom();
  private final List<Verdict> verdicts = new ArrayList<>();

  /** With the widest bounds the pass outgrows the room, and borrows again to be sorted whole. */
  @ParameterizedTest
  @ValueSource(ints = {75, 110, 150})
  void bothGoOnOnceTheRoomIsFree(int boundMs) {
    int whole = SharedRoom.partsFor(1 << 20, 1 << 20);
    try (Copy one = new Copy(boundMs);
        Copy other = new Copy(boundMs)) {
      int meetings = 0;
      while (!one.isDone() || !other.isDone()) {
        assertThat(room.take(this, whole)).isTrue();
        takeTurnsUntil(() -> one.standsStill() && other.standsStill(), one, other);
        meetings += one.inbox.awaitsRoom() && other.inbox.awaitsRoom() ? 1 : 0;
        room.giveBack(whole);
        takeTurnsUntil(() -> !one.inbox.awaitsRoom() && !other.inbox.awaitsRoom(), one, other);
      }

      assertThat(meetings).isPositive();
      assertThat(verdicts).noneMatch(Verdict::isViolation);
    }
  }

  private static void takeTurnsUntil(BooleanSupplier isOver, Copy one, Copy other) {
    for (int turn = 0; !isOver.getAsBoolean(); turn++) {
      assertThat(turn).as("turns at %d", one.engine.cutNs(0)).isLessThan(MOST_TURNS);
      one.turn();
      other.turn();
    }
  }

  /** It has one busy account, which is audited once. */
  private final class Copy implements AutoCloseable {
    private final Sources sources = new Sources();
    final Engine engine = Engine.create(PROGRAM, PositionRange.ALL, sources, verdicts::add);
    final Inbox inbox = new Inbox(PROGRAM, sources, null);
    private final TraceSink sink;

    Copy(int boundMs) {
      engine.useSieve();
      sink = new EngineSink(engine, new Crowds());
      inbox.limitCrowds(32 << 20, 2);
      inbox.share(room);
      SourceNames names = new SourceNames();
      names.put(0, "shop", 2);
      names.put(1, "bank", 4);
      Router router = new Router(PROGRAM, List.of(PositionRange.ALL), names);
      router.setTiming(boundMs * MS, boundMs * MS, Tags.NONE);
      byte[] key = Keys.pack("hot");
      for (int i = 1; i <= EVENTS; i++) {
        int type = PROGRAM.typesNamed(i == EVENTS / 2 ? "audit" : "hold").getFirst().index();
        router.route(type, 0, START_NS + i * APART_NS, 0, i % 2, i, key, 0, key.length, -1);
        if (i % 1000 == 0) {
          inbox.add(0, i, requireNonNull(router.take(0)));
          router.clear();
        }
      }
    }

    boolean isDone() {
      return engine.cutNs(0) == END_NS;
    }

    boolean standsStill() {
      return isDone() || inbox.awaitsRoom();
    }

    void turn() {
      inbox.release(engine::cutNs, 2 << 20);
      inbox.advance(sink, _ -> END_NS, _ -> Long.MAX_VALUE);
    }

    @Override
    public void close() {
      engine.close();
    }
  }
}
