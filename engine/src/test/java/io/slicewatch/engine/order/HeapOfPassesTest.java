package io.slicewatch.engine.order;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.memory.HeapTileFiles;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.rows.EngineSink;
import io.slicewatch.engine.sieve.Sieve;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Tags;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The heap that a pass takes is bounded, however many rules, keys or children multiply it. */
@Isolated
class HeapOfPassesTest {
  private static final long MS = 1_000_000;
  private static final long AT_NS = 10_000 * MS;
  private static final long CROWD_BYTES = 32 << 20;
  private static final String EVENTS =
"""
event pay(a: key, k: key) event freeze(a: key) event open(a: key, k: key)
event order(a: key, k: key) event ship(a: key) with k from last order by a within 1d
""";
  private static final String WINDOW =
      """
      per a, k { window sent = count(pay) in any 1h
        state start { on pay -> paid }
        state paid { on pay if sent > 1 fail "again"  on freeze fail "frozen" -> done } }
      """;

  private static final class Rig implements AutoCloseable {
    final Program program;
    final Engine engine;
    final Inbox inbox;
    final Router router;
    final TraceSink sink;
    long sequence;
    int violations;
    int others;
    int sampleEvery = 1;
    long mostBytes;

    Rig(int rules, String body) {
      String text =
          IntStream.range(0, rules).mapToObj(i -> "rule r" + i + " " + body).collect(joining("\n"));
      program = Program.of(RuleSet.compile(EVENTS + text));
      Sources sources = new Sources();
      SourceNames names = new SourceNames();
      names.put(0, "source", 1);
      engine = Engine.create(program, PositionRange.ALL, sources, this::take);
      engine.useSieve();
      inbox = new Inbox(program, sources, new CrowdsTest.HeapSpill());
      inbox.limitCrowds(CROWD_BYTES, 1);
      router = new Router(program, List.of(PositionRange.ALL), names);
      sink = new EngineSink(engine, new Crowds());
    }

    private void take(Verdict verdict) {
      if (!verdict.isViolation()) {
        others++;
      } else if (++violations % sampleEvery == 0) {
        mostBytes = Math.max(mostBytes, liveBytes());
      }
    }

    void emit(String type, String key, long timeNs) {
      ByteBuffer keys = ByteBuffer.allocate(64).put(Keys.pack("firm"));
      keys.put(key.isEmpty() ? new byte[0] : Keys.pack(key));
      int index = program.typesNamed(type).getFirst().index();
      router.route(index, 0, timeNs, 0, 0, sequence++, keys.array(), 0, keys.position(), -1);
      if (sequence % 999 == 0) {
        flush();
      }
    }

    private void flush() {
      inbox.add(0, sequence, requireNonNull(router.take(0)));
      router.clear();
    }

    /** Returns the most that the heap had grown by, at any verdict that was sampled. */
    long run() {
      flush();
      long beforeBytes = liveBytes();
      do {
        inbox.release(engine::cutNs, 4 << 20);
      } while (inbox.advance(sink, _ -> 2 * AT_NS));
      return mostBytes - beforeBytes;
    }

    @Override
    public void close() {
      engine.close();
    }
  }

  private static long liveBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  @ParameterizedTest
  @CsvSource({"60, 8000, 1000, 0", "60, 8000, 1000, 2", "60, 8000, 0, 0", "1, 300000, 0, 0"})
  void aBacklogOrAnInstantUnderWindows(int rules, int keys, int apartNs, int errorMs) {
    try (Rig rig = new Rig(rules, WINDOW)) {
      rig.sampleEvery = Math.ceilDiv(rules, 4);
      rig.router.setTiming(errorMs * MS, errorMs * MS, Tags.NONE);
      for (int i = 0; i < keys; i++) {
        rig.emit(
            "pay", "k" + (i % (keys / 4) == keys / 4 - 1 ? i - 1 : i), AT_NS + (long) apartNs * i);
      }

      assertThat(rig.run()).isLessThan(CROWD_BYTES);
      assertThat(rig.violations).isEqualTo(4 * rules);
      assertThat(rig.others).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({"100, 30000, 1000", "100, 30000, 0"})
  void aBacklogOrAnInstantUnderLookups(int rules, int events, int apartNs) {
    try (Rig rig =
        new Rig(
            rules,
            "per k { state start { on ship -> shipped } state shipped { on open fail \"open\" } }")) {
      rig.sampleEvery = rules / 4;
      rig.emit("order", "k", AT_NS - 1000 * MS);
      for (int i = 0; i < events; i++) {
        boolean opens = i % (events / 4) == events / 4 - 1;
        rig.emit(opens ? "open" : "ship", opens ? "k" : "", AT_NS + (long) apartNs * i);
      }

      assertThat(rig.run()).isLessThan(CROWD_BYTES);
      assertThat(rig.violations).isEqualTo(4 * rules);
      assertThat(rig.others).isZero();
    }
  }

  @Test
  void aParentThatFailsManyChildrenUnderAWindow() {
    int children = 300_000;
    try (Rig rig = new Rig(1, WINDOW)) {
      rig.sampleEvery = children;
      for (int i = 0; i < children; i++) {
        rig.emit("pay", "k" + i, AT_NS + 1000L * i);
      }
      rig.emit("freeze", "", AT_NS + 1000 * MS);

      assertThat(rig.run()).isLessThan(CROWD_BYTES);
      assertThat(rig.violations).isEqualTo(children);
    }
  }

  @Test
  void theSieveKeepsNoArraysOfALargeWindow() {
    try (Rig rig = new Rig(1, "per k { expect open followed by pay within 1h }")) {
      rig.router.setTiming(100 * MS, 100 * MS, Tags.NONE);
      // Only events that share a key with the pass are decoded around it.
      for (int i = 0; i < 60_000; i++) {
        rig.emit(i / 1000 % 2 == 0 ? "open" : "pay", "k" + i % 1000, AT_NS + 1000L * i);
      }
      rig.run();

      assertThat(requireNonNull(rig.engine.sieve()).taken(0)).isEqualTo(60_000);
      assertThat(requireNonNull(rig.engine.sieve()).bytes()).isLessThan(1 << 20);
    }
  }

  /** So many rules are several families, and an event is a match for each. */
  @Test
  void aBacklogOfEventsWithManyMatchesKeepsTheSievesArrays() {
    try (Rig rig = new Rig(200, "per k { expect open followed by pay within 1h }")) {
      rig.router.setTiming(MS, MS, Tags.NONE);
      for (int i = 0; i < 100_000; i++) {
        boolean pays = i / 1000 % 2 == 1;
        rig.emit(pays ? "pay" : "open", "k" + i % 1000, AT_NS + 1500L * i);
      }
      rig.flush();
      Sieve sieve = requireNonNull(rig.engine.sieve());
      long mostBytes = 0;
      do {
        assertThat(sieve.bytes()).isGreaterThanOrEqualTo(mostBytes / 2);
        mostBytes = Math.max(mostBytes, sieve.bytes());
        rig.inbox.release(rig.engine::cutNs, 4 << 20);
      } while (rig.inbox.advance(rig.sink, _ -> AT_NS + 140 * MS));

      assertThat(sieve.taken(0)).isGreaterThan(90_000);
      assertThat(mostBytes).isBetween(1L << 20, 8L << 20);
    }
  }

  @Test
  void anEngineThatTakesNoInputStillMovesItsRingsToDisk() {
    try (Rig rig = new Rig(1, "per k { expect open followed by pay within 1h }")) {
      MemoryBudget budget = new MemoryBudget(64 << 20);
      rig.engine.limitMemory(budget, new HeapTileFiles().newFolder());
      for (int i = 0; i < 400_000; i++) {
        rig.emit("open", "k" + i, AT_NS + 1000L * i);
      }
      rig.run();
      // Other engines take just too much.
      while (!budget.isExhausted()) {
        budget.add(1 << 20, 1 << 20);
      }
      budget.add(3 << 20, 3 << 20);

      for (int pauses = 0; pauses < 500 && budget.isExhausted(); pauses++) {
        rig.engine.makeRoom();
      }

      assertThat(budget.isExhausted()).isFalse();
      assertThat(rig.engine.rows()).isEqualTo(400_000);
    }
  }
}
