package io.slicewatch.engine.rings;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.memory.Slabs;
import io.slicewatch.engine.memory.TableFullException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pages of all rings, by number. A row is named by a <em>ref</em>: its page's number in 18
 * bits, which is never 0, and its own in 14.
 *
 * <p>A new page is up to an eighth of its ring. So thousands of small rings take little room, and a
 * large one has so few pages that their records stay in the cache.
 */
final class RingPages {
  private static final int ROW_BITS = 14;
  private static final int MOST_PAGES = 1 << (Integer.SIZE - ROW_BITS);
  private static final int RING_SHARE = 8;
  private static final int LEAST_ROWS = 8;

  /** Advances whenever someone wants to know later which pages have had rows added since. */
  long clock;

  /** The latest cut of any rule that is running. */
  long nowNs;

  /** For each open {@link RingAgeScan}, the pages that it has yet to read. */
  final List<BitSet> unreadByScan = new ArrayList<>();

  private final Slabs slabs;
  private final BitSet used = new BitSet();
  private final int[] pagesByGrade = new int[1 << ErrorGrade.BITS];
  private @Nullable RingPage[] byId = new RingPage[16];
  private int count;
  private long serials;

  RingPages(Slabs slabs) {
    this.slabs = slabs;
  }

  static int ref(RingPage page, int number) {
    return page.id << ROW_BITS | number;
  }

  static int numberOf(int ref) {
    return ref & ((1 << ROW_BITS) - 1);
  }

  RingPage of(int ref) {
    return requireNonNull(byId[ref >>> ROW_BITS]);
  }

  /** Returns the page after one in order of number, going round, or null if there is none. */
  @Nullable RingPage after(int id) {
    int next = used.nextSetBit(id + 1);
    return count == 0 ? null : byId[next >= 0 ? next : used.nextSetBit(0)];
  }

  @Nullable RingPage byId(int id) {
    return byId[id];
  }

  /** Returns a copy of the numbers that are in use. */
  BitSet inUse() {
    return (BitSet) used.clone();
  }

  int count() {
    return count;
  }

  /** How many pages there have ever been. */
  long serials() {
    return serials;
  }

  /** Gives a ring a page before another, or with none at its end. */
  RingPage add(RowRing ring, @Nullable RingPage next) {
    int id = used.nextClearBit(1);
    if (id >= MOST_PAGES) {
      throw new TableFullException("one engine's rings cannot have more pages than " + MOST_PAGES);
    } else if (id >= byId.length) {
      byId = Arrays.copyOf(byId, id + id / 2);
    }
    long wanted = Math.max(ring.bytes / RING_SHARE, 2L * LEAST_ROWS * ring.rowBytes);
    int bytes = Math.clamp(Long.highestOneBit(wanted), Slabs.BLOCK_BYTES, Slabs.MOST_RUN_BYTES);
    RingPage page = new RingPage(ring, id, nowNs, bytes);
    serials++;
    used.set(id);
    byId[id] = page;
    count++;
    ring.link(page, next);
    int block = slabs.allocateRun(bytes);
    page.start(block, slabs.address(block));
    return page;
  }

  /**
   * Call this whenever a page gets rows. They may have come from one that a scan has yet to read.
   */
  void gainedRows(RingPage page) {
    for (int scan = 0; scan < unreadByScan.size(); scan++) {
      unreadByScan.get(scan).set(page.id);
    }
  }

  /** Whether the pages' numbers are running out. */
  boolean isCrowded() {
    return count > MOST_PAGES / 4 * 3;
  }

  /** Writes the words of one of a page's rows. */
  void write(RingPage page, long row, long[] words) {
    addGrades(page, page.ring.write(row, words));
  }

  /** Notes error grades of a page's stamps, given a bit for each. */
  void addGrades(RingPage page, int grades) {
    int added = grades & ~page.grades;
    if (added != 0 && page.ring.timedStamps.length > 0) {
      page.grades |= added;
      countGrades(added, 1);
    }
  }

  private void countGrades(int grades, int change) {
    for (int rest = grades; rest != 0; rest &= rest - 1) {
      pagesByGrade[Integer.numberOfTrailingZeros(rest)] += change;
    }
  }

  int worstGrade() {
    int grade = pagesByGrade.length - 1;
    while (grade > 0 && pagesByGrade[grade] == 0) {
      grade--;
    }
    return grade;
  }

  /** Takes a page out of its ring. The index and the ring's sums must have none of its rows. */
  void drop(RingPage page) {
    page.ring.rows -= page.rows;
    page.ring.usesOfDroppedPages += page.uses;
    page.ring.unlink(page);
    page.isDropped = true;
    countGrades(page.grades, -1);
    used.clear(page.id);
    byId[page.id] = null;
    count--;
    freeIfUnused(page);
  }

  void release(RingPage.Claim claim) {
    claim.page.release(claim);
    freeIfUnused(claim.page);
  }

  private void freeIfUnused(RingPage page) {
    if (page.isDropped && !page.isClaimed()) {
      slabs.freeRun(page.block, page.bytes);
    }
  }

  /** Does what {@link Slabs#settle} does, and tells whether the page has moved. */
  boolean settle(RingPage page) {
    int before = page.block;
    page.block = slabs.settleRun(before, page.bytes);
    page.base = slabs.address(page.block);
    return page.block != before;
  }

  long heapBytes() {
    return (long) count * RingPage.HEAP_BYTES + (long) byId.length * Integer.BYTES;
  }
}
