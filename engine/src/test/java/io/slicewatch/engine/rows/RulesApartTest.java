package io.slicewatch.engine.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Input;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Snapshot;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.RandomTraces;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RoutedType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Rules on the same keys must behave as if each ran alone, whatever their frontiers, versions and
 * doubts. An engine that is given its rules one at a time, with no interruption, is the standard.
 */
class RulesApartTest {
  private static final long TICK_NS = 1_000_000;
  private static final int RULES = 5;
  private static final int EPOCHS_IN_ROUND = 4;

  private static final String EVENTS =
      """
      event a(k: key, j: key, n: int)
      event b(k: key, j: key, n: int)
      event c(k: key, j: key, n: int)
      event d(k: key, j: key, n: int)
      """;

  static IntStream seeds() {
    return RandomCase.seeds(200);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anyCutsGiveTheInterpretersVerdicts(int seed) {
    RandomCase given =
        new RandomCase(seed, 250, it -> EVENTS + String.join("", rules(it.random, it.tickNs)));

    List<Verdict> verdicts =
        Fleet.restless(given.program, given.random).run(Input.accepted(given.trace), given.endNs);

    assertThat(verdicts.stream().map(Fleet::finding).sorted().toList())
        .as(given.text)
        .isEqualTo(Interpreter.check(given.rules, given.trace, given.endNs));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void frontiersEditsGapsAndInterruptionsChangeNothing(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<String> texts = rules(random, TICK_NS);
    RuleSet rules = RuleSet.compile(EVENTS + String.join("", texts));
    List<AppliedRules> history = new ArrayList<>(List.of(AppliedRules.always(rules)));
    List<Input> inputs = inputs(rules, random);
    try (EngineDriver apart = driver(Program.of(history, 0));
        EngineDriver together = driver(Program.of(history, 0))) {
      if (seed % 4 == 0) {
        together.exhaustMemory();
      }
      for (long cutNs = -1; cutNs < inputs.getLast().placeNs() + 40 * TICK_NS; ) {
        List<String> before = apart.instances();
        Snapshot snapshot = together.engine.snapshot(PositionRange.ALL);
        if (random.nextInt(4) == 0) {
          int edited = random.nextInt(RULES);
          texts.set(edited, random.nextInt(3) == 0 ? "" : rules(random, TICK_NS).get(edited));
          edit(history, EVENTS + String.join("", texts), cutNs + 1, apart, together);
        }
        long epochNs = random.nextInt(1, 8) * TICK_NS;
        playApart(apart.engine, inputs, cutNs, epochNs);
        playTogether(together.engine, inputs, cutNs, epochNs, random);
        cutNs += EPOCHS_IN_ROUND * epochNs;

        assertSame(together, apart, cutNs);
        try (EngineDriver restored =
            driver(Program.of(history, 0)).restore(EngineDriver.drain(snapshot))) {
          assertThat(restored.instances()).isEqualTo(before);
        }
      }
    }
  }

  private static void assertSame(EngineDriver together, EngineDriver apart, long cutNs) {
    assertThat(together.instances()).isEqualTo(apart.instances());
    assertThat(together.digests()).isEqualTo(apart.digests());
    assertThat(together.engine.rows()).isEqualTo(apart.engine.rows());
    assertThat(due(together.engine, cutNs)).isEqualTo(due(apart.engine, cutNs));
    assertThat(Fleet.json(together.verdicts).stream().sorted())
        .isEqualTo(Fleet.json(apart.verdicts).stream().sorted().toList());
  }

  private static List<String> due(Engine engine, long cutNs) {
    List<String> due = new ArrayList<>();
    long untilNs = cutNs + 6 * TICK_NS;
    for (int rule = 0; rule < engine.program().rules().size(); rule++) {
      String name = rule + " ";
      engine.scanDue(
          rule, cutNs, untilNs, row -> due.add(name + row.binding() + " " + row.deadlineNs()));
      engine.forEachDue(rule, cutNs, untilNs, _ -> true, row -> due.add(name + row.binding()));
    }
    return due.stream().sorted().toList();
  }

  private static void playApart(Engine engine, List<Input> inputs, long cutNs, long epochNs) {
    for (int rule = 0; rule < engine.program().rules().size(); rule++) {
      BitSet one = new BitSet();
      one.set(rule);
      for (int epoch = 0; epoch < EPOCHS_IN_ROUND; epoch++) {
        play(engine, one, inputs, cutNs + epoch * epochNs, epochNs);
      }
    }
  }

  /** Rules mostly go together, but some fall behind by a few epochs, and some are interrupted. */
  private static void playTogether(
      Engine engine, List<Input> inputs, long cutNs, long epochNs, SplittableRandom random) {
    int[] epochs = new int[engine.program().rules().size()];
    while (IntStream.of(epochs).anyMatch(epoch -> epoch < EPOCHS_IN_ROUND)) {
      int epoch = epochs[random.nextInt(epochs.length)];
      BitSet cohort = new BitSet();
      for (int rule = 0; rule < epochs.length && epoch < EPOCHS_IN_ROUND; rule++) {
        cohort.set(rule, epochs[rule] == epoch && random.nextInt(12) > 0);
      }
      cohort.stream().forEach(rule -> epochs[rule]++);
      engine.startTurn(1 << random.nextInt(8), _ -> true);
      engine.interrupted().stream().filter(_ -> random.nextBoolean()).forEach(engine::resume);
      play(engine, cohort, inputs, cutNs + epoch * epochNs, epochNs);
    }
    engine.startTurn(Integer.MAX_VALUE, _ -> false);
    engine.interrupted().stream().forEach(engine::resume);
  }

  private static void play(Engine engine, BitSet rules, List<Input> all, long cutNs, long forNs) {
    EventBlock block = new EventBlock(all.size());
    for (Input input : all) {
      if (input.placeNs() <= cutNs || input.placeNs() > cutNs + forNs) {
        continue;
      }
      if (input instanceof Input.Event event) {
        RoutedType type = engine.program().latestType(event.event().type());
        byte[] fields = event.event().encode(type.schema(), event.flags() != 0);
        int source = engine.sources().intern(event.event().source(), 0);
        int added = block.add(type.index(), event.placeNs(), source, event.sequence(), fields, 0);
        if (event.flags() != 0) {
          block.markLost(added);
        }
      } else if (input instanceof Input.Notice news) {
        engine.apply(block, rules);
        block.clear();
        engine.apply(news.notice(), rules);
      }
    }
    engine.apply(block, rules);
    engine.advance(rules, cutNs + forNs);
  }

  private static List<Input> inputs(RuleSet rules, SplittableRandom random) {
    RandomTraces traces = new RandomTraces(random, TICK_NS, random.nextInt(2, 12));
    List<Input> inputs = new ArrayList<>();
    boolean losesEvents = random.nextInt(3) == 0;
    for (Input.Event event :
        Input.accepted(TraceEvent.inTraceOrder(traces.generate(rules, 0, 400)))) {
      inputs.add(losesEvents && random.nextInt(150) == 0 ? event.lost() : event);
    }
    if (random.nextInt(3) == 0) {
      long fromNs = inputs.get(random.nextInt(inputs.size())).placeNs();
      Gap gap = new Gap(1, "gone", List.of(pick(random, "a", "b", "d")), fromNs, Gap.Reason.DIED);
      inputs.add(new Input.Notice(new GapNotice.Stretch(fromNs, gap, fromNs + 3 * TICK_NS)));
    }
    inputs.sort(Input.ORDER);
    return inputs;
  }

  /** Rules that mostly open on the same event and key. Most of them end at their next arrow. */
  private static List<String> rules(SplittableRandom random, long tickNs) {
    List<String> rules = new ArrayList<>();
    String usualKeys = pick(random, "k", "k", "k, j");
    for (int i = 0; i < RULES; i++) {
      boolean goesOn = random.nextInt(4) == 0;
      String after = " after " + random.nextInt(2, 12) * tickNs / 1_000_000 + "ms ";
      String onward = goesOn ? pick(random, "-> later", "set v = v + n", "-> open") : "-> done";
      rules.add(
          """
          rule r%d per %s {
            var v: int = 1
            state start { %s  %s }
            state open { %s  %s  %s  %s }
            state later { on d -> done  on a fail f"again {v}"  %s -> done }
          }
          """
              .formatted(
                  i,
                  random.nextInt(8) == 0 ? "j" : usualKeys,
                  pick(random, "on a set v = n", "on a if n > 0 set v = v * n", "on a or d")
                      + " -> open",
                  pick(random, "on c if n > 4 -> later", "on c if n > 3 fail \"early\" -> later"),
                  pick(random, "", "on b if n + v > 5 fail f\"over {v}\" -> done"),
                  pick(random, "on b ", "on b or c ", "on c if n < v ") + onward,
                  pick(random, "", "on d fail \"stray\"", "on a -> done"),
                  pick(
                      random,
                      "",
                      after + "-> done",
                      after + "fail f\"late {v}\" -> done",
                      after + "-> later"),
                  after));
    }
    return rules;
  }

  private static String pick(SplittableRandom random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static EngineDriver driver(Program program) {
    return new EngineDriver(program, PositionRange.ALL, RowEngine.FAMILY_SIZE);
  }

  private static void edit(
      List<AppliedRules> history, String text, long atNs, EngineDriver... drivers) {
    history.add(new AppliedRules(RuleSet.compile(text), atNs, Set.of()));
    for (EngineDriver driver : drivers) {
      driver.engine.setProgram(Program.of(history, 0));
    }
  }
}
