package io.slicewatch.cluster.services;

/**
 * The parts of a node's heap that fill under load. They are in one place because they must add up:
 * when a cluster falls behind, all of them fill at once. The heap is a quarter of the memory.
 */
public enum HeapShare {
  /** The copies' waiting input: in inboxes, on its way from the lanes, and on its way to disk. */
  INPUT(14),

  /** The windows that the copies sort. */
  WINDOWS(6),

  /** Routed batches that wait at the lanes for room at their copies. */
  FEED_QUEUES(4),

  /** The ends of the lanes' logs, for subscribers that are a moment behind. */
  RECENT_ENTRIES(2),

  /** The entries that are not known to be committed, on both copies of each lane. */
  LOG_TAILS(8),

  /** The verdicts that the copies keep until the verdict log has them. */
  VERDICTS(8);

  /** The heap has this many parts. */
  static final int HEAP_PARTS = 64;

  private static final int MEMORY_PARTS = 4 * HEAP_PARTS;

  final int parts;

  HeapShare(int parts) {
    this.parts = parts;
  }

  /** What each of some copies or lanes of a node with this much memory may hold. */
  public long bytes(long memoryBytes, long sharers) {
    return memoryBytes / MEMORY_PARTS * parts / Math.max(1, sharers);
  }
}
