package io.slicewatch.engine.order;

/** What one inbox has of a {@link SharedRoom}: some of its parts, or a place in its queue. */
final class RoomClaim {
  private SharedRoom room;
  private int parts;
  private boolean isWaiting;
  private boolean wasRefusedInRound;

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
    isWaiting = !room.take(this, wanted);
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

  /** A claim that has not asked since the last call loses its place, so that it blocks no other. */
  void endRound() {
    if (isWaiting && !wasRefusedInRound) {
      leave();
    }
    wasRefusedInRound = false;
  }

  void leave() {
    isWaiting = false;
    room.leave(this);
  }
}
