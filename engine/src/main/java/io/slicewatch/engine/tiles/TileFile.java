package io.slicewatch.engine.tiles;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Bytes;
import io.slicewatch.engine.NewerFormatException;
import io.slicewatch.engine.memory.DamagedTileException;
import io.slicewatch.engine.memory.TileFiles;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What is known of one tile's file. None of it changes, so any thread may read the file through it.
 *
 * <pre>
 * file    = the rows by hash, the list by due time, the lists of children by parent, the lists
 *           by time (each a TimeList), prints, footer, a TileParity of all that
 * by hash = blocks of rows, as a TileIndex cuts them. A row's number is its place here
 * by due  = blocks of the numbers (varints) of the rows that are ever due
 * lists   = blocks of rows, whose hash is a parent's and whose value is its children's numbers,
 *           each less the one before (varints)
 * prints  = one block: for each row, what a TileDirectory stores of its hash
 * footer  = one block: version, the kinds, the index of the rows, whether there are lists and their
 *           index, each due block's first tick and offset and the last one's end, the indexes of the
 *           lists by time, some rows as samples
 * block   = CRC32C (4), bytes. The checksum also covers the file's salt and the block's offset
 * </pre>
 *
 * Timers find their rows by the list, with no index in memory and no file that must be rewritten in
 * time.
 */
final class TileFile {
  static final int VERSION = 1;
  static final int CHECKSUM_BYTES = Integer.BYTES;

  static final int ROWS_IN_A_DUE_BLOCK = 128;

  /** The kinds of the lists of children. */
  static final long[] ONE_KIND = {0};

  private static final int STRETCH_BYTES = 256 << 10;

  /** Sees a row and its number. */
  interface RowSeer {
    void see(int number, TileRow row);
  }

  /**
   * What a checkpoint needs to open a file. A copy of the file has another name and no other salt.
   *
   * @param size where the footer ends
   */
  record Label(long name, long salt, int footerAt, int size) {
    void write(ByteWriter out) {
      out.writeLong(name);
      out.writeLong(salt);
      out.writeVarint(footerAt);
      out.writeVarint(size);
    }

    static Label read(ByteReader in) {
      return new Label(in.readLong(), in.readLong(), in.readCount(), in.readCount());
    }

    int fileBytes() {
      return size + TileParity.bytesAfter(size);
    }

    Label named(long other) {
      return new Label(other, salt, footerAt, size);
    }
  }

  record Sample(int number, TileRow row) {}

  final Label label;
  final long[] kinds;
  final TileIndex rows;
  final @Nullable TileIndex parents;

  /**
   * For each block of the list by due time, its first row's tick, and its offset. The end follows.
   */
  final long[] dueTicks;

  private final int[] dueOffsets;
  final List<TimeList> timeLists;
  final List<Sample> samples;
  final TileFiles files;

  /** Whether damage is mended. A file that is damaged as it is written is not worth keeping. */
  boolean mends;

  /** Reads a file's footer. */
  TileFile(TileFiles files, Label label, boolean mends) {
    this.mends = mends;
    this.files = files;
    this.label = label;
    TileFiles.Read footer = read(label.footerAt, label.size);
    if (files.size(label.name) != label.fileBytes()) {
      throw new DamagedTileException(label.name);
    }
    files.read(List.of(footer));
    ByteReader in = open(footer);
    int version = in.readByte();
    if (version > VERSION) {
      throw new NewerFormatException("a tile", version);
    }
    this.kinds = in.readAll(ByteReader::readLong).stream().mapToLong(kind -> kind).toArray();
    this.rows = TileIndex.read(in, /* hasTags= */ false);
    this.parents = in.readByte() == 0 ? null : TileIndex.read(in, /* hasTags= */ true);
    this.dueTicks = new long[in.readCount()];
    this.dueOffsets = new int[dueTicks.length + 1];
    Arrays.setAll(dueTicks, _ -> in.readVarint());
    Arrays.setAll(dueOffsets, _ -> in.readCount());
    this.timeLists = in.readAll(TimeList::read);
    this.samples = in.readAll(this::readSample);
  }

  private Sample readSample(ByteReader in) {
    int number = in.readCount();
    TileRow row = new TileRow();
    in.skip(row.read(in.array(), in.position(), kinds) - in.position());
    return new Sample(number, row.copy());
  }

  static int checksum(long salt, int offset, byte[] bytes, int at, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, at, length);
    return (int) crc.getValue()
        ^ (int) (((salt + offset) * 0x9E37_79B9_7F4A_7C15L) >>> Integer.SIZE);
  }

  /** Its array has a word to spare, since keys and rows are read by words. */
  private TileFiles.Read read(int from, int to) {
    return new TileFiles.Read(label.name, from, new byte[to - from + Long.BYTES], 0, to - from);
  }

  /** Returns the read of some blocks of one of the file's indexes. */
  TileFiles.Read read(TileIndex index, int fromBlock, int toBlock) {
    return read(index.offset(fromBlock), index.offset(toBlock));
  }

  TileFiles.Read read(TimeList list, int block) {
    return read(list.offsets()[block], list.offsets()[block + 1]);
  }

  TileFiles.Read readDue(int fromBlock, int toBlock) {
    return read(dueOffsets[fromBlock], dueOffsets[toBlock]);
  }

  /** Returns the first block by due time that starts after a tick, or their count. */
  int dueBlockAfter(long tick) {
    int low = 0;
    for (int high = dueTicks.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (dueTicks[middle] <= tick) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the block of prints, with its checksum. */
  byte[] readPrints() {
    int bytes = CHECKSUM_BYTES + rows.rows * TileDirectory.STORED_BYTES;
    TileFiles.Read prints = read(label.footerAt - bytes, label.footerAt);
    files.read(List.of(prints));
    open(prints);
    return prints.into();
  }

  /** Checks a read of one block, and returns a reader of that. */
  ByteReader open(TileFiles.Read done) {
    check(done, done.at(), done.at() + done.length());
    return new ByteReader(done.into(), done.at() + CHECKSUM_BYTES, done.length() - CHECKSUM_BYTES);
  }

  private void check(TileFiles.Read done, int from, int to) {
    if (isSound(done, from, to)) {
      return;
    }
    if (mends && files.size(label.name) == label.fileBytes()) {
      TileParity.mend(files, label);
      files.read(List.of(done));
    }
    if (!isSound(done, from, to)) {
      throw new DamagedTileException(label.name);
    }
  }

  private boolean isSound(TileFiles.Read done, int from, int to) {
    int at = from + CHECKSUM_BYTES;
    return Bytes.getInt(done.into(), from)
        == checksum(label.salt, (int) done.position() + from - done.at(), done.into(), at, to - at);
  }

  /** Checks one block, with rows, among those that have been read. Returns where its rows start. */
  int checkBlock(TileFiles.Read done, TileIndex index, int block) {
    int shift = done.at() - (int) done.position();
    check(done, index.offset(block) + shift, index.offset(block + 1) + shift);
    return index.offset(block) + shift + CHECKSUM_BYTES;
  }

  long[] kindsIn(TileIndex index) {
    return index.equals(rows) ? kinds : ONE_KIND;
  }

  /** Checks one block among those that have been read, and visits its rows. */
  void visit(TileFiles.Read done, TileIndex index, int block, TileRow row, RowSeer seer) {
    int end = index.firstRow(block + 1);
    if (index.firstRow(block) < end) {
      long[] kindsHere = kindsIn(index);
      int at = checkBlock(done, index, block);
      for (int number = index.firstRow(block); number < end; number++) {
        at = row.read(done.into(), at, kindsHere);
        seer.see(number, row);
      }
    }
  }

  /** Checks what {@link #readDue} has read, and visits the rows' numbers. */
  void visitDue(TileFiles.Read done, int fromBlock, int toBlock, IntConsumer seer) {
    for (int block = fromBlock; block < toBlock; block++) {
      int at = dueOffsets[block] - dueOffsets[fromBlock];
      int end = dueOffsets[block + 1] - dueOffsets[fromBlock];
      check(done, at, end);
      ByteReader in = new ByteReader(done.into(), at + CHECKSUM_BYTES, end - at - CHECKSUM_BYTES);
      while (in.hasMore()) {
        seer.accept(in.readCount());
      }
    }
  }

  /** Visits the rows of some blocks of an index, a stretch at a time. */
  final class Scan {
    private final TileIndex index;
    private final int toBlock;
    private final TileRow row = new TileRow();
    private int block;
    private byte[] buffer = {};

    Scan(TileIndex index, int fromBlock, int toBlock) {
      this.index = index;
      this.block = fromBlock;
      this.toBlock = toBlock;
    }

    boolean hasMore() {
      return block < toBlock;
    }

    /** Visits the rows of the next blocks, with one read. */
    void seeSome(RowSeer seer) {
      int end = block + 1;
      while (end < toBlock && index.offset(end + 1) - index.offset(block) <= STRETCH_BYTES) {
        end++;
      }
      int length = index.offset(end) - index.offset(block);
      if (buffer.length < length + Long.BYTES) {
        buffer = new byte[Math.max(length, end < toBlock ? STRETCH_BYTES : 0) + Long.BYTES];
      }
      TileFiles.Read stretch =
          new TileFiles.Read(label.name, index.offset(block), buffer, 0, length);
      files.read(List.of(stretch));
      for (; block < end; block++) {
        visit(stretch, index, block, row, seer);
      }
    }
  }

  /** Visits all rows of one of the file's indexes. */
  void scan(TileIndex index, RowSeer seer) {
    for (Scan scan = new Scan(index, 0, index.blocks); scan.hasMore(); ) {
      scan.seeSome(seer);
    }
  }

  /** Checks all the lists, and counts the due rows. */
  int checkOtherBlocks() {
    int[] due = {0};
    if (dueTicks.length > 0) {
      TileFiles.Read all = readDue(0, dueTicks.length);
      files.read(List.of(all));
      visitDue(all, 0, dueTicks.length, _ -> due[0]++);
    }
    if (parents != null) {
      scan(parents, (_, _) -> {});
    }
    for (TimeList list : timeLists) {
      int[] offsets = list.offsets();
      TileFiles.Read all = read(offsets[0], offsets[list.blocks()]);
      files.read(List.of(all));
      for (int block = 0; block < list.blocks(); block++) {
        check(all, offsets[block] - offsets[0], offsets[block + 1] - offsets[0]);
      }
    }
    return due[0];
  }

  /** Checks every block, the footer too. */
  void check() {
    scan(rows, (_, _) -> {});
    checkOtherBlocks();
    readPrints();
    TileFiles.Read footer = read(label.footerAt, label.size);
    files.read(List.of(footer));
    open(footer);
  }

  /** How many bytes the rows take, once each. */
  int rowBytes() {
    return rows.offset(rows.blocks);
  }

  long offHeapBytes() {
    return rows.memoryBytes() + (parents == null ? 0 : parents.memoryBytes());
  }

  long heapBytes() {
    return 256
        + 12L * dueTicks.length
        + timeLists.stream().mapToLong(TimeList::heapBytes).sum()
        + samples.stream().mapToLong(each -> 96 + each.row.bytes.length).sum();
  }

  void free() {
    rows.free();
    if (parents != null) {
      parents.free();
    }
  }
}
