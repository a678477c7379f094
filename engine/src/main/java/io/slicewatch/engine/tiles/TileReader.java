package io.slicewatch.engine.tiles;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.Bytes;
import io.slicewatch.engine.memory.TileFiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;

/**
 * Reads scattered rows of some tiles into a buffer that it keeps. Blocks that lie close together
 * share a read, so the more rows a pass wants, the less each costs.
 *
 * <p>A row's <em>name</em> is its tile's slot, above either its number, or its block and the low 16
 * bits of its hash.
 */
final class TileReader {
  private static final int SLOT_SHIFT = 40;

  /** How many blocks are read side by side, and how many rows are visited together. */
  private static final int AT_ONCE = 512;

  private static final int BYTES_AT_ONCE = 1 << 20;

  /** Copying so many bytes that nobody wants costs about what another read would. */
  private static final int MOST_GAP_BYTES = 2 << 10;

  private static final int MOST_JOINED_BYTES = 64 << 10;

  enum Naming {
    ROW_BY_HASH,
    ROW_BY_NUMBER,
    LIST_BY_NUMBER;

    TileIndex indexOf(Tile tile) {
      return this == LIST_BY_NUMBER ? requireNonNull(tile.file.parents) : tile.file.rows;
    }
  }

  /** Sees the rows that were asked for, whether or not they have left their tiles. */
  interface Visitor {
    void visit(Tile tile, int number, TileRow row);

    /** Hears the hashes of the next few rows. */
    default void expect(long[] hashes, int count) {}
  }

  /** The bytes of one file that one read takes. */
  private static final class Stretch {
    final Tile tile;
    final int from;
    int to;

    Stretch(Tile tile, int from) {
      this.tile = tile;
      this.from = from;
      this.to = from;
    }
  }

  /** The blocks that are read together, and for each its read and where its names start. */
  private final int[] blocks = new int[AT_ONCE];

  private final int[] readOfBlock = new int[AT_ONCE];
  private final int[] firstNames = new int[AT_ONCE + 1];
  private final List<Stretch> stretches = new ArrayList<>();
  private int blockCount;
  private int bytes;

  /** The rows that have been found, and for each its read and where it starts in the buffer. */
  private final int[] numbers = new int[AT_ONCE];

  private final int[] readOfRow = new int[AT_ONCE];
  private final int[] starts = new int[AT_ONCE];
  private final long[] hashes = new long[AT_ONCE];
  private int rowCount;

  private final TileRow row = new TileRow();
  private byte[] buffer = {};

  static long byNumber(Tile tile, int number) {
    return (long) tile.slot << SLOT_SHIFT | number;
  }

  static long byHash(Tile tile, int block, long hash) {
    return (long) tile.slot << SLOT_SHIFT | (long) block << Character.SIZE | (char) hash;
  }

  static int slotOf(long name) {
    return (int) (name >>> SLOT_SHIFT);
  }

  /** Visits each row that has one of some names, once. It sorts them. */
  void read(LongFunction<Tile> tileOf, long[] names, Naming naming, Visitor visitor) {
    Arrays.sort(names);
    for (int next = 0; next < names.length; ) {
      next = plan(tileOf, names, next, naming);
      List<TileFiles.Read> reads = fill();
      for (int i = 0; i < blockCount; i++) {
        search(i, reads.get(readOfBlock[i]), names, naming, visitor);
      }
      visitFound(naming, visitor);
    }
    stretches.clear();
  }

  /** Chooses the next blocks and their reads, and returns the first name that is left. */
  private int plan(LongFunction<Tile> tileOf, long[] names, int from, Naming naming) {
    stretches.clear();
    blockCount = 0;
    bytes = 0;
    int next = from;
    while (next < names.length && blockCount < AT_ONCE && bytes < BYTES_AT_ONCE) {
      long name = names[next];
      Tile tile = tileOf.apply(name);
      TileIndex index = naming.indexOf(tile);
      boolean isSameTile = blockCount > 0 && stretches.getLast().tile.equals(tile);
      int block =
          naming == Naming.ROW_BY_HASH
              ? (int) ((name - byNumber(tile, 0)) >>> Character.SIZE)
              : index.blockOfRow((int) name, isSameTile ? blocks[blockCount - 1] : 0);
      if (index.firstRow(block) < index.firstRow(block + 1)) {
        firstNames[blockCount] = next;
        add(tile, index, block, isSameTile);
      }
      long end =
          naming == Naming.ROW_BY_HASH
              ? byHash(tile, block + 1, 0)
              : byNumber(tile, index.firstRow(block + 1));
      while (next < names.length && names[next] < end) {
        next++;
      }
    }
    firstNames[blockCount] = next;
    return next;
  }

  private void add(Tile tile, TileIndex index, int block, boolean isSameTile) {
    int start = index.offset(block);
    if (!isSameTile || !reaches(stretches.getLast(), start)) {
      stretches.add(new Stretch(tile, start));
    }
    Stretch stretch = stretches.getLast();
    bytes += index.offset(block + 1) - stretch.to;
    stretch.to = index.offset(block + 1);
    blocks[blockCount] = block;
    readOfBlock[blockCount++] = stretches.size() - 1;
  }

  private static boolean reaches(Stretch stretch, int start) {
    return start - stretch.to <= MOST_GAP_BYTES && start - stretch.from < MOST_JOINED_BYTES;
  }

  /** The buffer has a word to spare, since keys and rows are read by words. */
  private List<TileFiles.Read> fill() {
    if (buffer.length < bytes + Long.BYTES) {
      buffer = new byte[bytes + bytes / 8 + Long.BYTES];
    }
    List<TileFiles.Read> reads = new ArrayList<>(stretches.size());
    int at = 0;
    for (Stretch each : stretches) {
      long name = each.tile.file.label.name();
      reads.add(new TileFiles.Read(name, each.from, buffer, at, each.to - each.from));
      at += each.to - each.from;
    }
    if (!reads.isEmpty()) {
      stretches.getFirst().tile.file.files.read(reads);
    }
    return reads;
  }

  /** Checks one of the blocks, and finds its rows that are named. */
  private void search(int i, TileFiles.Read done, long[] names, Naming naming, Visitor visitor) {
    Tile tile = stretches.get(readOfBlock[i]).tile;
    TileIndex index = naming.indexOf(tile);
    int at = tile.file.checkBlock(done, index, blocks[i]);
    int next = firstNames[i];
    int last = firstNames[i + 1];
    int end = index.firstRow(blocks[i] + 1);
    for (int number = index.firstRow(blocks[i]); number < end && next < last; number++) {
      long hash = Bytes.getLong(buffer, at);
      boolean isNamed = false;
      if (naming == Naming.ROW_BY_HASH) {
        long name = byHash(tile, blocks[i], hash);
        for (int each = next; each < last; each++) {
          isNamed |= names[each] == name;
        }
      } else {
        for (; next < last && (int) names[next] == number; next++) {
          isNamed = true;
        }
      }
      if (isNamed) {
        numbers[rowCount] = number;
        readOfRow[rowCount] = readOfBlock[i];
        starts[rowCount] = at;
        hashes[rowCount] = hash;
        if (++rowCount == AT_ONCE) {
          visitFound(naming, visitor);
        }
      }
      at = TileRow.endOf(buffer, at);
    }
  }

  private void visitFound(Naming naming, Visitor visitor) {
    visitor.expect(hashes, rowCount);
    for (int i = 0; i < rowCount; i++) {
      Tile tile = stretches.get(readOfRow[i]).tile;
      row.read(buffer, starts[i], tile.file.kindsIn(naming.indexOf(tile)));
      visitor.visit(tile, numbers[i], row);
    }
    rowCount = 0;
  }
}
