package io.slicewatch.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/**
 * The bit packing behind {@link Keys}. One alphabet of 64 symbols serves every form: its first 16
 * are the hex digits, so a key's form follows from the OR of its symbols.
 *
 * <p>The packers never write ahead of what they have read, so a key can be packed in place.
 */
final class KeySymbols {
  static final int UUID_CHARS = 36;

  private static final byte[] ALPHABET =
      "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ_-".getBytes(US_ASCII);
  private static final byte[] UPPER_HEX = "0123456789ABCDEF".getBytes(US_ASCII);
  private static final int UPPER_A = 36;
  private static final int DASH = 63;
  private static final long UUID_DASHES = 1L << 8 | 1L << 13 | 1L << 18 | 1L << 23;
  private static final byte[] SYMBOLS = new byte[256];

  /** The top two bits of each of five symbols, which no hex digit has. */
  private static final int ABOVE_HEX_IN_FIVE = 0xC30C_30C0;

  private static final long ONES = 0x0101010101010101L;
  private static final long TOPS = 0x8080808080808080L;

  static {
    Arrays.fill(SYMBOLS, (byte) -1);
    for (int symbol = 0; symbol < ALPHABET.length; symbol++) {
      SYMBOLS[ALPHABET[symbol]] = (byte) symbol;
    }
  }

  private KeySymbols() {}

  /** Returns 4 if the text is all hex digits, 6 if it is all symbols, and otherwise 8. */
  static int bitsNeeded(byte[] text, int start, int length) {
    int seen = 0;
    for (int i = 0; i < length; i++) {
      seen |= SYMBOLS[text[start + i] & 0xFF];
    }
    if (seen < 0) {
      return 8;
    }
    return seen < 16 ? 4 : 6;
  }

  static int pack(byte[] text, int start, int length, int bits, byte[] target, int offset) {
    int pending = 0;
    int pendingBits = 0;
    for (int i = 0; i < length; i++) {
      pending = pending << bits | SYMBOLS[text[start + i] & 0xFF];
      pendingBits += bits;
      if (pendingBits >= 8) {
        pendingBits -= 8;
        target[offset++] = (byte) (pending >> pendingBits);
      }
    }
    if (pendingBits > 0) {
      target[offset++] = (byte) (pending << (8 - pendingBits));
    }
    return offset;
  }

  static int unpack(byte[] packed, int offset, int length, int bits, byte[] target, int start) {
    for (int i = 0; i < length; i++) {
      target[start + i] = ALPHABET[symbolAt(packed, offset, i, bits)];
    }
    return start + length;
  }

  private static int symbolAt(byte[] packed, int offset, int index, int bits) {
    int firstBit = index * bits;
    int lastBit = firstBit + bits - 1;
    int window = packed[offset + (firstBit >> 3)] << 8 | (packed[offset + (lastBit >> 3)] & 0xFF);
    return (window >> (7 - (lastBit & 7))) & ((1 << bits) - 1);
  }

  static boolean isPaddedWithZeros(byte[] packed, int offset, int length, int bits) {
    int used = length * bits;
    return (packed[offset + ((used - 1) >> 3)] & ((1 << (-used & 7)) - 1)) == 0;
  }

  /** Returns whether a key in the six-bit form has clean padding and fits no earlier form. */
  static boolean isCanonicalWord(byte[] packed, int offset, int length) {
    return isPaddedWithZeros(packed, offset, length, 6)
        && (length != UUID_CHARS
            || !(isUuid(packed, offset, 10) || isUuid(packed, offset, UPPER_A)))
        && ((length >= 5 && (BigEndian.getInt(packed, offset) & ABOVE_HEX_IN_FIVE) != 0)
            || hasSymbolAboveHex(packed, offset, length));
  }

  private static boolean hasSymbolAboveHex(byte[] packed, int offset, int length) {
    for (int i = 0; i < length; i++) {
      if (symbolAt(packed, offset, i, 6) >= 16) {
        return true;
      }
    }
    return false;
  }

  private static boolean isUuid(byte[] word, int offset, int firstLetter) {
    for (int i = 0; i < UUID_CHARS; i++) {
      int symbol = symbolAt(word, offset, i, 6);
      boolean digit = symbol < 10 || (symbol >= firstLetter && symbol < firstLetter + 6);
      if (isDash(i) ? symbol != DASH : !digit) {
        return false;
      }
    }
    return true;
  }

  private static boolean isDash(int uuidIndex) {
    return (UUID_DASHES >> uuidIndex & 1) != 0;
  }

  /** Writes 16 bytes if the 36 characters are a UUID in the given case, and otherwise nothing. */
  static boolean packUuid(byte[] text, int start, boolean upper, byte[] target, int offset) {
    if (text[start + 8] != '-'
        || text[start + 13] != '-'
        || text[start + 18] != '-'
        || text[start + 23] != '-') {
      return false;
    }
    int firstLetter = upper ? 'A' : 'a';
    long a = hexValue(BigEndian.getLong(text, start), firstLetter);
    long b = hexValue(fourAndFour(text, start + 9), firstLetter);
    long c = hexValue(fourAndFour(text, start + 19), firstLetter);
    long d = hexValue(BigEndian.getLong(text, start + 28), firstLetter);
    if ((a | b | c | d) < 0) {
      return false;
    }
    BigEndian.putLong(target, offset, a << 32 | b);
    BigEndian.putLong(target, offset + 8, c << 32 | d);
    return true;
  }

  /** Reads the eight characters around a dash. */
  private static long fourAndFour(byte[] text, int start) {
    return (long) BigEndian.getInt(text, start) << 32
        | (BigEndian.getInt(text, start + 5) & 0xFFFFFFFFL);
  }

  /** Returns the value of eight hex digits, checked and converted at once, or -1. */
  private static long hexValue(long chars, int firstLetter) {
    long letters = between(chars, firstLetter, firstLetter + 5);
    if (((between(chars, '0', '9') | letters) & ~chars) != TOPS) {
      return -1;
    }
    long value = (chars & (0x0F * ONES)) + (letters >>> 7) * 9;
    value = (value | value >>> 4) & 0x00FF00FF00FF00FFL;
    value = (value | value >>> 8) & 0x0000FFFF0000FFFFL;
    return (value | value >>> 16) & 0xFFFFFFFFL;
  }

  /** Sets the top bit of each ASCII byte that lies in a range. */
  private static long between(long chars, int low, int high) {
    return (chars + (0x80 - low) * ONES) & ~(chars + (0x7F - high) * ONES) & TOPS;
  }

  static boolean uuidHasLetter(byte[] packed, int offset) {
    for (int i = 0; i < 32; i++) {
      if (symbolAt(packed, offset, i, 4) >= 10) {
        return true;
      }
    }
    return false;
  }

  static int unpackUuid(byte[] packed, int offset, boolean upper, byte[] target, int start) {
    byte[] digits = upper ? UPPER_HEX : ALPHABET;
    for (int from = offset, i = 0; i < UUID_CHARS; from++) {
      if (isDash(i)) {
        target[start + i++] = '-';
      }
      target[start + i++] = digits[(packed[from] >> 4) & 15];
      target[start + i++] = digits[packed[from] & 15];
    }
    return start + UUID_CHARS;
  }
}
