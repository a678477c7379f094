package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * In passes that are far shorter than the bounds, the sieve must pick from its sketches every event
 * that bears on a verdict. Each key has a few events, near each other or near a deadline, and then
 * one that shows what became of it.
 */
final class ShortPassesTest {
  private static final long MS = 1_000_000;
  private static final int KEYS = 150;
  private static final long PROBED_AFTER_NS = 6000 * MS;
  private static final List<String> TYPES = List.of("open", "open", "pay", "pay", "look", "close");
  private static final List<String> RULES =
      List.of(
          """
          rule r per k {
            state start { on open -> open  on probe fail "none" }
            state open  { on pay -> paid  after 2s -> done }
            state paid  { on open fail "again" } }
          """,
          """
          rule r per k {
            state start { on open -> open }
            state open  { on pay -> done  after 2s fail "late" -> done } }
          """,
          """
          rule r per g, k {
            state start  { on open -> open  on probe fail "none" }
            state open   { on pay -> done  on close fail "closed" -> done } }
          """,
          """
          rule r per k {
            state start { on open -> open  on look fail "shut" }
            state open  { after 20ms -> done } }
          """,
          """
          rule r per g {
            var n: int = 0
            state start { on open if n + 1 > 1 set n = n + 1 fail "over"
                          on open set n = n + 1
                          on pay set n = n - 1 } }
          rule s per k {
            state start { on pay -> paid  on probe fail "unpaid" }
            state paid  { on open -> done  after 1h -> done } }
          """);

  static IntStream seeds() {
    return RandomCase.seeds(5 * RULES.size());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void verdictsAreThoseOfAnEngineWithNoSieve(int seed) {
    String text =
        """
        event open(g: key, k: key) event pay(g: key, k: key) event look(g: key, k: key)
        event probe(g: key, k: key) event close(g: key)
        """
            + RULES.get(seed % RULES.size());
    Program program = Program.of(RuleSet.compile(text));
    SplittableRandom random = new SplittableRandom(seed);
    List<Stamped> events = events(random);
    Map<Stamped, Long> dropped = new HashMap<>();
    for (int i = 0; seed / RULES.size() % 2 == 1 && i < KEYS / 5; i++) {
      Stamped event = events.get(random.nextInt(events.size()));
      dropped.put(event, event.timeNs());
    }

    assertThat(verdicts(program, events, dropped, seed, true))
        .as(text)
        .hasSizeGreaterThan(KEYS / 10)
        .isEqualTo(verdicts(program, events, dropped, seed, false));
  }

  private static List<String> verdicts(
      Program program, List<Stamped> events, Map<Stamped, Long> dropped, int seed, boolean sieves) {
    return new RacingShards(program, events, events.getLast().timeNs() + 3000 * MS, 16)
            .withGaps(dropped, List.of())
            .sieving(sieves)
            .inBacklog(new SplittableRandom(seed), 50 * MS)
            .verdicts
            .stream()
            .map(Verdict::toJson)
            .distinct()
            .sorted()
            .toList();
  }

  private static List<Stamped> events(SplittableRandom random) {
    List<Stamped> events = new ArrayList<>();
    for (int key = 0; key < KEYS; key++) {
      Map<String, Object> fields = Map.of("g", "g" + key / 2, "k", "k" + key);
      long startNs = RandomCase.START_NS + 100 * MS * (key / 2) + random.nextLong(300 * MS);
      events.add(stamped("open", startNs, fields, random));
      for (int left = random.nextInt(3); left > 0; left--) {
        long timeNs =
            startNs + 2000 * MS * random.nextInt(2) + random.nextLong(-300 * MS, 300 * MS);
        events.add(stamped(TYPES.get(random.nextInt(TYPES.size())), timeNs, fields, random));
      }
      events.add(stamped("probe", startNs + PROBED_AFTER_NS, fields, random));
    }
    events.sort(Comparator.comparingLong(Stamped::timeNs));
    return events;
  }

  private static Stamped stamped(
      String type, long timeNs, Map<String, Object> fields, SplittableRandom random) {
    TraceEvent event = TraceEvent.of(type, "s" + random.nextInt(20), timeNs, fields);
    return new Stamped(event, boundNs(random), boundNs(random), Tags.NONE);
  }

  private static int boundNs(SplittableRandom random) {
    return (int) (random.nextBoolean() ? MS : random.nextLong(300 * MS));
  }
}
