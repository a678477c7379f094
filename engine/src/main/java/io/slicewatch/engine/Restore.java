package io.slicewatch.engine;

/**
 * Fills an empty engine from snapshots, keeping only the rows in its own range. So a restart, a
 * move, a split (one snapshot of a wider range) and a merge (one snapshot after another, with equal
 * cuts) are all this.
 */
public interface Restore {
  /**
   * Takes the next chunk. The engine's program must know every rule that has rows in it.
   *
   * @throws IllegalArgumentException if it is damaged, out of order, from another program, or from
   *     a snapshot whose cuts differ from an earlier one's. The engine is then of no use
   */
  void add(byte[] chunk);

  /**
   * Makes the engine ready for events.
   *
   * @throws IllegalArgumentException if a snapshot lacks its end, or they leave part of the range
   *     uncovered
   */
  void finish();

  /**
   * Whether a chunk so far has an older format. What becomes of such a state depends on its cut,
   * since the release that wrote it judged the events before that in its own way.
   */
  boolean isOfOlderFormat();
}
