package io.slicewatch.server.api;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.engine.gaps.Gap;
import java.time.Duration;

/**
 * Finds out whether an ID is a gap's. No lane knows closed gaps, and those of dropped events exist
 * only in shards. But an operator can have had an ID only from a source or from a verdict.
 */
final class GapSearch {
  private GapSearch() {}

  static boolean isOfSource(ClusterAccess cluster, long gapId) {
    return cluster.askLanes(new LaneMessage.Query(true), LaneStatus.class).stream()
        .flatMap(lane -> lane.sources().stream())
        .anyMatch(source -> source.gapId() == gapId);
  }

  static boolean isInVerdict(VerdictLog log, long gapId, Duration patience) {
    String id = Gap.formatId(gapId);
    return new NewestFirst(log).search(patience, batch -> names(batch, id))
        == NewestFirst.Result.FOUND;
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
