package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.KeptBindings;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.races.GapsInRacesPropertyTest.Damaged;
import io.slicewatch.engine.rings.TierShuffler;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.reference.RandomRules;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random rules, races, gaps and edits give the same verdicts and digests with a sieve as without.
 * Keys change over time and damage is rare, so that both the sieve and the engine have work.
 */
final class SieveIsInvisibleTest {
  private static final int EVENTS = 150;
  private static final int RULES = 4;

  /**
   * A rule that hands over one row a pass moves on only after a long run of turns with no shuffle,
   * which may take millions of tries.
   */
  private static final int MOST_SHUFFLES_AT_A_CUT = 500;

  /** From this seed on, a child has events that name only its own key. */
  private static final int OWN_KEY_SEEDS = 1 << 30;

  static IntStream seeds() {
    // Seed 240 has an event just after its key's mark has expired.
    return IntStream.concat(
        IntStream.concat(RandomCase.seeds(50), IntStream.of(240)),
        RandomCase.seeds(15).map(seed -> OWN_KEY_SEEDS + seed));
  }

  private static final class Trial {
    final RacedTrace trace;
    final Damaged damaged;
    final Program program;
    final int entryEvents;

    /** Whether each key {@code b} goes with one key {@code a}, as a hold does with its account. */
    private final boolean hasOneParent;

    private final boolean hasOwnKeyEvents;

    Trial(int seed) {
      this(seed, UnaryOperator.identity());
    }

    Trial(int seed, UnaryOperator<String> rewrite) {
      SplittableRandom random = new SplittableRandom(~seed);
      hasOwnKeyEvents = seed >= OWN_KEY_SEEDS;
      trace =
          new RacedTrace(
              seed,
              EVENTS,
              start ->
                  rewrite.apply(
                      hasOwnKeyEvents ? ownKeyRules(start) : rules(start, seed % 3 != 0)));
      hasOneParent = seed % 5 > 1;
      int eventsPerKey = 1 << random.nextInt(2, 9);
      int errorShift = random.nextInt(3) == 0 ? 0 : random.nextInt(4) == 0 ? 31 : random.nextInt(9);
      for (int i = 0; i < trace.stamped.size(); i++) {
        String suffix = "-" + (i + random.nextInt(eventsPerKey)) / eventsPerKey;
        trace.stamped.set(i, varied(trace.stamped.get(i), suffix, errorShift));
      }
      damaged = new Damaged(trace, seed, random.nextBoolean(), 1 << random.nextInt(1, 7));
      if (random.nextInt(6) == 0) {
        damaged.withMovedEvents(seed);
      }
      Program written = random.nextInt(4) == 0 ? edited(random) : trace.given.program;
      entryEvents = 1 << random.nextInt(6);
      program =
          Program.of(
              written.history().stream()
                  .map(r -> r.placingByOwnKey(random.nextInt(4) > 0))
                  .toList(),
              written.seed());
    }

    private static String rules(RandomCase start, boolean areCommon) {
      StringBuilder text = new StringBuilder(RacedTrace.COMMON_EVENTS);
      for (int i = 0; areCommon && i < RULES; i++) {
        text.append(RacedTrace.commonRuleAlone(start, -1).replace("rule ", "\nrule r" + i + "_"));
      }
      if (areCommon && start.random.nextBoolean()) {
        // These two can share a row, if the second is placed by its own key.
        text.append("\n").append(RacedTrace.commonRuleAlone(start, 0)).append("\n");
        text.append(RacedTrace.commonRuleAlone(start, 2));
      }
      return areCommon ? text.toString() : start.writer.file(RULES);
    }

    private static String ownKeyRules(RandomCase start) {
      long tickMs = start.tickNs / 1_000_000;
      return """
      event x(a: key, b: key, n: int)
      event v(b: key)
      event w(b: key, n: int)
      event z(a: key)
      rule own per b {
        state start { on x -> open }
        state open { on w -> paid  on v -> done  after %1$dms fail "late" -> done }
        state paid { on v if false fail "never"  after %2$dms -> done } }
      rule child per %3$s { var held: int = 0
        state start { on x set held = n -> open }
        state open { on w if n > held + 1 fail "more" -> done  on w -> %4$s  on v -> done
                     on z -> closing  after %2$dms -> done }
        state paid { on w set held = held - n  on x -> open  on z -> done }
        state closing { on v -> done  on w fail "after" -> done  after %1$dms fail "open" -> done } }
      """
          .formatted(
              tickMs * start.random.nextInt(1, 30),
              tickMs * start.random.nextInt(1, 60),
              start.random.nextBoolean() ? "a, b" : "b, a",
              start.random.nextBoolean() ? "paid" : "done");
    }

    private Stamped varied(Stamped stamped, String suffix, int errorShift) {
      TraceEvent event = stamped.event();
      Map<String, Object> fields = new HashMap<>(event.fields());
      for (EventSchema.Field field : trace.given.rules.event(event.type()).fields()) {
        if (field.type() == FieldType.KEY) {
          fields.put(field.name(), fields.get(field.name()) + suffix);
        }
      }
      if (hasOwnKeyEvents) {
        Object from = fields.get(hasOneParent && fields.containsKey("b") ? "b" : "a");
        // Most of the parents' events are for parents that have no child.
        int parents = fields.containsKey("b") ? 2 : 7;
        fields.computeIfPresent(
            "a",
            (_, _) ->
                Math.floorMod(Objects.hash(from, parents == 2 ? 0 : event.timeNs()), parents)
                    + suffix);
      } else if (hasOneParent && fields.containsKey("a") && fields.containsKey("b")) {
        fields.put("b", fields.get("b") + "/" + fields.get("a"));
      }
      return new Stamped(
          TraceEvent.of(event.type(), event.source(), event.timeNs(), fields),
          stamped.earlyNs() >> errorShift,
          stamped.lateNs() >> errorShift,
          stamped.after());
    }

    /** Changes limits in place, or replaces, adds and removes rules. */
    private Program edited(SplittableRandom random) {
      RandomCase given = trace.given;
      String text =
          random.nextBoolean()
              ? given
                  .text
                  .replace("n > 1", "n > 2")
                  .replace("n > 9", "n > 7")
                  .replace("ms ", "0ms ")
              : hasOwnKeyEvents
                  ? ownKeyRules(given)
                  : rules(given, given.text.startsWith(RacedTrace.COMMON_EVENTS));
      RuleSet edited = RuleSet.compile(text);
      long atNs = trace.stamped.get(random.nextInt(EVENTS)).timeNs();
      Set<String> seen = random.nextBoolean() ? edited.events().keySet() : Set.of();
      return Program.of(
          List.of(AppliedRules.always(given.rules), new AppliedRules(edited, atNs, seen)),
          given.program.seed());
    }

    void addMassLoss(SplittableRandom random) {
      long[] timesNs =
          trace.stamped.stream().mapToLong(each -> each.event().timeNs()).sorted().toArray();
      int first = random.nextInt(timesNs.length / 2);
      List<String> types =
          trace.stamped.stream().map(each -> each.event().type()).distinct().toList();
      Gap gap = new Gap(987_654_321, "flooded", types, timesNs[first], Gap.Reason.OVERFLOW);
      long untilNs = timesNs[first + random.nextInt(timesNs.length / 2)];
      damaged.gaps.add(
          new GapNotice.Stretch(gap.fromNs(), gap, untilNs, 1_000_000).adding(1_000_000));
    }

    RacingShards shards(boolean hasSieve) {
      return new RacingShards(
              program, damaged.logged, trace.endNs + RacedTrace.RUN_ON_NS, entryEvents)
          .withGaps(damaged.dropped, damaged.gaps)
          .sieving(hasSieve);
    }

    void assertSameVerdicts(UnaryOperator<RacingShards> run) {
      assertThat(json(run.apply(shards(true))))
          .as(trace.given.text)
          .containsExactlyInAnyOrderElementsOf(json(run.apply(shards(false))));
    }

    private List<String> json(RacingShards shards) {
      return trace.verdicts(shards).stream().map(Verdict::toJson).distinct().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void verdictsAreTheSame(int seed) {
    new Trial(seed)
        .assertSameVerdicts(seed % 2 == 0 ? RacingShards::whole : RacingShards::interrupted);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soAreResolutions(int seed) {
    Trial trial =
        new Trial(3 * (seed % OWN_KEY_SEEDS / 3 + seed % 3 * 100), RandomRules::resolving);
    RacingShards sieved =
        trial.shards(true).shaken(new SplittableRandom(seed), 3 * trial.trace.given.tickNs);

    assertThat(sieved.resolutions).isEqualTo(trial.shards(false).whole().resolutions);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void asManyInstancesEnd(int seed) {
    Trial trial = new Trial(seed);
    UnaryOperator<RacingShards> run =
        seed % 2 == 0 ? RacingShards::whole : RacingShards::interrupted;

    assertThat(run.apply(trial.shards(true)).ends).isEqualTo(run.apply(trial.shards(false)).ends);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soAreTheyWhileRulesLagAndShardsRestartAndSplit(int seed) {
    Trial trial = new Trial(seed);
    long stepNs = 3 * trial.trace.given.tickNs;
    trial.assertSameVerdicts(shards ->
        shards.lagging(new SplittableRandom(seed)).shaken(new SplittableRandom(seed), stepNs));
  }

  /** Most of a key's events are then around the pass, and known only from sketches. */
  @ParameterizedTest
  @MethodSource("seeds")
  void andInABacklogOfShortPasses(int seed) {
    Trial trial = new Trial(seed);
    long stepNs = trial.trace.given.tickNs * (1 + seed % 5) / 2;

    assertThat(trial.json(trial.shards(true).inBacklog(new SplittableRandom(seed), stepNs)))
        .as(trial.trace.given.text)
        .containsExactlyInAnyOrderElementsOf(
            trial.json(trial.shards(false).inBacklog(new SplittableRandom(seed), stepNs)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void andWhileRandomInstancesChangeTiersAndMemoryComesAndGoes(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    new Trial(seed)
        .assertSameVerdicts(shards -> {
          MemoryBudget budget = new MemoryBudget(1 << 30);
          Map<List<Long>, Integer> shuffles = new HashMap<>();
          return shards
              .within(budget)
              .inTurns(
                  1 << random.nextInt(12),
                  engine -> {
                    long change =
                        budget.isFull() ? -2L << 30 : random.nextInt(16) == 0 ? 2L << 30 : 0;
                    budget.add(change, change);
                    shuffle(engine, random, shuffles);
                  })
              .whole();
        });
  }

  /** In these, more rows in tiles are due by the last frontier than one pass brings back. */
  @ParameterizedTest
  @ValueSource(ints = {825_049, 825_090})
  void aPassThatEndsForItsRecallsAwaitsNoInput(int seed) {
    andWhileRandomInstancesChangeTiersAndMemoryComesAndGoes(seed);
  }

  /** {@code shuffles} counts them by rule and cut. */
  private static void shuffle(
      Engine engine, SplittableRandom random, Map<List<Long>, Integer> shuffles) {
    for (int rule = 0; engine.rings() != null && rule < engine.program().rules().size(); rule++) {
      if (!engine.isInterrupted(rule)
          && random.nextBoolean()
          && shuffles.merge(List.of((long) rule, engine.cutNs(rule)), 1, Integer::sum)
              <= MOST_SHUFFLES_AT_A_CUT) {
        new TierShuffler(engine, random).atCut(rule, (index, keys) -> !isKept(engine, index, keys));
      }
    }
  }

  /** Whether races or gaps keep something about a binding, or about a part of it. */
  private static boolean isKept(Engine engine, int rule, Binding binding) {
    List<KeptBindings> keepers =
        Stream.of(new RaceTerms(engine.races(), rule).kept(), engine.gaps().kept(rule))
            .filter(Objects::nonNull)
            .toList();
    int own = engine.program().rule(rule).layout().ownParameter();
    return IntStream.rangeClosed(1, binding.mask())
        .anyMatch(mask -> {
          int hash = binding.project(mask).hash(engine.program());
          return keepers.stream()
              .anyMatch(kept -> kept.mayHave(mask, hash, own >= 0 && mask == 1 << own));
        });
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void twinsAgreeThoughOnlyOneHasASieve(int seed) {
    assertTwinsAgree(new Trial(seed));
  }

  private static void assertTwinsAgree(Trial trial) {
    long periodNs = Math.max(4 * trial.trace.given.tickNs, 20_000_000);
    Map<List<Long>, Long> sieved = trial.shards(true).digests(periodNs, entry -> entry % 7 == 0);
    Map<List<Long>, Long> plain = trial.shards(false).digests(periodNs, _ -> false);
    sieved.keySet().retainAll(plain.keySet());
    assertThat(plain).as(trial.trace.given.text).containsAllEntriesOf(sieved);
    assertThat(sieved).isNotEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void andAfterALossSoLargeThatDeadlinesFailUnheard(int seed) {
    Trial trial = new Trial(seed);
    trial.addMassLoss(new SplittableRandom(seed));

    trial.assertSameVerdicts(RacingShards::whole);
    assertTwinsAgree(trial);
  }

  @Test
  void theSieveTakesManyOfThoseSteps() {
    long steps =
        IntStream.range(0, 20)
            .mapToLong(seed -> new Trial(seed).shards(true).whole().sievedSteps)
            .sum();
    assertThat(steps).isGreaterThan(20L * EVENTS / 4);
  }
}
