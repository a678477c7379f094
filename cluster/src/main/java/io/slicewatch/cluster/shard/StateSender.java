package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.shard.ShardMessage.FetchState;
import io.slicewatch.cluster.shard.ShardMessage.StatePage;
import io.slicewatch.cluster.shard.ShardMessage.StateRefused;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.TileCarriage;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives a running copy's state to new copies, a page at a time and at their pace. The copy keeps
 * applying events and firing timers throughout.
 */
final class StateSender {
  private static final int PAGE_BYTES = 1 << 20;

  /** A chunk of a narrow range is nearly empty, and may still have read 256 pages from disk. */
  private static final int PAGE_CHUNKS = 4;

  private static final int MOST_PAGES = 8;
  private static final long MEMORY_BYTES_A_PAGE = 1L << 30;

  private static final int MAX_OPEN = 4;
  private static final long LEAST_PATIENCE_NS = TimeUnit.SECONDS.toNanos(4);
  private static final long MOST_PATIENCE_NS = TimeUnit.SECONDS.toNanos(20);
  private static final long PATIENCE_NS_A_PAGE = TimeUnit.MILLISECONDS.toNanos(100);

  private static final class Outgoing {
    final StateWriter state;
    final long snapshot;
    final boolean isQuickPiece;
    @Nullable StatePage lastSent;
    long askedNs;

    Outgoing(StateWriter state, long snapshot, boolean isQuickPiece) {
      this.snapshot = snapshot;
      this.isQuickPiece = isQuickPiece;
      this.state = state;
    }

    boolean isOpen() {
      return lastSent == null || !lastSent.last();
    }
  }

  private final ShardSite site;
  private final Checker checker;
  private final Map<Long, Outgoing> byTransfer = new LinkedHashMap<>();

  StateSender(ShardSite site, Checker checker) {
    this.site = site;
    this.checker = checker;
  }

  Message answer(long asker, FetchState request) {
    PositionRange range = new PositionRange(request.firstPosition(), request.lastPosition());
    Outgoing outgoing = byTransfer.get(request.transfer());
    if (outgoing == null) {
      if (request.page() > 0
          || (request.onlyIfCaughtUp() && !isBetterThan(asker))
          || byTransfer.values().stream().filter(Outgoing::isOpen).count() >= MAX_OPEN
          || !checker.parts().isWhole()
          || !site.range.contains(range)
          || !checker.makeWayForSave()) {
        return new StateRefused(request.transfer(), false);
      }
      outgoing =
          new Outgoing(
              checker.save(range, site.carriage(TileCarriage.FILES)),
              site.context.random().nextLong(),
              !range.equals(site.range) && TurnSchedule.isQuickToCut(checker.parts().tileBytes()));
      byTransfer.put(request.transfer(), outgoing);
    }
    outgoing.askedNs = site.context.monotonicNs();
    StatePage page = outgoing.lastSent;
    if (page == null || (request.page() == page.page() + 1 && !page.last())) {
      page = nextPage(request, outgoing, checker.hasLeftBehind(asker) ? mostPages() : 1);
      outgoing.lastSent = page;
      tellPace();
    }
    return page;
  }

  private boolean isBetterThan(long asker) {
    return checker.isCaughtUp() || (!checker.isOutOfMemory() && checker.hasLeftBehind(asker));
  }

  private void tellPace() {
    checker
        .pace()
        .setGivingPiece(
            byTransfer.values().stream().anyMatch(each -> each.isOpen() && each.isQuickPiece));
  }

  /**
   * How long either side waits for the other. A transfer that starts again loses all its pages, so
   * a long one outlasts the long turns of an overloaded thread.
   */
  static long patienceNs(int pages) {
    return Math.min(MOST_PATIENCE_NS, LEAST_PATIENCE_NS + pages * PATIENCE_NS_A_PAGE);
  }

  /** A copy that works off a backlog answers once between two long turns, so it sends more. */
  private long mostPages() {
    return Math.clamp(site.services.memoryBytes() / MEMORY_BYTES_A_PAGE, 1, MOST_PAGES);
  }

  private static StatePage nextPage(FetchState request, Outgoing outgoing, long pages) {
    List<byte[]> chunks = new ArrayList<>();
    for (long bytes = 0;
        bytes < pages * PAGE_BYTES && chunks.size() < pages * PAGE_CHUNKS;
        bytes += chunks.getLast().length) {
      byte[] chunk = outgoing.state.next();
      if (chunk == null) {
        return new StatePage(request.transfer(), outgoing.snapshot, request.page(), chunks, true);
      }
      chunks.add(chunk);
    }
    return new StatePage(request.transfer(), outgoing.snapshot, request.page(), chunks, false);
  }

  /** Ends the transfers that nobody has asked for lately. */
  void expire() {
    long nowNs = site.context.monotonicNs();
    for (Iterator<Outgoing> each = byTransfer.values().iterator(); each.hasNext(); ) {
      Outgoing outgoing = each.next();
      int pages = outgoing.isOpen() && outgoing.lastSent != null ? outgoing.lastSent.page() : 0;
      if (nowNs - outgoing.askedNs > patienceNs(pages) * 3 / 2) {
        outgoing.state.close();
        each.remove();
      }
    }
    tellPace();
  }

  void close() {
    byTransfer.values().forEach(outgoing -> outgoing.state.close());
  }
}
