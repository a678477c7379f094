package io.slicewatch.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.cluster.services.Programs;
import io.slicewatch.cluster.shard.ShardStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The only lane does not answer here, which is a wait of its own. */
class BacklogInStatusTest implements ClusterClock {
  private static final long MS = 1_000_000;

  @Test
  void aBacklogIsListedBesideOtherWaits() {
    assertThat(reasons(25_000, 25_000))
        .containsExactly("lane 0 is not answering", "checking is 25 s behind, and stands still");
  }

  @Test
  void soIsARuleThatIsLateWhileTheLeadingOneIsNotQuite() {
    assertThat(reasons(9_000, 18_000))
        .containsExactly("lane 0 is not answering", "rule r is 18 s behind");
  }

  private List<String> reasons(long leadingLagMs, long ruleLagMs) {
    ClusterMap map =
        ClusterMap.empty(Settings.defaults(1))
            .with(new Change(0, Map.of(), true, 0, Set.of(), true))
            .with(LogChain.create(LogChain.VERDICTS, 0, List.of(0, 1)))
            .with(LogChain.create(0, 0, List.of(0, 1)))
            .with(new ShardCopy(1, 0, 0, -1, true, true, false));
    NodeServices services = new NodeServices(0, this, 1, 1L << 30, new Programs());
    ShardStatus shard = ReportedLagsTest.shardAt(nowNs() - leadingLagMs * MS);
    Survey survey =
        new Survey(
            new OperatorReply.NodeView(map, services, null),
            map,
            false,
            List.of(),
            null,
            Map.of(),
            Map.of(),
            List.of(),
            List.of(),
            List.of(),
            Map.of(1L, shard),
            Map.of(),
            null);
    List<RuleView> rules = List.of(ReportedLagsTest.rule("r", ruleLagMs, null, null));
    return StatusWaits.of(survey, List.of(), rules).stream().map(StatusWaits.Wait::reason).toList();
  }

  @Override
  public long nowNs() {
    return ReportedLagsTest.NOW_NS;
  }

  @Override
  public long offsetNs() {
    return 0;
  }
}
