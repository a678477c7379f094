package io.slicewatch.engine.paths;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.rules.program.ColumnFrame;
import io.slicewatch.wire.BigEndian;
import java.util.Arrays;

/**
 * Decoded matches, with an array for each of their parts. A <em>match</em> is an event and an
 * {@link Entrance} through which its binding overlaps the engine's range. It is named by its
 * <em>position</em> in the arrays.
 */
public class MatchColumns {
  /** A flag beside {@link EventBlock#LOST} and {@code LATE}: a reader that another range judges. */
  public static final int ELSEWHERE = 4;

  public static final int KEY_WORDS = 4;

  /** Room for one value of each match of a run, for any brief use. */
  public final int[] scratch = new int[ColumnFrame.MOST];

  public int size;

  /** How many matches around these, which may race with them, have been left undecoded. */
  public int sketched;

  /** Holds every event's fields and every match's keys, and at least 8 bytes more. */
  public byte[] bytes = new byte[Long.BYTES];

  public int byteCount;

  /** Of the binding, which for a parent's event is partial, xor {@link RuleFamily#salt}. */
  public long[] hashes = {};

  public long[] timesNs = {};

  /** As {@link Entrance#id}. */
  public int[] entrances = {};

  /** See {@link RowImage#origin}. */
  public int[] origins = {};

  public byte[] flags = {};
  public int[] fieldsAt = {};

  /** The family's keys, packed as a binding has them. */
  public int[] keysAt = {};

  public int[] keyLengths = {};

  /** The keys that {@linkplain RuleFamily#wide wide} members bind. */
  public int[] wideKeysAt = {};

  /** It is 0 if the match has no more keys than the family's. */
  public int[] wideKeyLengths = {};

  /** The engine's hash of those. */
  public int[] wideHashes = {};

  /**
   * For each of {@link RuleFamily#parentMasks}, the engine's hash of a whole match's parent. It
   * means nothing if the family has wide members and the match has no wide keys.
   */
  public int[][] parentHashes = {};

  /** No more matches than this race with one. */
  public final int mostRacers() {
    return size + sketched;
  }

  /** Returns the hashes of the first so many of some positions. They use {@link #scratch}. */
  public final KeyHashes hashesOf(int[] positions, int count) {
    return new KeyHashes() {
      @Override
      public int count() {
        return count;
      }

      @Override
      public int[] own() {
        for (int i = 0; i < count; i++) {
          scratch[i] = (int) hashes[positions[i]];
        }
        return scratch;
      }

      @Override
      public int[] wide() {
        return pick(wideHashes);
      }

      @Override
      public int[] parent(int index) {
        return pick(parentHashes[index]);
      }

      private int[] pick(int[] column) {
        for (int i = 0; i < count; i++) {
          scratch[i] = column[positions[i]];
        }
        return scratch;
      }
    };
  }

  /** Makes room for more matches, each with so many parents. */
  public void reserve(int more, int parents) {
    if (size + more > hashes.length) {
      grow(size + more + size / 2);
    }
    while (parentHashes.length < parents) {
      parentHashes = Arrays.copyOf(parentHashes, parentHashes.length + 1);
      parentHashes[parentHashes.length - 1] = new int[hashes.length];
    }
  }

  protected void grow(int capacity) {
    hashes = Arrays.copyOf(hashes, capacity);
    timesNs = Arrays.copyOf(timesNs, capacity);
    entrances = Arrays.copyOf(entrances, capacity);
    origins = Arrays.copyOf(origins, capacity);
    flags = Arrays.copyOf(flags, capacity);
    fieldsAt = Arrays.copyOf(fieldsAt, capacity);
    keysAt = Arrays.copyOf(keysAt, capacity);
    keyLengths = Arrays.copyOf(keyLengths, capacity);
    wideKeysAt = Arrays.copyOf(wideKeysAt, capacity);
    wideKeyLengths = Arrays.copyOf(wideKeyLengths, capacity);
    wideHashes = Arrays.copyOf(wideHashes, capacity);
    Arrays.setAll(parentHashes, parent -> Arrays.copyOf(parentHashes[parent], capacity));
  }

  /** Appends to {@link #bytes}, which may then be another array, and returns the offset. */
  public final int addBytes(byte[] from, int at, int length) {
    int needed = Math.addExact(byteCount + Long.BYTES, length);
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(needed, needed + byteCount / 2));
    }
    System.arraycopy(from, at, bytes, byteCount, length);
    byteCount += length;
    return byteCount - length;
  }

  /** Whether two matches have the same keys of their family. */
  public final boolean haveOneKey(int position, int other) {
    int at = keysAt[position];
    int otherAt = keysAt[other];
    return Arrays.equals(
        bytes, at, at + keyLengths[position], bytes, otherAt, otherAt + keyLengths[other]);
  }

  /** Writes {@link #KEY_WORDS} words from which {@link #hasKey} can tell a match's keys. */
  public final void noteKey(int position, long[] into, int first) {
    int at = keysAt[position];
    int length = keyLengths[position];
    int last = Math.max(0, length - Long.BYTES);
    into[first] = (long) position << Integer.SIZE | length;
    into[first + 1] = word(at);
    into[first + 2] = word(at + (last >>> 1));
    into[first + 3] = word(at + last);
  }

  /** Whether a match has keys that were noted. Those are read again only if they are long. */
  public final boolean hasKey(int position, long[] noted, int first) {
    int at = keysAt[position];
    int last = keyLengths[position] - Long.BYTES;
    return last + Long.BYTES == (int) noted[first]
        && ((last < 0 || last > 2 * Long.BYTES)
            ? hasUnusualKey(position, noted, first)
            : difference(at, last, noted, first) == 0);
  }

  private boolean hasUnusualKey(int position, long[] noted, int first) {
    int length = keyLengths[position];
    return length < Long.BYTES
        ? (word(keysAt[position]) ^ noted[first + 1]) >>> (Long.SIZE - length * Byte.SIZE) == 0
        : haveOneKey(position, (int) (noted[first] >>> Integer.SIZE));
  }

  private long difference(int at, int last, long[] noted, int first) {
    return (word(at) ^ noted[first + 1])
        | (word(at + (last >>> 1)) ^ noted[first + 2])
        | (word(at + last) ^ noted[first + 3]);
  }

  private long word(int at) {
    return BigEndian.getLong(bytes, at);
  }
}
