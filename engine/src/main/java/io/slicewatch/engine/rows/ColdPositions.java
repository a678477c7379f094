package io.slicewatch.engine.rows;

import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.engine.memory.Pages;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Records the top bits of the positions of the rows on disk, so that a snapshot of part of a range
 * reads only the pages that it needs. Pages are in no order of positions, so without this every
 * part of a split shard, however narrow, would read all of them.
 *
 * <p>They go to disk too, in sheets. A sheet lists pages: each with its number, a count, and that
 * many tops. An entry that is out of date only makes its page be read.
 */
final class ColdPositions {
  private static final int SHIFT = Long.SIZE - Character.SIZE;
  private static final int SHEET_BYTES = 32 << 10;
  private static final int MOST_ENTRY_BYTES = RowPage.CAPACITY_BYTES;

  /** A sheet is dropped when no more than one in this many of its entries are still wanted. */
  private static final int LEAST_SHARE = 8;

  static final class Sheet {
    private int page;
    private int bytes;
    private int entries;
    private int wanted;
  }

  private final Pages pages;
  private final BoundKeys keys = new BoundKeys();
  private final Set<Sheet> stored = new LinkedHashSet<>();
  private Sheet open = new Sheet();
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  ColdPositions(Pages pages) {
    this.pages = pages;
  }

  /** Notes where the rows of a page are, which is about to go to disk. */
  void note(RowPage page) {
    forget(page);
    Table table = page.table;
    if (table.run.rule.layout().openBits(table.mask) >>> SHIFT != 0) {
      return;
    }
    makeRoom();
    int countAt = buffer.putInt(page.id).position();
    buffer.putChar((char) 0);
    long base = pages.peek(page.id);
    char count = 0;
    for (long row = base; row < base + page.usedBytes; row += page.sizeOf(row)) {
      if (!RowLayout.isEnded(row)) {
        table.loadKeys(row, keys);
        buffer.putChar((char) (table.firstPosition(keys) >>> SHIFT));
        count++;
      }
    }
    buffer.putChar(countAt, count);
    open.entries++;
    open.wanted++;
    page.sheet = open;
  }

  private void makeRoom() {
    if (buffer.capacity() == 0) {
      buffer = ByteBuffer.allocate(SHEET_BYTES);
    } else if (buffer.remaining() < MOST_ENTRY_BYTES) {
      if (isWorthKeeping(open)) {
        open.bytes = buffer.position();
        open.page = pages.allocate(open.bytes);
        Memory.write(pages.address(open.page), buffer.array(), 0, open.bytes);
        pages.spill(open.page);
        stored.add(open);
      }
      open = new Sheet();
      buffer.clear();
    }
  }

  /** Call when a page is freed. */
  void forget(RowPage page) {
    Sheet sheet = page.sheet;
    page.sheet = null;
    if (sheet != null) {
      sheet.wanted--;
      if (!isWorthKeeping(sheet) && stored.remove(sheet)) {
        pages.free(sheet.page);
      }
    }
  }

  private static boolean isWorthKeeping(Sheet sheet) {
    return sheet.wanted * LEAST_SHARE > sheet.entries;
  }

  /** Reads every sheet, and tells which pages are now known to have no row in a range. */
  Predicate<RowPage> outside(PositionRange range) {
    BitSet inside = new BitSet();
    find(buffer.duplicate().flip(), range, inside);
    byte[] bytes = new byte[stored.isEmpty() ? 0 : SHEET_BYTES];
    for (Sheet sheet : stored) {
      Memory.read(pages.peek(sheet.page), bytes, 0, sheet.bytes);
      find(ByteBuffer.wrap(bytes, 0, sheet.bytes), range, inside);
    }
    return page ->
        pages.isCold(page.id)
            && !inside.get(page.id)
            && (open.equals(page.sheet) || stored.contains(page.sheet));
  }

  private static void find(ByteBuffer sheet, PositionRange range, BitSet inside) {
    while (sheet.hasRemaining()) {
      int page = sheet.getInt();
      for (int left = sheet.getChar(); left > 0; left--) {
        char top = sheet.getChar();
        if (top >= range.first() >>> SHIFT && top <= range.last() >>> SHIFT) {
          inside.set(page);
        }
      }
    }
  }
}
