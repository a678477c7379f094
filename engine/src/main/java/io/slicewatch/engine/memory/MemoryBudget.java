package io.slicewatch.engine.memory;

import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that several engines, on any threads, may use together.
 *
 * <p>While all their state fits, none is limited. After that each may keep the same fraction of its
 * own in memory, and sends idle rows to disk. Their hashes cannot go there. When what must stay no
 * longer fits, nothing is dropped: the budget is {@linkplain #isExhausted exhausted}, and the owner
 * should stop taking events.
 */
public final class MemoryBudget {
  /** Engines report in steps and spill a little at a time, so they may be this far over. */
  private static final long TOLERATED_BYTES = 64 << 20;

  /** A smaller batch of frozen index entries would save less than the blocks that it starts. */
  private static final int MIN_FROZEN_BATCH = 2048;

  private static final int LEAST_TILE_BYTES = 4 << 10;
  private static final int MOST_TILE_BYTES = 7 << 20;
  private static final int LARGE_ARRAY_BYTES = 3 << 19;
  private static final int MOST_SPARE_ARRAYS = 4;

  private final long bytes;
  private final long mostHeapBytes;
  private final AtomicLong heapBytes = new AtomicLong();
  private final AtomicLong stateBytes = new AtomicLong();
  private final AtomicLong residentBytes = new AtomicLong();
  private final AtomicLong unsavedBytes = new AtomicLong();
  private final AtomicLong lentBytes = new AtomicLong();
  private final AtomicLong thaws = new AtomicLong();
  private final AtomicLong tileBytes = new AtomicLong();
  private final AtomicLong batchBytes = new AtomicLong();
  private final Queue<byte[]> spareArrays = new ArrayBlockingQueue<>(MOST_SPARE_ARRAYS);

  public MemoryBudget(long bytes) {
    this(bytes, Long.MAX_VALUE / 2);
  }

  /**
   * {@code mostHeapBytes} bounds the part that is objects, since the heap is smaller than rows'.
   */
  public MemoryBudget(long bytes, long mostHeapBytes) {
    this.bytes = bytes;
    this.mostHeapBytes = mostHeapBytes;
  }

  /** Records a change in the part of an engine's state that is on the heap. */
  public void addHeap(long change) {
    heapBytes.addAndGet(change);
  }

  /** Records a change in an engine's whole state, and in the part of it that is in memory. */
  public void add(long stateChange, long residentChange) {
    stateBytes.addAndGet(stateChange);
    residentBytes.addAndGet(residentChange);
  }

  /** Returns how much of an engine's state, of this size, may be in memory. */
  public long allowance(long engineStateBytes) {
    long all = stateBytes.get();
    return all <= bytes ? Long.MAX_VALUE : (long) ((double) engineStateBytes * bytes / all);
  }

  /** Tells whether it is time to find out which rows are idle. */
  public boolean isNearlyFull() {
    return stateBytes.get() > bytes / 2;
  }

  /** Records a change in what snapshots of windows and look-ups would add to the state. */
  public void addUnsaved(long change) {
    unsavedBytes.addAndGet(change);
  }

  /**
   * Tells whether windows and look-ups must leave their maps, busy or not, which makes their steps
   * many times dearer. They cannot wait until memory is full, since a snapshot copies the maps.
   */
  public boolean isShortForMaps() {
    return stateBytes.get() + unsavedBytes.get() > bytes;
  }

  /** Tells whether a state that is not needed may stay, since nothing is about to go to disk. */
  public boolean hasRoomToSpare() {
    return stateBytes.get() + unsavedBytes.get() < bytes - bytes / 8
        && heapBytes.get() < mostHeapBytes - mostHeapBytes / 4;
  }

  /** Tells whether idle rows must go to disk, even from an engine that is within its allowance. */
  public boolean isFull() {
    return residentBytes.get() > bytes;
  }

  /** Tells whether busy rows must go to disk too. That comes well before exhaustion. */
  public boolean isTight() {
    return residentBytes.get() > bytes + slackBytes();
  }

  private long slackBytes() {
    return bytes / 16 + TOLERATED_BYTES / 2;
  }

  /** Rises from 0 when memory is full to 1 when it is tight, or sooner in a tiny budget. */
  public double pressure() {
    double span = Math.clamp(bytes / 4, 1, slackBytes());
    return Math.clamp((residentBytes.get() - bytes) / span, 0, 1);
  }

  public boolean isExhausted() {
    return residentBytes.get() > bytes + bytes / 8 + TOLERATED_BYTES
        || heapBytes.get() > mostHeapBytes;
  }

  /**
   * Tells whether one of so many engines has at least an eighth of an equal part of what is short.
   * If not, other engines or the table of sources have filled the memory.
   */
  public boolean isLargePart(long engineStateBytes, long engineHeapBytes, long engines) {
    return heapBytes.get() > mostHeapBytes
        ? 8 * engines * engineHeapBytes >= heapBytes.get()
        : 8 * engines * engineStateBytes >= stateBytes.get();
  }

  /** Tells whether the reserve is gone too, in which engines may work on towards freeing memory. */
  public boolean isOverrun() {
    return residentBytes.get() > bytes + bytes / 4 + 3 * TOLERATED_BYTES
        || heapBytes.get() > mostHeapBytes + mostHeapBytes / 4;
  }

  /**
   * Records a change in what is held for a while beside the rows, and returns how much more would
   * fit: in what the rows leave free, and an eighth of the budget more. If that is negative, the
   * borrower should give some back.
   */
  public long lend(long change) {
    long freeBytes = Math.max(0, bytes - stateBytes.get());
    return (bytes + TOLERATED_BYTES) / 8 + freeBytes - lentBytes.addAndGet(change);
  }

  /** Returns how many index entries go to disk together at least: fewer in a tiny budget. */
  public int minFrozenBatch() {
    return Math.clamp(bytes / 1024, 1, MIN_FROZEN_BATCH);
  }

  /**
   * Returns about how many bytes of rows make a tile. They pass through the heap together, in an
   * array that takes whole regions of 4 MiB if it is over half of one. So it is just under 8, 4 or
   * 2 MiB, or smaller.
   */
  public int bytesInATile() {
    int wanted = Math.clamp(bytes / 64, LEAST_TILE_BYTES, MOST_TILE_BYTES);
    int fitting =
        MOST_TILE_BYTES >> (wanted == MOST_TILE_BYTES ? 0 : wanted >= MOST_TILE_BYTES / 2 ? 1 : 2);
    return Math.min(wanted, fitting);
  }

  /** Takes room on the heap for rows on their way to a tile, and tells whether there was any. */
  public boolean startBatch() {
    long most = Math.max(bytes / 16, 16L * LEAST_TILE_BYTES);
    if (batchBytes.addAndGet(bytesInATile()) <= most) {
      return true;
    }
    endBatch();
    return false;
  }

  public void endBatch() {
    batchBytes.addAndGet(-bytesInATile());
  }

  /**
   * Returns an array for a batch, with any contents. Large ones are used again, since each new one
   * would have the collector go over the whole heap.
   */
  public byte[] takeBatchArray(int expectedBytes) {
    if (expectedBytes < LARGE_ARRAY_BYTES) {
      return new byte[expectedBytes];
    }
    byte[] spare = spareArrays.poll();
    return spare != null ? spare : new byte[Math.max(expectedBytes, bytesInATile() / 8 * 9)];
  }

  public void giveBatchArray(byte[] array) {
    if (array.length >= LARGE_ARRAY_BYTES) {
      spareArrays.offer(array);
    }
  }

  /** Records a change in the size of the tiles' files. */
  public void addTiles(long change) {
    tileBytes.addAndGet(change);
  }

  public void addThaws(int count) {
    thaws.addAndGet(count);
  }

  /** Returns how many look-ups have read an index entry from disk. */
  public long thaws() {
    return thaws.get();
  }

  public long mostHeapBytes() {
    return mostHeapBytes;
  }

  public long residentBytes() {
    return residentBytes.get();
  }

  public long lentBytes() {
    return lentBytes.get();
  }

  /** Returns the size of the rows that are on disk. */
  public long coldBytes() {
    return Math.max(0, stateBytes.get() - residentBytes.get()) + tileBytes.get();
  }
}
