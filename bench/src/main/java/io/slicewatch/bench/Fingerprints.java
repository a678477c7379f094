package io.slicewatch.bench;

/**
 * A set of texts that keeps 63 bits of each. An overload brings millions of inconclusive verdicts,
 * and as objects they would take gigabytes, and have the collector pause the emitters.
 */
final class Fingerprints {
  private long[] slots = new long[16];
  private int size;

  void add(String text) {
    if (2 * size >= slots.length) {
      long[] old = slots;
      slots = new long[2 * old.length];
      for (long print : old) {
        if (print != 0) {
          slots[slotOf(print)] = print;
        }
      }
    }
    long print = printOf(text);
    int slot = slotOf(print);
    size += slots[slot] == 0 ? 1 : 0;
    slots[slot] = print;
  }

  boolean contains(String text) {
    return slots[slotOf(printOf(text))] != 0;
  }

  private int slotOf(long print) {
    int slot = (int) (print >>> Integer.SIZE) & (slots.length - 1);
    while (slots[slot] != 0 && slots[slot] != print) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  /** Is never 0. */
  private static long printOf(String text) {
    long print = 0;
    for (int i = 0; i < text.length(); i++) {
      print = (print + text.charAt(i)) * 0x9E37_79B9_7F4A_7C15L;
      print ^= print >>> 29;
    }
    return print | 1;
  }
}
