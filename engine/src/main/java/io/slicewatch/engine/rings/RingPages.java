package io.slicewatch.engine.rings;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.memory.Slabs;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The pages of all rings, by number. A row is named by a <em>ref</em>: its page's number in 20
 * bits, which is never 0, and its own in 12.
 *
 * <p>A ring's first pages are single blocks, so that thousands of rules take little room. The rest
 * are runs of blocks, so that the records of a shard's pages stay in the cache.
 */
final class RingPages {
  private static final int ROW_BITS = 12;
  private static final int MOST_PAGES = 1 << (Integer.SIZE - ROW_BITS);
  private static final int SMALL_PAGES = 16;
  private static final int LEAST_ROWS_IN_SMALL_PAGE = 8;

  /** Advances whenever someone wants to know later which pages have had rows added since. */
  long clock;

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
      throw new IllegalStateException("one engine cannot hold more than 64 GiB of rows in rings");
    } else if (id >= byId.length) {
      byId = Arrays.copyOf(byId, id + id / 2);
    }
    boolean isSmall =
        ring.pages < SMALL_PAGES && ring.rowBytes * LEAST_ROWS_IN_SMALL_PAGE <= Slabs.BLOCK_BYTES;
    RingPage page =
        new RingPage(ring, id, serials++, isSmall ? Slabs.BLOCK_BYTES : Slabs.RUN_BYTES);
    used.set(id);
    byId[id] = page;
    count++;
    ring.link(page, next);
    int block = isSmall ? slabs.allocate() : slabs.allocateRun();
    page.start(block, slabs.address(block));
    return page;
  }

  /** Notes the error grades of the words that a page has been given. */
  void noteGrades(RingPage page, long[] words) {
    for (int added = page.addGrades(words); added != 0; added &= added - 1) {
      pagesByGrade[Integer.numberOfTrailingZeros(added)]++;
    }
  }

  int worstGrade() {
    int grade = pagesByGrade.length - 1;
    while (grade > 0 && pagesByGrade[grade] == 0) {
      grade--;
    }
    return grade;
  }

  /** Takes a page out of its ring. The index must name none of its rows. */
  void drop(RingPage page) {
    page.ring.rows -= page.rows;
    page.ring.unlink(page);
    page.isDropped = true;
    for (int grades = page.grades; grades != 0; grades &= grades - 1) {
      pagesByGrade[Integer.numberOfTrailingZeros(grades)]--;
    }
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
      for (int block = 0; block < page.bytes / Slabs.BLOCK_BYTES; block++) {
        slabs.free(page.block + block);
      }
    }
  }

  /** See {@link Slabs#settle}. */
  void settle(RingPage page) {
    page.block =
        page.bytes == Slabs.BLOCK_BYTES ? slabs.settle(page.block) : slabs.settleRun(page.block);
    page.base = slabs.address(page.block);
  }

  long heapBytes() {
    return (long) count * RingPage.HEAP_BYTES + (long) byId.length * Integer.BYTES;
  }
}
