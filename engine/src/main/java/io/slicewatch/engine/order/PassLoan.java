package io.slicewatch.engine.order;

import java.util.BitSet;

/**
 * The memory of one filtered pass, which grows with the events that it really decodes and gives to
 * the engine. Beyond the inbox's own share it is borrowed from the {@link SharedRoom}.
 */
final class PassLoan {
  private final BitSet outgrown;
  private final RoomClaim claim;
  private final long ownBytes;
  private final long roomBytes;
  private int parts;
  private boolean wasRefused;

  /** {@code outgrown} gains the rules that need more than the whole room. */
  PassLoan(RoomClaim claim, long ownBytes, long roomBytes, BitSet outgrown) {
    this.outgrown = outgrown;
    this.claim = claim;
    this.ownBytes = Math.min(ownBytes, roomBytes);
    this.roomBytes = roomBytes;
  }

  /** Tells whether the pass may take so much in all, which some rules need. */
  boolean cover(BitSet rules, long bytes) {
    if (bytes <= ownBytes || roomBytes == Long.MAX_VALUE) {
      return true;
    } else if (bytes > roomBytes) {
      outgrown.or(rules);
      return false;
    }
    int wanted = SharedRoom.partsFor(bytes, roomBytes);
    if (wanted > parts && !wasRefused) {
      wasRefused = !claim.take(wanted - parts);
      parts = wasRefused ? parts : wanted;
    }
    return wanted <= parts;
  }

  /** Whether some rules must wait for other inboxes' passes to end. */
  boolean wasRefused() {
    return wasRefused;
  }

  /** Whether it has borrowed, so that the pass's arrays must not be kept. */
  boolean hasBorrowed() {
    return parts > 0;
  }
}
