package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The sieve adds up a busy key's events in no order. Random totals, some far from their limits and
 * some near, give the verdicts that they give without it, and audits show every variable and stamp.
 */
final class BusyTotalsTest {
  private static final long TICK_NS = 1_000_000;
  private static final int EVENTS = 1200;
  private static final String DECLARATIONS =
      """
      event up(note: text, k: key, m: int, n: int)
      event down(k: key, n: int, m: int)
      event audit(k: key)
      """;
  private static final List<String> GUARDS =
      List.of(
          "a + n > LIMIT",
          "a > LIMIT",
          "n > a + LIMIT",
          "not (a - n >= -LIMIT)",
          "2 * (a - n) + 3 > b + LIMIT",
          "a > LIMIT and n > 3",
          "a == LIMIT",
          "a + m > LIMIT",
          "d > LIMIT",
          "n > LIMIT");
  private static final List<String> SETS =
      List.of(
          "set a = a + n",
          "set a = a - n",
          "set a = n + a - 2, b = b + 1",
          "set a = a + n + n, d = d + 0.25",
          "set b = b - 1",
          "set b = b + m",
          "set a = n",
          "set a = n - a",
          "set a = a + 1, b = a");

  static IntStream seeds() {
    return RandomCase.seeds(60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void verdictsAreTheSame(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    String text = DECLARATIONS + rule("r0", random) + (seed % 3 == 0 ? rule("r1", random) : "");
    int limit = 1 << random.nextInt(6, 14);
    List<AppliedRules> history = new ArrayList<>();
    history.add(AppliedRules.always(RuleSet.compile(text.replace("LIMIT", "" + limit))));
    if (random.nextBoolean()) {
      RuleSet edited = RuleSet.compile(text.replace("LIMIT", "" + (1 << random.nextInt(6, 14))));
      long atNs = RandomCase.START_NS + random.nextInt(EVENTS) * TICK_NS / 2;
      history.add(new AppliedRules(edited, atNs, Set.of()));
    }
    Program program = Program.of(history, seed);
    List<Stamped> events = events(random);
    int entryEvents = 1 << random.nextInt(6, 8);

    assertThat(verdicts(program, events, entryEvents, true))
        .as("limit %d in%n%s", limit, text)
        .containsExactlyInAnyOrderElementsOf(verdicts(program, events, entryEvents, false));
    assertThat(verdictsInBacklog(program, events, seed, true))
        .as("limit %d in%n%s", limit, text)
        .containsExactlyInAnyOrderElementsOf(verdictsInBacklog(program, events, seed, false));
  }

  private static String rule(String name, SplittableRandom random) {
    String up = pick(SETS, random);
    String down = pick(SETS, random);
    String audit = "on audit fail f\"{a} {b} {d}\"\n";
    boolean isTimed = random.nextInt(3) == 0;
    String arrow = isTimed && random.nextInt(3) == 0 ? " -> going" : "";
    String lines = lines("up", up, arrow, random) + lines("down", down, "", random) + audit;
    String states =
        isTimed
            ? "state start { on up %s -> going }\nstate going { %s after %dms -> done }"
                .formatted(up, lines, random.nextInt(20, 900))
            : "state start { " + lines + "}";
    return "rule %s per k {\nvar a: int = 0 var b: int = 5 var d: decimal = 0\n%s }\n"
        .formatted(name, states);
  }

  private static String lines(String event, String set, String arrow, SplittableRandom random) {
    String failing =
        "on %s if %s %s fail \"over\"%s\n".formatted(event, pick(GUARDS, random), set, arrow);
    String guard = random.nextInt(6) == 0 ? " if n > 0" : "";
    return (random.nextInt(4) == 0 ? "" : failing)
        + "on %s%s %s%s\n".formatted(event, guard, set, arrow);
  }

  /** The first five options are the likelier, since they let events be added up. */
  private static String pick(List<String> options, SplittableRandom random) {
    return options.get(random.nextInt(random.nextInt(4) == 0 ? options.size() : 5));
  }

  private static List<Stamped> events(SplittableRandom random) {
    long least = random.nextInt(-5, 3);
    int errorNs = random.nextInt(3) > 0 ? 0 : (int) TICK_NS;
    List<TraceEvent> events = new ArrayList<>();
    long timeNs = RandomCase.START_NS;
    for (int i = 1; i <= EVENTS; i++) {
      timeNs += random.nextInt(2) * TICK_NS;
      String type = i % 600 == 0 ? "audit" : random.nextInt(5) < 3 ? "up" : "down";
      Map<String, Object> fields =
          Map.of(
              "k", i % 600 != 0 && random.nextInt(5) == 0 ? "other" + random.nextInt(4) : "busy",
              "note", "x".repeat(random.nextInt(4)),
              "m", random.nextLong(4),
              "n", random.nextLong(least, 9));
      events.add(TraceEvent.of(type, "s" + random.nextInt(3), timeNs, fields));
    }
    return TraceEvent.inTraceOrder(events).stream()
        .map(event -> new Stamped(event, errorNs, errorNs, Tags.NONE))
        .toList();
  }

  private static List<String> verdictsInBacklog(
      Program program, List<Stamped> events, int seed, boolean hasSieve) {
    long endNs = events.getLast().timeNs() + 2_000 * TICK_NS;
    return new RacingShards(program, events, endNs, 16)
            .sieving(hasSieve)
            .inBacklog(new SplittableRandom(seed), (3 + seed % 20) * TICK_NS)
            .verdicts
            .stream()
            .map(Verdict::toJson)
            .toList();
  }

  private static List<String> verdicts(
      Program program, List<Stamped> events, int entryEvents, boolean hasSieve) {
    long endNs = events.getLast().timeNs() + 2_000 * TICK_NS;
    RacingShards shards = new RacingShards(program, events, endNs, entryEvents).sieving(hasSieve);
    return shards.whole().verdicts.stream().map(Verdict::toJson).toList();
  }
}
