package io.slicewatch.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.testing.KnownBug;
import io.slicewatch.wire.Keys;
import java.util.BitSet;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rule with a short timer takes far more steps than events, in a copy that has a backlog. */
class RuleSharesTest {
  private static final long SECOND_NS = 1_000_000_000;
  private static final long START_NS = 1_800_000_000 * SECOND_NS;
  private static final long FRONTIER_NS = START_NS + 3600 * SECOND_NS;
  private static final int CLIENTS = 1000;
  private static final String BUCKET =
      """
      event call(client: key)
      rule bucket per client {
        state start { on call -> known }
        state known { on call fail "again"  after 100ms -> known }
      }
      """;
  private static final String OTHER =
      """
      event pay(id: key)
      rule other per id { state start { on pay fail "paid" } }
      """;

  @ParameterizedTest
  @CsvSource({"0.3, 0.3", "1.5, 30"})
  void itIsNotSuspendedWhileItKeepsUpWithTheOthersOrTheClock(double pace, double othersPace) {
    assertThat(suspended(BUCKET + OTHER, pace, othersPace)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0.3, 1", "0.3, 0.8"})
  void itIsSuspendedWhenItLosesToBoth(double pace, double othersPace) {
    assertThat(suspended(BUCKET + OTHER, pace, othersPace)).containsExactly("bucket");
  }

  @Test
  void itIsNotSuspendedWithNoOtherRuleToProtect() {
    assertThat(suspended(BUCKET, 0.3, 0)).isEmpty();
  }

  /** What a copy has already taken in may end the burst that filled its memory. */
  @Test
  void aFullMemorySuspendsNoRuleWhileTheCopyStillHasEventsToWorkOff() {
    assertThat(suspendedForMemory(2, 100, 100, false)).isEmpty();
    assertThat(suspendedForMemory(2, 100, 164, false)).hasSize(1);
  }

  /** Those of a delayed feed keep coming for as long as its delay, while all else stands still. */
  @Test
  void eventsOfARuleThatTrailsTheOthersDoNotPutThatOff() {
    assertThat(suspendedForMemory(3, 100, 64, true)).hasSize(1);
  }

  /** It would lose all its instances, and the copy would be as full as before. */
  @Test
  @KnownBug("N8458")
  void noRuleIsSuspendedAloneForAFortiethOfTheMemory() {
    assertThat(suspendedForMemory(40, 0, 64, false).size()).isNotEqualTo(1);
  }

  /** Has a copy out of memory for some seconds, in the first of which it still takes events. */
  private static Set<String> suspendedForMemory(
      int count, int busySeconds, int seconds, boolean isOneAhead) {
    StringBuilder rules = new StringBuilder("event call(client: key)\n");
    for (int rule = 0; rule < count; rule++) {
      rules.append("rule r" + rule + " per client { expect call at most once in any 1h }\n");
    }
    Program program = Program.of(RuleSet.compile(rules.toString()));
    BitSet all = new BitSet();
    all.set(0, count);
    Sources sources = new Sources();
    RuleShares shares = new RuleShares();
    Set<String> suspended = new TreeSet<>();
    try (Engine engine = Engine.create(program, PositionRange.ALL, sources, _ -> {})) {
      if (isOneAhead) {
        engine.advance(BitSet.valueOf(new long[] {1}), START_NS + 90 * SECOND_NS);
        all.clear(0);
      }
      for (int second = 0; second <= seconds; second += 2) {
        if (second <= busySeconds) {
          engine.apply(calls(program, sources, START_NS + second), all);
          engine.advance(all, START_NS + second);
        }
        suspended.addAll(shares.review(engine, _ -> START_NS, true, 2 * SECOND_NS).keySet());
      }
    }
    return suspended;
  }

  private static EventBlock calls(Program program, Sources sources, long atNs) {
    EventBlock calls = new EventBlock(CLIENTS);
    int type = program.typesNamed("call").getFirst().index();
    for (int i = 0; i < CLIENTS; i++) {
      calls.add(type, atNs, sources.intern("gateway", 0), i, Keys.pack("c" + i), 0);
    }
    return calls;
  }

  /** Runs for 100 s. A pace is the event time that a rule judges in a second. */
  private static Set<String> suspended(String rules, double pace, double othersPace) {
    Program program = Program.of(RuleSet.compile(rules));
    BitSet bucket = new BitSet();
    bucket.set(program.rulesNamed("bucket").getFirst().index());
    BitSet others = new BitSet();
    others.set(0, program.rules().size());
    others.andNot(bucket);
    Sources sources = new Sources();
    Set<String> suspended = new TreeSet<>();
    RuleShares shares = new RuleShares();
    try (Engine engine = Engine.create(program, PositionRange.ALL, sources, _ -> {})) {
      engine.apply(calls(program, sources, START_NS), bucket);
      for (long ns = 0; ns <= 100 * SECOND_NS; ns += 2 * SECOND_NS) {
        engine.advance(bucket, START_NS + (long) (pace * (double) ns));
        engine.advance(others, START_NS + (long) (othersPace * (double) ns));
        suspended.addAll(shares.review(engine, _ -> FRONTIER_NS, false, 2 * SECOND_NS).keySet());
      }
    }
    return suspended;
  }
}
