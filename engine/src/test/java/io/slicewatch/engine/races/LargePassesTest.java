package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Snapshot;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The sieve steps hundreds of keys at once. In passes of thousands of events, whose keys differ in
 * length, lines, age and state, and sometimes share their hash in the index, it changes no verdict
 * and no digest.
 */
final class LargePassesTest {
  private static final long MINUTE_NS = 60_000_000_000L;
  private static final int EVENTS = 24_000;
  private static final String RULES =
      """
      event open(g: key, k: key, note: text, n: int)
      event pay(n: int, k: key, g: key)
      event drop(k: key)
      event block(g: key)
      event audit(g: key)
      event reset(g: key, n: int)
      rule paid_once per k {
        var held: int = 0
        state start { on open if n > 50 and note != "x" set held = n -> large
                      on open -> small }
        state large { on pay if n > held + 45 fail "too much" -> done
                      on pay -> paid
                      on drop -> small
                      after 30m -> done }
        state small { on pay -> paid  after 25m -> done }
        state paid  { on pay if floor(n / 10) == 3 fail "twice" -> done
                      on drop -> done
                      after 15m -> done }
      }
      rule ends_with_group per g, k {
        state start { on open -> open }
        state open  { on pay -> done  on block fail "open" -> done  after 40m -> done }
      }
      rule total per g {
        var sum: int = 0
        state start { on open if sum + n > 9000 set sum = sum + n fail "over"
                      on open set sum = sum + n
                      on pay set sum = sum - n
                      on audit fail f"{sum}" }
      }
      rule racing per g {
        var sum: int = 0
        state start { on open set sum = sum + n
                      on reset set sum = n -> resting
                      on audit fail f"{sum}" }
        state resting { on reset set sum = n  after 15ms -> start }
      }
      rule blocked per g {
        state start   { on block -> blocked }
        state blocked { on open fail "blocked" }
      }
      """;
  private static final Program PROGRAM =
      Program.of(List.of(AppliedRules.always(RuleSet.compile(RULES)).placingByOwnKey(true)), 0);
  private static final List<String> KEYS = keys();

  static IntStream seeds() {
    return RandomCase.seeds(3);
  }

  /** Returns keys of several lengths, and pairs whose hashes the rings' index cannot tell apart. */
  private static List<String> keys() {
    List<String> keys = new ArrayList<>();
    IntStream.range(0, 9000).forEach(i -> keys.add(key(i)));
    Map<Integer, String> byHash = new HashMap<>();
    for (int i = 0; keys.size() < 9040; i++) {
      String key = "twin-" + (1_000_000 + i);
      byte[] packed = Keys.pack(key);
      String other = byHash.put(Long.hashCode(PROGRAM.hashKey(packed, 0, packed.length)), key);
      if (other != null) {
        keys.addAll(List.of(key, other));
      }
    }
    return keys;
  }

  private static String key(int number) {
    return "é".repeat(number % 3 * 7) + number;
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void verdictsAndDigestsAreTheSame(int seed) {
    List<Stamped> events = events(new SplittableRandom(seed), seed % 3 * 400_000);
    long endNs = events.getLast().timeNs() + 60 * MINUTE_NS;
    RacingShards sieved = new RacingShards(PROGRAM, events, endNs, 4000).sieving(true);
    RacingShards plain = new RacingShards(PROGRAM, events, endNs, 4000).sieving(false);

    assertThat(sieved.digests(5 * MINUTE_NS, entries -> entries == 3))
        .isNotEmpty()
        .isEqualTo(plain.digests(5 * MINUTE_NS, _ -> false));
    assertThat(verdicts(sieved)).hasSizeGreaterThan(100).isEqualTo(verdicts(plain));
  }

  @Test
  void aSnapshotThatStaysOpenHasItsRowsAsTheyWere() {
    List<Stamped> events = events(new SplittableRandom(0), 0);
    List<Runnable> checks = new ArrayList<>();
    new RacingShards(PROGRAM, events, events.getLast().timeNs(), 4000)
        .sieving(true)
        .inTurns(
            Integer.MAX_VALUE,
            engine -> {
              if (!checks.isEmpty()) {
                checks.getLast().run();
              }
              Snapshot snapshot = engine.snapshot(PositionRange.ALL);
              List<Long> digests = digests(engine);
              checks.add(() -> assertThat(restoredDigests(snapshot)).isEqualTo(digests));
            })
        .whole();

    assertThat(checks).hasSizeGreaterThan(4);
  }

  private static List<Long> restoredDigests(Snapshot snapshot) {
    try (snapshot;
        Engine copy = Engine.create(PROGRAM, PositionRange.ALL, new Sources(), _ -> {})) {
      EngineDriver.restore(copy, EngineDriver.drain(snapshot));
      return digests(copy);
    }
  }

  private static List<Long> digests(Engine engine) {
    return PROGRAM.rules().stream().map(rule -> engine.digest(rule.index())).toList();
  }

  private static List<String> verdicts(RacingShards shards) {
    return shards.verdicts.stream().map(Verdict::toJson).distinct().sorted().toList();
  }

  private static List<Stamped> events(SplittableRandom random, int errorNs) {
    List<Stamped> events = new ArrayList<>();
    long timeNs = RandomCase.START_NS;
    for (int i = 1; i <= EVENTS; i++) {
      timeNs += i % 3700 == 0 ? 5 * MINUTE_NS : 1 + random.nextInt(400_000);
      int kind = random.nextInt(1000);
      String type =
          kind < 10
              ? (kind < 3 ? "block" : "audit")
              : kind < 60 ? "reset" : kind < 120 ? "drop" : kind < 550 ? "open" : "pay";
      int key = random.nextInt(KEYS.size());
      int group = random.nextInt(50) == 0 ? random.nextInt(1500) : key % 5 == 0 ? 1500 : key % 1500;
      // Resets of one group race with each other and a short timer, so the engine stops short of
      // the sieve.
      group = type.equals("reset") ? 2000 + i / 100 : group;
      int boundNs = type.equals("reset") ? 10 * errorNs : errorNs;
      Map<String, Object> fields =
          Map.of(
              "g", key(group),
              "k", KEYS.get(key),
              "note", "x".repeat(random.nextInt(3)),
              "n", random.nextLong(100));
      TraceEvent event = TraceEvent.of(type, "s" + random.nextInt(3), timeNs, fields);
      events.add(new Stamped(event, boundNs, boundNs, Tags.NONE));
    }
    return events;
  }
}
