package io.slicewatch.cluster.node;

import io.slicewatch.engine.MemoryBudget;
import io.slicewatch.engine.Sources;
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
  /** A source takes about 160 bytes, so those that are not needed take 2% of a node's memory. */
  private static final int MEMORY_BYTES_A_SPARE_SOURCE = 8192;

  /** Long enough for the sources that are connected to have turned up in a new table. */
  private static final long SETTLE_NS = TimeUnit.SECONDS.toNanos(30);

  private static final long UNSETTLED = Long.MAX_VALUE;

  private static final long FULL_RENEWAL_NS = TimeUnit.MINUTES.toNanos(2);

  private final MemoryBudget budget;
  private final long spareSources;
  private final Map<Long, InputSources> byCopy = new HashMap<>();
  private InputSources current = new InputSources(new Sources());
  private long limit;
  private long renewedNs;
  private long chargedBytes;

  SourceTables(long memoryBytes, MemoryBudget budget) {
    this.budget = budget;
    this.spareSources =
        Math.min(memoryBytes / MEMORY_BYTES_A_SPARE_SOURCE, Sources.MAX_SOURCES / 4);
    this.limit = spareSources;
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
    long bytes = 0;
    for (InputSources table : byCopy.values()) {
      Sources sources = table.sources();
      double beyond = 1 - (double) spareSources / Math.max(1, sources.size());
      bytes = Math.max(bytes, (long) (2 * beyond * sources.heapBytes()));
    }
    budget.addHeap(bytes - chargedBytes);
    chargedBytes = bytes;
  }

  /** Tells a copy that has just made a checkpoint whether to {@link #join} again and load it. */
  public synchronized boolean shouldMove(long copy, long monotonicNs) {
    int size = current.sources().size();
    // Instances may have ended, or their rule been removed, since the table filled the memory.
    boolean mayMakeRoom =
        size > spareSources
            && budget.isExhausted()
            && limit != UNSETTLED
            && monotonicNs - renewedNs >= FULL_RENEWAL_NS;
    if (size > limit || mayMakeRoom) {
      current = new InputSources(new Sources());
      limit = UNSETTLED;
      renewedNs = monotonicNs;
    } else if (limit == UNSETTLED
        && monotonicNs - renewedNs >= SETTLE_NS
        && byCopy.values().stream().allMatch(current::equals)) {
      limit = spareSources + 2L * size;
    }
    return !current.equals(byCopy.get(copy));
  }
}
