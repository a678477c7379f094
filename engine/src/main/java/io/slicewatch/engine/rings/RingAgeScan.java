package io.slicewatch.engine.rings;

import io.slicewatch.engine.AgeFilter;
import io.slicewatch.engine.paths.ShapePart;
import io.slicewatch.engine.tiles.SavedTile;
import io.slicewatch.engine.tiles.TileRow;
import io.slicewatch.engine.tiles.TimeField;
import io.slicewatch.engine.tiles.TimeScan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The rings' half of a {@code rows.AgeScan}, which says how that stays complete. */
public final class RingAgeScan implements AutoCloseable {
  /** What it costs, in rows read, to show an instance to the filter. */
  public static final int COST_OF_OFFER = 64;

  /** The same, to pass over a page. */
  public static final int COST_OF_PAGE = 16;

  /** The same, to read a page or a block from disk. */
  public static final int COST_OF_DISK = 4096;

  /** The pages that have not been read since they last gained a row. */
  public final BitSet unread;

  private final RingStore store;
  private final AgeFilter filter;
  private final ColdReader cold;

  /** The tiles as they were at the start. A page that goes to a later one is read first. */
  private final List<SavedTile> tiles = new ArrayList<>();

  private final TimeScan inTiles;

  public RingAgeScan(RingStore store, AgeFilter filter) {
    this.store = store;
    this.filter = filter;
    this.unread = store.pages.inUse();
    store.pages.unreadByScan.add(unread);
    store.ageScans.add(this);
    this.cold = new ColdReader(store, store.cold);
    store.cold.kinds().stream()
        .filter(kind ->
            kind.entryTimes.stream().anyMatch(field -> latestNs(field) >= filter.earliestNs()))
        .map(ColdKind::family)
        .distinct()
        .forEach(family -> tiles.addAll(ColdSnapshot.save(store, family, null)));
    this.inTiles = new TimeScan(tiles, filter.earliestNs(), this::latestNs);
  }

  /** Returns the latest entry that is wanted of any part that has its entry in a field. */
  private long latestNs(TimeField field) {
    ColdKind kind = store.cold.kindIfKnown(field.kind());
    long latestNs = AgeFilter.NONE;
    for (int index = 0; kind != null && index < kind.entryTimes.size(); index++) {
      latestNs = Math.max(latestNs, latestNs(kind, index, field));
    }
    return latestNs;
  }

  private long latestNs(ColdKind kind, int index, TimeField field) {
    SavedShape.Part part = kind.saved.parts().get(index);
    return kind.entryTimes.get(index).equals(field)
            && filter.wants(part.rule())
            && store.cutNs(part.rule()) != RingCuts.STOPPED
        ? filter.latestNs(part.rule(), part.part().state())
        : AgeFilter.NONE;
  }

  public boolean hasTiles() {
    return inTiles.hasMore();
  }

  /** Reads the next few rows in tiles, and returns the cost. */
  public int readTiles() {
    int[] offers = {0};
    int blocks = inTiles.seeSome((field, row) -> offers[0] += offer(field, row));
    if (!inTiles.hasMore()) {
      closeTiles();
    }
    return COST_OF_PAGE + blocks * COST_OF_DISK + offers[0] * COST_OF_OFFER;
  }

  private int offer(TimeField field, TileRow row) {
    ColdKind kind = store.cold.kindOf(row);
    int offers = 0;
    for (int index = 0; index < kind.saved.parts().size(); index++) {
      int rule = kind.saved.parts().get(index).rule();
      ShapePart part = kind.saved.parts().get(index).part();
      long sinceNs = ColdRowCodec.timeNs(row, part.since());
      if (sinceNs <= latestNs(kind, index, field) && sinceNs >= filter.earliestNs()) {
        filter.offer(
            rule,
            part.state(),
            sinceNs,
            cold.read(row, kind, index).binding(store.program.rule(rule).fullMask()));
        offers++;
      }
    }
    return offers;
  }

  /** Reads a page whose rows are about to go to a tile, if it has not. */
  void readBeforeLeaving(RingPage page) {
    if (!page.isDropped && unread.get(page.id)) {
      read(page.id);
    }
  }

  /** Reads a page, if it is still there, and returns the cost. */
  public int read(int id) {
    RingPage page = store.pages.byId(id);
    int cost = COST_OF_PAGE;
    for (int part = 0; page != null && part < page.ring.parts.length; part++) {
      cost += filter.wants(page.ring.parts[part].rule) ? read(page, page.ring.parts[part]) : 0;
    }
    return cost;
  }

  private int read(RingPage page, RingPart part) {
    int state = part.part.state();
    long earliestNs = filter.earliestNs();
    long latestNs = filter.latestNs(part.rule, state);
    if (latestNs < earliestNs || !part.mayHaveEntered(page, earliestNs, latestNs)) {
      return 0;
    }
    int stamp = part.part.since();
    int mask = store.program.rule(part.rule).fullMask();
    int cost = page.count;
    for (int number = 0; number < page.count; number++) {
      long row = page.address(number);
      long sinceNs = page.ring.timeNs(row, stamp);
      if (sinceNs <= latestNs && sinceNs >= earliestNs && part.hasLive(row)) {
        filter.offer(part.rule, state, sinceNs, store.reader().read(part, row).binding(mask));
        latestNs = filter.latestNs(part.rule, state);
        cost += COST_OF_OFFER;
      }
    }
    return cost;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Two scans may have the same pages left.
  public void close() {
    store.pages.unreadByScan.removeIf(pages -> pages == unread);
    store.ageScans.remove(this);
    closeTiles();
  }

  private void closeTiles() {
    tiles.forEach(SavedTile::close);
    tiles.clear();
  }
}
