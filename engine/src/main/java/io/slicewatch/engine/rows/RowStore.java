package io.slicewatch.engine.rows;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.memory.Pages;
import io.slicewatch.engine.memory.Slabs;
import io.slicewatch.engine.rings.RingStore;
import io.slicewatch.engine.sieve.Sieve;
import io.slicewatch.rules.program.Frame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory that all of an engine's tables share.
 *
 * <p>A row is named by a <em>ref</em>: its page in 22 bits and its offset, in units of 4 bytes, in
 * 10. No row has the ref 0. A ref is good until the row is rewritten or evacuated.
 */
final class RowStore implements AutoCloseable {
  static final int NONE = 0;

  static final int MAX_TAGS = Pages.MAX_PAGES;

  private static final int OFFSET_BITS = 10;
  private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;

  final Slabs slabs = new Slabs();
  final Pages pages = new Pages(slabs);
  final Prefetch prefetch = new Prefetch(pages);
  final ColdPositions coldPositions = new ColdPositions(pages);

  /** The instances that the sieve steps, if there is a sieve. They share the slabs. */
  @Nullable RingStore rings;

  @Nullable Sieve sieve;

  /** Open snapshots, which must copy a page before its rows change. */
  final ArrayList<SnapshotWriter> snapshots = new ArrayList<>();

  /** For each open {@link AgeScan}, the pages that it has yet to read. */
  final List<BitSet> unreadByScan = new ArrayList<>();

  /** Groups that have ended, and whose rows are still to be removed. */
  final List<Group> endedGroups = new ArrayList<>();

  /** Rows in pages, by whether they have ended. */
  long liveRows;

  long holes;

  /** How many blocks of events there have been. Little stays in the cache from one to the next. */
  int blocks;

  /** Look-ups that read a frozen index entry from disk, since the budget was last told. */
  int thaws;

  /** A page that was back in memory when one of its rows' entries was thawed, or 0. */
  int wokenPage;

  /** Whether the engines that share the budget have more state than fits. */
  boolean isShort;

  /** What families and groups take on the heap. */
  long partialBytes;

  /** What reasoning about gaps takes, which counts against the same budget. */
  LongSupplier doubtBytes = () -> 0;

  /** See {@link io.slicewatch.engine.memory.MemoryBudget#addUnsaved}. */
  LongSupplier unsavedBytes = () -> 0;

  private @Nullable RowPage[] byId = new RowPage[8];
  private int pageObjects;
  private @Nullable Frame scratchFrame;

  static int ref(int page, int offset) {
    return page << OFFSET_BITS | offset >>> 2;
  }

  static int pageOf(int ref) {
    return ref >>> OFFSET_BITS;
  }

  static int offsetOf(int ref) {
    return (ref & OFFSET_MASK) << 2;
  }

  /** Returns a value that no row has as its ref, because no row starts in a page's last word. */
  static int tag(int number) {
    return number << OFFSET_BITS | OFFSET_MASK;
  }

  static boolean isTag(int value) {
    return (value & OFFSET_MASK) == OFFSET_MASK;
  }

  /** Returns 1 for a row's ref and 0 for NONE or a tag, without a branch. */
  static int oneIfRow(int value) {
    return ((value | -value) & ((value & OFFSET_MASK) - OFFSET_MASK)) >>> 31;
  }

  static int untag(int value) {
    return value >>> OFFSET_BITS;
  }

  /** Returns a frame for a brief use, which may come in the middle of any step. */
  Frame scratchFrame() {
    scratchFrame = scratchFrame != null ? scratchFrame : new Frame();
    return scratchFrame;
  }

  long address(int ref) {
    return pages.address(pageOf(ref)) + offsetOf(ref);
  }

  /** Call before changing anything in a stored row but its links to other rows. */
  void beforeChange(int page) {
    if (!snapshots.isEmpty()) {
      preserve(page);
    }
  }

  /** Call whenever a page gets a row. It may have come from one that a scan has yet to read. */
  void gainedRow(int page) {
    for (int scan = 0; scan < unreadByScan.size(); scan++) {
      unreadByScan.get(scan).set(page);
    }
  }

  private void preserve(int page) {
    for (int i = 0; i < snapshots.size(); i++) {
      snapshots.get(i).preserve(page);
    }
  }

  RowPage page(int id) {
    return requireNonNull(byId[id]);
  }

  /** Returns the page with this number if it has live rows. A snapshot's copy has none. */
  @Nullable RowPage pageIfLive(int id) {
    return pages.count(id) > 0 ? byId[id] : null;
  }

  /** Returns when one of a live page's rows was opened. It reads no cold page. */
  long openedNs(RowPage page) {
    long base = pages.addressIfNear(page.id);
    return base == 0 ? page.openedNs : RowLayout.openedNs(page.liveRow(base, 0));
  }

  /**
   * Sends a page to disk, and tells whether there was room. Its rows' index entries follow, in a
   * batch of at least this many.
   */
  boolean spill(int id, int minBatch) {
    RowPage page = pageIfLive(id);
    if (page == null) {
      return pages.spill(id);
    }
    page.openedNs = openedNs(page);
    page.noteAges(pages.peek(id));
    coldPositions.note(page);
    boolean hadRoom = pages.spill(id);
    if (hadRoom) {
      page.table.freezer.afterSpill(pages.count(id), minBatch);
    }
    return hadRoom;
  }

  /** Call between steps, if there is a {@link #wokenPage}. */
  void thawWokenPage() {
    RowPage page = pageIfLive(wokenPage);
    if (page != null && !pages.isCold(wokenPage)) {
      page.table.freezer.thawPage(page);
    }
    wokenPage = 0;
  }

  RowPage newPage(Table table, int shelf, int rowBytes) {
    int id = pages.allocate(rowBytes + RowPage.SLACK_BYTES);
    if (id >= byId.length) {
      byId = Arrays.copyOf(byId, id + id / 2);
    }
    RowPage page = byId[id];
    if (page == null) {
      page = new RowPage(id, table);
      byId[id] = page;
      pageObjects++;
    }
    page.reset(table, shelf);
    prefetch.fetchBlock(pages.address(id));
    return page;
  }

  /** Lets go of the objects of pages that are not in use, which are otherwise kept for reuse. */
  void dropSparePages() {
    for (int id = 1; id < byId.length; id++) {
      if (byId[id] != null && pages.nextInUse(id) != id) {
        byId[id] = null;
        pageObjects--;
      }
    }
  }

  /** Returns the memory that is not in slabs. */
  long otherBytes() {
    return pages.otherBytes()
        + (long) pageObjects * RowPage.HEAP_BYTES
        + partialBytes
        + ringsHeapBytes()
        + (rings == null ? 0 : rings.offHeapBytes())
        + doubtBytes.getAsLong();
  }

  /** Returns the part of that which is on the heap, and cannot go to disk. */
  long heapBytes() {
    return pages.heapBytes()
        + (long) pageObjects * RowPage.HEAP_BYTES
        + partialBytes
        + ringsHeapBytes();
  }

  private long ringsHeapBytes() {
    return rings == null ? 0 : rings.heapBytes();
  }

  @Override
  public void close() {
    if (rings != null) {
      rings.close();
    }
    // They would read memory that is gone.
    rings = null;
    sieve = null;
    slabs.close();
    pages.close();
  }
}
