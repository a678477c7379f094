package io.slicewatch.engine.tiles;

import io.slicewatch.engine.memory.TileFolder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * A tile's file, and which of its rows have left it. A row is in one place, so there are no
 * versions and no tombstones. It is for the engine's thread.
 */
final class Tile {
  final TileFile file;

  /** Its number in its set, from 1 on. A later tile may have the same. */
  int slot;

  /** A bit for each owner that has deadlines among its kinds of rows. */
  long owners;

  /** No row of an earlier block by due time is left. */
  int dueBlock;

  /** For each list by time, no row of an earlier block is left. Scans raise these as they learn. */
  final int[] firstTimeBlocks;

  /** How many rows are left. */
  int rows;

  /** The lists of children, and the kinds, of which no row is known to be left. */
  final BitSet emptyLists = new BitSet();

  final Set<Long> emptyKinds = new HashSet<>();

  private final TileFolder folder;

  /** A bit for each row that has left. It is copied before a change if someone else reads it. */
  private long[] gone;

  private boolean isGoneShared;
  private int users = 1;

  /** Takes over the caller's use of the file's name. */
  Tile(TileFolder folder, TileFile file) {
    this.folder = folder;
    this.file = file;
    this.rows = file.rows.rows;
    this.firstTimeBlocks = new int[file.timeLists.size()];
    this.gone = new long[Math.ceilDiv(rows, Long.SIZE)];
  }

  static boolean isGone(long[] gone, int number) {
    return (gone[number >>> 6] >>> number & 1) != 0;
  }

  boolean has(int number) {
    return !isGone(gone, number);
  }

  int oneIfHas(int number) {
    return (int) (~gone[number >>> 6] >>> number) & 1;
  }

  /** Notes that a row has left, and tells whether it was still here. */
  boolean remove(int number) {
    if (!has(number)) {
      return false;
    } else if (isGoneShared) {
      gone = gone.clone();
      isGoneShared = false;
    }
    gone[number >>> 6] |= 1L << number;
    rows--;
    return true;
  }

  /** Returns the bits of the rows that have left by now, which any thread may then read. */
  long[] goneNow() {
    isGoneShared = true;
    return gone;
  }

  /** Takes the bits that a snapshot saved. */
  void setGone(long[] saved) {
    gone = saved;
    rows = file.rows.rows - Arrays.stream(saved).mapToInt(Long::bitCount).sum();
  }

  /** No row that is left is due before this. */
  long firstDueNs() {
    return dueBlock < file.dueTicks.length
        ? file.dueTicks[dueBlock] << TileRow.TICK_BITS
        : TileRow.NEVER;
  }

  /** About how many bytes the rows that are left take. */
  long liveBytes() {
    return (long) file.rowBytes() * rows / file.rows.rows;
  }

  boolean mayHaveKind(LongPredicate kinds) {
    return Arrays.stream(file.kinds)
        .anyMatch(kind -> kinds.test(kind) && !emptyKinds.contains(kind));
  }

  long heapBytes() {
    return file.heapBytes() + (long) gone.length * Long.BYTES;
  }

  /** Keeps the file and its index until a matching {@link #release}. */
  Tile retain() {
    users++;
    folder.use(file.label.name());
    return this;
  }

  void release() {
    folder.release(file.label.name());
    if (--users == 0) {
      file.free();
    }
  }

  /**
   * Releases it for a job that may still be reading, and leaves the index to the garbage collector.
   */
  void abandon() {
    folder.release(file.label.name());
  }
}
