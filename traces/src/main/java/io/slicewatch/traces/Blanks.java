package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * Finds the ends of a cell without the invisible characters that typing and pasting leave there.
 */
final class Blanks {
  /** No-break spaces, the zero-width space, direction marks, and a byte-order mark. */
  private static final byte[][] WIDE = {
    utf8('\u00A0'),
    utf8('\u202F'),
    utf8('\u3000'),
    utf8('\u200B'),
    utf8('\u200E'),
    utf8('\u200F'),
    utf8('\uFEFF')
  };

  private Blanks() {}

  /** Where the cell starts. */
  static int skip(byte[] bytes, int start, int end) {
    int at = start;
    for (int length; at < end && bytes[at] <= ' ' && (length = blank(bytes, at, end, true)) > 0; ) {
      at += length;
    }
    return at;
  }

  /** Where the cell ends. */
  static int trim(byte[] bytes, int start, int end) {
    int at = end;
    for (int length;
        at > start && bytes[at - 1] <= ' ' && (length = blank(bytes, start, at, false)) > 0; ) {
      at -= length;
    }
    return at;
  }

  /** The length of the blank at one end of some bytes, or 0. Bytes outside ASCII are negative. */
  private static int blank(byte[] bytes, int start, int end, boolean atStart) {
    byte edge = bytes[atStart ? start : end - 1];
    if (edge >= 0) {
      return Character.isWhitespace(edge) ? 1 : 0;
    }
    for (byte[] wide : WIDE) {
      int from = atStart ? start : end - wide.length;
      if (wide.length <= end - start
          && Arrays.equals(bytes, from, from + wide.length, wide, 0, wide.length)) {
        return wide.length;
      }
    }
    return 0;
  }

  private static byte[] utf8(char blank) {
    return String.valueOf(blank).getBytes(UTF_8);
  }
}
