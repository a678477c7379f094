package io.slicewatch.engine.rows;

import static io.slicewatch.engine.EngineDriver.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.sun.management.ThreadMXBean;
import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.RuleStats;
import io.slicewatch.engine.Snapshot;
import io.slicewatch.engine.memory.HeapTileFiles;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.testing.KnownBug;
import io.slicewatch.wire.Keys;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What instances cost. Work is measured by the cold pages that it has to read, not by time. */
class MemoryUseTest {
  private static final int MIB = 1 << 20;
  private static final long MILLISECOND = SECOND / 1000;
  private static final long HOUR = 3600 * SECOND;
  private static final String REMEMBERED =
      """
      event seen(id: key)
      rule once per id {
        state start { on seen -> known }
        state known { on seen fail "again"  after 1h fail "expired" -> done }
      }
      """;
  private static final String CHILDREN =
      """
      event hold(account: key, hold: key)
      event release(hold: key)
      event flip(account: key)
      event erase(account: key)
      rule children per account, hold {
        state start  { on hold -> open }
        state open   { on release or erase -> done  on flip -> frozen  after 7d -> done }
        state frozen { on release -> done  on flip -> open  after 10s fail "frozen" -> done }
      }
      """;

  private static final String HOT_ACCOUNT =
      """
      event hold(account: key, hold: key)
      event capture(account: key, hold: key)
      event release(hold: key)
      event freeze(account: key)
      event thaw(account: key)
      rule holds per account, hold {
        state start  { on hold -> open }
        state open   { on capture or release -> done  on freeze -> frozen  after 7d -> done }
        state frozen { on thaw -> open }
      }
      rule total per account {
        var open: int = 0
        state start { on hold set open = open + 1  on capture set open = open - 1 }
      }
      """;

  private static final String WINDOW =
      """
      rule limit per id {
        window all = sum(seen.amount) in any 1h
        state start { on seen if all > 9 fail "much" }
      }
      """;
  private static final String LOOKUP =
      """
      event closed(id: key) with amount from last seen by id within 1h
      rule limit per id { state start { on closed if amount > 9 fail "much" } }
      """;

  private final HeapTileFiles files = new HeapTileFiles();

  @Test
  void anInstanceWithAUuidFitsInSeventyTwoBytes() {
    try (EngineDriver driver = new EngineDriver(REMEMBERED)) {
      see(driver, 0, 500_000);

      assertThat(driver.engine.rows()).isEqualTo(500_000);
      assertThat(driver.engine.bytes() / 500_000).isLessThanOrEqualTo(72);
      assertThat(driver.snapshot().stream().mapToLong(chunk -> chunk.length).sum() / 500_000)
          .isLessThanOrEqualTo(48);
    }
  }

  @Test
  void cancelledTimersLeaveNothingAndScatteredSurvivorsArePacked() {
    try (EngineDriver driver = new EngineDriver(CHILDREN)) {
      for (int i = 0; i < 200_000; i++) {
        driver.emit(0, "hold", "account", "a" + i % 1000, "hold", uuid(i));
      }
      driver.advance(0);
      long peakBytes = driver.engine.bytes();
      IntStream.range(0, 200_000)
          .filter(i -> i % 50 != 0)
          .forEach(i -> driver.emit(1, "release", "hold", uuid(i)));
      IntStream.range(1, 400).forEach(driver::advance);

      assertThat(driver.engine.rows()).isEqualTo(4000);
      assertThat(peakBytes).isGreaterThan(16 * MIB);
      assertThat(driver.engine.bytes()).isLessThan(6 * MIB);
    }
  }

  @Test
  void aParentThatMovesAFewChildrenAtATimeLeavesNothingOnTheHeapForThem() {
    String rules =
        """
        event write(db: key, txn: key) event flush(db: key)
        rule flushed per db, txn {
          state start   { on write -> open }
          state open    { on flush -> flushed }
          state flushed { after 1d -> done }
        }
        """;
    MemoryBudget budget = new MemoryBudget(1024 * MIB, MIB);
    try (EngineDriver driver = new EngineDriver(rules).limitMemory(budget)) {
      for (int i = 0; i < 50_000; i++) {
        driver.emit(i, "write", "db", "d" + i % 10, "txn", uuid(i));
        driver.emit(i, "flush", "db", "d" + i % 10);
      }
      driver.advance(SECOND);

      assertThat(driver.engine.rows()).isEqualTo(50_000);
      assertThat(driver.engine.bytes() / 50_000).isLessThan(200);
      assertThat(budget.isExhausted()).isFalse();
    }
  }

  @Test
  void theObjectsOfPagesExhaustTheBudgetBeforeTheyFillTheHeap() {
    MemoryBudget budget = new MemoryBudget(1024 * MIB, MIB / 16);
    try (EngineDriver driver = new EngineDriver(REMEMBERED).limitMemory(budget)) {
      see(driver, 0, 100_000);
      assertThat(budget.isExhausted()).isTrue();
    }
    assertThat(budget.isExhausted()).isFalse();
  }

  @Test
  void largeRowsThatHaveEndedGiveTheirMemoryBackWithNoCollection() {
    String rules =
        """
        event put(id: key, text: text)
        rule kept per id {
          var last: text = ""
          state start { on put set last = text -> open }
          state open  { after 1ms -> done }
        }
        """;
    BufferPoolMXBean leftToTheCollector =
        ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
            .filter(pool -> pool.getName().equals("direct"))
            .findFirst()
            .orElseThrow();
    try (EngineDriver driver = new EngineDriver(rules)) {
      long beforeBytes = leftToTheCollector.getMemoryUsed();
      long mostBytes = beforeBytes;
      for (int i = 0; i < 5000; i++) {
        driver.emit(i * SECOND, "put", "id", uuid(i), "text", "x".repeat(5000));
        driver.advance(i * SECOND);
        mostBytes = Math.max(mostBytes, leftToTheCollector.getMemoryUsed());
      }

      assertThat(mostBytes - beforeBytes).isLessThan(4 * MIB);
    }
  }

  @Test
  void aParentsEventReadsOnlySomeChildrenFromDiskInATurn() {
    try (EngineDriver driver =
        counted(
            CHILDREN.replace("on flip -> frozen", "on flip fail \"f\""),
            EngineDriver.exhaustedBudget())) {
      for (int i = 0; i < 100_000; i++) {
        driver.emit(0, "hold", "account", "a", "hold", uuid(i));
      }
      driver.advance(0);
      files.batches = 0;

      driver.engine.startTurn(8192, _ -> true);
      driver.emit(1, "flip", "account", "a");
      driver.advance(1);

      assertThat(files.batches).isBetween(1, 200);
      driver.engine.setProgram(driver.engine.program());
      assertThat(driver.verdicts).hasSize(100_000);
    }
  }

  @Test
  void theStateOfOnePositionIsGivenWithoutReadingEveryOtherFromDisk() {
    try (EngineDriver driver = counted(REMEMBERED, EngineDriver.exhaustedBudget())) {
      see(driver, 0, 200_000);
      files.batches = 0;

      var _ = EngineDriver.drain(driver.engine.snapshot(new PositionRange(1, 1)));

      assertThat(files.batches).isLessThan(30);
    }
  }

  @Test
  void piecesOfAStateOnDiskHaveEveryInstanceBetweenThem() {
    try (EngineDriver cold = counted(CHILDREN, EngineDriver.exhaustedBudget());
        EngineDriver warm = new EngineDriver(CHILDREN)) {
      for (EngineDriver driver : List.of(cold, warm)) {
        for (int i = 0; i < 60_000; i++) {
          driver.emit(i, "hold", "account", "a" + i % 5000, "hold", uuid(i));
          driver.emit(i, "release", "hold", uuid(i % 3 == 0 ? i / 2 : -1));
        }
        driver.advance(SECOND);
      }

      for (long piece = 0; piece < 256; piece += 15) {
        PositionRange range = new PositionRange(piece << 56, (piece << 56) + (1L << 55));
        assertThat(rowsIn(cold, range)).isPositive().isEqualTo(rowsIn(warm, range));
      }
    }
  }

  private static long rowsIn(EngineDriver driver, PositionRange range) {
    try (EngineDriver piece =
        new EngineDriver(driver.engine.program(), range, RowEngine.FAMILY_SIZE)) {
      return piece.restore(EngineDriver.drain(driver.engine.snapshot(range))).engine.rows();
    }
  }

  @Test
  void aBlockThatMatchesHundredsOfRulesTakesLittleHeap() {
    String rules =
        IntStream.range(0, 350)
            .mapToObj(i ->
                "rule r%d per id { state s { on look -> t } state t { on look -> t after %dd -> done } }"
                    .formatted(i, i + 1))
            .collect(Collectors.joining(" ", "event look(id: key) ", ""));
    try (EngineDriver driver = new EngineDriver(rules)) {
      EventBlock block = new EventBlock(10_000);
      int source = driver.engine.sources().intern("app", 0);
      for (int i = 0; i < block.capacity(); i++) {
        block.add(0, 1, source, i, Keys.pack("c" + i % 10), 0);
      }
      BitSet all = new BitSet();
      all.set(0, 350);
      ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      long beforeBytes = threads.getCurrentThreadAllocatedBytes();

      driver.engine.apply(block, all);

      assertThat(threads.getCurrentThreadAllocatedBytes() - beforeBytes).isLessThan(32 * MIB);
      assertThat(driver.engine.rows()).isEqualTo(3500);
    }
  }

  @Test
  void rulesThatNothingMatchesTakeNoMemory() {
    String rules =
        IntStream.range(0, 1000)
            .mapToObj(i -> REMEMBERED.replace("seen", "seen" + i).replace("once", "once" + i))
            .collect(Collectors.joining());
    try (EngineDriver driver = new EngineDriver(rules)) {
      driver.emit(0, "seen7", "id", "x");
      driver.advance(SECOND);

      assertThat(driver.engine.stats()).extracting(RuleStats::rule).containsExactly(7);
      assertThat(driver.engine.bytes()).isLessThan(64 * 1024);
    }
  }

  @Test
  void idleRowsGoToDiskWhereEventsTimersAndSnapshotsStillReachThem() {
    MemoryBudget budget = new MemoryBudget(5 * MIB);
    try (EngineDriver driver = counted(REMEMBERED, budget)) {
      for (int from = 0; from < 300_000; from += 5000) {
        see(driver, from, from + 5000);
      }
      // Among this many keys, about ten pairs have the same 32-bit hash.
      assertThat(budget.thaws()).as("look-ups on disk for new keys").isLessThan(30);
      assertThat(files.batches).as("reads to merge frozen runs").isLessThan(300);
      assertThat(driver.engine.bytes()).isLessThan(9 * MIB);
      assertThat(budget.coldBytes()).isGreaterThan(12 * MIB);

      List<byte[]> chunks = driver.snapshot();
      assertThat(driver.engine.bytes()).isLessThan(9 * MIB);
      try (EngineDriver restored =
          new EngineDriver(REMEMBERED).limitMemory(5 * MIB).restore(chunks)) {
        assertThat(restored.digests()).isEqualTo(driver.digests());
        assertThat(restored.engine.bytes()).isLessThan(9 * MIB);
      }

      driver.emit(400 * SECOND, "seen", "id", uuid(100_000));
      driver.advance(HOUR + MILLISECOND);
      assertThat(driver.summaries())
          .containsExactly(
              "[" + uuid(100_000) + "] 400 again",
              "[" + uuid(0) + "] 3600 expired",
              "[" + uuid(1) + "] 3600 expired");
    }
    assertThat(budget.coldBytes()).isZero();
  }

  @Test
  void aNewKeyReadsOnlyIfItsHashIsTaken() {
    MemoryBudget budget = EngineDriver.exhaustedBudget();
    try (EngineDriver driver = counted(REMEMBERED, budget)) {
      see(driver, 0, 200_000);
      budget.add(-1L << 41, -1L << 41);
      files.batches = 0;
      see(driver, 200_000, 400_000);

      // About ten of these keys have an old one's 32-bit hash. Each reads its entry and its row.
      assertThat(budget.thaws()).isBetween(1L, 29L);
      assertThat(files.batches).isLessThan(30);
    }
  }

  @Test
  void anIdleInstanceKeepsUnderFiveBytesAndComesBackForAFewReadsAPage() {
    String rules =
        """
        event seen(id: key)
        rule twice per id { state start { on seen -> known }  state known { on seen -> done } }
        """;
    int count = 500_000;
    MemoryBudget budget = new MemoryBudget(2 * MIB);
    try (EngineDriver driver = counted(rules, budget)) {
      for (int from = 0; from < count; from += 2000) {
        see(driver, from, from + 2000);
      }
      IntStream.range(500, 510).forEach(second -> driver.advance(second * SECOND));
      assertThat(budget.residentBytes() * 10 / count).isLessThan(50);

      files.batches = 0;
      IntStream.range(0, count).forEach(i -> driver.emit(HOUR, "seen", "id", uuid(i)));
      driver.advance(HOUR);
      assertThat(driver.engine.rows()).isZero();
      assertThat(files.batches).isBetween(count / 100, count / 25);
      assertThat(driver.engine.coldBytes()).isZero();
    }
  }

  @Test
  void timersEndIdleRowsWithoutReadingTheirIndexEntries() {
    MemoryBudget budget = EngineDriver.exhaustedBudget();
    try (EngineDriver driver = counted(REMEMBERED.replace("fail \"expired\"", ""), budget)) {
      see(driver, 0, 50_000);
      driver.advance(2 * HOUR);

      assertThat(driver.engine.rows()).isZero();
      assertThat(budget.thaws()).isLessThan(3);
      assertThat(driver.engine.coldBytes()).isZero();
    }
  }

  @Test
  void whenMemoryIsShortBusyRowsThatGrowFewerComeToTakeFewerPages() {
    String rules =
        """
        event seen(id: key)
        rule twice per id {
          state start { on seen -> open }
          state open { on seen -> done  after 1h fail "once" -> done }
        }
        """;
    MemoryBudget budget = new MemoryBudget(100 * MIB);
    budget.add(1L << 40, 0);
    SplittableRandom random = new SplittableRandom(1);
    try (EngineDriver driver = counted(rules, budget)) {
      int[] open = IntStream.range(0, 50_000).toArray();
      IntStream.of(open).forEach(id -> driver.emit(0, "seen", "id", uuid(id)));
      IntStream.range(0, 50_000)
          .filter(i -> i % 5 < 2)
          .forEach(i -> driver.emit(0, "seen", "id", uuid(i)));
      driver.flush();
      long sparseBytes = budget.residentBytes();
      for (int next = open.length; next < 250_000; next++) {
        int i = random.nextInt(10_000) * 5 + 2 + random.nextInt(3);
        driver.emit(next, "seen", "id", uuid(open[i]));
        driver.emit(next, "seen", "id", uuid(next));
        open[i] = next;
      }
      driver.advance(SECOND);

      assertThat(budget.residentBytes()).isLessThan(sparseBytes * 4 / 5);
      driver.advance(2 * HOUR);
      assertThat(driver.verdicts.stream().map(verdict -> verdict.binding().get("id")).sorted())
          .isEqualTo(
              IntStream.range(0, 50_000)
                  .filter(i -> i % 5 >= 2)
                  .mapToObj(i -> uuid(open[i]))
                  .sorted()
                  .toList());
    }
  }

  @Test
  void busyRowsStayInMemoryEvenIfTheyAloneAreOverTheBudget() {
    String rules = "event seen(id: key) rule n per id { state start { on seen -> start } }";
    SplittableRandom random = new SplittableRandom(1);
    try (EngineDriver driver = counted(rules, new MemoryBudget(MIB))) {
      for (int i = 0; i < 200_000; i++) {
        driver.emit(i * MILLISECOND / 10, "seen", "id", uuid(random.nextInt(40_000)));
        if (i % 1000 == 0) {
          driver.advance(i * MILLISECOND / 10);
        }
      }
      assertThat(driver.engine.bytes()).isGreaterThan(2 * MIB);
      assertThat(files.batches).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {WINDOW, LOOKUP})
  void busyWindowsAndLookUpsStayInTheirMapsForAsLongAsASpareStateMay(String rule) {
    MemoryBudget budget = new MemoryBudget(1024 * MIB);
    long roomyBytes = bytesOfMaps(rule, budget);

    while (budget.hasRoomToSpare()) {
      budget.add(MIB, MIB);
    }
    assertThat(bytesOfMaps(rule, budget)).isEqualTo(roomyBytes);

    budget.add(129 * MIB, 129 * MIB);
    assertThat(bytesOfMaps(rule, budget)).isNotEqualTo(roomyBytes);
  }

  @Test
  void theRoomForASnapshotOfWindowsIsKeptOnceWhetherOrNotOneIsTaken() {
    MemoryBudget budget = new MemoryBudget(1024 * MIB);
    long beforeBytes = bytesUntilShort(budget);
    try (EngineDriver driver = withMaps(WINDOW, budget)) {
      long leftBytes = bytesUntilShort(budget);
      long savedBytes = driver.snapshot().stream().mapToLong(chunk -> chunk.length).sum();
      assertThat(beforeBytes - leftBytes - budget.residentBytes())
          .isCloseTo(savedBytes, withinPercentage(20));

      try (Snapshot _ = driver.engine.snapshot(PositionRange.ALL)) {
        driver.advance(21 * SECOND);
        assertThat(bytesUntilShort(budget)).isCloseTo(leftBytes, within(savedBytes / 5));
      }
    }
    assertThat(bytesUntilShort(budget)).isEqualTo(beforeBytes);
  }

  @Test
  @KnownBug("N8462")
  void busyWindowsStayInTheirMapsUntilMemoryIsFull() {
    MemoryBudget roomy = new MemoryBudget(1024 * MIB);
    try (EngineDriver driver = withMaps(WINDOW, roomy)) {
      MemoryBudget enough = new MemoryBudget(roomy.residentBytes() * 9 / 8);

      assertThat(bytesOfMaps(WINDOW, enough)).isEqualTo(driver.engine.bytes());
    }
  }

  private static long bytesUntilShort(MemoryBudget budget) {
    long bytes = 0;
    for (; !budget.isShortForMaps(); bytes += 4096) {
      budget.add(4096, 0);
    }
    budget.add(-bytes, 0);
    return bytes;
  }

  private long bytesOfMaps(String rule, MemoryBudget budget) {
    try (EngineDriver driver = withMaps(rule, budget)) {
      return driver.engine.bytes();
    }
  }

  private EngineDriver withMaps(String rule, MemoryBudget budget) {
    EngineDriver driver = counted("event seen(id: key, amount: int) " + rule, budget);
    for (int i = 0; i < 20_000; i++) {
      driver.emit(i * MILLISECOND, "seen", "id", uuid(i % 10_000), "amount", 1L);
      if (i % 1000 == 999) {
        driver.advance(i * MILLISECOND);
      }
    }
    return driver;
  }

  @Test
  void aBudgetIsExhaustedOnlyWhileWhatMustStayDoesNotFit() {
    MemoryBudget budget = new MemoryBudget(100 * MIB);
    budget.add(400 * MIB, 100 * MIB);
    assertThat(budget.allowance(100 * MIB)).isEqualTo(25 * MIB);
    assertThat(budget.isExhausted()).isFalse();

    budget.add(100 * MIB, 100 * MIB);
    assertThat(budget.isExhausted()).isTrue();
  }

  @Test
  void aParentsEventTouchesNoChild() {
    try (EngineDriver driver = counted(CHILDREN, new MemoryBudget(0))) {
      int children = 500_000;
      IntStream.range(0, children)
          .forEach(i -> driver.emit(0, "hold", "account", "a", "hold", uuid(i)));
      IntStream.rangeClosed(1, 10).forEach(second -> driver.advance(second * SECOND));
      assertThat(driver.engine.coldBytes()).isGreaterThan(children * 76L);
      files.batches = 0;
      for (int flip = 1; flip <= 1001; flip++) {
        driver.emit(10 * SECOND + flip * MILLISECOND, "flip", "account", "a");
      }
      driver.advance(12 * SECOND);

      assertThat(files.batches).isZero();
      assertThat(driver.engine.stats().getFirst().byState()).containsExactly(0, 0, children);

      IntStream.range(7, children)
          .forEach(i -> driver.emit(13 * SECOND, "release", "hold", uuid(i)));
      driver.advance(HOUR);
      assertThat(driver.verdicts)
          .hasSize(7)
          .allMatch(verdict -> verdict.timeNs() == 21_001 * MILLISECOND);
      assertThat(driver.engine.rows()).isZero();
    }
  }

  @Test
  void anEventOfAHotAccountCostsTheSameWithAThousandOpenHoldsAndWithHalfAMillion() {
    int withFew = readsOfHotEvents(1_000);

    assertThat(withFew).isBetween(300, 3_000);
    assertThat(readsOfHotEvents(500_000)).isLessThanOrEqualTo(withFew * 5 / 4);
  }

  /** Plays 500 events of every kind, each of which finds all of the account's rows on disk. */
  private int readsOfHotEvents(int holds) {
    MemoryBudget budget = new MemoryBudget(0);
    budget.add(-1L << 40, -1L << 40);
    try (EngineDriver driver = counted(HOT_ACCOUNT, budget)) {
      IntStream.range(0, holds)
          .forEach(i -> driver.emit(0, "hold", "account", "hot", "hold", uuid(i)));
      driver.advance(0);
      budget.add(1L << 50, 1L << 50);
      IntStream.rangeClosed(1, 20).forEach(i -> driver.advance(i * SECOND / 20));
      files.batches = 0;
      for (int i = 0; i < 500; i++) {
        String type = List.of("hold", "capture", "release", "freeze", "thaw").get(i % 5);
        String hold = uuid(type.equals("hold") ? holds + i : i * (holds / 500));
        driver.emit((2 + i) * SECOND, type, "account", "hot", "hold", hold);
        driver.advance((2 + i) * SECOND);
      }
      assertThat(driver.engine.rows()).isEqualTo(holds + 100 - 200 + 1);
      return files.batches;
    }
  }

  @Test
  void aSmallParentsMoveDoesNotMakeALargeOneStepEachChild() {
    String rules =
        """
        event hold(org: key, account: key, hold: key)
        event flip_org(org: key)
        event flip_account(account: key)
        rule children per org, account, hold {
          state start  { on hold -> open }
          state open   { on flip_org or flip_account -> frozen }
          state frozen { on flip_org or flip_account -> open }
        }
        """;
    try (EngineDriver driver = counted(rules, new MemoryBudget(0))) {
      for (int i = 0; i < 20_000; i++) {
        driver.emit(
            0,
            "hold",
            "org",
            i < 100 ? "small" : "large",
            "account",
            "a" + i / 100,
            "hold",
            uuid(i));
      }
      driver.emit(1, "flip_account", "account", "a0");
      IntStream.rangeClosed(1, 10).forEach(second -> driver.advance(second * SECOND));
      files.batches = 0;
      IntStream.rangeClosed(1, 3)
          .forEach(i -> driver.emit(10 * SECOND + i, "flip_org", "org", "large"));
      driver.advance(11 * SECOND);

      assertThat(files.batches).as("pages of the small account").isBetween(1, 5);
      assertThat(driver.engine.stats().getFirst().byState()).containsExactly(0, 0, 20_000);
    }
  }

  @Test
  void childrenThatEndTogetherAreGoneAtOnceAndFreedLater() {
    try (EngineDriver driver = new EngineDriver(CHILDREN)) {
      IntStream.range(0, 100_000)
          .forEach(i -> driver.emit(0, "hold", "account", "a", "hold", uuid(i)));
      driver.emit(1, "erase", "account", "a");
      driver.emit(2, "hold", "account", "a", "hold", uuid(5));
      driver.advance(2);
      assertThat(driver.engine.rows()).isEqualTo(1);
      assertThat(driver.engine.bytes()).isGreaterThan(8 * MIB);

      IntStream.range(3, 200).forEach(driver::advance);
      assertThat(driver.instances()).hasSize(1);
      assertThat(driver.engine.bytes()).isLessThan(5 * MIB);
    }
  }

  private EngineDriver counted(String rules, MemoryBudget budget) {
    return new EngineDriver(rules).limitMemory(budget, files.newFolder());
  }

  /** Emits one event a millisecond, each with a new key. */
  private static void see(EngineDriver driver, int from, int to) {
    IntStream.range(from, to).forEach(i -> driver.emit(i * MILLISECOND, "seen", "id", uuid(i)));
    driver.advance(to * MILLISECOND - 1);
  }

  private static String uuid(int number) {
    return new UUID(number * 0x9E37_79B9_7F4A_7C15L, number).toString();
  }
}
