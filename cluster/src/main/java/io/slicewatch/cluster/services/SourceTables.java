package io.slicewatch.cluster.services;

import io.slicewatch.engine.Sources;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.order.InputSources;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a node's table of sources from growing with every source that it has ever met.
 *
 * <p>Rows, inboxes and spilled input all name sources by number, so a table cannot tell which of
 * its entries are still needed. When it has grown well past what the copies started with, the node
 * begins an empty one. Each copy moves to that by loading its next checkpoint, which spells out
 * just the sources that its instances name, and the old table is garbage after the last has moved.
 * What sources take beyond their spare room counts in the rows' budget, since instances pin them.
 * Any thread may call this.
 */
public final class SourceTables {
  /** Sources that are not needed may take about 2% of a node's memory. */
  private static final int SPARE_PARTS = 48;

  /** So few that a table never runs out of numbers. */
  private static final long MOST_SPARE_BYTES = 512 << 20;

  /** Long enough for the sources that are connected to have turned up in a new table. */
  private static final long SETTLE_NS = TimeUnit.SECONDS.toNanos(30);

  private static final long UNSETTLED = Long.MAX_VALUE;
  private static final long FULL_RENEWAL_NS = TimeUnit.MINUTES.toNanos(2);

  private final MemoryBudget budget;
  private final long spareBytes;

  /** A table of this size exhausts the budget by itself. */
  private final long fullBytes;

  private final Map<Long, InputSources> byCopy = new HashMap<>();
  private InputSources current = new InputSources(new Sources());
  private long limitBytes;

  /** It holds from when every copy has moved, so that a table cannot fill up while it settles. */
  private long urgentBytes = UNSETTLED;

  private long renewedNs;
  private long chargedBytes;

  SourceTables(long memoryBytes, MemoryBudget budget) {
    this.budget = budget;
    this.spareBytes = Math.min(memoryBytes / SPARE_PARTS, MOST_SPARE_BYTES);
    this.fullBytes = spareBytes + budget.mostHeapBytes() / 2;
    this.limitBytes = spareBytes;
  }

  /** Returns the table for a copy that is about to get its state. */
  public synchronized InputSources join(long copy) {
    byCopy.put(copy, current);
    return current;
  }

  public synchronized void leave(long copy) {
    byCopy.remove(copy);
  }

  /** Brings the budget up to date. A table counts twice, since its successor is built beside it. */
  public synchronized void charge() {
    long largest = byCopy.values().stream().mapToLong(SourceTables::bytesOf).max().orElse(0);
    long bytes = 2 * Math.max(0, largest - spareBytes);
    budget.addHeap(bytes - chargedBytes);
    chargedBytes = bytes;
  }

  /** Whether a copy should make a checkpoint soon, in order to leave a table that is filling up. */
  public synchronized boolean isPressing(long copy) {
    InputSources own = byCopy.get(copy);
    return own != null
        && bytesOf(own) > (spareBytes + fullBytes) / 2
        && (!own.equals(current) || bytesOf(own) > limitBytes || limitBytes == UNSETTLED);
  }

  /** Tells a copy that has just made a checkpoint whether to {@link #join} again and load it. */
  public synchronized boolean shouldMove(long copy, long monotonicNs) {
    long bytes = bytesOf(current);
    // Instances may have ended, or their rule been removed, since the table filled the memory.
    boolean mayMakeRoom =
        bytes > spareBytes
            && budget.isExhausted()
            && limitBytes != UNSETTLED
            && monotonicNs - renewedNs >= FULL_RENEWAL_NS;
    if (bytes > Math.min(limitBytes, urgentBytes) || mayMakeRoom) {
      current = new InputSources(new Sources());
      limitBytes = urgentBytes = UNSETTLED;
      renewedNs = monotonicNs;
    } else if (limitBytes == UNSETTLED && byCopy.values().stream().allMatch(current::equals)) {
      urgentBytes =
          Math.min(urgentBytes, Math.max((bytes + fullBytes) / 2, bytes + spareBytes / 2));
      if (monotonicNs - renewedNs >= SETTLE_NS) {
        limitBytes = Math.min(spareBytes + 2 * bytes, urgentBytes);
      }
    }
    return !current.equals(byCopy.get(copy));
  }

  private static long bytesOf(InputSources table) {
    return table.sources().heapBytes();
  }
}
