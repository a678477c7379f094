package io.slicewatch.bench;

/**
 * Spells numbers as random-looking keys, into buffers that it reuses.
 *
 * <p>A key's last characters also say which part of a run made it, so that every verdict, even a
 * false one, is some one part's to check.
 */
final class Ids {
  static final int MAX_PARTS = 1024;

  /** Accounts from this number on belong to one story each. */
  static final long FIRST_OWN_ACCOUNT = 1L << 32;

  private static final String PREFIX = "acct_";
  private static final String SYMBOLS =
      "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
  private static final char[] HEX = "0123456789abcdef".toCharArray();
  private static final int BASE = 62;

  private final long salt;
  private final int part;
  private final int parts;
  private final Text uuid = new Text("00000000-0000-0000-0000-000000000000");
  private final Text account = new Text(PREFIX + "0".repeat(14));

  /** A new salt makes new keys, so that runs on one cluster do not meet. */
  Ids(long salt, int part, int parts) {
    this.salt = mix(salt);
    this.part = part;
    this.parts = parts;
  }

  /** The part that must check a verdict on this key. */
  static int ownerOf(String key, int parts) {
    int end = key.length();
    if (key.startsWith(PREFIX)) {
      return Math.floorMod(
          SYMBOLS.indexOf(key.charAt(end - 2)) * BASE + SYMBOLS.indexOf(key.charAt(end - 1)),
          parts);
    }
    return key.matches(".*[0-9a-f]{3}") ? Integer.parseInt(key, end - 3, end, 16) % parts : 0;
  }

  /** A version 4 UUID, valid until the next call. */
  CharSequence uuid(long number) {
    long high = (mix(number + salt) & ~0xF000L) | 0x4000L;
    long low = (mix(~number ^ salt) >>> 2) | Long.MIN_VALUE;
    low = (low & ~0xFFFL) | owned((int) (low & 0xFFF), 0x1000);
    hex(high >>> 32, 0, 8);
    hex(high >>> 16, 9, 4);
    hex(high, 14, 4);
    hex(low >>> 48, 19, 4);
    hex(low, 24, 12);
    return uuid;
  }

  /** An account's key, valid until the next call. */
  CharSequence account(long number) {
    long bits = mix(number ^ salt);
    long more = mix(bits);
    int last = (int) ((more & 0xFFFFFF) % (BASE * BASE));
    symbols(bits >>> 1, PREFIX.length(), 10);
    symbols(more >>> 32, PREFIX.length() + 10, 2);
    symbols(number >= FIRST_OWN_ACCOUNT ? owned(last, BASE * BASE) : last, PREFIX.length() + 12, 2);
    return account;
  }

  /** The finaliser of SplitMix64. */
  static long mix(long value) {
    long z = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }

  private int owned(int value, int bound) {
    int near = value - value % parts + part;
    return near < bound ? near : part;
  }

  private void hex(long bits, int at, int digits) {
    for (int i = 0; i < digits; i++) {
      uuid.chars[at + i] = HEX[(int) (bits >>> (4 * (digits - 1 - i))) & 15];
    }
  }

  private void symbols(long bits, int at, int digits) {
    long rest = bits;
    for (int i = digits - 1; i >= 0; i--) {
      account.chars[at + i] = SYMBOLS.charAt((int) (rest % BASE));
      rest /= BASE;
    }
  }

  private static final class Text implements CharSequence {
    final char[] chars;

    Text(String initial) {
      chars = initial.toCharArray();
    }

    @Override
    public int length() {
      return chars.length;
    }

    @Override
    public char charAt(int index) {
      return chars[index];
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return toString().substring(start, end);
    }

    @Override
    public String toString() {
      return new String(chars);
    }
  }
}
