package io.slicewatch.rules.ast;

import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;

/**
 * The pattern of a {@code like}: {@code *} is any run of code points, {@code ?} is one, and a
 * backslash makes the next one plain.
 *
 * <p>It matches UTF-8 as it lies in an event, and allocates nothing. It only ever goes back to the
 * last star, so a match costs at most the product of the two lengths.
 */
public final class Wildcards {
  private static final int ANY_RUN = 256;
  private static final int ANY_ONE = 257;

  /** Bytes, and the two wildcards. */
  private final int[] parts;

  /**
   * Compiles a pattern.
   *
   * @throws IllegalArgumentException if it ends in a backslash that escapes nothing
   */
  public Wildcards(String pattern) {
    byte[] utf8 = pattern.getBytes(StandardCharsets.UTF_8);
    IntStream.Builder found = IntStream.builder();
    for (int i = 0; i < utf8.length; i++) {
      if (utf8[i] != '\\') {
        found.add(utf8[i] == '*' ? ANY_RUN : utf8[i] == '?' ? ANY_ONE : utf8[i]);
      } else if (++i < utf8.length) {
        found.add(utf8[i]);
      } else {
        throw new IllegalArgumentException("this pattern ends in a backslash that escapes nothing");
      }
    }
    this.parts = found.build().toArray();
  }

  public boolean matches(byte[] utf8, int offset, int length) {
    int end = offset + length;
    int part = 0;
    int afterStar = -1;
    int starEnd = offset;
    for (int at = offset; at < end; ) {
      int wanted = part < parts.length ? parts[part] : Integer.MAX_VALUE;
      if (wanted == ANY_RUN) {
        afterStar = ++part;
        starEnd = at;
      } else if (wanted == ANY_ONE || wanted == utf8[at]) {
        at = wanted == ANY_ONE ? nextCodePoint(utf8, at, end) : at + 1;
        part++;
      } else if (afterStar >= 0) {
        starEnd = nextCodePoint(utf8, starEnd, end);
        at = starEnd;
        part = afterStar;
      } else {
        return false;
      }
    }
    while (part < parts.length && parts[part] == ANY_RUN) {
      part++;
    }
    return part == parts.length;
  }

  private static int nextCodePoint(byte[] utf8, int at, int end) {
    int next = at + 1;
    while (next < end && (utf8[next] & 0xC0) == 0x80) {
      next++;
    }
    return next;
  }
}
