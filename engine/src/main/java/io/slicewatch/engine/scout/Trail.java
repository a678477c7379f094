package io.slicewatch.engine.scout;

import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.engine.memory.Slabs;
import java.util.Arrays;

/**
 * Copies of events off the heap, in the order in which they were added. A record starts with a
 * <em>cell</em> for each list that it is on, so following a list costs one cache miss an event.
 *
 * <pre>
 * cell   the list's cell before (4), and how many more cells the record has (1)
 * body   time (8), sequence number (8), error grade and source (4), type and length (4), fields
 * </pre>
 *
 * A cell is named by its place in all that was ever added. Blocks are freed oldest first.
 */
final class Trail implements AutoCloseable {
  /** The end of a list. */
  static final int NONE = 0;

  private static final int MAX_CELLS = Byte.MAX_VALUE;
  private static final int CELL_BYTES = 5;
  private static final int SEQUENCE = 8;
  private static final int SOURCE = 16;
  private static final int TYPE_AND_LENGTH = 20;
  private static final int FIELDS = 24;
  private static final int GRADE_SHIFT = Integer.SIZE - ErrorGrade.BITS;
  private static final int BLOCK_BITS = Integer.numberOfTrailingZeros(Slabs.BLOCK_BYTES);
  private static final int IN_BLOCK = Slabs.BLOCK_BYTES - 1;

  /** Leaves room in an {@code int} for the records of any one window. */
  private static final int WORN_OUT = 3 << 29;

  private final Slabs slabs = new Slabs();

  /** These four are rings, indexed by the low bits of a block's place. */
  private int[] blocks = new int[16];

  private long[] addresses = new long[16];
  private long[] latestNs = new long[16];
  private int[] ends = new int[16];
  private int firstBlock = 1;
  private int nextBlock = 1;
  private int end = Slabs.BLOCK_BYTES;

  /** Whether an event with fields of this length can be added. */
  boolean fits(int cells, int length) {
    return cells <= MAX_CELLS
        && cells * CELL_BYTES + FIELDS + length <= Slabs.BLOCK_BYTES
        && end < Integer.MAX_VALUE - 2 * Slabs.BLOCK_BYTES;
  }

  /** Whether cells are running out of names, so that it is time for a new trail. */
  boolean isWornOut() {
    return end > WORN_OUT;
  }

  /**
   * Copies an event, and returns its first cell. The caller must {@link #link} them all.
   *
   * @param keepUntilNs no event that is linked together with this one is later. Those may come in
   *     any order on a list, which ends at its first freed cell, so none is freed before all are
   *     old
   */
  int add(EventBlock from, int event, int length, int cells, long keepUntilNs) {
    int size = cells * CELL_BYTES + FIELDS + length;
    if (end + size > nextBlock << BLOCK_BITS) {
      openBlock();
    }
    int first = end;
    int ring = ring(first);
    end += size;
    ends[ring] = end;
    latestNs[ring] = Math.max(latestNs[ring], keepUntilNs);
    long body = address(first) + (long) cells * CELL_BYTES;
    for (long left = cells; left > 0; left--) {
      Memory.putLong(body - left * CELL_BYTES, (left - 1) << Integer.SIZE);
    }
    Memory.putLong(body, from.timeNs(event));
    Memory.putLong(body + SEQUENCE, from.sequence(event));
    Memory.putInt(body + SOURCE, from.errorGrade(event) << GRADE_SHIFT | from.source(event));
    Memory.putInt(body + TYPE_AND_LENGTH, from.type(event) << BLOCK_BITS | length);
    Memory.write(body + FIELDS, from.bytes(event), from.offset(event), length);
    return first;
  }

  /** Puts a cell in front of a list, and returns its record's next cell. */
  int link(int cell, int head) {
    Memory.putInt(address(cell), head);
    return cell + CELL_BYTES;
  }

  private void openBlock() {
    int size = blocks.length;
    if (nextBlock - firstBlock == size) {
      // Each block's new index is its old one, or that plus the old size.
      blocks = doubled(blocks);
      ends = doubled(ends);
      addresses = doubled(addresses);
      latestNs = doubled(latestNs);
    }
    end = nextBlock++ << BLOCK_BITS;
    int ring = ring(end);
    blocks[ring] = slabs.allocate();
    addresses[ring] = slabs.address(blocks[ring]);
    latestNs[ring] = Long.MIN_VALUE;
  }

  private static int[] doubled(int[] ring) {
    int[] twice = Arrays.copyOf(ring, 2 * ring.length);
    System.arraycopy(ring, 0, twice, ring.length, ring.length);
    return twice;
  }

  private static long[] doubled(long[] ring) {
    long[] twice = Arrays.copyOf(ring, 2 * ring.length);
    System.arraycopy(ring, 0, twice, ring.length, ring.length);
    return twice;
  }

  /** Frees the oldest blocks, as far as they hold nothing after a time. */
  void release(long untilNs) {
    while (firstBlock < nextBlock - 1 && latestNs[ring(firstCell())] <= untilNs) {
      slabs.free(blocks[ring(firstCell())]);
      firstBlock++;
    }
    slabs.trim();
  }

  /** The oldest cell that is still held. Lists end at any before it. */
  int firstCell() {
    return firstBlock << BLOCK_BITS;
  }

  /** The first cell of the first record that starts at or after a place, or {@link #NONE}. */
  int recordFrom(int place) {
    int cell = Math.max(place, firstCell());
    if (cell < end && cell == ends[ring(cell)]) {
      cell = (cell | IN_BLOCK) + 1;
    }
    return cell < end ? cell : NONE;
  }

  /** The place after a cell's record. */
  int after(int cell) {
    long body = body(cell);
    return cell + (int) (body - address(cell)) + FIELDS + length(body);
  }

  int previous(int cell) {
    return Memory.getInt(address(cell));
  }

  /**
   * Reads what is likely to be the whole records of some cells, which brings them into the cache.
   */
  long touch(int[] cells, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long address = address(cells[i]);
      sum += Memory.getByte(address) + Memory.getByte(Math.min(address + 64, address | IN_BLOCK));
    }
    return sum;
  }

  /** The address of a cell's event, for the methods that follow. */
  long body(int cell) {
    long address = address(cell);
    return address + CELL_BYTES * (1L + Memory.getByte(address + Integer.BYTES));
  }

  static long timeNs(long body) {
    return Memory.getLong(body);
  }

  static long sequence(long body) {
    return Memory.getLong(body + SEQUENCE);
  }

  static int source(long body) {
    return Memory.getInt(body + SOURCE) & Sources.MAX_SOURCES;
  }

  /** How far the event's time may be off, either way. */
  static int errorNs(long body) {
    return ErrorGrade.errorNs(Memory.getInt(body + SOURCE) >>> GRADE_SHIFT);
  }

  static int type(long body) {
    return Memory.getInt(body + TYPE_AND_LENGTH) >>> BLOCK_BITS;
  }

  static int length(long body) {
    return Memory.getInt(body + TYPE_AND_LENGTH) & IN_BLOCK;
  }

  static void readFields(long body, byte[] into, int offset) {
    Memory.read(body + FIELDS, into, offset, length(body));
  }

  private int ring(int cell) {
    return (cell >>> BLOCK_BITS) & (blocks.length - 1);
  }

  private long address(int cell) {
    return addresses[ring(cell)] + (cell & IN_BLOCK);
  }

  long bytes() {
    return slabs.heldBytes();
  }

  @Override
  public void close() {
    slabs.close();
  }
}
