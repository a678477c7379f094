package io.slicewatch.wire;

/**
 * Checks UTF-8 by the table of well-formed sequences in the Unicode standard, with no branch on the
 * bytes, whose mix of lengths no processor predicts.
 *
 * <p>Each byte has a word that holds, for every state, the next one. A state is the place of its
 * own six bits in that word, so a step is one shift.
 */
final class Utf8States {
  // State 0 is an error, and leads only to itself.
  private static final int WHOLE = 6;
  private static final int LACKS_ONE = 12;
  private static final int LACKS_TWO = 18;
  private static final int LACKS_THREE = 24;
  private static final int AFTER_E0 = 30;
  private static final int AFTER_ED = 36;
  private static final int AFTER_F0 = 42;
  private static final int AFTER_F4 = 48;
  private static final long[] NEXT_BY_BYTE = new long[256];

  static {
    allow(WHOLE, 0x00, 0x7F, WHOLE);
    allow(WHOLE, 0xC2, 0xDF, LACKS_ONE);
    allow(WHOLE, 0xE0, 0xE0, AFTER_E0);
    allow(WHOLE, 0xE1, 0xEC, LACKS_TWO);
    allow(WHOLE, 0xED, 0xED, AFTER_ED);
    allow(WHOLE, 0xEE, 0xEF, LACKS_TWO);
    allow(WHOLE, 0xF0, 0xF0, AFTER_F0);
    allow(WHOLE, 0xF1, 0xF3, LACKS_THREE);
    allow(WHOLE, 0xF4, 0xF4, AFTER_F4);
    allow(AFTER_E0, 0xA0, 0xBF, LACKS_ONE);
    allow(AFTER_ED, 0x80, 0x9F, LACKS_ONE);
    allow(AFTER_F0, 0x90, 0xBF, LACKS_TWO);
    allow(AFTER_F4, 0x80, 0x8F, LACKS_TWO);
    allow(LACKS_THREE, 0x80, 0xBF, LACKS_TWO);
    allow(LACKS_TWO, 0x80, 0xBF, LACKS_ONE);
    allow(LACKS_ONE, 0x80, 0xBF, WHOLE);
  }

  private Utf8States() {}

  private static void allow(int state, int firstByte, int lastByte, int next) {
    for (int each = firstByte; each <= lastByte; each++) {
      NEXT_BY_BYTE[each] |= (long) next << state;
    }
  }

  static boolean accept(byte[] bytes, int from, int to) {
    long state = WHOLE;
    for (int at = from; at < to; at++) {
      state = NEXT_BY_BYTE[bytes[at] & 0xFF] >>> state;
    }
    return (state & (Long.SIZE - 1)) == WHOLE;
  }
}
