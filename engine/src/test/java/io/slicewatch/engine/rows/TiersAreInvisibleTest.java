package io.slicewatch.engine.rows;

import static io.slicewatch.engine.rows.StorageIsInvisibleTest.assertSame;
import static io.slicewatch.engine.rows.StorageIsInvisibleTest.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Snapshot;
import io.slicewatch.engine.StepState;
import io.slicewatch.engine.TileCarriage;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.memory.HeapTileFiles;
import io.slicewatch.engine.memory.TileFolder;
import io.slicewatch.engine.rings.TierShuffler;
import io.slicewatch.reference.RandomRules;
import io.slicewatch.reference.RandomTraces;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whether an instance is in the rings or has a row of the engine's must change nothing that can be
 * seen: not through edits, snapshots, splits and merges, nor when the rings come and go.
 */
class TiersAreInvisibleTest {
  private static final long TICK_NS = 1_000_000;

  /** Random rules seldom share a row with one that has fewer keys. */
  private static final String SHARING_A_KEY =
      """

      event begin(parent: key, child: key, amount: int)
      event finish(parent: key, child: key, amount: int)
      event stop(parent: key)
      event touch(child: key)
      rule narrow per child {
        var sum: int = 0
        state start { on begin set sum = amount -> open }
        state open  { on touch set sum = sum + 1  on finish if amount > sum fail "more" -> done
                      after 40ms -> done }
      }
      rule wide per parent, child {
        state start   { on begin -> open }
        state open    { on finish -> done  on stop -> stopped  after 90ms -> done }
        state stopped { on finish fail "stopped" -> done  after 20ms fail "left" -> done }
      }
      rule wider per parent, child {
        var last: int = 0
        state start { on begin set last = amount  on stop if last > 1 -> done }
      }
      rule reversed per child, parent {
        state start { on begin -> open }
        state open  { on stop fail "open" -> done  after 70ms -> done }
      }
      """;

  private static final AtomicInteger TAKEN = new AtomicInteger();

  private static final AtomicInteger TILE_READS = new AtomicInteger();
  private static final AtomicInteger WIDE = new AtomicInteger();

  private final List<Verdict> verdicts = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(0);
  private String text = "";

  /** The folder of all the engines that have rings, if they keep their rows in tiles. */
  private @Nullable TileFolder tiles;

  private final HeapTileFiles files = new HeapTileFiles();

  @AfterAll
  static void manyInstancesWereInTheRings() {
    assertThat(TAKEN.get()).isGreaterThan(10 * (int) seeds().count());
    assertThat(TILE_READS.get()).isGreaterThan(10 * (int) seeds().count());
    assertThat(WIDE.get()).as("rules that are placed by their own key").isPositive();
  }

  static IntStream seeds() {
    return RandomCase.seeds(100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void withRingsInTiles(int seed) {
    tiles = files.newFolder();
    onRandomRulesAndTraces(seed);
    assertThat(files.warnings).isEmpty();
    TILE_READS.addAndGet(files.reads);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void onRandomRulesAndTraces(int seed) {
    random = new SplittableRandom(seed);
    boolean large = seed % 16 == 0;
    RandomRules writer = new RandomRules(random, large ? 60 * TICK_NS : 4 * TICK_NS);
    text = seed % 4 == 1 ? writer.file(2) + SHARING_A_KEY : writer.file(8);
    boolean byOwnKey = seed % 5 > 0;
    RuleSet rules = RuleSet.compile(text);
    List<TraceEvent> trace =
        TraceEvent.inTraceOrder(
            new RandomTraces(random, TICK_NS, large ? 25 : 2 + seed % 7)
                .generate(rules, 0, large ? 1500 : 200));
    RuleSet edited = RuleSet.compile(writer.declarations() + writer.rule("r0") + writer.rule("r1"));
    long editNs = trace.get(random.nextInt(trace.size() / 2, trace.size())).timeNs() + 1;
    AppliedRules first = AppliedRules.always(rules).placingByOwnKey(byOwnKey);
    AppliedRules second = new AppliedRules(edited, editNs, Set.of()).placingByOwnKey(byOwnKey);
    Program before = Program.of(List.of(first), seed);
    Program after = Program.of(List.of(first, second), seed);
    WIDE.addAndGet(
        (int) before.rules().stream().filter(rule -> rule.layout().ownParameter() >= 0).count());
    run(before, seed % 3 == 0 ? after : before, editNs, trace);
  }

  /** The rule that founded a family decided its slots, and a later engine knows nothing of it. */
  @Test
  void aSnapshotRestoresIntoAFamilyThatWasFoundedOtherwise() {
    String kept =
        """
        event a(k: key) event b(k: key)
        rule kept per k { state start { on a -> open } state open { on b -> shut } state shut {} }
        """;
    String founder = "rule founder per k { state start { on b or a -> open } state open {} }\n";
    AppliedRules first = AppliedRules.always(RuleSet.compile(founder + kept));
    AppliedRules second = new AppliedRules(RuleSet.compile(kept), 10, Set.of());
    Program after = Program.of(List.of(first, second), 0);
    try (EngineDriver old = driver(Program.of(List.of(first), 0), PositionRange.ALL, true);
        EngineDriver restored = driver(after, PositionRange.ALL, true)) {
      old.setProgram(after);
      for (int key = 0; key < 20; key++) {
        old.emit(20 + 2 * key, "a", "k", "k" + key);
        old.emit(21 + 2 * key, "b", "k", "k" + key);
      }
      old.advance(100);
      assertThat(restored.restore(old.snapshot()).instances())
          .hasSize(20)
          .isEqualTo(old.instances());
      assertThat(Objects.requireNonNull(restored.engine.rings()).reader().count()).isPositive();
    }
  }

  private void run(Program before, Program after, long editNs, List<TraceEvent> trace) {
    EngineDriver plain = new EngineDriver(before, PositionRange.ALL, RowEngine.FAMILY_SIZE);
    EngineDriver tiered = driver(before, PositionRange.ALL, true);
    Snapshot open = tiered.engine.snapshot(PositionRange.ALL);
    List<String> instancesInOpen = List.of();
    for (int i = 0; i < trace.size(); i++) {
      long timeNs = trace.get(i).timeNs();
      if (timeNs >= editNs && !plain.engine.program().equals(after)) {
        List.of(plain, tiered).forEach(driver -> driver.setProgram(after));
      }
      if (i > 0 && timeNs > trace.get(i - 1).timeNs() && random.nextInt(trace.size()) < 25) {
        plain.advance(timeNs - 1);
        tiered.advance(timeNs - 1);
        assertSameToReaders(tiered, plain);
        if (random.nextInt(3) == 0) {
          try (EngineDriver restored = driver(after, PositionRange.ALL, random.nextBoolean())) {
            assertThat(restored.restore(EngineDriver.drain(open)).instances())
                .as(text)
                .isEqualTo(instancesInOpen);
          }
          tiered = random.nextBoolean() ? splitAndMerge(tiered) : tiered;
          assertSameToReaders(tiered, plain);
          open = tiered.engine.snapshot(PositionRange.ALL);
          instancesInOpen = plain.instances();
        }
      }
      plain.emit(trace.get(i), i);
      tiered.emit(trace.get(i), i);
    }
    long endNs = trace.getLast().timeNs() + 100 * TICK_NS;
    plain.advance(endNs);
    tiered.advance(endNs);
    assertSameToReaders(tiered, plain);
    retire(tiered);
    assertThat(json(verdicts)).as(text).isEqualTo(json(plain.verdicts));
  }

  private EngineDriver driver(Program program, PositionRange range, boolean hasRings) {
    EngineDriver driver = new EngineDriver(program, range, random.nextInt(1, 4));
    driver.shuffler = hasRings ? new TierShuffler(driver.engine, random) : null;
    if (tiles != null) {
      return driver.limitMemory(EngineDriver.exhaustedBudget(), tiles);
    }
    return random.nextInt(8) == 0 ? driver.exhaustMemory() : driver;
  }

  private void retire(EngineDriver driver) {
    verdicts.addAll(driver.verdicts);
    TAKEN.addAndGet(driver.shuffler == null ? 0 : driver.shuffler.taken);
    driver.close();
  }

  /** The halves move their instances apart, and may overlap. */
  private EngineDriver splitAndMerge(EngineDriver whole) {
    Program program = whole.engine.program();
    long[] positions = whole.engine.sampleRows(8);
    long cut = positions.length == 0 ? 1 : positions[random.nextInt(positions.length)] | 1;
    List<byte[]> chunks = new ArrayList<>();
    List<TileFolder.Hold> holds = new ArrayList<>();
    PositionRange high = random.nextInt(4) == 0 ? PositionRange.ALL : PositionRange.ALL.from(cut);
    try (EngineDriver half =
        driver(program, high, random.nextInt(4) > 0 || tiles != null)
            .restore(save(whole, whole.engine.range(), holds))) {
      half.shuffle();
      chunks.addAll(save(half, high, holds));
    }
    List<byte[]> low = save(whole, PositionRange.ALL.below(cut), holds);
    chunks.addAll(random.nextBoolean() ? 0 : chunks.size(), low);
    retire(whole);
    EngineDriver merged = driver(program, PositionRange.ALL, true).restore(chunks);
    if (tiles != null) {
      try (EngineDriver old = merged) {
        merged =
            driver(program, PositionRange.ALL, true).restore(save(old, PositionRange.ALL, holds));
      }
    }
    holds.forEach(TileFolder.Hold::close);
    return merged;
  }

  /** Takes a snapshot that carries tiles in any way, and keeps those that it names. */
  private List<byte[]> save(EngineDriver driver, PositionRange part, List<TileFolder.Hold> holds) {
    boolean isWhole = part.equals(driver.engine.range());
    if (tiles == null) {
      return isWhole ? driver.snapshot() : driver.snapshot(part);
    }
    try (SnapshotCheck check = driver.engine.newCheck()) {
      Snapshot snapshot = driver.engine.snapshot(part, TileCarriage.values()[random.nextInt(3)]);
      holds.add(tiles.hold(snapshot.tiles()));
      List<byte[]> chunks = EngineDriver.drain(snapshot);
      if (isWhole) {
        chunks.forEach(check::add);
        check.finish();
      }
      return chunks;
    }
  }

  private void assertSameToReaders(EngineDriver tiered, EngineDriver plain) {
    assertSame(tiered, plain, text);
    for (RuleVersion rule : plain.engine.program().rules()) {
      assertThat(tiered.engine.holdsNothing(rule.index()))
          .isEqualTo(plain.engine.holdsNothing(rule.index()));
      List<Instance> all = new ArrayList<>();
      plain.engine.forEachContaining(rule.index(), Binding.EMPTY, all::add);
      if (!all.isEmpty()) {
        Instance one = all.get(random.nextInt(all.size()));
        Binding part = one.binding().project(random.nextInt(rule.fullMask() + 1));
        assertThat(views(tiered, one, part)).as(text).isEqualTo(views(plain, one, part));
      }
    }
  }

  private static List<Object> views(EngineDriver driver, Instance one, Binding part) {
    int rule = one.rule().index();
    StepState stepState = new StepState();
    driver.engine.stepState(rule, one.binding(), stepState);
    List<Binding> under = new ArrayList<>();
    driver.engine.forEachContaining(rule, part, each -> under.add(each.binding()));
    List<Binding> due = new ArrayList<>();
    long untilNs = Math.min(one.deadlineNs(), Long.MAX_VALUE - 1);
    driver.engine.forEachDue(
        rule, untilNs - 9 * TICK_NS, untilNs, _ -> true, each -> due.add(each.binding()));
    long[] numbers = new long[one.numbers().length];
    Arrays.setAll(numbers, i -> one.rule().variables().isText(i) ? 0 : stepState.frame.number(i));
    return List.of(
        List.of(stepState.state, stepState.deadlineNs, Arrays.toString(numbers)),
        Objects.requireNonNull(driver.engine.find(rule, one.binding())).evidence(),
        under.stream().sorted().toList(),
        due.stream().sorted().toList());
  }
}
