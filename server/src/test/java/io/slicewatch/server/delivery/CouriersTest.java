package io.slicewatch.server.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.map.VoterSeat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CouriersTest {
  private static final String TROUBLES =
      """
      {"name":"ops","kind":"webhook","topic":"troubles","urls":["http://h/"],"owners":[],
       "severities":[],"secret":"c2VjcmV0=","from":0}
      """;

  /** Node 0 votes, and node 1 does not. */
  private final ClusterMap map =
      ClusterMap.empty(Settings.defaults(1).withValues(Map.of("destination/ops", TROUBLES)))
          .with(Member.of(0, "a:7400", "a", 1, 1L << 30))
          .with(Member.of(1, "b:7400", "b", 1, 1L << 30))
          .withSeats(List.of(new VoterSeat(0, 1)));

  @Test
  void onlyVotersWatchForTroubles() {
    assertThat(Couriers.wanted(map, 0, _ -> false)).hasSize(1);
    assertThat(Couriers.wanted(map, 1, _ -> false)).isEmpty();
  }

  @Test
  void oneThatReportedWithoutALeaderGoesOnToEndThatEvenIfItIsDrained() {
    assertThat(Couriers.wanted(map, 1, _ -> true)).hasSize(1);
    assertThat(Couriers.wanted(map.withoutMember(1), 1, _ -> true)).hasSize(1);
  }
}
