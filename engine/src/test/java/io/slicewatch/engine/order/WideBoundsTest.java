package io.slicewatch.engine.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Lookahead;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.rows.EngineSink;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog whose times have wide bounds is not sorted many times over. */
class WideBoundsTest implements TraceSink {
  private static final long START_NS = 1_800_000_000_000_000_000L;
  private static final int EVENTS = 200_000;
  private static final long APART_NS = 10_000;
  private static final Program PROGRAM =
      Program.of(
          RuleSet.compile("event a(k: key) rule r per k { expect a at most once in any 1s }"));

  private final Sources sources = new Sources();
  private final List<Verdict> verdicts = new ArrayList<>();
  private final Engine engine = Engine.create(PROGRAM, PositionRange.ALL, sources, verdicts::add);
  private final Crowds crowds = new Crowds();
  private long shown;
  private Runnable whileLooking = () -> {};

  /** A look that reaches less far past the cut settles nothing, as in a long chain of races. */
  private long leastAheadNs;

  /** The memory has room for 60,000 events, which are 600 ms. */
  @ParameterizedTest
  @CsvSource({"2, false", "30, false", "80, false", "145, true"})
  void eachEventIsShownAFewTimesOrIsInACrowd(int boundMs, boolean isCrowd) {
    Inbox inbox = new Inbox(PROGRAM, sources, null);
    inbox.limitCrowds(60_000 * 540, 1);
    fill(inbox, boundMs);

    long endNs = START_NS + EVENTS * APART_NS;
    while (inbox.advance(this, _ -> endNs, _ -> Long.MAX_VALUE)) {
      inbox.release(engine::cutNs, 20 << 20);
    }

    assertThat(engine.cutNs(0)).isEqualTo(endNs);
    assertThat(shown).isLessThan(3L * EVENTS);
    assertThat(!verdicts.isEmpty()).isEqualTo(isCrowd);
    engine.close();
  }

  @Test
  void aSieveTakesABacklogInFewPassesOfBoundedSize() {
    Inbox inbox = new Inbox(PROGRAM, sources, null);
    engine.useSieve();
    fill(inbox, 30);
    long endNs = START_NS + EVENTS * APART_NS;

    inbox.advance(new EngineSink(engine), _ -> endNs, _ -> Long.MAX_VALUE);
    assertThat((engine.cutNs(0) - START_NS) / APART_NS).isBetween(1L, 65_536L);
    long cutNs = engine.cutNs(0);
    inbox.advance(new EngineSink(engine), _ -> endNs, _ -> Long.MAX_VALUE);

    assertThat((engine.cutNs(0) - cutNs) / APART_NS).isBetween(120_000L, 131_073L);
    engine.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeWindowWaitsForRoomWithoutBlockingAndKeepsItsPlaceOnlyByAsking(boolean isSharedAgain) {
    SharedRoom room = new SharedRoom();
    Inbox inbox = new Inbox(PROGRAM, sources, null);
    inbox.limitCrowds(60_000 * 540, 1);
    inbox.share(room);
    fill(inbox, 30);
    long endNs = START_NS + EVENTS * APART_NS;
    inbox.release(engine::cutNs, 2 << 20);
    int whole = SharedRoom.partsFor(64, 64);
    assertThat(room.take("another inbox", whole)).isTrue();

    while (inbox.advance(this, _ -> endNs, _ -> Long.MAX_VALUE)) {
      inbox.release(engine::cutNs, 2 << 20);
    }
    inbox.release(engine::cutNs, 2 << 20);
    room.giveBack(whole);
    if (isSharedAgain) {
      inbox.share(room);
    }
    assertThat(inbox.awaitsRoom()).isTrue();
    assertThat(room.take("a later inbox", 1)).isFalse();
    inbox.release(engine::cutNs, 2 << 20);
    assertThat(room.take("a later inbox", 1)).isTrue();

    while (inbox.advance(this, _ -> endNs, _ -> Long.MAX_VALUE)) {
      inbox.release(engine::cutNs, 2 << 20);
    }
    assertThat(engine.cutNs(0)).isEqualTo(endNs);
    assertThat(verdicts).isEmpty();
    engine.close();
  }

  /** Another inbox is always next in line, so no attempt can follow a failed one at once. */
  @Test
  void aLookAheadThatWasTooShortIsNotTriedAgainAfterAWaitForRoom() {
    SharedRoom room = new SharedRoom();
    Inbox inbox = new Inbox(PROGRAM, sources, null);
    inbox.limitCrowds(60_000 * 540, 1);
    inbox.share(room);
    fill(inbox, 30);
    long endNs = START_NS + EVENTS * APART_NS;
    int whole = SharedRoom.partsFor(64, 64);
    leastAheadNs = 150_000_000;
    whileLooking = () -> room.take("another inbox", whole);

    for (int turn = 0; turn < 200 && engine.cutNs(0) < endNs; turn++) {
      inbox.release(engine::cutNs, 2 << 20);
      inbox.advance(this, _ -> endNs, _ -> Long.MAX_VALUE);
      if (room.take("another inbox", whole)) {
        room.giveBack(whole);
      }
    }

    assertThat(engine.cutNs(0)).isEqualTo(endNs);
    assertThat(verdicts).isEmpty();
    engine.close();
  }

  @Test
  void aSieveKeepsTheArraysOfLargeWindowsThatFitItsShare() {
    Inbox inbox = new Inbox(PROGRAM, sources, null);
    inbox.limitCrowds(1 << 30, 1);
    engine.useSieve();
    fill(inbox, 400);
    inbox.release(engine::cutNs, 40 << 20);

    // Every deadline is within the bounds of its event, so the engine gets them all.
    while (inbox.advance(
        new EngineSink(engine), _ -> START_NS + EVENTS * APART_NS, _ -> Long.MAX_VALUE)) {}

    assertThat(Objects.requireNonNull(engine.sieve()).bytes()).isBetween(10L << 20, 40L << 20);
    engine.close();
  }

  private static void fill(Inbox inbox, int boundMs) {
    SourceNames names = new SourceNames();
    names.put(0, "shop", 7);
    Router router = new Router(PROGRAM, List.of(PositionRange.ALL), names);
    for (int i = 1; i <= EVENTS; i++) {
      byte[] key = Keys.pack("k" + i);
      router.setTiming(boundMs * 1_000_000L, boundMs * 1_000_000L, 0);
      router.route(0, 0, START_NS + i * APART_NS, 0, 0, i, key, 0, key.length, -1);
      if (i % 1000 == 0) {
        inbox.add(0, i, Objects.requireNonNull(router.take(0)));
        router.clear();
      }
    }
  }

  @Override
  public Lookahead lookahead() {
    return (Lookahead)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Lookahead.class},
            (_, method, arguments) -> {
              shown += arguments != null && arguments[0] instanceof EventBlock all ? all.size() : 0;
              if (method.getName().equals("prepare")) {
                whileLooking.run();
                if ((long) arguments[4] - Math.max(START_NS, (long) arguments[2]) < leastAheadNs) {
                  return arguments[2];
                }
              }
              return method.invoke(engine.races(), arguments);
            });
  }

  @Override
  public Crowds crowds() {
    return crowds;
  }

  @Override
  public long cutNs(int rule) {
    return engine.cutNs(rule);
  }

  @Override
  public void apply(EventBlock block, BitSet rules) {
    engine.apply(block, rules);
  }

  @Override
  public void apply(GapNotice notice, BitSet rules) {
    engine.apply(notice, rules);
  }

  @Override
  public void advance(BitSet rules, long timeNs) {
    engine.advance(rules, timeNs);
  }
}
