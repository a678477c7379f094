package io.slicewatch.engine.order;

/**
 * Error bounds as a batch's columns hold them: an exponent and three bits after the leading one.
 * Emitters round their bounds to such numbers. Any other bound goes in its event's row, since a
 * bound that was rounded on the way could reach behind a frontier.
 */
final class PackedBounds {
  private static final int MANTISSA_BITS = 3;
  private static final int LEADING_ONE = 1 << MANTISSA_BITS;

  private PackedBounds() {}

  /** Rounds down. */
  static int pack(int boundNs) {
    int shift = Integer.SIZE - 1 - MANTISSA_BITS - Integer.numberOfLeadingZeros(boundNs);
    return shift <= 0 ? boundNs : (shift << MANTISSA_BITS) + (boundNs >>> shift);
  }

  static int unpack(int packed) {
    return packed < LEADING_ONE
        ? packed
        : ((packed & (LEADING_ONE - 1)) | LEADING_ONE) << ((packed >>> MANTISSA_BITS) - 1);
  }
}
