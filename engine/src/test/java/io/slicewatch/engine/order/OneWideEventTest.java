package io.slicewatch.engine.order;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.rows.EngineSink;
import io.slicewatch.engine.sieve.Sieve;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One event with wide bounds costs the events of other keys and rules nothing. */
final class OneWideEventTest {
  private static final long MS = 1_000_000;
  private static final long START_NS = 1_800_000_000_000_000_000L;
  private static final int EVENTS = 100_000;
  private static final long APART_NS = 30_000;
  private static final long USUAL_BOUND_NS = 1 << 20;
  private static final int RARE_TYPES = 40;

  private final List<Verdict> verdicts = new ArrayList<>();
  private long forwarded;

  @Test
  void aRuleWithAWindowGetsNoCrowdFromAnotherTypeAmongMany() {
    run("expect busy at most 2 times in any 1h", "rare39");

    assertThat(verdicts).isEmpty();
  }

  @Test
  void shortTimersOfOtherKeysStayInTheSieve() {
    run("state start { on busy -> seen } state seen { after 800ms -> done }", "busy");

    assertThat(verdicts).isEmpty();
    assertThat(forwarded).isLessThan(10);
  }

  @Test
  void aBurstOfOneTypeAmongManyIsNoCrowdForTheRulesOfTheOthers() {
    String unsieved =
        "var v: int = 0 window w = count(rare%1$d) in any 1h"
            + " state s { on rare%1$d if w > v + 1 fail \"twice\" on rare%1$d set v = v }";
    run("state start { on busy -> seen } state seen { }", "", unsieved, 20, USUAL_BOUND_NS / 4);

    assertThat(verdicts).isEmpty();
  }

  private void run(String body, String wideType) {
    run(body, wideType, "expect rare%1$d at most once in any 1h", APART_NS, USUAL_BOUND_NS);
  }

  private void run(String body, String wideType, String rareBody, long apartNs, long busyBoundNs) {
    String others =
        IntStream.range(0, RARE_TYPES)
            .mapToObj(
                i -> ("event rare%1$d(k: key) rule r%1$d per k { " + rareBody + " }").formatted(i))
            .collect(joining("\n"));
    Program program =
        Program.of(RuleSet.compile("event busy(k: key) rule a per k { " + body + " }\n" + others));
    Sources sources = new Sources();
    Inbox inbox = new Inbox(program, sources, null);
    inbox.limitCrowds(32 << 20, 2);
    SourceNames names = new SourceNames();
    names.put(0, "shop", 2);
    Router router = new Router(program, List.of(PositionRange.ALL), names);
    for (int i = 1; i <= EVENTS; i++) {
      boolean isWide = i == EVENTS / 2 && !wideType.isEmpty();
      String type = isWide ? wideType : i % 2000 < RARE_TYPES ? "rare" + i % 2000 : "busy";
      byte[] key = Keys.pack("k" + i);
      int index = program.typesNamed(type).getFirst().index();
      long boundNs = isWide ? 880 * MS : type.equals("busy") ? busyBoundNs : USUAL_BOUND_NS;
      router.setTiming(boundNs, boundNs, Tags.NONE);
      router.route(index, 0, START_NS + i * apartNs, 0, 0, i, key, 0, key.length, -1);
      if (i % 2000 == 0) {
        inbox.add(0, i, requireNonNull(router.take(0)));
        router.clear();
      }
    }
    long endNs = START_NS + EVENTS * APART_NS;
    try (Engine engine = Engine.create(program, PositionRange.ALL, sources, verdicts::add)) {
      Sieve sieve = engine.useSieve();
      TraceSink sink = new EngineSink(engine, new Crowds());
      do {
        inbox.release(engine::cutNs, 2 << 20);
      } while (inbox.advance(sink, _ -> endNs, _ -> Long.MAX_VALUE));
      program.rules().forEach(rule -> assertThat(engine.cutNs(rule.index())).isEqualTo(endNs));
      forwarded = sieve.forwarded(program.rulesNamed("a").getFirst().index());
    }
  }
}
