package io.slicewatch.engine.rows;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Where one kind of row goes: an open page, and the holes that new rows may fill instead.
 *
 * <p>Filling holes keeps pages full with no moving of rows, and writes where the cache is warm. But
 * it puts a page's deadlines out of order, and a hole fits only one size. So a shelf does it only
 * while its rows are of one size and nearly all end before their deadlines, as open holds do.
 *
 * <p>When the rows grow fewer there are more holes than it lists, in every page. If memory is
 * short, a page with an unlisted hole <em>drains</em>: it gets no new rows unless the other pages
 * are full. So the shelf comes back to as few pages as its rows need.
 */
final class Shelf {
  private static final int MAX_HOLES = 2048;
  private static final int FETCHED_HOLES = 32;
  private static final int MAX_CREDIT = 1024;

  /** A timer, or a change of size, cancels the credit of this many ended rows. */
  private static final int PENALTY = 32;

  @Nullable RowPage open;

  /** The latest deadline of any row so far. */
  long latestDeadlineNs = Long.MIN_VALUE;

  /** The pages that have holes for which the list had no room. */
  private final BitSet unlisted = new BitSet(0);

  private int[] holes = {};
  private int holeCount;
  private int rowBytes;
  private int credit;

  /** The holes from this one on were made or fetched during that block of events. */
  private int firstWarm;

  private int warmBlock;

  /** Returns the ref of a hole for a new row, or NONE. */
  int takeHole(int size, RowStore store) {
    if (size != rowBytes) {
      penalize(1);
      if (credit > 0) {
        return RowStore.NONE;
      }
      rowBytes = size;
      holeCount = 0;
    }
    if (holeCount == 0 && !(store.isShort && listHoles(store))) {
      return RowStore.NONE;
    }
    if (holeCount <= firstWarm || warmBlock != store.blocks) {
      fetchHoles(store);
    }
    return holes[--holeCount];
  }

  /** Fills the empty list from a page that was draining, and tells whether there was one. */
  private boolean listHoles(RowStore store) {
    while (holeCount == 0 && credit > 0 && !unlisted.isEmpty()) {
      RowPage page = store.page(unlisted.length() - 1);
      unlisted.clear(page.id);
      long base = store.pages.addressIfNear(page.id);
      for (int offset = 0, size; base != 0 && offset < page.usedBytes; offset += size) {
        size = page.table.layout.size(base + offset);
        if (size == rowBytes && RowLayout.isEnded(base + offset)) {
          list(RowStore.ref(page.id, offset));
        }
      }
    }
    return holeCount > 0;
  }

  /** Traffic comes in bursts, so many holes are filled long after they were made. */
  private void fetchHoles(RowStore store) {
    warmBlock = store.blocks;
    firstWarm = Math.max(0, holeCount - FETCHED_HOLES);
    store.prefetch.fetchPlaces(holes, firstWarm, holeCount, rowBytes);
  }

  /** Notes that a row has ended, and tells whether to {@link #offerHole} its place. */
  boolean wantsHole() {
    credit = Math.min(MAX_CREDIT, credit + 1);
    return credit > 0;
  }

  void offerHole(int ref, int size, boolean isMemoryShort) {
    int page = RowStore.pageOf(ref);
    if (holeCount == MAX_HOLES) {
      unlisted.set(page);
    } else if (size == rowBytes && !(isMemoryShort && unlisted.get(page))) {
      list(ref);
    }
  }

  private void list(int ref) {
    if (holeCount == holes.length) {
      holes = Arrays.copyOf(holes, Math.max(4, 2 * holeCount));
    }
    holes[holeCount++] = ref;
  }

  void penalize(int times) {
    credit = Math.max(-MAX_CREDIT, credit - times * PENALTY);
  }

  /** Call when a page is freed. */
  void forget(RowPage page) {
    int kept = 0;
    for (int i = 0; i < holeCount; i++) {
      if (RowStore.pageOf(holes[i]) != page.id) {
        holes[kept++] = holes[i];
      }
    }
    holeCount = kept;
    unlisted.clear(page.id);
    if (page.equals(open)) {
      open = null;
    }
  }
}
