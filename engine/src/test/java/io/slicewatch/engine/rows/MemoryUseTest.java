package io.slicewatch.engine.rows;

import static io.slicewatch.engine.rows.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.RuleStats;
import io.slicewatch.engine.memory.ColdStore;
import io.slicewatch.engine.memory.HeapColdStore;
import io.slicewatch.engine.memory.MemoryBudget;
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

  private int reads;

  @Test
  void anInstanceWithAUuidFitsInSeventyTwoBytes() {
    try (Rig rig = new Rig(REMEMBERED)) {
      see(rig, 0, 500_000);

      assertThat(rig.engine.rows()).isEqualTo(500_000);
      assertThat(rig.engine.bytes() / 500_000).isLessThanOrEqualTo(72);
      assertThat(rig.snapshot().stream().mapToLong(chunk -> chunk.length).sum() / 500_000)
          .isLessThanOrEqualTo(48);
    }
  }

  @Test
  void cancelledTimersLeaveNothingAndScatteredSurvivorsArePacked() {
    try (Rig rig = new Rig(CHILDREN)) {
      for (int i = 0; i < 200_000; i++) {
        rig.emit(0, "hold", "account", "a" + i % 1000, "hold", uuid(i));
      }
      rig.advance(0);
      long peakBytes = rig.engine.bytes();
      IntStream.range(0, 200_000)
          .filter(i -> i % 50 != 0)
          .forEach(i -> rig.emit(1, "release", "hold", uuid(i)));
      IntStream.range(1, 400).forEach(rig::advance);

      assertThat(rig.engine.rows()).isEqualTo(4000);
      assertThat(peakBytes).isGreaterThan(16 * MIB);
      assertThat(rig.engine.bytes()).isLessThan(6 * MIB);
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
    try (Rig rig = new Rig(rules).limitMemory(budget)) {
      for (int i = 0; i < 50_000; i++) {
        rig.emit(i, "write", "db", "d" + i % 10, "txn", uuid(i));
        rig.emit(i, "flush", "db", "d" + i % 10);
      }
      rig.advance(SECOND);

      assertThat(rig.engine.rows()).isEqualTo(50_000);
      assertThat(rig.engine.bytes() / 50_000).isLessThan(200);
      assertThat(budget.isExhausted()).isFalse();
    }
  }

  @Test
  void theObjectsOfPagesExhaustTheBudgetBeforeTheyFillTheHeap() {
    MemoryBudget budget = new MemoryBudget(1024 * MIB, MIB / 16);
    try (Rig rig = new Rig(REMEMBERED).limitMemory(budget)) {
      see(rig, 0, 100_000);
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
    try (Rig rig = new Rig(rules)) {
      long beforeBytes = leftToTheCollector.getMemoryUsed();
      long mostBytes = beforeBytes;
      for (int i = 0; i < 5000; i++) {
        rig.emit(i * SECOND, "put", "id", uuid(i), "text", "x".repeat(5000));
        rig.advance(i * SECOND);
        mostBytes = Math.max(mostBytes, leftToTheCollector.getMemoryUsed());
      }

      assertThat(mostBytes - beforeBytes).isLessThan(4 * MIB);
    }
  }

  @Test
  void aParentsEventReadsOnlySomeChildrenFromDiskInATurn() {
    try (Rig rig =
        counted(
            CHILDREN.replace("on flip -> frozen", "on flip fail \"f\""), Rig.exhaustedBudget())) {
      for (int i = 0; i < 100_000; i++) {
        rig.emit(0, "hold", "account", "a", "hold", uuid(i));
      }
      rig.advance(0);
      reads = 0;

      rig.engine.startTurn(8192, _ -> true);
      rig.emit(1, "flip", "account", "a");
      rig.advance(1);

      assertThat(reads).isBetween(1, 200);
      rig.engine.setProgram(rig.engine.program());
      assertThat(rig.verdicts).hasSize(100_000);
    }
  }

  @Test
  void theStateOfOnePositionIsGivenWithoutReadingEveryOtherFromDisk() {
    try (Rig rig = counted(REMEMBERED, Rig.exhaustedBudget())) {
      see(rig, 0, 200_000);
      reads = 0;

      var _ = Rig.drain(rig.engine.snapshot(new PositionRange(1, 1)));

      assertThat(reads).isLessThan(30);
    }
  }

  @Test
  void piecesOfAStateOnDiskHaveEveryInstanceBetweenThem() {
    try (Rig cold = counted(CHILDREN, Rig.exhaustedBudget());
        Rig warm = new Rig(CHILDREN)) {
      for (Rig rig : List.of(cold, warm)) {
        for (int i = 0; i < 60_000; i++) {
          rig.emit(i, "hold", "account", "a" + i % 5000, "hold", uuid(i));
          rig.emit(i, "release", "hold", uuid(i % 3 == 0 ? i / 2 : -1));
        }
        rig.advance(SECOND);
      }

      for (long piece = 0; piece < 256; piece += 15) {
        PositionRange range = new PositionRange(piece << 56, (piece << 56) + (1L << 55));
        assertThat(rowsIn(cold, range)).isPositive().isEqualTo(rowsIn(warm, range));
      }
    }
  }

  private static long rowsIn(Rig rig, PositionRange range) {
    try (Rig piece = new Rig(rig.engine.program(), range, RowEngine.FAMILY_SIZE)) {
      return piece.restore(Rig.drain(rig.engine.snapshot(range))).engine.rows();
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
    try (Rig rig = new Rig(rules)) {
      EventBlock block = new EventBlock(10_000);
      int source = rig.engine.sources().intern("app", 0);
      for (int i = 0; i < block.capacity(); i++) {
        block.add(0, 1, source, i, Keys.pack("c" + i % 10), 0);
      }
      BitSet all = new BitSet();
      all.set(0, 350);
      ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      long beforeBytes = threads.getCurrentThreadAllocatedBytes();

      rig.engine.apply(block, all);

      assertThat(threads.getCurrentThreadAllocatedBytes() - beforeBytes).isLessThan(32 * MIB);
      assertThat(rig.engine.rows()).isEqualTo(3500);
    }
  }

  @Test
  void rulesThatNothingMatchesTakeNoMemory() {
    String rules =
        IntStream.range(0, 1000)
            .mapToObj(i -> REMEMBERED.replace("seen", "seen" + i).replace("once", "once" + i))
            .collect(Collectors.joining());
    try (Rig rig = new Rig(rules)) {
      rig.emit(0, "seen7", "id", "x");
      rig.advance(SECOND);

      assertThat(rig.engine.stats()).extracting(RuleStats::rule).containsExactly(7);
      assertThat(rig.engine.bytes()).isLessThan(64 * 1024);
    }
  }

  @Test
  void idleRowsGoToDiskWhereEventsTimersAndSnapshotsStillReachThem() {
    MemoryBudget budget = new MemoryBudget(5 * MIB);
    try (Rig rig = counted(REMEMBERED, budget)) {
      for (int from = 0; from < 300_000; from += 5000) {
        see(rig, from, from + 5000);
      }
      // Among this many keys, about ten pairs have the same 32-bit hash.
      assertThat(budget.thaws()).as("look-ups on disk for new keys").isLessThan(30);
      assertThat(reads).as("reads to merge frozen runs").isLessThan(300);
      assertThat(rig.engine.bytes()).isLessThan(9 * MIB);
      assertThat(budget.coldBytes()).isGreaterThan(12 * MIB);

      List<byte[]> chunks = rig.snapshot();
      assertThat(rig.engine.bytes()).isLessThan(9 * MIB);
      try (Rig restored = new Rig(REMEMBERED).limitMemory(5 * MIB).restore(chunks)) {
        assertThat(restored.digests()).isEqualTo(rig.digests());
        assertThat(restored.engine.bytes()).isLessThan(9 * MIB);
      }

      rig.emit(400 * SECOND, "seen", "id", uuid(100_000));
      rig.advance(HOUR + MILLISECOND);
      assertThat(rig.summaries())
          .containsExactly(
              "[" + uuid(100_000) + "] 400 again",
              "[" + uuid(0) + "] 3600 expired",
              "[" + uuid(1) + "] 3600 expired");
    }
    assertThat(budget.coldBytes()).isZero();
  }

  @Test
  void aNewKeyReadsOnlyIfItsHashIsTaken() {
    MemoryBudget budget = Rig.exhaustedBudget();
    try (Rig rig = counted(REMEMBERED, budget)) {
      see(rig, 0, 200_000);
      budget.add(-1L << 41, -1L << 41);
      reads = 0;
      see(rig, 200_000, 400_000);

      // About ten of these keys have an old one's 32-bit hash. Each reads its entry and its row.
      assertThat(budget.thaws()).isBetween(1L, 29L);
      assertThat(reads).isLessThan(30);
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
    try (Rig rig = counted(rules, budget)) {
      for (int from = 0; from < count; from += 2000) {
        see(rig, from, from + 2000);
      }
      IntStream.range(500, 510).forEach(second -> rig.advance(second * SECOND));
      assertThat(budget.residentBytes() * 10 / count).isLessThan(50);

      reads = 0;
      IntStream.range(0, count).forEach(i -> rig.emit(HOUR, "seen", "id", uuid(i)));
      rig.advance(HOUR);
      assertThat(rig.engine.rows()).isZero();
      assertThat(reads).isBetween(count / 100, count / 25);
      assertThat(rig.engine.coldBytes()).isZero();
    }
  }

  @Test
  void timersEndIdleRowsWithoutReadingTheirIndexEntries() {
    MemoryBudget budget = Rig.exhaustedBudget();
    try (Rig rig = counted(REMEMBERED.replace("fail \"expired\"", ""), budget)) {
      see(rig, 0, 50_000);
      rig.advance(2 * HOUR);

      assertThat(rig.engine.rows()).isZero();
      assertThat(budget.thaws()).isLessThan(3);
      assertThat(rig.engine.coldBytes()).isZero();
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
    try (Rig rig = counted(rules, budget)) {
      int[] open = IntStream.range(0, 50_000).toArray();
      IntStream.of(open).forEach(id -> rig.emit(0, "seen", "id", uuid(id)));
      IntStream.range(0, 50_000)
          .filter(i -> i % 5 < 2)
          .forEach(i -> rig.emit(0, "seen", "id", uuid(i)));
      rig.flush();
      long sparseBytes = budget.residentBytes();
      for (int next = open.length; next < 250_000; next++) {
        int i = random.nextInt(10_000) * 5 + 2 + random.nextInt(3);
        rig.emit(next, "seen", "id", uuid(open[i]));
        rig.emit(next, "seen", "id", uuid(next));
        open[i] = next;
      }
      rig.advance(SECOND);

      assertThat(budget.residentBytes()).isLessThan(sparseBytes * 4 / 5);
      rig.advance(2 * HOUR);
      assertThat(rig.verdicts.stream().map(verdict -> verdict.binding().get("id")).sorted())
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
    try (Rig rig = counted(rules, new MemoryBudget(MIB))) {
      for (int i = 0; i < 200_000; i++) {
        rig.emit(i * MILLISECOND / 10, "seen", "id", uuid(random.nextInt(40_000)));
        if (i % 1000 == 0) {
          rig.advance(i * MILLISECOND / 10);
        }
      }
      assertThat(rig.engine.bytes()).isGreaterThan(2 * MIB);
      assertThat(reads).isZero();
    }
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
    try (Rig rig = counted(CHILDREN, new MemoryBudget(0))) {
      int children = 500_000;
      IntStream.range(0, children)
          .forEach(i -> rig.emit(0, "hold", "account", "a", "hold", uuid(i)));
      IntStream.rangeClosed(1, 10).forEach(second -> rig.advance(second * SECOND));
      assertThat(rig.engine.coldBytes()).isGreaterThan(children * 76L);
      reads = 0;
      for (int flip = 1; flip <= 1001; flip++) {
        rig.emit(10 * SECOND + flip * MILLISECOND, "flip", "account", "a");
      }
      rig.advance(12 * SECOND);

      assertThat(reads).isZero();
      assertThat(rig.engine.stats().getFirst().byState()).containsExactly(0, 0, children);

      IntStream.range(7, children).forEach(i -> rig.emit(13 * SECOND, "release", "hold", uuid(i)));
      rig.advance(HOUR);
      assertThat(rig.verdicts)
          .hasSize(7)
          .allMatch(verdict -> verdict.timeNs() == 21_001 * MILLISECOND);
      assertThat(rig.engine.rows()).isZero();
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
    try (Rig rig = counted(HOT_ACCOUNT, budget)) {
      IntStream.range(0, holds)
          .forEach(i -> rig.emit(0, "hold", "account", "hot", "hold", uuid(i)));
      rig.advance(0);
      budget.add(1L << 50, 1L << 50);
      IntStream.rangeClosed(1, 20).forEach(i -> rig.advance(i * SECOND / 20));
      reads = 0;
      for (int i = 0; i < 500; i++) {
        String type = List.of("hold", "capture", "release", "freeze", "thaw").get(i % 5);
        String hold = uuid(type.equals("hold") ? holds + i : i * (holds / 500));
        rig.emit((2 + i) * SECOND, type, "account", "hot", "hold", hold);
        rig.advance((2 + i) * SECOND);
      }
      assertThat(rig.engine.rows()).isEqualTo(holds + 100 - 200 + 1);
      return reads;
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
    try (Rig rig = counted(rules, new MemoryBudget(0))) {
      for (int i = 0; i < 20_000; i++) {
        rig.emit(
            0,
            "hold",
            "org",
            i < 100 ? "small" : "large",
            "account",
            "a" + i / 100,
            "hold",
            uuid(i));
      }
      rig.emit(1, "flip_account", "account", "a0");
      IntStream.rangeClosed(1, 10).forEach(second -> rig.advance(second * SECOND));
      reads = 0;
      IntStream.rangeClosed(1, 3)
          .forEach(i -> rig.emit(10 * SECOND + i, "flip_org", "org", "large"));
      rig.advance(11 * SECOND);

      assertThat(reads).as("pages of the small account").isBetween(1, 5);
      assertThat(rig.engine.stats().getFirst().byState()).containsExactly(0, 0, 20_000);
    }
  }

  @Test
  void childrenThatEndTogetherAreGoneAtOnceAndFreedLater() {
    try (Rig rig = new Rig(CHILDREN)) {
      IntStream.range(0, 100_000)
          .forEach(i -> rig.emit(0, "hold", "account", "a", "hold", uuid(i)));
      rig.emit(1, "erase", "account", "a");
      rig.emit(2, "hold", "account", "a", "hold", uuid(5));
      rig.advance(2);
      assertThat(rig.engine.rows()).isEqualTo(1);
      assertThat(rig.engine.bytes()).isGreaterThan(8 * MIB);

      IntStream.range(3, 200).forEach(rig::advance);
      assertThat(rig.instances()).hasSize(1);
      assertThat(rig.engine.bytes()).isLessThan(5 * MIB);
    }
  }

  private Rig counted(String rules, MemoryBudget budget) {
    ColdStore pages = new HeapColdStore();
    Rig rig = new Rig(rules);
    rig.engine.limitMemory(
        budget,
        () ->
            new ColdStore() {
              @Override
              public boolean put(int page, byte[] bytes) {
                return pages.put(page, bytes);
              }

              @Override
              public void get(int page, byte[] bytes) {
                reads++;
                pages.get(page, bytes);
              }

              @Override
              public void delete(int page) {
                pages.delete(page);
              }

              @Override
              public void close() {
                pages.close();
              }
            });
    return rig;
  }

  /** Emits one event a millisecond, each with a new key. */
  private static void see(Rig rig, int from, int to) {
    IntStream.range(from, to).forEach(i -> rig.emit(i * MILLISECOND, "seen", "id", uuid(i)));
    rig.advance(to * MILLISECOND - 1);
  }

  private static String uuid(int number) {
    return new UUID(number * 0x9E37_79B9_7F4A_7C15L, number).toString();
  }
}
