package io.slicewatch.engine.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Snapshot;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.RandomRules;
import io.slicewatch.reference.RandomTraces;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Groups, evacuation, cold pages, frozen index entries and snapshots must change nothing that can
 * be seen. A plain engine that never groups is compared with the reference interpreter, and then,
 * down to evidence, counts and digests, with one that does all of those things as often as it can.
 */
class StorageIsInvisibleTest {
  private static final long TICK_NS = 1_000_000;
  private static final int NEVER_GROUP = Integer.MAX_VALUE / 16;

  private static final MemoryBudget EXHAUSTED = EngineDriver.exhaustedBudget();

  @AfterAll
  static void someLookUpsFoundTheirIndexEntriesOnDisk() {
    assertThat(EXHAUSTED.thaws()).isPositive();
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 120));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void onRandomRulesAndTraces(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    boolean large = seed % 8 == 0;
    String text = new RandomRules(random, large ? 60 * TICK_NS : TICK_NS).file(4);
    RuleSet rules = RuleSet.compile(text);
    Program program = Program.of(rules);
    List<TraceEvent> trace =
        TraceEvent.inTraceOrder(
            new RandomTraces(random, TICK_NS, large ? 25 : 2 + seed % 5)
                .generate(rules, 0, large ? 2500 : 300));
    long endNs = trace.getLast().timeNs() + 100 * TICK_NS;

    EngineDriver plain = new EngineDriver(program, PositionRange.ALL, NEVER_GROUP);
    EngineDriver busy = busyRig(program, random);
    List<Verdict> busyVerdicts = new ArrayList<>();
    Snapshot open = busy.engine.snapshot(PositionRange.ALL);
    List<String> instancesInOpen = List.of();
    for (int i = 0; i < trace.size(); i++) {
      long timeNs = trace.get(i).timeNs();
      if (i > 0 && timeNs > trace.get(i - 1).timeNs() && random.nextInt(trace.size()) < 12) {
        plain.advance(timeNs - 1);
        busy.advance(timeNs - 1);
        assertSame(busy, plain, text);
        try (EngineDriver restored = busyRig(program, random).restore(EngineDriver.drain(open))) {
          assertThat(restored.instances()).as(text).isEqualTo(instancesInOpen);
        }
        if (random.nextInt(4) == 0) {
          busyVerdicts.addAll(busy.verdicts);
          busy = splitAndMerge(busy, program, random);
          assertSame(busy, plain, text);
        }
        open = busy.engine.snapshot(PositionRange.ALL);
        instancesInOpen = plain.instances();
      }
      plain.emit(trace.get(i), i);
      busy.emit(trace.get(i), i);
    }
    plain.advance(endNs);
    busy.advance(endNs);
    busyVerdicts.addAll(busy.verdicts);

    assertSame(busy, plain, text);
    assertThat(json(busyVerdicts)).as(text).isEqualTo(json(plain.verdicts));
    assertThat(plain.verdicts.stream().map(Verdict::id).distinct()).hasSameSizeAs(plain.verdicts);
    assertThat(plain.verdicts.stream().map(StorageIsInvisibleTest::finding).sorted().toList())
        .as(text)
        .isEqualTo(Interpreter.check(rules, trace, endNs));
  }

  private static EngineDriver busyRig(Program program, SplittableRandom random) {
    return new EngineDriver(program, PositionRange.ALL, 1 + random.nextInt(3))
        .limitMemory(EXHAUSTED);
  }

  private static EngineDriver splitAndMerge(
      EngineDriver whole, Program program, SplittableRandom random) {
    long[] positions = whole.engine.sampleRows(8);
    long cut = positions.length == 0 ? 1 : positions[random.nextInt(positions.length)] | 1;
    List<byte[]> chunks = new ArrayList<>();
    try (EngineDriver high =
        new EngineDriver(program, PositionRange.ALL.from(cut), 2).restore(whole.snapshot())) {
      chunks.addAll(high.snapshot());
    }
    chunks.addAll(EngineDriver.drain(whole.engine.snapshot(PositionRange.ALL.below(cut))));
    whole.close();
    return busyRig(program, random).restore(chunks);
  }

  static void assertSame(EngineDriver busy, EngineDriver plain, String text) {
    List<String> instances = plain.instances();
    assertThat(busy.instances()).as(text).isEqualTo(instances);
    assertThat(busy.digests()).as(text).isEqualTo(plain.digests());
    assertThat(busy.engine.rows()).isEqualTo(instances.size());
    assertThat(counts(busy)).isEqualTo(counts(plain));
  }

  private static List<String> counts(EngineDriver driver) {
    return driver.engine.stats().stream()
        .filter(stats -> Arrays.stream(stats.byState()).anyMatch(count -> count != 0))
        .map(stats -> stats.rule() + Arrays.toString(stats.byState()))
        .toList();
  }

  static List<String> json(List<Verdict> verdicts) {
    return verdicts.stream().map(Verdict::toJson).sorted().toList();
  }

  private static Finding finding(Verdict verdict) {
    return new Finding(
        verdict.isViolation(),
        verdict.rule().name(),
        verdict.binding(),
        verdict.timeNs(),
        verdict.message());
  }
}
