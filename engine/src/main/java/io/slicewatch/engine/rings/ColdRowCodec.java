package io.slicewatch.engine.rings;

import io.slicewatch.engine.Bytes;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.memory.TableFullException;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.tiles.TileRow;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A ring's row as the value of a tile's row. It means the same on every node, so tiles can be
 * folded and sent without being decoded.
 *
 * <pre>
 * value = for each stamp: its time (8), its source's fingerprint or 0 for a timer (8), and its slot
 *         and error grade (1); each number (8); the packed keys
 * </pre>
 *
 * The engine knows the sources that those fingerprints stand for, and its snapshots name them.
 */
final class ColdRowCodec {
  private static final int STAMP_BYTES = 2 * Long.BYTES + 1;
  private static final int SOURCE_BITS = Integer.bitCount(Sources.MAX_SOURCES);

  private final Sources sources;
  private final BitSet known = new BitSet();

  /** By source, how many stamps in tiles have it. */
  private long[] uses = {};

  ColdRowCodec(Sources sources) {
    this.sources = sources;
  }

  /** Returns where the keys start in a value. */
  static int keysOffset(SavedShape shape) {
    return shape.stamps() * STAMP_BYTES + shape.numbers() * Long.BYTES;
  }

  static int timeOffset(int stamp) {
    return stamp * STAMP_BYTES;
  }

  static long timeNs(TileRow row, int stamp) {
    return Bytes.getLong(row.bytes, row.at + timeOffset(stamp));
  }

  /** Writes all of a value but its keys. */
  void write(SavedShape shape, long[] words, byte[] into, int start) {
    int at = start;
    for (int stamp = 0; stamp < shape.stamps(); stamp++, at += STAMP_BYTES) {
      int origin = (int) words[2 * stamp + 1];
      int source = RowImage.source(origin);
      if (source != RingInstance.TIMER && !known.get(source)) {
        addUses(source, 0);
      }
      Bytes.putLong(into, at, words[2 * stamp]);
      Bytes.putLong(
          into, at + Long.BYTES, source == RingInstance.TIMER ? 0 : sources.fingerprint(source));
      into[at + 2 * Long.BYTES] = (byte) (origin >>> SOURCE_BITS);
    }
    for (int number = 0; number < shape.numbers(); number++, at += Long.BYTES) {
      Bytes.putLong(into, at, words[2 * shape.stamps() + number]);
    }
  }

  /** Reads a value's words, and returns where its keys are in the row's array. */
  int read(SavedShape shape, TileRow row, long[] words) {
    byte[] bytes = row.bytes;
    int at = row.at;
    for (int stamp = 0; stamp < shape.stamps(); stamp++, at += STAMP_BYTES) {
      words[2 * stamp] = Bytes.getLong(bytes, at);
      words[2 * stamp + 1] =
          (long) bytes[at + 2 * Long.BYTES] << SOURCE_BITS
              | sourceOf(Bytes.getLong(bytes, at + Long.BYTES));
    }
    for (int number = 0; number < shape.numbers(); number++, at += Long.BYTES) {
      words[2 * shape.stamps() + number] = Bytes.getLong(bytes, at);
    }
    return at;
  }

  private int sourceOf(long fingerprint) {
    if (fingerprint == 0) {
      return RingInstance.TIMER;
    }
    int source = sources.withFingerprint(fingerprint);
    if (source < 0 || !known.get(source)) {
      throw new IllegalArgumentException("a tile has a row from a source that nothing names");
    }
    return source;
  }

  /** Counts the sources of a row that goes to a tile, or with a sign of -1 leaves one. */
  void count(SavedShape shape, long[] words, int sign) {
    for (int stamp = 0; stamp < shape.stamps(); stamp++) {
      int source = RowImage.source((int) words[2 * stamp + 1]);
      if (source != RingInstance.TIMER) {
        uses[source] += sign;
      }
    }
  }

  void addUses(int source, long more) {
    if (!known.get(source)) {
      known.set(source);
      uses = source < uses.length ? uses : Arrays.copyOf(uses, source + source / 2 + 1);
      if (sources.withFingerprint(sources.fingerprint(source)) != source) {
        throw new TableFullException("two sources have one 64-bit hash");
      }
    }
    uses[source] += more;
  }

  /** Returns, by source, how many stamps in tiles have it now. */
  long[] copyUses() {
    return uses.clone();
  }

  long heapBytes() {
    return (long) Long.BYTES * uses.length;
  }
}
