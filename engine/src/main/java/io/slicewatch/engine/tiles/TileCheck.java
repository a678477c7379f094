package io.slicewatch.engine.tiles;

import java.lang.ref.Reference;

/** Has another thread read all of a tile, and mend what it can. */
final class TileCheck {
  private final Tile tile;
  private final TileJob<Boolean> job;

  TileCheck(Tile tile) {
    this.tile = tile.retain();
    this.job =
        new TileJob<>(() -> {
          try {
            tile.file.check();
            return true;
          } finally {
            Reference.reachabilityFence(tile);
          }
        });
    tile.file.files.inBackground(job);
  }

  boolean isDone() {
    return job.isDone();
  }

  /** Waits for it, and throws if the tile is damaged past mending. */
  void finish() {
    job.finish();
  }

  void close() {
    if (job.cancel()) {
      tile.release();
    } else {
      tile.abandon();
    }
  }
}
