package io.slicewatch.engine.gaps;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.engine.Binding;
import io.slicewatch.wire.Keys;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The keys of some events, as a Bloom filter. It may seem to have a key that it lacks, but never
 * the reverse. Its size is a power of two, so it can be halved, or joined to one of another size.
 */
public final class KeyHashes {
  /** This wrongly has one key in 70 when it holds 100,000, and one in 5 at 300,000. */
  static final int USUAL_BYTES = 128 << 10;

  /** This takes 16 times as many keys. */
  private static final int MOST_BYTES = 2 << 20;

  /** A filter with one bit in so many set wrongly has one key in 500. */
  private static final int BITS_A_SET_BIT = 8;

  private static final int LEAST_BYTES = 1 << 10;
  private static final int BYTES_A_KEY = 8;
  private static final int BITS_A_KEY = 3;

  private final byte[] bits;

  private KeyHashes(byte[] bits) {
    this.bits = bits;
  }

  /** Makes a filter of a size that suits these hashes. */
  public static KeyHashes of(IntStream hashes) {
    int[] all = hashes.toArray();
    long wanted = (long) BYTES_A_KEY * all.length;
    int bytes = Math.clamp(wanted, LEAST_BYTES, Math.clamp(wanted / 2, USUAL_BYTES, MOST_BYTES));
    return new KeyHashes(new byte[Integer.highestOneBit(2 * bytes - 1)]).plus(IntStream.of(all));
  }

  /** The inverse of {@link #toBytes}. Throws {@link IllegalArgumentException} for other bytes. */
  public static KeyHashes fromBytes(byte[] bits) {
    if (Integer.bitCount(bits.length) != 1) {
      throw new IllegalArgumentException("a filter of keys has " + bits.length + " bytes");
    }
    return new KeyHashes(bits.clone());
  }

  /** Hashes a packed key. Logs hold the result, so it must never change. */
  public static int hash(byte[] bytes, int offset) {
    return Hashing.komihash5_0().hashBytesToInt(bytes, offset, Keys.length(bytes, offset));
  }

  /** Returns a filter of the same size that has more hashes. */
  public KeyHashes plus(IntStream hashes) {
    byte[] more = bits.clone();
    hashes.forEach(hash -> {
      for (int i = 0; i < BITS_A_KEY; i++) {
        int bit = bit(hash, i);
        more[bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
      }
    });
    return new KeyHashes(more);
  }

  /** Returns a filter of the larger size that has the keys of both. */
  KeyHashes plus(KeyHashes other) {
    byte[] both = new byte[Math.max(bits.length, other.bits.length)];
    for (int i = 0; i < both.length; i++) {
      both[i] = (byte) (bits[i % bits.length] | other.bits[i % other.bits.length]);
    }
    return new KeyHashes(both);
  }

  /** Returns a filter of the largest size, which errs as often until it has more keys. */
  public KeyHashes widened() {
    return bits.length == MOST_BYTES ? this : plus(new KeyHashes(new byte[MOST_BYTES]));
  }

  /** Returns a filter that is over the usual size only as far as its keys need and a limit lets. */
  public KeyHashes within(long mostBytes) {
    if (!isLarge()) {
      return this;
    }
    KeyHashes half = halved();
    return bits.length > mostBytes || half.isSparse() ? half.within(mostBytes) : this;
  }

  boolean isLarge() {
    return bits.length > USUAL_BYTES;
  }

  private boolean isSparse() {
    return BitSet.valueOf(bits).cardinality() <= Byte.SIZE * bits.length / BITS_A_SET_BIT;
  }

  KeyHashes halved() {
    int half = bits.length / 2;
    return new KeyHashes(Arrays.copyOf(bits, half))
        .plus(new KeyHashes(Arrays.copyOfRange(bits, half, bits.length)));
  }

  public boolean mayHave(int hash) {
    for (int i = 0; i < BITS_A_KEY; i++) {
      int bit = bit(hash, i);
      if ((bits[bit / Byte.SIZE] & (1 << (bit % Byte.SIZE))) == 0) {
        return false;
      }
    }
    return true;
  }

  /** Logs hold filters, so this must never change either. */
  private int bit(int hash, int number) {
    return (int) Hashing.komihash5_0().hashLongLongToLong(hash, number)
        & (Byte.SIZE * bits.length - 1);
  }

  /** Whether any of the events may be in a binding's slice. Such an event has one of its keys. */
  boolean mayConcern(Binding binding) {
    byte[] keys = binding.keys();
    for (int at = 0; at < keys.length; at += Keys.length(keys, at)) {
      if (mayHave(hash(keys, at))) {
        return true;
      }
    }
    return keys.length == 0;
  }

  int sizeBytes() {
    return bits.length;
  }

  public byte[] toBytes() {
    return bits.clone();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof KeyHashes same && Arrays.equals(bits, same.bits);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bits);
  }
}
