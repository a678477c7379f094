package io.slicewatch.engine.rings;

import io.slicewatch.engine.AgeFilter;
import java.util.BitSet;

/** The rings' half of a {@code rows.AgeScan}, which says how that stays complete. */
public final class RingAgeScan implements AutoCloseable {
  /** What it costs, in rows read, to show an instance to the filter. */
  public static final int COST_OF_OFFER = 64;

  /** The same, to pass over a page. */
  public static final int COST_OF_PAGE = 16;

  /** The pages that have not been read since they last gained a row. */
  public final BitSet unread;

  private final RingStore store;
  private final AgeFilter filter;

  public RingAgeScan(RingStore store, AgeFilter filter) {
    this.store = store;
    this.filter = filter;
    this.unread = store.pages.inUse();
    store.pages.unreadByScan.add(unread);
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
    int stamp = part.part.entered() >= 0 ? part.part.entered() : part.part.opened();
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
  }
}
