package io.slicewatch.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.shard.CopyCheckpointed;
import io.slicewatch.engine.PositionRange;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LaneTrimmerTest {
  private static final int RANGES = 10;

  private final LaneTrimmer trimmer = new LaneTrimmer();
  private ClusterMap map =
      ClusterMap.empty(Settings.defaults(1))
          .with(LogChain.create(LogChain.VERDICTS, 0, List.of(0, 1)))
          .with(LogChain.create(0, 0, List.of(0, 1)));

  /** At every trim some copy is new, and has no checkpoint yet. */
  @Test
  void overlappingMovesHoldALaneOnlyWhereTheirOwnSourcesWere() {
    for (int range = 0; range < RANGES; range++) {
      addCopy(range);
    }
    checkpointAt(100, map.control().nextCopy());
    map = trimmer.trim(map);

    for (int move = 1; move < RANGES; move++) {
      long newest = addCopy(move);
      checkpointAt(100L * (move + 1), newest);
      map = trimmer.trim(map);

      assertThat(map.log(0).trimOffset()).isEqualTo(100L * move);
    }
  }

  private long addCopy(int range) {
    PositionRange positions = PositionRange.part(range, RANGES);
    long id = map.control().nextCopy();
    map = map.with(new ShardCopy(id, 0, positions.first(), positions.last(), false, false, false));
    return id;
  }

  private void checkpointAt(long offset, long belowCopy) {
    for (long copy = 0; copy < belowCopy; copy++) {
      map = trimmer.record(map, new CopyCheckpointed(copy, Map.of(0, offset), 0, true));
    }
  }
}
