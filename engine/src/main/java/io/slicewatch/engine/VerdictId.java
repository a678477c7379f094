package io.slicewatch.engine;

import java.util.HexFormat;

/** The 128 bits that name a verdict, whichever node reaches it and however often. */
public record VerdictId(long high, long low) implements Comparable<VerdictId> {
  /** Reads the 32 hex digits that {@link #toString} writes. */
  public static VerdictId parse(String hex) {
    if (hex.length() != 32) {
      throw new IllegalArgumentException("a verdict ID is 32 hex digits, not \"" + hex + "\"");
    }
    return new VerdictId(
        HexFormat.fromHexDigitsToLong(hex, 0, 16), HexFormat.fromHexDigitsToLong(hex, 16, 32));
  }

  @Override
  public int compareTo(VerdictId other) {
    int byHigh = Long.compareUnsigned(high, other.high);
    return byHigh != 0 ? byHigh : Long.compareUnsigned(low, other.low);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}
