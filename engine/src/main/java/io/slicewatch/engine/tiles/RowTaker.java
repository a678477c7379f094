package io.slicewatch.engine.tiles;

/** Gets rows that have left their tiles. */
public interface RowTaker {
  void take(TileRow row);

  /**
   * Hears the hashes of up to 512 rows that may come next, so that it can overlap their cache
   * misses. It may change the array.
   */
  default void expect(long[] hashes, int count) {}
}
