package io.slicewatch.engine.order;

import java.util.random.RandomGenerator;

/** A room of which other inboxes borrow more or less all the time. */
public final class BusyRoom {
  private static final int PARTS = SharedRoom.partsFor(1 << 20, 1 << 20);

  private final SharedRoom room = new SharedRoom();
  private final RandomGenerator random;
  private int taken;

  /** Leaves an inbox memory of its own for only a few events. */
  public BusyRoom(Inbox inbox, RandomGenerator random) {
    this.random = random;
    inbox.limitCrowds(4 << 20, 512);
    inbox.share(room);
  }

  /** The others give back what they have, and may borrow again unless the inbox is waiting. */
  public void change() {
    room.giveBack(taken);
    int wanted = PARTS - random.nextInt(2);
    taken = random.nextBoolean() && room.take(this, wanted) ? wanted : 0;
    room.leave(this);
  }
}
