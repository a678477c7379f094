package io.slicewatch.engine.rings;

import static io.slicewatch.engine.rings.HoldRings.CHILDREN;
import static io.slicewatch.engine.rings.HoldRings.OTHERS;
import static io.slicewatch.engine.rings.HoldRings.SECOND;
import static io.slicewatch.engine.rings.HoldRings.SETTLED;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Restore;
import io.slicewatch.engine.Snapshot;
import io.slicewatch.engine.TileCarriage;
import io.slicewatch.engine.memory.HeapTileFiles;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.wire.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rings with enough rows for large pages, an index that grows, and memory that runs out. */
class RingStoreTest {
  private static final String ALL = SETTLED + CHILDREN + OTHERS;
  private static final int MIB = 1 << 20;

  /** A second of holds. Those of five seconds ago are captured, but for one in fifty. */
  private static void playSecond(HoldRings holds, int second, int perSecond) {
    for (long hold = (long) second * perSecond; hold < (second + 1L) * perSecond; hold++) {
      holds.step("hold", hold % 1009, hold);
      long earlier = hold - 5L * perSecond;
      if (earlier >= 0 && earlier % 50 != 0) {
        holds.step("capture", earlier % 1009, earlier);
      }
    }
    holds.advance(SECOND);
  }

  private static long usedBytes(HoldRings holds) {
    return holds.engine.spillSpace().slabs.usedBytes() + holds.rings().heapBytes();
  }

  @Test
  void aSettledHoldTakesAtMost56BytesWhichGoBackOnceItExpires() {
    try (HoldRings holds = new HoldRings(SETTLED, true)) {
      for (int second = 0; second < 150; second++) {
        playSecond(holds, second, 5000);
        if (second > 100) {
          assertThat(usedBytes(holds)).isLessThan(56 * holds.engine.rows());
        }
      }
      holds.advance(200 * SECOND);
      assertThat(holds.engine.rows()).isZero();
      assertThat(holds.engine.holdsNothing(0)).isTrue();
      for (int turn = 0; turn < 1000; turn++) {
        holds.advance(1);
      }
      assertThat(usedBytes(holds)).isLessThan(64 << 10);
      assertThat(holds.engine.bytes()).isLessThan(MIB);
    }
  }

  @Test
  void aCountFollowsARowThatReplacesAnExpiredOneAtTheSameCut() {
    try (HoldRings holds = new HoldRings(OTHERS.substring(0, OTHERS.indexOf("rule total")), true)) {
      holds.step("hold", 0, 1);
      holds.step("hold", 0, 2);
      holds.advance(60 * SECOND);
      holds.step("hold", 0, 3);
      holds.advance(60 * SECOND);
      assertThat(holds.engine.rows()).isEqualTo(1);

      long hash = holds.rings().rowHash(0, Keys.pack(holds.spelling.apply(1)), 0);
      byte[] key = Keys.pack(holds.spelling.apply(1));
      RuleFamily family = Objects.requireNonNull(holds.rings().families().of(0));
      holds.rings().handOver(hash, holds.rings().find(hash, family, key, 0, key.length), 0);
      holds.step("hold", 0, 4);

      assertThat(holds.engine.rows()).isEqualTo(2);
    }
  }

  @Test
  void aFewLongLivedRowsDoNotKeepTheirPages() {
    try (HoldRings holds = new HoldRings(CHILDREN, true)) {
      for (int second = 0; second < 300; second++) {
        playSecond(holds, second, 1000);
      }
      assertThat(holds.engine.rows()).isEqualTo(5000 + 295 * 20);
      assertThat(usedBytes(holds)).isLessThan(120 * holds.engine.rows());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 512})
  void digestsAndCountsAreTheEnginesWhileRulesOfOneRowExpireInTurn(int longestKey) {
    try (HoldRings tiered = new HoldRings(ALL, true);
        HoldRings plain = new HoldRings(ALL, false)) {
      for (HoldRings each : longestKey == 0 ? List.<HoldRings>of() : List.of(tiered, plain)) {
        each.spelling = hold -> hold + "/".repeat((int) (hold % (longestKey - 6)));
      }
      for (int second = 0; second < 300; second++) {
        int perSecond = second < 120 ? 300 : 0;
        playSecond(tiered, second, perSecond);
        playSecond(plain, second, perSecond);
        tiered.assertSameAs(plain);
      }
    }
  }

  @Test
  void soAreTheyWhereARowsStepsAreEverFurtherApart() {
    String slow = ALL.replace("30s", "3000d");
    try (HoldRings tiered = new HoldRings(slow, true);
        HoldRings plain = new HoldRings(slow, false)) {
      for (int bits = 36; bits < 56; bits++) {
        for (HoldRings each : List.of(tiered, plain)) {
          each.step("hold", 0, bits);
          each.advance((1L << bits) - bits % 3);
          each.step("capture", 0, bits);
          each.advance(1);
        }
        tiered.assertSameAs(plain);
        assertThat(tiered.evidence()).containsExactlyInAnyOrderElementsOf(plain.evidence());
      }
    }
  }

  @Test
  void soAreTheyWhereSomeDeadlinesArePastTheEndOfTime() {
    String endless = CHILDREN.replace("7d", (Long.MAX_VALUE / SECOND - 1_800_000_010) + "s");
    try (HoldRings tiered = new HoldRings(endless + OTHERS.replace("100s", "100000d"), true);
        HoldRings plain = new HoldRings(endless + OTHERS.replace("100s", "100000d"), false)) {
      for (int second = 0; second < 20; second++) {
        playSecond(tiered, second, 100);
        playSecond(plain, second, 100);
        tiered.assertSameAs(plain);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSnapshotHasTheRowsAsTheyWereAndRestoresWithOrWithoutRings(boolean hasRings) {
    try (HoldRings holds = new HoldRings(ALL, true);
        HoldRings restored = new HoldRings(ALL, hasRings)) {
      for (int second = 0; second < 60; second++) {
        playSecond(holds, second, 1000);
      }
      List<Long> before = holds.summary();
      Snapshot abandoned = holds.engine.snapshot(PositionRange.ALL);
      Snapshot snapshot = holds.engine.snapshot(PositionRange.ALL);
      Restore restore = restored.engine.restore();
      int second = 60;
      for (byte[] chunk; (chunk = snapshot.nextChunk()) != null; holds.advance(20 * SECOND)) {
        restore.add(chunk);
        playSecond(holds, second++, 1000);
      }
      restore.finish();
      assertThat(restored.summary()).isEqualTo(before);
      assertThat(restored.engine.rings() != null && restored.rings().holdsAny(0))
          .isEqualTo(hasRings);

      long claimedBytes = usedBytes(holds);
      abandoned.close();
      assertThat(usedBytes(holds)).isLessThan(claimedBytes - MIB);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", SETTLED})
  void aParentsChildrenAreHandedOverInSlicesThoughMoreArriveMeanwhile(String beside) {
    try (HoldRings holds = new HoldRings(CHILDREN + beside, true)) {
      for (int hold = 0; hold < 30_000; hold++) {
        holds.step("hold", hold % 3 == 0 ? 0 : hold, hold);
      }
      RuleFamily family = Objects.requireNonNull(holds.rings().families().of(0));
      byte[] parent = Keys.pack("acct_0");
      long member = 1L << holds.rings().families().member(0);
      int calls = 1;
      while (!holds.rings().handOverChildren(family, member, 1, parent, 0, parent.length, 500)) {
        holds.step("hold", 0, 30_000 + calls++);
        holds.advance(1);
      }
      assertThat(calls).isGreaterThan(10);
      assertThat(family.wide).isEqualTo(beside.isEmpty() ? 0 : member);
      assertThat(holds.rings().reader().count())
          .isEqualTo(beside.isEmpty() ? 20_000 : 50_000 + calls - 1);
      List<Binding> children = new ArrayList<>();
      holds.engine.forEachContaining(
          0, new Binding(1, parent), each -> children.add(each.binding()));
      assertThat(children).hasSize(10_000 + calls - 1).doesNotHaveDuplicates();
    }
  }

  /** As when a rule lags, or an instance is taken back. */
  @Test
  void anOldRowBehindManyNewerOnesIsFoundWhenItIsDue() {
    try (HoldRings holds = new HoldRings(SETTLED, true)) {
      long startNs = holds.nowNs;
      holds.nowNs += 10 * SECOND;
      for (int hold = 1; hold < 1000; hold++) {
        holds.step("hold", 0, hold);
      }
      holds.nowNs = startNs;
      holds.step("hold", 0, 0);
      long deadlineNs = holds.nowNs + 30 * SECOND;

      assertThat(holds.rings().reader().hasDue(0, startNs, deadlineNs - 1)).isFalse();
      assertThat(holds.rings().handOverDue(0, startNs, deadlineNs, _ -> true, 10)).isTrue();
      assertThat(holds.rings().reader().count()).isEqualTo(999);
    }
  }

  @Test
  void anInterruptedRuleGetsNoRowsThoughMemoryIsFull() {
    MemoryBudget budget = new MemoryBudget(MIB);
    try (HoldRings holds = new HoldRings(SETTLED.replace("30s", "30s fail \"late\""), true)) {
      holds.engine.limitMemory(budget, new HeapTileFiles().newFolder());
      for (int hold = 0; hold < 2000; hold++) {
        holds.nowNs += SECOND / 100;
        holds.step("hold", 0, hold);
      }
      holds.rings().handOverDue(0, 0, holds.nowNs + 20 * SECOND, _ -> true, 2000);
      holds.engine.startTurn(1, _ -> true);
      budget.add(MIB, MIB);
      holds.advance(20 * SECOND);
      assertThat(holds.engine.isInterrupted(0)).isTrue();
      assertThat(holds.rings().reader().count()).isEqualTo(1000);

      holds.engine.startTurn(Integer.MAX_VALUE, _ -> false);
      holds.engine.resume(0);
      holds.advance(1);
      assertThat(holds.rings().engineHasRows(0)).isFalse();
      assertThat(holds.engine.rows()).isEqualTo(1000);
    }
  }

  @Test
  void rowsThatAreInUseStayUntilMemoryIsTight() {
    MemoryBudget budget = new MemoryBudget(MIB);
    try (HoldRings holds = new HoldRings(OTHERS, true)) {
      holds.engine.limitMemory(budget, new HeapTileFiles().newFolder());
      holds.advance(1);
      holds.step("hold", 0, 0);
      budget.add(MIB, MIB);
      holds.advance(SECOND);
      holds.advance(1);
      assertThat(holds.engine.tileBytes()).isZero();

      budget.add(100 * MIB, 100 * MIB);
      holds.advance(1);
      holds.advance(1);
      assertThat(holds.rings().rings).allMatch(ring -> ring.rows == 0);
      assertThat(holds.engine.rows()).isEqualTo(2);
    }
  }

  @Test
  void idleRowsThatDoNotFitGoToDiskAndNoneIsLost() {
    String endless =
        SETTLED.replace("30s", "300d") + OTHERS.substring(OTHERS.indexOf("rule total"));
    Consumer<HoldRings> play =
        holds -> {
          for (int hold = 0; hold < 600_000; hold++) {
            holds.step("hold", hold % 5000, hold);
            if (hold % 2000 == 0) {
              holds.advance(SECOND / 10);
            }
          }
          holds.advance(1);
        };
    MemoryBudget budget = new MemoryBudget(8 * MIB);
    try (HoldRings limited = new HoldRings(endless, true);
        HoldRings unlimited = new HoldRings(endless, true)) {
      limited.engine.limitMemory(budget, new HeapTileFiles().newFolder());
      play.accept(limited);
      play.accept(unlimited);
      limited.assertSameAs(unlimited);
      assertThat(usedBytes(unlimited)).isGreaterThan(20 * MIB);
      assertThat(budget.residentBytes()).isLessThan(9 * MIB);
      assertThat(limited.rings().rings.stream().mapToLong(ring -> ring.rows).sum())
          .isGreaterThan(50_000);
      assertThat(limited.rings().cold.holdsAny(0)).isTrue();
      assertThat(limited.rings().cold.holdsAny(1)).as("the busy totals have left").isFalse();
    }
  }

  /**
   * The other rule has the same rows, with a timer that ends as soon or much later, or it has other
   * rows and is ahead from the start.
   */
  @ParameterizedTest
  @ValueSource(strings = {"hold 20s", "hold 7d", "account 20s"})
  void theRowsOfARuleThatTrailsByMoreThanItsTimerWaitOnDisk(String other) {
    String rules =
        SETTLED
            + "rule other per %s { state start { on hold -> open } state open { after %s -> done }}"
                .formatted((Object[]) other.split(" "));
    HeapTileFiles files = new HeapTileFiles();
    MemoryBudget budget = new MemoryBudget(4 * MIB);
    try (HoldRings limited = new HoldRings(rules, true);
        HoldRings unlimited = new HoldRings(rules, true)) {
      limited.engine.limitMemory(budget, files.newFolder());
      List<HoldRings> both = List.of(limited, unlimited);
      for (HoldRings holds : both) {
        holds.advance(1);
        holds.setWaiting(0, true);
        long leadNs = other.startsWith("account") ? 45 * SECOND : 0;
        holds.advance(leadNs);
        holds.nowNs -= leadNs;
        holdForSeconds(holds, 0, 40);
        for (int pass = 0; pass < 200; pass++) {
          holds.advance(SECOND / 4);
        }
      }
      assertThat(usedBytes(unlimited)).isGreaterThan(15 * MIB);
      assertThat(limited.rings().rings.stream().mapToLong(ring -> ring.rows).sum())
          .isLessThan(50_000);
      long bytesWritten = files.bytesWritten;
      for (int pass = 0; pass < 200; pass++) {
        both.forEach(holds -> holds.advance(SECOND / 4));
      }
      assertThat(files.bytesWritten - bytesWritten).isLessThan(limited.engine.tileBytes());

      for (HoldRings holds : both) {
        holds.setWaiting(0, false);
        for (long hold = 0; hold < 400_000; hold += 1000) {
          holds.step("capture", hold % 100, hold);
        }
      }
      limited.assertSameAs(unlimited);
      both.forEach(holds -> holds.advance(1));
      limited.assertSameAs(unlimited);
    }
  }

  /** The balancer would otherwise cut a range for them. */
  @Test
  void rowsThatOnlyWaitAreNotCountedAsHeldThoughMemoryHasRoomForThem() {
    String rules = SETTLED.replace("30s", "180s") + OTHERS.replace("100s", "7d");
    try (HoldRings holds = new HoldRings(rules, true)) {
      holds.engine.limitMemory(new MemoryBudget(1L << 30), new HeapTileFiles().newFolder());
      holdForSeconds(holds, 0, 60);

      assertThat(holds.engine.tileBytes()).isZero();
      assertThat(holds.engine.heldRows()).isBetween(10_000L, 100_000L);
    }
  }

  @Test
  void aCheckpointDoesNotGrowWithIdleRowsThoughMemoryHasRoomForThem() {
    try (HoldRings holds = new HoldRings(SETTLED.replace("30s", "7d"), true)) {
      holds.engine.limitMemory(new MemoryBudget(1L << 30), new HeapTileFiles().newFolder());
      holdForSeconds(holds, 0, 60);
      long early = checkpointBytes(holds);
      holdForSeconds(holds, 60, 200);

      assertThat(holds.engine.rows()).isEqualTo(2_000_000);
      assertThat(checkpointBytes(holds)).isLessThan(early * 5 / 4);
    }
  }

  private static void holdForSeconds(HoldRings holds, int from, int to) {
    for (long hold = from * 10_000L; hold < to * 10_000L; hold++) {
      holds.step("hold", hold % 100, hold);
      if (hold % 2500 == 0) {
        holds.advance(SECOND / 4);
      }
    }
  }

  private static long checkpointBytes(HoldRings holds) {
    long bytes = 0;
    try (Snapshot snapshot = holds.engine.snapshot(PositionRange.ALL, TileCarriage.NAMES)) {
      for (byte[] chunk; (chunk = snapshot.nextChunk()) != null; ) {
        bytes += chunk.length;
      }
    }
    return bytes;
  }

  /** A page of totals that nobody wants is the cheapest of all, and makes no tile by itself. */
  @Test
  void totalsThatAreSeldomUsedStayWhileHoldsThatOnlyWaitGo() {
    String rules = SETTLED.replace("30s", "180s") + OTHERS.substring(OTHERS.indexOf("rule total"));
    MemoryBudget budget = new MemoryBudget(12 * MIB);
    SplittableRandom random = new SplittableRandom(1);
    try (HoldRings holds = new HoldRings(rules, true)) {
      holds.engine.limitMemory(budget, new HeapTileFiles().newFolder());
      holds.advance(1);
      for (int hold = 0; hold < 400_000; hold++) {
        int account = hold < 40_000 ? hold : hold % 50 == 0 ? random.nextInt(300, 40_000) : 300;
        holds.step("hold", account, hold);
        if (hold % 1000 == 0) {
          holds.advance(SECOND / 8);
        }
      }
      assertThat(holds.rings().cold.holdsAny(0)).isTrue();
      assertThat(holds.rings().cold.kindsOf(1).stream().mapToLong(kind -> kind.rows).sum())
          .as("totals in tiles")
          .isLessThan(1000);
    }
  }
}
