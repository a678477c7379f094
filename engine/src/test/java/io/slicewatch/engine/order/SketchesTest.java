package io.slicewatch.engine.order;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.rows.EngineSink;
import io.slicewatch.engine.sieve.Sieve;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.testing.KnownBug;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Tags;
import io.slicewatch.wire.Varints;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * However wide a backlog's bounds are, a sieve decodes little around its passes. Sorted whole, the
 * events within reach of one would not fit in the memory here.
 */
final class SketchesTest {
  private static final long MS = 1_000_000;
  private static final long START_NS = 1_800_000_000_000_000_000L;
  private static final int EVENTS = 300_000;
  private static final long APART_NS = 10_000;
  private static final long END_NS = START_NS + EVENTS * APART_NS;
  private static final Program PROGRAM =
      Program.of(
          RuleSet.compile(
              """
              event hold(account: key, hold: key, n: int)
              event capture(account: key, hold: key, n: int)
              event audit(account: key, hold: key, n: int)
              event note(account: key, hold: key, n: int)
              rule once per hold {
                state start { on hold -> open }
                state open  { on hold fail "again"  on capture -> done  after 1h -> done }
              }
              rule total per account {
                var holds: int = 0
                state start { on hold if holds + n > 9000000 set holds = holds + n fail "many"
                              on hold set holds = holds + n
                              on audit if holds != 7 set holds = 0 }
              }
              rule notes per account { expect note at most 2 times in any 1h }
              """));

  private final Set<String> verdicts = new TreeSet<>();
  private final Sources sources = new Sources();

  /** It lacks position 0, whose engine reports the gaps that all have. */
  private final Engine engine =
      Engine.create(PROGRAM, new PositionRange(1, -1), sources, this::take);

  private final Sieve sieve = engine.useSieve();
  private long decodedAround;

  private void take(Verdict verdict) {
    String kind = verdict.isViolation() ? "violation" : "suspect";
    verdicts.add(
        verdict.rule().name()
            + " "
            + (verdict.binding().isEmpty() ? verdict.gaps().getFirst().cause() : kind));
  }

  @AfterEach
  void close() {
    engine.close();
  }

  @ParameterizedTest
  @CsvSource({"12, false", "75, false", "375, false", "375, true", "500, true"})
  void eachEventIsSketchedOnceAndNoneIsInACrowd(int boundMs, boolean spills) {
    run(spills, boundMs, _ -> "hold");

    assertThat(verdicts).isEmpty();
    assertThat(sieve.taken(0)).isEqualTo(EVENTS);
    assertThat(sieve.taken(1)).isEqualTo(EVENTS);
    assertThat(decodedAround).isLessThan(EVENTS / 5);
    assertThat(sieve.sketchedEvents()).isLessThan(EVENTS * 6L / 5);
  }

  @ParameterizedTest
  @ValueSource(ints = {75, 375})
  void anEventThatRacesWithAFewOfAKeysIsJudgedWithThem(int boundMs) {
    run(false, boundMs, i -> i % 10_000 == 5001 ? "audit" : "hold");

    assertThat(verdicts).isEmpty();
    assertThat(sieve.forwarded(1)).isBetween(1L, EVENTS / 100L);
  }

  @Test
  void oneThatRacesWithMoreThanFitMakesACrowdForItsOwnRuleOnly() {
    run(false, 375, i -> i == EVENTS / 2 ? "audit" : "hold");

    assertThat(verdicts).containsExactly("total crowded");
  }

  @Test
  @KnownBug("N7902")
  void aBusyRuleThatTheSieveCannotTakeHasNoCrowd() {
    run(false, 375, i -> i % 2 == 1 ? "note" : "hold");

    assertThat(verdicts).isEmpty();
  }

  @Test
  void aRuleThatTheSieveCannotTakeMakesNoCrowdForTheOthers() {
    run(false, 375, i -> i % 1000 == 1 ? "note" : "hold");

    assertThat(verdicts).isEmpty();
  }

  @Test
  void aCopyThatIsBehindStaysAWholeRaceAwayFromItsFrontier() {
    Inbox inbox = fill(false, 200, _ -> "hold");
    TraceSink sink = new EngineSink(engine, new Crowds());
    TraceSink behind = new EngineSink(engine, sink.crowds(), true);
    long frontierNs = START_NS + 2000 * MS;

    advance(inbox, behind, frontierNs);
    assertThat((frontierNs - engine.cutNs(0)) / MS).isBetween(400L, 600L);
    advance(inbox, sink, frontierNs + 1);
    assertThat((frontierNs - engine.cutNs(0)) / MS).isBetween(199L, 201L);
    assertThat(verdicts).isEmpty();
  }

  private void advance(Inbox inbox, TraceSink sink, long frontierNs) {
    for (boolean more = true; more; decodedAround += sieve.decodedAround()) {
      inbox.release(engine::cutNs, 2 << 20);
      more = inbox.advance(sink, _ -> Math.min(END_NS, frontierNs), _ -> frontierNs);
    }
  }

  private void run(boolean spills, int boundMs, IntFunction<String> types) {
    advance(fill(spills, boundMs, types), new EngineSink(engine, new Crowds()), Long.MAX_VALUE);
    PROGRAM.rules().forEach(rule -> assertThat(engine.cutNs(rule.index())).isEqualTo(END_NS));
  }

  /** Every even event is of one account. */
  private Inbox fill(boolean spills, int boundMs, IntFunction<String> types) {
    Inbox inbox = new Inbox(PROGRAM, sources, spills ? new CrowdsTest.HeapSpill() : null);
    inbox.limitCrowds(32 << 20, 2);
    SourceNames names = new SourceNames();
    names.put(0, "shop", 2);
    names.put(1, "bank", 4);
    Router router = new Router(PROGRAM, List.of(PositionRange.ALL), names);
    router.setTiming(boundMs * MS, boundMs * MS, Tags.NONE);
    for (int i = 1; i <= EVENTS; i++) {
      String account = i % 2 == 0 ? "hot" : "a" + (i % 5000 + i / 10_000 * 5000);
      ByteBuffer keys = ByteBuffer.allocate(64).put(Keys.pack(account)).put(Keys.pack("h" + i));
      int end = Varints.writeSigned(1 + i % 3, keys.array(), keys.position());
      int type = PROGRAM.typesNamed(types.apply(i)).getFirst().index();
      long timeNs = START_NS + i * APART_NS;
      router.route(type, 0, timeNs, 0, i % 3 / 2, i, keys.array(), 0, end, -1);
      if (i % 1000 == 0) {
        inbox.add(0, i, requireNonNull(router.take(0)));
        router.clear();
      }
    }
    return inbox;
  }
}
