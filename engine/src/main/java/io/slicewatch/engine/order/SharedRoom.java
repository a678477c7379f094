package io.slicewatch.engine.order;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The memory in which several inboxes sort their large windows. It is lent first come, first
 * served, and never blocks: an inbox that is refused keeps its place, and its thread goes on with
 * other work. Any thread may use it.
 */
public final class SharedRoom {
  public static final int PARTS = 64;

  private final SequencedSet<Object> waiting = new LinkedHashSet<>();
  private int freeParts = PARTS;

  /** The parts that a window takes, of a room that holds {@code roomBytes}. */
  static int partsFor(long bytes, long roomBytes) {
    return Math.clamp(Math.ceilDiv(bytes, Math.max(1, roomBytes / PARTS)), 1, PARTS);
  }

  /** A borrower that is refused must soon ask again, or {@link #leave}. */
  public boolean take(Object borrower, int parts) {
    return take(borrower, parts, /* staysFirst= */ false);
  }

  /** The same. One that {@code staysFirst} may ask for more, and must {@link #leave} afterwards. */
  synchronized boolean take(Object borrower, int parts, boolean staysFirst) {
    waiting.add(borrower);
    if (parts > freeParts || !waiting.getFirst().equals(borrower)) {
      return false;
    }
    if (!staysFirst) {
      waiting.removeFirst();
    }
    freeParts -= parts;
    return true;
  }

  public synchronized void giveBack(int parts) {
    freeParts += parts;
  }

  /** Gives up a place in the queue. */
  public synchronized void leave(Object borrower) {
    waiting.remove(borrower);
  }
}
