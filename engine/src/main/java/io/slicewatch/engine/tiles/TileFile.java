package io.slicewatch.engine.tiles;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Bytes;
import io.slicewatch.engine.NewerFormatException;
import io.slicewatch.engine.memory.DamagedTileException;
import io.slicewatch.engine.memory.TileFiles;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What is known of one tile's file. None of it changes, so any thread may read the file through it.
 *
 * <pre>
 * file    = the rows by hash, the rows by due time, the lists of children by parent, the lists
 *           by time (each a TimeList), footer, a TileParity of all that
 * by hash = blocks of rows, as a TileIndex cuts them. A row's number is its place here
 * by due  = blocks of { a row's number (varint), a copy of that row }
 * lists   = blocks of rows, whose hash is a parent's and whose value is its children's numbers,
 *           each less the one before (varints)
 * footer  = one block: version, the kinds, the index of the rows, whether there are lists and their
 *           index, each due block's first tick and offset and the last one's end, the indexes of the
 *           lists by time, some rows as samples
 * block   = CRC32C (4), bytes. The checksum also covers the file's salt and the block's offset
 * </pre>
 *
 * Rows that are ever due are stored twice. So a key's row takes one read, and timers read their
 * rows in order, with no index in memory and no file that must be rewritten in time.
 */
final class TileFile {
  static final int VERSION = 1;
  static final int CHECKSUM_BYTES = Integer.BYTES;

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

  /** For each block of rows by due time, its first row's tick, and its offset. The end follows. */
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
    this.rows = TileIndex.read(in);
    this.parents = in.readByte() == 0 ? null : TileIndex.read(in);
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

  TileFiles.Read readDue(int block) {
    return read(dueOffsets[block], dueOffsets[block + 1]);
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

  /** Does the same for a block of rows by due time. */
  void visitDue(TileFiles.Read done, TileRow row, RowSeer seer) {
    for (ByteReader in = open(done); in.hasMore(); ) {
      int number = in.readCount();
      in.skip(row.read(in.array(), in.position(), kinds) - in.position());
      seer.see(number, row);
    }
  }

  /**
   * Visits the rows of some blocks from one on, with one read, and returns the block after those.
   */
  int scanSome(TileIndex index, int fromBlock, int toBlock, RowSeer seer) {
    int end = fromBlock + 1;
    while (end < toBlock && index.offset(end) - index.offset(fromBlock) < STRETCH_BYTES) {
      end++;
    }
    TileFiles.Read stretch = read(index, fromBlock, end);
    files.read(List.of(stretch));
    TileRow row = new TileRow();
    for (int block = fromBlock; block < end; block++) {
      visit(stretch, index, block, row, seer);
    }
    return end;
  }

  void scan(TileIndex index, int fromBlock, int toBlock, RowSeer seer) {
    for (int block = fromBlock; block < toBlock; ) {
      block = scanSome(index, block, toBlock, seer);
    }
  }

  void scanDue(int block, RowSeer seer) {
    TileFiles.Read read = readDue(block);
    files.read(List.of(read));
    visitDue(read, new TileRow(), seer);
  }

  /** Checks the blocks that a scan of the rows by hash does not read, and counts the due rows. */
  int checkOtherBlocks() {
    int[] due = {0};
    for (int block = 0; block < dueTicks.length; block++) {
      scanDue(block, (_, _) -> due[0]++);
    }
    if (parents != null) {
      scan(parents, 0, parents.blocks, (_, _) -> {});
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
    scan(rows, 0, rows.blocks, (_, _) -> {});
    checkOtherBlocks();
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
