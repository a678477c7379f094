package io.slicewatch.engine.rows;

import io.slicewatch.engine.memory.Slabs;
import org.jspecify.annotations.Nullable;

/**
 * What is known about one page of rows without reading it. An ended row stays as a hole until a new
 * row fills it, or the page is empty or is evacuated.
 */
final class RowPage extends Due {
  /** Comparing keys may read a word that starts in a row's last bytes. */
  static final int SLACK_BYTES = Long.BYTES;

  static final int CAPACITY_BYTES = Slabs.BLOCK_BYTES - SLACK_BYTES;

  /** What this object, and its entries in tables, take on the heap. */
  static final int HEAP_BYTES = 120;

  final int id;
  Table table;

  /** The number of its shelf. */
  int shelf;

  int usedBytes;

  /** The size of each row if all have the same, and otherwise 0. */
  int rowBytes;

  /** How many rows have been appended, ended ones included. */
  int rows;

  /** For a cold page: when one of its rows was opened, which stands for the age of all. */
  long openedNs;

  /** For a cold page: the earliest and the latest time at which a row entered its state. */
  long leastSinceNs;

  long greatestSinceNs;

  /** For a cold page: a bit for each state that a row is in, modulo 32. */
  int states;

  /** For a cold page: where its rows' positions are listed, if they are. */
  ColdPositions.@Nullable Sheet sheet;

  long lastDeadlineNs;

  /** Whether the rows were appended in order of deadline. */
  boolean sorted;

  /** Whether the index slots of its rows were fetched, in time for their timers. */
  boolean warmed;

  /** For a page that is not sorted, and once it is due: its rows' offsets by deadline. */
  short @Nullable [] order;

  /** The next row whose timer may fire: its offset if sorted, else its index in the order. */
  int cursor;

  /** The table's pages, oldest first. */
  @Nullable RowPage previous;

  @Nullable RowPage next;

  RowPage(int id, Table table) {
    this.id = id;
    this.table = table;
  }

  /** Returns the size of one of its rows, ended or not. */
  int sizeOf(long row) {
    return rowBytes != 0 ? rowBytes : table.layout.size(row);
  }

  /** Notes what a scan by age needs, to pass over it while it is cold. */
  void noteAges(long base) {
    leastSinceNs = Long.MAX_VALUE;
    greatestSinceNs = Long.MIN_VALUE;
    states = 0;
    for (long row = base; row < base + usedBytes; row += sizeOf(row)) {
      if (!RowLayout.isEnded(row)) {
        leastSinceNs = Math.min(leastSinceNs, RowLayout.sinceNs(row));
        greatestSinceNs = Math.max(greatestSinceNs, RowLayout.sinceNs(row));
        states |= 1 << RowLayout.state(row);
      }
    }
  }

  void unsort() {
    sorted = false;
    order = null;
  }

  /** Returns the address of a row that has not ended, by its place among those. */
  long liveRow(long base, int ordinal) {
    int left = ordinal;
    for (long row = base; ; row += sizeOf(row)) {
      if (!RowLayout.isEnded(row) && left-- == 0) {
        return row;
      }
    }
  }

  void reset(Table owner, int newShelf) {
    table = owner;
    shelf = newShelf;
    usedBytes = 0;
    rows = 0;
    lastDeadlineNs = Long.MIN_VALUE;
    sorted = true;
    warmed = false;
    order = null;
    cursor = 0;
  }
}
