package io.slicewatch.engine.tiles;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.memory.TileFiles;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sees the rows of some saved tiles whose times are in a stretch, about in order of those times. It
 * merges the tiles' {@link TimeList}s, so it reads a block of each, and one for each row that it
 * sees, however many rows there are. See journal/open-instances.md.
 */
public final class TimeScan {
  private static final int READS_AT_ONCE = 32;

  /** A place in one list. */
  private static final class Cursor {
    final SavedTile tile;
    final int listIndex;
    final TimeList list;
    final long leastStep;
    int block;

    /** The rest of the block, once it has been read. */
    @Nullable ByteReader rest;

    /** Of the next row. Until the block has been read, only the least that it may be. */
    long step;

    int number;

    Cursor(SavedTile tile, int listIndex, long earliestNs) {
      this.tile = tile;
      this.listIndex = listIndex;
      this.list = tile.file().timeLists.get(listIndex);
      this.leastStep = list.stepOf(earliestNs);
      this.block = Math.max(list.blockOf(leastStep), tile.firstTimeBlock(listIndex));
    }

    /** Stands before its block, and tells whether the list has that. */
    boolean startBlock() {
      rest = null;
      step = block < list.blocks() ? list.firstSteps()[block] : step;
      return block < list.blocks();
    }

    /** Goes to the next row that is left, or before the next block, and tells if there is any. */
    boolean advance() {
      ByteReader in = requireNonNull(rest);
      while (in.hasMore()) {
        step += in.readVarint();
        number = in.readCount();
        if (step >= leastStep && tile.has(number)) {
          return true;
        }
      }
      block++;
      return startBlock();
    }

    long timeNs() {
      return list.startNs(step);
    }
  }

  /** Some rows of one block by hash, counted from its first. */
  private record Wanted(TileFile file, TimeField field, int block, BitSet rows) {}

  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>(Comparator.comparingLong(Cursor::timeNs));
  private final ToLongFunction<TimeField> latestNs;
  private final TileRow row = new TileRow();

  /**
   * Starts a scan. The tiles must have just been saved, be of one folder, and stay open.
   *
   * @param latestNs the end of the stretch for each field. It may fall, and never rises
   */
  public TimeScan(List<SavedTile> tiles, long earliestNs, ToLongFunction<TimeField> latestNs) {
    this.latestNs = latestNs;
    for (SavedTile tile : tiles) {
      for (int list = 0; list < tile.file().timeLists.size(); list++) {
        Cursor cursor = new Cursor(tile, list, earliestNs);
        if (cursor.startBlock() && latestNs.applyAsLong(cursor.list.field()) >= earliestNs) {
          cursors.add(cursor);
        }
      }
    }
  }

  public boolean hasMore() {
    return !cursors.isEmpty();
  }

  /**
   * Sees the next few rows, of which some may lie just outside the stretch.
   *
   * @return how many blocks it has read
   */
  public int seeSome(BiConsumer<TimeField, TileRow> seer) {
    List<Wanted> wanted = new ArrayList<>();
    List<Cursor> waiting = new ArrayList<>();
    while (hasMore() && wanted.size() + waiting.size() < READS_AT_ONCE) {
      Cursor cursor = cursors.remove();
      if (cursor.timeNs() > latestNs.applyAsLong(cursor.list.field())) {
        continue;
      }
      if (cursor.rest == null) {
        waiting.add(cursor);
      } else if (!waiting.isEmpty()) {
        // Those that wait may have earlier rows.
        cursors.add(cursor);
        break;
      } else if (want(cursor, wanted)) {
        cursors.add(cursor);
      }
    }
    readRows(wanted, seer);
    readLists(waiting);
    return wanted.size() + waiting.size();
  }

  /**
   * Wants a cursor's row, with those after it that have its time and block. Tells if it goes on.
   */
  private static boolean want(Cursor cursor, List<Wanted> wanted) {
    TileIndex index = cursor.tile.file().rows;
    int block = index.blockOfRow(cursor.number, 0);
    BitSet rows = new BitSet();
    wanted.add(new Wanted(cursor.tile.file(), cursor.list.field(), block, rows));
    long step = cursor.step;
    boolean goesOn;
    do {
      rows.set(cursor.number - index.firstRow(block));
      goesOn = cursor.advance();
    } while (cursor.rest != null
        && cursor.step == step
        && cursor.number < index.firstRow(block + 1));
    return goesOn;
  }

  private void readRows(List<Wanted> wanted, BiConsumer<TimeField, TileRow> seer) {
    List<TileFiles.Read> reads =
        wanted.stream()
            .map(each -> each.file.read(each.file.rows, each.block, each.block + 1))
            .toList();
    if (!reads.isEmpty()) {
      wanted.getFirst().file.files.read(reads);
    }
    for (int i = 0; i < reads.size(); i++) {
      Wanted each = wanted.get(i);
      int firstRow = each.file.rows.firstRow(each.block);
      each.file.visit(
          reads.get(i),
          each.file.rows,
          each.block,
          row,
          (number, read) -> {
            if (each.rows.get(number - firstRow)) {
              seer.accept(each.field, read);
            }
          });
    }
  }

  private void readLists(List<Cursor> waiting) {
    List<TileFiles.Read> reads =
        waiting.stream().map(each -> each.tile.file().read(each.list, each.block)).toList();
    if (!reads.isEmpty()) {
      waiting.getFirst().tile.file().files.read(reads);
    }
    for (int i = 0; i < reads.size(); i++) {
      Cursor cursor = waiting.get(i);
      int block = cursor.block;
      cursor.rest = cursor.tile.file().open(reads.get(i));
      if (cursor.advance()) {
        cursors.add(cursor);
      }
      if (cursor.block > block && cursor.leastStep == 0) {
        cursor.tile.noteEmptyTimeBlock(cursor.listIndex, block);
      }
    }
  }
}
