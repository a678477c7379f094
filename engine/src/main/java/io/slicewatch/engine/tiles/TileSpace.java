package io.slicewatch.engine.tiles;

import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.memory.TileFolder;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * What the {@linkplain TileSet sets} of one engine share: a folder, a budget and working memory.
 */
public final class TileSpace {
  final TileFolder folder;
  final MemoryBudget budget;
  final TileDirectory.Scratch scratch = new TileDirectory.Scratch();

  /** Whoever sees rows may ask for more meanwhile, and then needs another reader. */
  final Deque<TileReader> idleReaders = new ArrayDeque<>();

  /** Sums over the sets' tiles and directories. */
  private long offHeapBytes;

  private long heapBytes;
  private long fileBytes;

  public TileSpace(TileFolder folder, MemoryBudget budget) {
    this.folder = folder;
    this.budget = budget;
  }

  /** Counts a tile that joins a set, or with a sign of -1 leaves it. */
  void count(Tile tile, int sign) {
    addMemory(sign * tile.file.offHeapBytes(), sign * tile.heapBytes());
    fileBytes += (long) sign * tile.file.label.fileBytes();
    budget.addTiles((long) sign * tile.file.label.fileBytes());
  }

  void addMemory(long offHeapChange, long heapChange) {
    offHeapBytes += offHeapChange;
    heapBytes += heapChange;
  }

  public long offHeapBytes() {
    return offHeapBytes;
  }

  public long heapBytes() {
    return heapBytes;
  }

  public long fileBytes() {
    return fileBytes;
  }
}
