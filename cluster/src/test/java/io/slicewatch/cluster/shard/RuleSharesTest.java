package io.slicewatch.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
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

  /** Runs for 100 s. A pace is the event time that a rule judges in a second. */
  private static Set<String> suspended(String rules, double pace, double othersPace) {
    Program program = Program.of(RuleSet.compile(rules));
    BitSet bucket = new BitSet();
    bucket.set(program.rulesNamed("bucket").getFirst().index());
    BitSet others = new BitSet();
    others.set(0, program.rules().size());
    others.andNot(bucket);
    Sources sources = new Sources();
    EventBlock calls = new EventBlock(CLIENTS);
    int type = program.typesNamed("call").getFirst().index();
    for (int i = 0; i < CLIENTS; i++) {
      calls.add(type, START_NS, sources.intern("gateway", 0), i, Keys.pack("c" + i), 0);
    }
    Set<String> suspended = new TreeSet<>();
    RuleShares shares = new RuleShares();
    try (Engine engine = Engine.create(program, PositionRange.ALL, sources, _ -> {})) {
      engine.apply(calls, bucket);
      for (long ns = 0; ns <= 100 * SECOND_NS; ns += 2 * SECOND_NS) {
        engine.advance(bucket, START_NS + (long) (pace * (double) ns));
        engine.advance(others, START_NS + (long) (othersPace * (double) ns));
        suspended.addAll(shares.review(engine, _ -> FRONTIER_NS, false, 2 * SECOND_NS).keySet());
      }
    }
    return suspended;
  }
}
