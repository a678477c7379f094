package io.slicewatch.engine;

/** How a snapshot carries the rows that are in tiles. */
public enum TileCarriage {
  /**
   * As if they were in memory. It reads them all, and is what releases before 0.5.0 can restore.
   */
  ROWS,

  /** By the names of the files, for an engine that has the same folder. */
  NAMES,

  /** With the files, for an engine that has another. */
  FILES
}
