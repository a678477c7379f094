package io.slicewatch.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * The packed form of a key: reversible, self-delimiting and canonical, so that two keys are equal
 * exactly when their packed bytes are. A key is packed once, in {@code emit}, and is then logged,
 * hashed, compared and stored as it is.
 *
 * <p>The first byte, which is never 0, gives the form and the length. A key takes the first form
 * that fits it:
 *
 * <pre>
 * first byte  form                                      then
 * F1, F2      a UUID in lower case, or in upper case    16 bytes
 * 41..80      1 to 64 of [0-9a-f]                       4 bits a character
 * 01..40      1 to 64 of [0-9a-zA-Z_-]                  6 bits a character
 * 81..F0      1 to 112 bytes of UTF-8                   the bytes
 * F4, F5      113 to 512 bytes of UTF-8                 a length byte, then the bytes
 * </pre>
 */
public final class Keys {
  /** The longest key, in bytes of UTF-8. */
  public static final int MAX_KEY_BYTES = 512;

  /** The longest packed key, and the room that is always enough for {@code pack}. */
  public static final int MAX_PACKED_BYTES = MAX_KEY_BYTES + 2;

  private static final int WORD = 0x00;
  private static final int HEX = 0x40;
  private static final int SHORT_TEXT = 0x80;
  private static final int LOWER_UUID = 0xF1;
  private static final int UPPER_UUID = 0xF2;
  private static final int LONG_TEXT = 0xF4;
  private static final int MAX_SYMBOLS = 64;
  private static final int MAX_SHORT_TEXT = 112;

  /** The packed length by first byte; 0 for long text and for bytes that start no key. */
  private static final byte[] LENGTHS = new byte[256];

  static {
    for (int n = 1; n <= MAX_SYMBOLS; n++) {
      LENGTHS[WORD + n] = (byte) (1 + (6 * n + 7) / 8);
      LENGTHS[HEX + n] = (byte) (1 + (n + 1) / 2);
    }
    for (int n = 1; n <= MAX_SHORT_TEXT; n++) {
      LENGTHS[SHORT_TEXT + n] = (byte) (1 + n);
    }
    LENGTHS[LOWER_UUID] = 17;
    LENGTHS[UPPER_UUID] = 17;
  }

  private Keys() {}

  /**
   * Packs a key into a new array.
   *
   * @throws IllegalArgumentException if it is empty, too long or not valid Unicode
   */
  public static byte[] pack(CharSequence key) {
    byte[] packed = new byte[MAX_PACKED_BYTES];
    int end = pack(key, packed, 0);
    if (end < 0) {
      throw new IllegalArgumentException("a key is 1 to " + MAX_KEY_BYTES + " bytes of UTF-8");
    }
    return Arrays.copyOf(packed, end);
  }

  /**
   * Packs a key and returns the offset after it, or -1 if it is empty, too long or not valid
   * Unicode. The target needs room for the key's UTF-8 and two more bytes, and any of that room may
   * be overwritten.
   */
  public static int pack(CharSequence key, byte[] target, int offset) {
    int start = offset + 2;
    int end = Utf8.encode(key, target, start, Math.min(target.length, start + MAX_KEY_BYTES));
    return end < 0 ? -1 : pack(target, start, end - start, target, offset);
  }

  /**
   * Packs a key given as UTF-8 and returns the offset after it, or -1 if it is empty, too long or
   * malformed. The target needs room for {@code length + 2} bytes.
   */
  public static int pack(byte[] utf8, int start, int length, byte[] target, int offset) {
    if (length < 1 || length > MAX_KEY_BYTES) {
      return -1;
    }
    if (length == KeySymbols.UUID_CHARS) {
      if (KeySymbols.packUuid(utf8, start, false, target, offset + 1)) {
        target[offset] = (byte) LOWER_UUID;
        return offset + 17;
      }
      if (KeySymbols.packUuid(utf8, start, true, target, offset + 1)) {
        target[offset] = (byte) UPPER_UUID;
        return offset + 17;
      }
    }
    int bits = length <= MAX_SYMBOLS ? KeySymbols.bitsNeeded(utf8, start, length) : 8;
    if (bits < 8) {
      target[offset] = (byte) ((bits == 4 ? HEX : WORD) + length);
      return KeySymbols.pack(utf8, start, length, bits, target, offset + 1);
    }
    if (!Utf8.isValid(utf8, start, length)) {
      return -1;
    }
    if (length <= MAX_SHORT_TEXT) {
      target[offset++] = (byte) (SHORT_TEXT + length);
    } else {
      target[offset++] = (byte) (LONG_TEXT + ((length - 1) >> 8));
      target[offset++] = (byte) (length - 1);
    }
    System.arraycopy(utf8, start, target, offset, length);
    return offset + length;
  }

  /** Returns the length of the packed key at an offset. It trusts its input. */
  public static int length(byte[] packed, int offset) {
    int length = LENGTHS[packed[offset] & 0xFF];
    return length != 0 ? length : length(packed[offset], packed[offset + 1]);
  }

  /** Returns the length of a packed key from its first two bytes, which every key has. */
  public static int length(byte first, byte second) {
    int length = LENGTHS[first & 0xFF];
    return length != 0 ? length : 3 + ((first & 1) << 8 | (second & 0xFF));
  }

  /** Returns the length of the canonical key that ends by {@code limit}, or -1 if there is none. */
  public static int validate(byte[] packed, int offset, int limit) {
    if (limit - offset < 2) {
      return -1;
    }
    int length = length(packed, offset);
    return length <= limit - offset && isCanonical(packed, offset, length) ? length : -1;
  }

  private static boolean isCanonical(byte[] packed, int offset, int length) {
    int first = packed[offset] & 0xFF;
    int body = offset + 1;
    if (first == LOWER_UUID) {
      return true;
    } else if (first == WORD) {
      return false;
    } else if (first <= HEX) {
      return KeySymbols.isCanonicalWord(packed, body, first);
    } else if (first <= SHORT_TEXT) {
      return KeySymbols.isPaddedWithZeros(packed, body, first - HEX, 4);
    } else if (first <= SHORT_TEXT + MAX_SHORT_TEXT) {
      int bytes = length - 1;
      return (bytes > MAX_SYMBOLS || KeySymbols.bitsNeeded(packed, body, bytes) == 8)
          && Utf8.isValid(packed, body, bytes);
    } else if (first == UPPER_UUID) {
      return KeySymbols.uuidHasLetter(packed, body);
    }
    return (first & ~1) == LONG_TEXT
        && length - 2 > MAX_SHORT_TEXT
        && Utf8.isValid(packed, body + 1, length - 2);
  }

  /** Returns the text of the packed key at an offset. */
  public static String unpack(byte[] packed, int offset) {
    byte[] utf8 = new byte[Math.max(KeySymbols.UUID_CHARS, 2 * length(packed, offset))];
    return new String(utf8, 0, unpack(packed, offset, utf8, 0), UTF_8);
  }

  /**
   * Writes a packed key's UTF-8, at most {@link #MAX_KEY_BYTES}, and returns the offset after it.
   */
  public static int unpack(byte[] packed, int offset, byte[] target, int start) {
    int first = packed[offset] & 0xFF;
    if (first <= HEX) {
      return KeySymbols.unpack(packed, offset + 1, first, 6, target, start);
    } else if (first <= SHORT_TEXT) {
      return KeySymbols.unpack(packed, offset + 1, first - HEX, 4, target, start);
    } else if (first == LOWER_UUID || first == UPPER_UUID) {
      return KeySymbols.unpackUuid(packed, offset + 1, first == UPPER_UUID, target, start);
    }
    int header = first < LONG_TEXT ? 1 : 2;
    int bytes = length(packed, offset) - header;
    System.arraycopy(packed, offset + header, target, start, bytes);
    return start + bytes;
  }
}
