package io.slicewatch.engine.order;

/** What one inbox has of a {@link SharedRoom}: some of its parts, or a place in its queue. */
final class RoomClaim {
  private SharedRoom room;
  private int parts;
  private boolean isWaiting;
  private boolean wasRefusedInRound;
  private boolean wasServedInAttempt;
  private boolean staysFirst;

  RoomClaim(SharedRoom room) {
    this.room = room;
  }

  /** A place that was left behind in a queue would block that room for ever. */
  void moveTo(SharedRoom other) {
    if (!other.equals(room)) {
      leave();
      room = other;
    }
  }

  /** Takes more parts until {@link #giveBack}, or else joins the queue and returns false. */
  boolean take(int wanted) {
    isWaiting = !room.take(this, wanted, staysFirst);
    wasServedInAttempt |= !isWaiting;
    wasRefusedInRound |= isWaiting;
    parts += isWaiting ? 0 : wanted;
    return !isWaiting;
  }

  void giveBack() {
    room.giveBack(parts);
    parts = 0;
  }

  boolean isWaiting() {
    return isWaiting;
  }

  /**
   * An attempt may borrow in stages, and two that each went to the back of the queue after the
   * first would turn each other away for ever. So one that was served and then refused stays first
   * through its next turn.
   */
  void endAttempt() {
    if (wasServedInAttempt && isWaiting) {
      staysFirst = true;
    } else if (wasServedInAttempt && staysFirst) {
      leave();
    }
    wasServedInAttempt = false;
  }

  /** A claim that has not asked since the last call loses its place, so that it blocks no other. */
  void endRound() {
    if (isWaiting && !wasRefusedInRound) {
      leave();
    }
    wasRefusedInRound = false;
  }

  void leave() {
    isWaiting = false;
    staysFirst = false;
    room.leave(this);
  }
}
