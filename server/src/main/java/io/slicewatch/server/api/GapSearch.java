package io.slicewatch.server.api;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.engine.gaps.Gap;
import java.time.Duration;

/**
 * Finds out whether an ID is a gap's. No lane knows closed gaps, and those of dropped events exist
 * only in shards. But an operator can have had an ID only from a source or from a verdict.
 */
final class GapSearch {
  private static final int PAGE_BYTES = 4 << 20;

  /** How many entries of the log are searched first. Each further stretch is twice as long. */
  private static final long FIRST_STRETCH = 64;

  private GapSearch() {}

  static boolean isOfSource(ClusterAccess cluster, long gapId) {
    return cluster.askLanes(new LaneMessage.Query(true), LaneStatus.class).stream()
        .flatMap(lane -> lane.sources().stream())
        .anyMatch(source -> source.gapId() == gapId);
  }

  /** Searches the newest verdicts first, so that an ID which was just read is soon found. */
  static boolean isInVerdict(VerdictLog log, long gapId, Duration patience) {
    String id = Gap.formatId(gapId);
    long startNs = System.nanoTime();
    for (long end = log.end(), stretch = FIRST_STRETCH; end > 0; stretch *= 2) {
      long from = Math.max(0, end - stretch);
      for (long cursor = from; cursor < end; ) {
        VerdictMessage.Page page = log.read(VerdictMessage.Read.inOrder(cursor, PAGE_BYTES, 0));
        if (page.batches().stream().anyMatch(batch -> names(batch, id))) {
          return true;
        } else if (page.from() >= end || System.nanoTime() - startNs > patience.toNanos()) {
          return false;
        }
        cursor = Math.max(cursor, page.next());
      }
      end = from;
    }
    return false;
  }

  private static boolean names(byte[] batch, String id) {
    for (VerdictBatch verdict = new VerdictBatch(batch); verdict.next(); ) {
      if (verdict.model().gaps().stream().anyMatch(gap -> gap.id().equals(id))) {
        return true;
      }
    }
    return false;
  }
}
