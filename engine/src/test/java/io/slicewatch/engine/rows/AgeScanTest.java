package io.slicewatch.engine.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.AgeFilter;
import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.RuleStats;
import io.slicewatch.engine.memory.HeapTileFiles;
import io.slicewatch.engine.rings.TierShuffler;
import io.slicewatch.reference.RandomRules;
import io.slicewatch.reference.RandomTraces;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class AgeScanTest {
  private static final long TICK_NS = 1_000_000;
  private static final String SHIPS =
      """
      event paid(order: key) event shipped(order: key)
      rule ships per order { expect paid followed by shipped within 1h }
      """;

  private record Seen(int rule, int state, long sinceNs, Binding binding) {}

  /** Takes every state, or with a mask of states only some. */
  private record Filter(long earliestNs, long latestNs, int states, Set<Seen> seen)
      implements AgeFilter {
    @Override
    public boolean wants(int rule) {
      return true;
    }

    @Override
    public long latestNs(int rule, int state) {
      return (states >>> state & 1) != 0 ? latestNs : NONE;
    }

    @Override
    public void offer(int rule, int state, long sinceNs, Binding binding) {
      seen.add(new Seen(rule, state, sinceNs, binding));
    }

    boolean takes(Seen each) {
      return each.sinceNs >= earliestNs && each.sinceNs <= latestNs(each.rule, each.state);
    }
  }

  static IntStream seeds() {
    return RandomCase.seeds(150);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itMissesNoInstanceThoughRowsMoveBetweenItsSlices(int seed) {
    scanWhileRowsMove(seed, seed % 3 != 0, seed % 5 == 0 ? new HeapTileFiles() : null);
  }

  @Test
  void norOneThatIsInATileOrOnItsWayThere() {
    assertThat(
            IntStream.range(1000, 1040)
                .map(seed -> scanWhileRowsMove(seed, true, new HeapTileFiles()))
                .sum())
        .as("the scans' reads of tiles")
        .isGreaterThan(100);
  }

  /** With files, all that can go to disk does. Returns how often the scans read those. */
  private static int scanWhileRowsMove(int seed, boolean hasRings, @Nullable HeapTileFiles files) {
    int reads = 0;
    SplittableRandom random = new SplittableRandom(seed);
    RandomRules writer = new RandomRules(random, 200 * TICK_NS);
    String text = (seed % 2 == 0 ? writer : writer.withWholeLanguage()).file(6);
    RuleSet rules = RuleSet.compile(text);
    List<TraceEvent> trace =
        TraceEvent.inTraceOrder(new RandomTraces(random, TICK_NS, 25).generate(rules, 0, 800));
    try (EngineDriver driver =
        new EngineDriver(Program.of(rules), PositionRange.ALL, random.nextInt(1, 4))) {
      driver.shuffler = hasRings ? new TierShuffler(driver.engine, random) : null;
      if (files != null) {
        driver.limitMemory(EngineDriver.exhaustedBudget(), files.newFolder());
      }
      for (int next = 0; next < trace.size(); ) {
        long nowNs = trace.get(next).timeNs();
        Filter filter =
            new Filter(
                random.nextBoolean() ? 0 : random.nextLong(nowNs + 1),
                random.nextBoolean() ? nowNs : random.nextLong(nowNs + 1),
                random.nextBoolean() ? -1 : random.nextInt(),
                new HashSet<>());
        Set<Seen> throughout = instances(driver);
        Set<Seen> ever = new HashSet<>(throughout);
        try (AgeScan scan = driver.engine.scanByAge(filter)) {
          for (boolean hasEnded = false; !hasEnded; ) {
            next = playSome(driver, trace, next);
            throughout.retainAll(instances(driver));
            ever.addAll(instances(driver));
            reads -= files == null ? 0 : files.reads;
            hasEnded = scan.proceed(100);
            reads += files == null ? 0 : files.reads;
          }
        }
        throughout.removeIf(each -> !filter.takes(each));
        assertThat(filter.seen).as(text).containsAll(throughout).allMatch(filter::takes);
        assertThat(ever.containsAll(filter.seen)).as(text).isTrue();
      }
    }
    return reads;
  }

  /** Plays a few instants, and returns the next event. */
  private static int playSome(EngineDriver driver, List<TraceEvent> trace, int from) {
    int next = from;
    while (next < trace.size()
        && (next < from + 5 || trace.get(next).timeNs() == trace.get(next - 1).timeNs())) {
      driver.emit(trace.get(next), next);
      next++;
    }
    driver.advance(trace.get(next - 1).timeNs());
    return next;
  }

  private static Set<Seen> instances(EngineDriver driver) {
    Set<Seen> all = new HashSet<>();
    for (int rule = 0; rule < driver.engine.program().rules().size(); rule++) {
      driver.engine.forEachContaining(
          rule,
          Binding.EMPTY,
          each ->
              all.add(new Seen(each.rule().index(), each.state(), each.sinceNs(), each.binding())));
    }
    return all;
  }

  @Test
  void itNeitherReadsNewerPagesFromDiskNorBringsAnyBack() {
    try (EngineDriver driver = new EngineDriver(SHIPS).exhaustMemory()) {
      IntStream.range(0, 50_000).forEach(order -> driver.emit(order, "paid", "order", "o" + order));
      driver.advance(50_000);
      long coldBytes = driver.engine.coldBytes();
      Filter oldest = new Filter(0, 9, -1, new HashSet<>());

      try (AgeScan scan = driver.engine.scanByAge(oldest)) {
        assertThat(scan.proceed(50_000)).isTrue();
      }

      assertThat(oldest.seen).hasSize(10);
      assertThat(driver.engine.coldBytes()).isEqualTo(coldBytes).isGreaterThan(1 << 20);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "after 1d -> done", "at due -> done"})
  void itReadsOnlyThePagesOnDiskThatHaveItsTimesAndStates(String timer) {
    String rules =
        """
        event paid(order: key) event held(order: key)
        rule r per order {
          var due: int = 0
          state start { on paid set due = time + 1d -> paid  on held set due = time + 1d -> held }
          state paid { %s }
          state held { %<s }
        }
        """
            .formatted(timer);
    HeapTileFiles files = new HeapTileFiles();
    try (EngineDriver driver = new EngineDriver(rules)) {
      driver.limitMemory(EngineDriver.exhaustedBudget(), files.newFolder());
      IntStream.range(0, 50_000)
          .forEach(
              order -> driver.emit(order, order == 777 ? "held" : "paid", "order", "o" + order));
      driver.advance(50_000);
      assertThat(driver.engine.coldBytes()).isGreaterThan(1 << 20);
      Filter middle = new Filter(30_000, 30_009, -1, new HashSet<>());
      Filter held = new Filter(0, 50_000, 1 << 2, new HashSet<>());
      files.reads = 0;

      for (Filter filter : List.of(middle, held)) {
        try (AgeScan scan = driver.engine.scanByAge(filter)) {
          while (!scan.proceed(50_000)) {}
        }
      }

      assertThat(middle.seen).hasSize(10);
      assertThat(held.seen).hasSize(1);
      assertThat(files.reads).isLessThan(5);
    }
  }

  @Test
  void endsAreCountedFromARestoreOn() {
    try (EngineDriver first = new EngineDriver(SHIPS);
        EngineDriver second = new EngineDriver(SHIPS)) {
      IntStream.range(0, 6).forEach(order -> first.emit(order, "paid", "order", "o" + order));
      first.emit(10, "shipped", "order", "o0");
      first.advance(10);
      second.restore(first.snapshot());
      second.emit(11, "shipped", "order", "o1");
      second.emit(12, "shipped", "order", "o2");
      second.advance(7200 * EngineDriver.SECOND);

      assertThat(first.engine.stats().getFirst())
          .extracting(RuleStats::passed, RuleStats::failed)
          .containsExactly(1L, 0L);
      assertThat(second.engine.stats().getFirst())
          .extracting(RuleStats::passed, RuleStats::failed)
          .containsExactly(2L, 3L);
    }
  }
}
