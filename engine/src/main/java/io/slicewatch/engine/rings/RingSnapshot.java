package io.slicewatch.engine.rings;

import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Bytes;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.engine.memory.Slabs;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.ShapePart;
import io.slicewatch.engine.tiles.SavedTile;
import io.slicewatch.rules.program.Layout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rings' rows as they were at one moment, while the sieve goes on. No page is copied for
 * that: each is {@linkplain RingPage.Claim claimed} until its turn has come.
 *
 * <pre>
 * piece  = { SHAPE shape | SOURCE number, name, incarnation | ROWS rows }
 * shape  = as in SavedShape. It holds for the rows up to the next shape
 * rows   = how many; a column for each word of a row; the keys of each
 * column = the least value, a width, and each value less the least in so many bytes
 * </pre>
 *
 * An origin is stored with its source on top. Some of the rows may have expired by their rules'
 * cuts.
 */
public final class RingSnapshot implements AutoCloseable {
  static final int SHAPE = 1;
  static final int SOURCE = 2;
  static final int ROWS = 3;

  /** How far an origin is rotated to the left. */
  static final int ORIGIN_ROTATION = 8;

  /** A piece reads no more than this, however few of the rows are in the range. */
  private static final int MOST_READ_BYTES = 4 * Slabs.MOST_RUN_BYTES;

  private final RingStore store;
  private final Sources sources;
  private final @Nullable PositionRange filter;
  private final Deque<RingPage.Claim> claims = new ArrayDeque<>();

  /** By source. Every source of a claimed row is known when the snapshot starts. */
  private final boolean[] isNamed;

  private final RowKey key = new RowKey();
  private long[] rows = {};
  private long[] values = {};
  private final Deque<SavedTile> tiles = new ArrayDeque<>();
  private final RowImage image = new RowImage();
  private final Map<RowRing, SavedShape> shapes = new HashMap<>();
  private @Nullable SavedShape described;

  /** Puts one word of each of some rows in {@link #values}. */
  private interface Columns {
    void fill(int word);
  }

  /** Some rows of one kind that have been read from a tile. */
  private record ColdRows(List<long[]> words, ByteWriter keys) {}

  /**
   * Starts on the rows in a range, or with none on all.
   *
   * @param readsTiles whether it also writes the rows that are in tiles
   */
  public RingSnapshot(RingStore store, @Nullable PositionRange filter, boolean readsTiles) {
    this.store = store;
    this.sources = store.engine.sources();
    this.filter = filter;
    this.isNamed = new boolean[sources.size()];
    for (int family = 0; readsTiles && family < store.families().familyCount(); family++) {
      tiles.addAll(ColdSnapshot.save(store, store.families().family(family), filter));
    }
    // A claimed row cannot change in place, and a claimed page cannot go.
    Comparator<RowRing> busiestFirst = Comparator.comparingLong(RingSnapshot::longestTimerNs);
    for (RowRing ring : store.rings.stream().sorted(busiestFirst).toList()) {
      for (RingPage page = ring.first; page != null; page = page.next) {
        if (!ring.isSpent(page)) {
          claims.add(page.claim());
        }
      }
    }
  }

  private static long longestTimerNs(RowRing ring) {
    return Arrays.stream(ring.shape.parts).mapToLong(ShapePart::durationNs).max().orElseThrow();
  }

  public boolean hasMore() {
    return !claims.isEmpty() || !tiles.isEmpty();
  }

  /** Writes the next piece, which ends once the writer has about so many bytes. */
  public void write(ByteWriter out, int bytes) {
    if (claims.isEmpty()) {
      writeFromTile(out);
    }
    for (int read = 0; !claims.isEmpty() && out.size() < bytes && read < MOST_READ_BYTES; ) {
      RingPage.Claim claim = claims.removeFirst();
      int count = list(claim);
      if (count > 0) {
        writeRows(out, claim.page.ring, count);
      }
      read += claim.page.bytes;
      store.pages.release(claim);
    }
  }

  /** Lists the addresses of the rows to write, and returns how many they are. */
  private int list(RingPage.Claim claim) {
    RingPage page = claim.page;
    if (rows.length < page.capacity) {
      rows = new long[page.capacity];
    }
    int count = 0;
    for (int number = 0; number < claim.rows; number++) {
      rows[count] = page.address(number);
      count += claim.has(number) ? 1 : 0;
    }
    return filter == null ? count : keepInRange(page.ring, count, filter);
  }

  private int keepInRange(RowRing ring, int count, PositionRange range) {
    Layout layout = ring.layout();
    int kept = 0;
    for (int i = 0; i < count; i++) {
      key.load(ring, rows[i]);
      rows[kept] = rows[i];
      kept +=
          range.overlaps(key.positions(store.program, layout, ring.keyMask, key.bytes, 0)) ? 1 : 0;
    }
    return kept;
  }

  private void writeRows(ByteWriter out, RowRing ring, int count) {
    writeWords(
        out,
        shapes.computeIfAbsent(ring, _ -> SavedShape.of(ring, store.program)),
        count,
        word -> fill(ring, word, count));
    writeKeys(out, ring, count);
  }

  private void fill(RowRing ring, int word, int count) {
    if (word >= 2 * ring.stamps) {
      for (int i = 0; i < count; i++) {
        values[i] = ring.number(rows[i], word - 2 * ring.stamps);
      }
    } else if (word % 2 == 0) {
      for (int i = 0; i < count; i++) {
        values[i] = ring.timeNs(rows[i], word / 2);
      }
    } else {
      for (int i = 0; i < count; i++) {
        values[i] = ring.origin(rows[i], word / 2);
      }
    }
  }

  private void writeFromTile(ByteWriter out) {
    Map<ColdKind, ColdRows> byKind = new LinkedHashMap<>();
    boolean hasMore =
        tiles
            .getFirst()
            .seeSome(row -> {
              ColdKind kind = store.cold.kindOf(row);
              int at = store.cold.codec.read(kind.saved, row, image.words);
              if (filter == null
                  || filter.overlaps(kind.saved.positions(store.program, key, row.bytes, at))) {
                ColdRows some =
                    byKind.computeIfAbsent(
                        kind, _ -> new ColdRows(new ArrayList<>(), new ByteWriter(256)));
                some.words.add(Arrays.copyOf(image.words, kind.saved.words()));
                some.keys.writeRaw(row.bytes, at, row.at + row.length - at);
              }
            });
    if (!hasMore) {
      tiles.removeFirst().close();
    }
    byKind.forEach((kind, some) -> {
      writeWords(
          out,
          kind.saved,
          some.words.size(),
          word -> {
            for (int i = 0; i < some.words.size(); i++) {
              values[i] = some.words.get(i)[word];
            }
          });
      out.writeRaw(some.keys.array(), 0, some.keys.size());
    });
  }

  private void writeWords(ByteWriter out, SavedShape shape, int count, Columns columns) {
    values = count <= values.length ? values : new long[count];
    if (!shape.equals(described)) {
      out.writeByte(SHAPE);
      shape.write(out);
      described = shape;
    }
    for (int stamp = 0; stamp < shape.stamps(); stamp++) {
      columns.fill(2 * stamp + 1);
      nameSources(out, count);
    }
    out.writeByte(ROWS);
    out.writeVarint(count);
    for (int word = 0; word < shape.words(); word++) {
      columns.fill(word);
      for (int i = 0; word < 2 * shape.stamps() && word % 2 == 1 && i < count; i++) {
        values[i] = Integer.toUnsignedLong(Integer.rotateLeft((int) values[i], ORIGIN_ROTATION));
      }
      writeColumn(out, count);
    }
  }

  private void nameSources(ByteWriter out, int count) {
    for (int i = 0; i < count; i++) {
      int source = RowImage.source((int) values[i]);
      if (source != RingInstance.TIMER && !isNamed[source]) {
        isNamed[source] = true;
        out.writeByte(SOURCE);
        out.writeVarint(source);
        out.writeBytes(sources.nameUtf8(source));
        out.writeLong(sources.incarnation(source));
      }
    }
  }

  private void writeColumn(ByteWriter out, int count) {
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      least = Math.min(least, values[i]);
      greatest = Math.max(greatest, values[i]);
    }
    int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(greatest - least), Byte.SIZE);
    out.writeSigned(least);
    out.writeByte(width);
    int at = out.skip(count * width + Long.BYTES);
    byte[] bytes = out.array();
    for (int i = 0; i < count; i++, at += width) {
      Bytes.putLong(bytes, at, values[i] - least);
    }
    out.truncate(at);
  }

  private void writeKeys(ByteWriter out, RowRing ring, int count) {
    int at = out.skip(count * ring.keyBytes);
    byte[] bytes = out.array();
    for (int i = 0; i < count; i++) {
      Memory.read(rows[i] + ring.keyAt, bytes, at, ring.keyBytes);
      at += ring.keysLength(rows[i], ring.keyMask);
    }
    out.truncate(at);
  }

  /** Gives up on the rest. The engine must be open. */
  @Override
  public void close() {
    claims.forEach(store.pages::release);
    claims.clear();
    tiles.forEach(SavedTile::close);
    tiles.clear();
  }
}
