package io.slicewatch.engine.memory;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Numbered pages whose contents can move: to another block, or out to {@link PageFiles} and back.
 *
 * <p>This is virtual memory in small. Indexes, lists and timers name rows by page, so all of them
 * reach a cold row without knowing that it is cold: asking for its address brings the page back.
 * Pages leave or move only when the owner says so, and addresses stay good until then.
 *
 * <p>A page is one block, unless a single row needs more. Each has a count of 8 bits and a label of
 * 16 for its owner, kept in the spare bits of its address so that one load serves all three.
 */
public final class Pages implements AutoCloseable {
  /** Page numbers fit 22 bits, which is 16 GiB of rows. Page 0 is never used. */
  public static final int MAX_PAGES = 1 << 22;

  private static final int NO_BLOCK = -1;
  private static final int JUST_FREED_PAGES = 16;
  private static final int LARGE_HEAP_BYTES = 128;
  private static final long COUNT = 0xFF;
  private static final long TOUCHED = 0x100;
  private static final int LABEL_SHIFT = 48;
  private static final long ADDRESS = (1L << LABEL_SHIFT) - Slabs.BLOCK_BYTES;

  private final Slabs slabs;
  private final BitSet used = new BitSet();
  private final BitSet resident = new BitSet();
  private final Map<Integer, LargePage> large = new HashMap<>();

  /** A step may still read a row whose page it has just freed, as it can in a block. */
  private final Deque<LargePage> justFreed = new ArrayDeque<>();

  private final Map<Integer, Integer> coldLargeBytes = new HashMap<>();

  /** For each page: its address, or 0 if it is cold, plus its label, flags and count. */
  private long[] table = new long[8];

  /** For each page in memory: its block, unless it is large. For each on disk: its first slot. */
  private int[] blocks = new int[8];

  private int lowestFree = 1;
  private int residentPages;
  private long largeBytes;
  private long coldBytes;
  private @Nullable PageFiles files;
  private MemorySegment window = MemorySegment.NULL;

  public Pages(Slabs slabs) {
    this.slabs = slabs;
  }

  /** Returns a new page of at least this size, with a count of 0. */
  public int allocate(int bytes) {
    int page = used.nextClearBit(lowestFree);
    if (page >= MAX_PAGES) {
      throw new TableFullException("one engine cannot hold more than 16 GiB of rows");
    }
    if (page >= table.length) {
      table = Arrays.copyOf(table, page + page / 2);
      blocks = Arrays.copyOf(blocks, table.length);
    }
    used.set(page);
    lowestFree = page + 1;
    table[page] = TOUCHED;
    place(page, bytes);
    return page;
  }

  public void free(int page) {
    if (isCold(page)) {
      leaveDisk(page, blocks[page], bytes(page));
    } else {
      displace(page);
    }
    table[page] = 0;
    used.clear(page);
    lowestFree = Math.min(lowestFree, page);
  }

  /** Returns where a page is, bringing it back first if it is cold. */
  public long address(int page) {
    long entry = table[page];
    return (entry & TOUCHED) != 0 ? entry & ADDRESS : touch(page);
  }

  /** Returns where a page is if it is in memory, and otherwise 0. */
  public long addressIfNear(int page) {
    return table[page] & ADDRESS;
  }

  /** Returns where a page can be read until the next call of this. A cold page stays cold. */
  public long peek(int page) {
    if (!isCold(page)) {
      return addressIfNear(page);
    }
    int bytes = bytes(page);
    if (window.byteSize() < bytes) {
      window = Arena.ofAuto().allocate(bytes);
    }
    Memory.write(window.address(), requireNonNull(files).get(blocks[page], bytes), 0, bytes);
    return window.address();
  }

  /** Returns a new page with the same contents. */
  public int copy(int page) {
    int bytes = bytes(page);
    int copy = allocate(bytes);
    Memory.copy(peek(page), address(copy), bytes);
    return copy;
  }

  public int count(int page) {
    return (int) (table[page] & COUNT);
  }

  /** Changes a page's count, and returns the new one. */
  public int addToCount(int page, int change) {
    table[page] += change;
    return count(page);
  }

  public int label(int page) {
    return (int) (table[page] >>> LABEL_SHIFT);
  }

  public void setLabel(int page, int label) {
    table[page] = (table[page] & ((1L << LABEL_SHIFT) - 1)) | (long) label << LABEL_SHIFT;
  }

  /**
   * Tells whether a page is in memory, and its address was not asked since {@link #takeUntouched}.
   */
  public boolean isUntouched(int page) {
    return resident.get(page) && (table[page] & TOUCHED) == 0;
  }

  /** Lists the pages that are untouched, and then counts all as such. */
  public void takeUntouched(BitSet into) {
    into.clear();
    for (int page = resident.nextSetBit(0); page >= 0; page = resident.nextSetBit(page + 1)) {
      if (isUntouched(page)) {
        into.set(page);
      }
      table[page] &= ~TOUCHED;
    }
  }

  /** Returns the first page in use from this number on, or a negative number. */
  public int nextInUse(int page) {
    return used.nextSetBit(page);
  }

  /** Returns a copy of the numbers that are in use. */
  public BitSet inUse() {
    return (BitSet) used.clone();
  }

  /** Returns the next page in memory after this number, going round. There must be one. */
  public int nextResident(int page) {
    int next = resident.nextSetBit(page + 1);
    return next >= 0 ? next : resident.nextSetBit(0);
  }

  public int residentPages() {
    return residentPages;
  }

  /** See {@link Slabs#settle}. */
  public void settle(int page) {
    if (!isCold(page) && blocks[page] != NO_BLOCK) {
      blocks[page] = slabs.settle(blocks[page]);
      table[page] = slabs.address(blocks[page]) | (table[page] & ~ADDRESS);
    }
  }

  /** Says where {@link #spill} puts pages. */
  public void spillTo(TileFolder folder) {
    files = new PageFiles(folder);
  }

  public boolean isCold(int page) {
    return addressIfNear(page) == 0;
  }

  /** Moves a page that is in memory to disk, and tells whether there was room. */
  public boolean spill(int page) {
    int bytes = bytes(page);
    int slot = requireNonNull(files).put(peek(page), bytes);
    if (slot == PageFiles.NO_ROOM) {
      return false;
    }
    displace(page);
    blocks[page] = slot;
    table[page] &= ~(ADDRESS | TOUCHED);
    coldBytes += bytes;
    if (bytes > Slabs.BLOCK_BYTES) {
      coldLargeBytes.put(page, bytes);
    }
    return true;
  }

  /** Returns the size of the pages that are in memory but not in slabs, and of the page table. */
  public long otherBytes() {
    return largeBytes + (long) table.length * (Long.BYTES + Integer.BYTES);
  }

  /** Returns about what the bookkeeping takes on the heap, for pages on disk too. */
  public long heapBytes() {
    return (long) table.length * (Long.BYTES + Integer.BYTES)
        + (long) (large.size() + coldLargeBytes.size()) * LARGE_HEAP_BYTES
        + (files == null ? 0 : files.heapBytes());
  }

  public long coldBytes() {
    return coldBytes;
  }

  @Override
  public void close() {
    large.values().forEach(LargePage::free);
    large.clear();
    justFreed.forEach(LargePage::free);
    if (files != null) {
      files.close();
    }
  }

  private int bytes(int page) {
    if (isCold(page)) {
      return coldLargeBytes.getOrDefault(page, Slabs.BLOCK_BYTES);
    }
    return blocks[page] == NO_BLOCK ? requireNonNull(large.get(page)).bytes : Slabs.BLOCK_BYTES;
  }

  private long touch(int page) {
    if (isCold(page)) {
      int bytes = bytes(page);
      int slot = blocks[page];
      byte[] read = requireNonNull(files).get(slot, bytes);
      place(page, bytes);
      Memory.write(addressIfNear(page), read, 0, bytes);
      leaveDisk(page, slot, bytes);
    }
    table[page] |= TOUCHED;
    return addressIfNear(page);
  }

  private void leaveDisk(int page, int slot, int bytes) {
    requireNonNull(files).free(slot, bytes);
    coldLargeBytes.remove(page);
    coldBytes -= bytes;
  }

  private void place(int page, int bytes) {
    resident.set(page);
    residentPages++;
    if (bytes <= Slabs.BLOCK_BYTES) {
      blocks[page] = slabs.allocate();
      table[page] |= slabs.address(blocks[page]);
    } else {
      LargePage memory = new LargePage(bytes);
      blocks[page] = NO_BLOCK;
      table[page] |= memory.address;
      large.put(page, memory);
      largeBytes += memory.heldBytes();
    }
  }

  private void displace(int page) {
    resident.clear(page);
    residentPages--;
    if (blocks[page] == NO_BLOCK) {
      justFreed.add(requireNonNull(large.remove(page)));
      largeBytes -= justFreed.getLast().heldBytes();
      if (justFreed.size() > JUST_FREED_PAGES) {
        justFreed.removeFirst().free();
      }
    } else {
      slabs.free(blocks[page]);
    }
  }
}
