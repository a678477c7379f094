package io.slicewatch.peer;

import java.io.IOException;
import java.io.Serial;
import java.util.UUID;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.types.Value;

/** A hold's UUID, or the 14 characters that end an account's name, in two words. */
public final class PackedKey implements Value, Comparable<PackedKey> {
  @Serial private static final long serialVersionUID = 1;
  private static final String PREFIX = "acct_";
  private static final int HALF = 7;

  long high;
  long low;

  public PackedKey() {}

  PackedKey(long high, long low) {
    this.high = high;
    this.low = low;
  }

  /** One half, 0 or 1, of an account's name. */
  static long accountWord(CharSequence name, int half) {
    long word = 0;
    for (int i = 0; i < HALF; i++) {
      word = word << 8 | name.charAt(PREFIX.length() + half * HALF + i);
    }
    return word;
  }

  /** One half, 0 or 1, of a UUID. */
  static long uuidWord(CharSequence uuid, int half) {
    long word = 0;
    for (int i = half * 18; i < 18 + half * 18; i++) {
      char digit = uuid.charAt(i);
      word = digit == '-' ? word : word << 4 | Character.digit(digit, 16);
    }
    return word;
  }

  String asHold() {
    return new UUID(high, low).toString();
  }

  String asAccount() {
    StringBuilder name = new StringBuilder(PREFIX);
    for (int i = 0; i < 2 * HALF; i++) {
      name.append((char) ((i < HALF ? high : low) >>> (8 * (HALF - 1 - i % HALF)) & 0xFF));
    }
    return name.toString();
  }

  @Override
  public void write(DataOutputView out) throws IOException {
    out.writeLong(high);
    out.writeLong(low);
  }

  @Override
  public void read(DataInputView in) throws IOException {
    high = in.readLong();
    low = in.readLong();
  }

  @Override
  public int compareTo(PackedKey other) {
    return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PackedKey key && high == key.high && low == key.low;
  }

  @Override
  public int hashCode() {
    return Long.hashCode((high * 31 + low) * 0x9E3779B97F4A7C15L);
  }
}
