package io.slicewatch.engine.tiles;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Bytes;
import io.slicewatch.engine.memory.DamagedTileException;
import io.slicewatch.engine.memory.TileFiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Writes one batch as a {@link TileFile}, and reads it back. It runs on any one thread. */
final class TileWriter {
  private static final int WRITE_BYTES = 256 << 10;
  private static final int FETCHED_ROWS = 128;
  private static final int SAMPLES = 16;
  private static final int USUAL_SAMPLE_BYTES = 256;

  /** The file, its prints, and for each row of the batch, its number there. */
  @SuppressWarnings("ArrayRecordComponent")
  record Written(TileFile file, byte[] prints, int[] numbers) {}

  private final TileFiles files;
  private final long name;
  private final TileBatch batch;
  private final ByteWriter out;
  private final TileParity parity = new TileParity();
  private final TileRow row = new TileRow();
  private final List<Long> dueTicks = new ArrayList<>();
  private final List<Integer> dueOffsets = new ArrayList<>();
  private final List<TimeList> timeLists = new ArrayList<>();

  /** How much of the file comes before what is in {@link #out}. */
  private int flushed;

  /** Keeps the compiler from dropping loads whose only purpose is to fill the cache. */
  int touched;

  private int blockAt;
  private int dueRows;
  private boolean hadRoom = true;

  private TileWriter(TileFiles files, long name, TileBatch batch) {
    this.files = files;
    this.name = name;
    this.batch = batch;
    this.out = new ByteWriter(Math.min(2 * batch.bytes(), WRITE_BYTES + WRITE_BYTES / 8));
  }

  /**
   * Writes a batch that is not empty, durably. Returns null if the disk had no room, or gave back
   * anything else.
   */
  static @Nullable Written write(TileFiles files, long name, TileBatch batch, long overdraftBytes) {
    // Once it is synced the page cache may drop it, and reading it back would cost the disk.
    Written written = writeUnsynced(files, name, batch, overdraftBytes);
    if (written != null && !files.sync(name)) {
      written.file.free();
      return null;
    }
    return written;
  }

  /** Does the same, but for making it durable. */
  static @Nullable Written writeUnsynced(
      TileFiles files, long name, TileBatch batch, long overdraftBytes) {
    return files.hasRoom(2L * batch.bytes() - overdraftBytes)
        ? new TileWriter(files, name, batch).write()
        : null;
  }

  private @Nullable Written write() {
    TileIndex index = TileIndex.forRowsOf(batch, /* hasTags= */ false);
    int[] order = writeByHash(batch, index);
    int[] numbers = new int[order.length];
    for (int number = 0; number < order.length; number++) {
      numbers[order[number]] = number;
    }
    writeByDue(numbers);
    TileBatch lists = listChildren(numbers);
    TileIndex parents = lists.count() == 0 ? null : TileIndex.forRowsOf(lists, /* hasTags= */ true);
    if (parents != null) {
      int[] listOrder = writeByHash(lists, parents);
      for (int number = 0; number < listOrder.length; number++) {
        parents.setTag(number, lists.hash(listOrder[number]));
      }
    }
    Map<Long, int[]> rowsByKind = batch.rowsByKind();
    for (TimeField field : batch.timeFields()) {
      timeLists.add(writeByTime(field, requireNonNull(rowsByKind.get(field.kind())), numbers));
    }
    writePrints(numbers);
    int footerAt = offset();
    writeFooter(index, parents, order);
    flush();
    byte[] end = parity.finish();
    if (!hadRoom || !files.write(name, flushed, end, 0, end.length)) {
      return null;
    }
    return readBack(new TileFile.Label(name, name, footerAt, flushed), numbers);
  }

  /** Returns the indexes of the rows, in the order in which it wrote them. */
  private int[] writeByHash(TileBatch rows, TileIndex index) {
    int[] ends = new int[index.blocks + 1];
    for (int i = 0; i < rows.count(); i++) {
      ends[index.blockOf(rows.hash(i)) + 1]++;
    }
    for (int block = 0; block < index.blocks; block++) {
      ends[block + 1] += ends[block];
    }
    int[] order = new int[rows.count()];
    for (int i = 0; i < order.length; i++) {
      order[ends[index.blockOf(rows.hash(i))]++] = i;
    }
    for (int block = 0, number = 0; block < index.blocks; block++) {
      index.setBlock(block, number, offset());
      if (number < ends[block]) {
        startBlock();
        for (; number < ends[block]; number++) {
          copyInOrder(rows, order, number);
        }
        endBlock();
      }
    }
    index.setBlock(index.blocks, order.length, offset());
    return order;
  }

  private void writeByDue(int[] numbers) {
    long[] due = new long[numbers.length];
    for (int i = 0; i < numbers.length; i++) {
      batch.read(i, row);
      if (row.dueTick >= 0) {
        due[dueRows++] = row.dueTick << TileBatch.ROW_BITS | numbers[i];
      }
    }
    Arrays.sort(due, 0, dueRows);
    for (int next = 0; next < dueRows; ) {
      dueTicks.add(due[next] >>> TileBatch.ROW_BITS);
      dueOffsets.add(offset());
      startBlock();
      for (int end = Math.min(dueRows, next + TileFile.ROWS_IN_A_DUE_BLOCK); next < end; next++) {
        out.writeVarint(due[next] & ((1 << TileBatch.ROW_BITS) - 1));
      }
      endBlock();
    }
    dueOffsets.add(offset());
  }

  private TimeList writeByTime(TimeField field, int[] rows, int[] numbers) {
    long[] entries = new long[rows.length];
    long leastNs = Long.MAX_VALUE;
    long greatestNs = Long.MIN_VALUE;
    for (int i = 0; i < rows.length; i++) {
      batch.read(rows[i], row);
      entries[i] = Bytes.getLong(row.bytes, row.at + field.offset());
      leastNs = Math.min(leastNs, entries[i]);
      greatestNs = Math.max(greatestNs, entries[i]);
    }
    int shift = TimeList.shiftFor(leastNs, greatestNs);
    for (int i = 0; i < rows.length; i++) {
      entries[i] = (entries[i] - leastNs) >>> shift << TileBatch.ROW_BITS | numbers[rows[i]];
    }
    Arrays.sort(entries);
    long[] firstSteps = new long[Math.ceilDiv(rows.length, TimeList.ROWS_IN_A_BLOCK)];
    int[] offsets = new int[firstSteps.length + 1];
    long step = 0;
    for (int block = 0, next = 0; block < firstSteps.length; block++) {
      step = entries[next] >>> TileBatch.ROW_BITS;
      firstSteps[block] = step;
      offsets[block] = offset();
      startBlock();
      for (int end = Math.min(rows.length, next + TimeList.ROWS_IN_A_BLOCK); next < end; next++) {
        out.writeVarint((entries[next] >>> TileBatch.ROW_BITS) - step);
        out.writeVarint(entries[next] & ((1 << TileBatch.ROW_BITS) - 1));
        step = entries[next] >>> TileBatch.ROW_BITS;
      }
      endBlock();
    }
    offsets[firstSteps.length] = offset();
    return new TimeList(field, leastNs, shift, firstSteps, offsets, step);
  }

  private TileBatch listChildren(int[] numbers) {
    LongStream.Builder builder = LongStream.builder();
    for (int i = 0; i < numbers.length; i++) {
      batch.read(i, row);
      for (int parent = 0; parent < row.parents; parent++) {
        builder.add((long) row.parent(parent) << Integer.SIZE | numbers[i]);
      }
    }
    long[] pairs = builder.build().sorted().toArray();
    TileBatch lists = new TileBatch(Long.BYTES * pairs.length);
    ByteWriter list = new ByteWriter(64);
    int[] noParents = {};
    for (int next = 0; next < pairs.length; ) {
      int parent = (int) (pairs[next] >> Integer.SIZE);
      list.clear();
      for (int before = 0; next < pairs.length && pairs[next] >> Integer.SIZE == parent; next++) {
        list.writeVarint((int) pairs[next] - before);
        before = (int) pairs[next];
      }
      int at = lists.add(hashOfParent(parent), 0, TileRow.NEVER, noParents, list.size());
      System.arraycopy(list.array(), 0, lists.array(), at, list.size());
    }
    return lists;
  }

  /** An index goes by the top bits of a hash, and by its lowest. */
  static long hashOfParent(int parent) {
    return (long) parent << Integer.SIZE | Integer.toUnsignedLong(parent);
  }

  private void writePrints(int[] numbers) {
    startBlock();
    int start = out.skip(numbers.length * TileDirectory.STORED_BYTES);
    for (int i = 0; i < numbers.length; i++) {
      long stored = TileDirectory.stored(batch.hash(i));
      int at = start + numbers[i] * TileDirectory.STORED_BYTES;
      Bytes.putInt(out.array(), at, (int) stored);
      out.array()[at + Integer.BYTES] = (byte) (stored >>> Integer.SIZE);
    }
    endBlock();
  }

  private void writeFooter(TileIndex index, @Nullable TileIndex parents, int[] order) {
    startBlock();
    out.writeByte(TileFile.VERSION);
    out.writeVarint(batch.kinds().length);
    Arrays.stream(batch.kinds()).forEach(out::writeLong);
    index.write(out);
    index.free();
    out.writeByte(parents == null ? 0 : 1);
    if (parents != null) {
      parents.write(out);
      parents.free();
    }
    out.writeVarint(dueTicks.size());
    dueTicks.forEach(out::writeVarint);
    dueOffsets.forEach(out::writeVarint);
    out.writeAll(timeLists, TimeList::write);
    // Samples stay in memory, so large rows have fewer.
    int mostBytes = Math.max(USUAL_SAMPLE_BYTES, 2 * (batch.bytes() / order.length));
    int samples = Math.max(1, SAMPLES * USUAL_SAMPLE_BYTES / mostBytes);
    int[] sampled =
        IntStream.range(0, samples)
            .map(i -> (int) ((2L * i + 1) * order.length / (2L * samples)))
            .distinct()
            .filter(
                number -> batch.start(order[number] + 1) - batch.start(order[number]) <= mostBytes)
            .toArray();
    out.writeVarint(sampled.length);
    for (int number : sampled) {
      out.writeVarint(number);
      copy(batch, order[number]);
    }
    endBlock();
  }

  /** What is in memory, or in older tiles, goes only once it is known to be in the file. */
  private @Nullable Written readBack(TileFile.Label label, int[] numbers) {
    try {
      TileFile file = new TileFile(files, label, false);
      long[] unread = {0};
      for (int i = 0; i < batch.count(); i++) {
        batch.read(i, row);
        unread[0] += fingerprint(row);
      }
      byte[] prints = file.readPrints();
      file.scan(
          file.rows,
          (number, read) -> {
            if (TileDirectory.print(prints, number) == TileDirectory.print(read.hash)) {
              unread[0] -= fingerprint(read);
            }
          });
      if (unread[0] == 0 && file.checkOtherBlocks() == dueRows) {
        file.mends = true;
        return new Written(file, prints, numbers);
      }
      file.free();
      files.warn(
          "a new file of idle instances has other rows than were written. They stay in memory. Report this bug");
    } catch (DamagedTileException e) {
      // The folder goes with its copy, even while a tile is being written.
      if (files.size(name) > 0) {
        files.warn("the disk has damaged a new file of idle instances. They stay in memory");
      }
    }
    return null;
  }

  /** Sums of these are compared, since each row's own bytes in the batch would be a cache miss. */
  private static long fingerprint(TileRow row) {
    return Hashing.komihash5_0().hashBytesToLong(row.bytes, row.start, row.end() - row.start);
  }

  /** Rows lie at random in the batch, so the cache misses of the next few are overlapped. */
  private void copyInOrder(TileBatch rows, int[] order, int next) {
    if (next % FETCHED_ROWS == 0) {
      byte[] bytes = rows.array();
      int sum = 0;
      for (int i = next; i < Math.min(order.length, next + FETCHED_ROWS); i++) {
        sum += bytes[rows.start(order[i])] + bytes[rows.start(order[i] + 1) - 1];
      }
      touched = sum;
    }
    copy(rows, order[next]);
  }

  private void copy(TileBatch rows, int index) {
    out.writeRaw(rows.array(), rows.start(index), rows.start(index + 1) - rows.start(index));
  }

  private int offset() {
    return Math.addExact(flushed, out.size());
  }

  private void startBlock() {
    blockAt = out.skip(TileFile.CHECKSUM_BYTES);
  }

  private void endBlock() {
    int at = blockAt + TileFile.CHECKSUM_BYTES;
    Bytes.putInt(
        out.array(),
        blockAt,
        TileFile.checksum(name, flushed + blockAt, out.array(), at, out.size() - at));
    if (out.size() >= WRITE_BYTES) {
      flush();
    }
  }

  private void flush() {
    hadRoom = hadRoom && files.write(name, flushed, out.array(), 0, out.size());
    parity.add(out.array(), out.size());
    flushed = offset();
    out.clear();
  }
}
