package io.slicewatch.engine.memory;

import org.jspecify.annotations.Nullable;

/** One engine's pages, for what it keeps beside its rows and may send to disk with them. */
public final class SpillSpace {
  public final Slabs slabs;
  public final Pages pages;
  private MemoryBudget budget = new MemoryBudget(Long.MAX_VALUE / 2);

  private @Nullable TileFolder tiles;

  public SpillSpace(Slabs slabs, Pages pages) {
    this.slabs = slabs;
    this.pages = pages;
  }

  /** Sets the limit. The pages must have a store by now. */
  public void limitTo(MemoryBudget shared) {
    budget = shared;
  }

  /** Gives the engine a place for tiles. With none, what would go there stays in memory. */
  public void keepTilesIn(TileFolder folder) {
    tiles = folder;
  }

  public @Nullable TileFolder tiles() {
    return tiles;
  }

  public MemoryBudget budget() {
    return budget;
  }

  /**
   * Sends a finished page to disk if not everything fits in memory. One step may fill any number of
   * pages, so they cannot wait to be found idle. With no room on disk, the page stays.
   */
  public void spillIfShort(int page) {
    if ((budget.isFull() || budget.allowance(0) != Long.MAX_VALUE) && !pages.isCold(page)) {
      pages.spill(page);
    }
  }
}
