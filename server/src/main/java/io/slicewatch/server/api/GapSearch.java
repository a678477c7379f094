package io.slicewatch.server.api;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.server.http.HttpFailure;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether an ID is a gap's. No lane knows closed gaps, and those of dropped events exist
 * only in shards. But an operator can have had an ID only from a source or from a verdict.
 */
final class GapSearch {
  enum Finding {
    KNOWN,
    NO_SUCH_GAP,
    /** Verdicts have expired, are too many to read, or may be yet to come. */
    CANNOT_TELL
  }

  private static final int PAGE_BYTES = 4 << 20;
  private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(3);
  private static final long MAX_LAG_NS = TimeUnit.SECONDS.toNanos(3);

  /** Verdicts that shards have reached get this long to be stored. */
  private static final long GRACE_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ClusterAccess cluster;
  private final long gapId;

  GapSearch(ClusterAccess cluster, long gapId) {
    this.cluster = cluster;
    this.gapId = gapId;
  }

  Finding run() {
    if (cluster.askLanes(new LaneMessage.Query(true), LaneStatus.class).stream()
        .flatMap(lane -> lane.sources().stream())
        .anyMatch(source -> source.gapId() == gapId)) {
      return Finding.KNOWN;
    }
    boolean isCaughtUp = isCaughtUp(Survey.take(cluster, _ -> true));
    try {
      Finding finding = searchVerdicts();
      return finding == Finding.NO_SUCH_GAP && !isCaughtUp ? Finding.CANNOT_TELL : finding;
    } catch (HttpFailure _) {
      // A dismissal needs only the lanes.
      return Finding.CANNOT_TELL;
    }
  }

  private static boolean isCaughtUp(Survey survey) {
    return survey.shards().size() == survey.map().shards().size()
        && survey.shards().values().stream()
            .allMatch(shard ->
                shard.phase().equals("running")
                    && shard.rules().stream()
                        .allMatch(rule -> rule.cutNs() >= survey.nowNs() - MAX_LAG_NS));
  }

  private Finding searchVerdicts() {
    String id = Gap.formatId(gapId);
    long startNs = System.nanoTime();
    boolean isWhole = true;
    long end = Long.MAX_VALUE;
    for (long cursor = 0; System.nanoTime() - startNs < PATIENCE_NS; ) {
      long waitNs = Math.max(0, startNs + GRACE_NS - System.nanoTime());
      VerdictMessage.Page page =
          cluster.askPrimary(
              LogChain.VERDICTS,
              VerdictMessage.Read.inOrder(cursor, PAGE_BYTES, waitNs),
              waitNs,
              VerdictMessage.Page.class);
      if (page.batches().stream().anyMatch(batch -> names(batch, id))) {
        return Finding.KNOWN;
      }
      isWhole &= page.from() <= cursor && !page.skipsVerdictsFrom(cursor);
      cursor = Math.max(cursor, page.next());
      // Asking for the end adds an entry, so it is asked for once.
      end = waitNs == 0 && end == Long.MAX_VALUE ? end() : end;
      if (cursor >= end) {
        return isWhole ? Finding.NO_SUCH_GAP : Finding.CANNOT_TELL;
      }
    }
    return Finding.CANNOT_TELL;
  }

  private long end() {
    return cluster
        .askPrimary(LogChain.VERDICTS, new VerdictMessage.FindEnd(), 0, VerdictMessage.End.class)
        .end();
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
