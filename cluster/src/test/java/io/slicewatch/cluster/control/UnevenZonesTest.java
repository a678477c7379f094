package io.slicewatch.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogPlacement;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.map.VoterSeat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Zones of different sizes must not let one fault stop the cluster. */
class UnevenZonesTest {
  @ParameterizedTest
  @CsvSource({"aaabc, 3", "aabbc, 5", "aaaabcd, 5", "aaaaa, 5"})
  void thereAreFiveVotersUnlessThreeKeepMostOutOfOneZone(String zones, int voters) {
    assertThat(Voters.choose(members(zones), List.of())).hasSize(voters);
  }

  @Test
  void twoNodesOfOneZoneCanDoWithoutTheOnlyNodeOfAnother() {
    assertThat(LogPlacement.canDoWithout(members("aab"), List.of(2))).isTrue();
    assertThat(LogPlacement.canDoWithout(members("aab"), List.of(1, 2))).isFalse();
  }

  @Test
  void aVoterCanStopOnlyIfMostSeatsStayTaken() {
    List<Member> members = members("abc");
    ClusterMap map = ClusterMap.empty(Settings.defaults(1));
    for (Member member : members) {
      map = map.with(member);
    }
    List<VoterSeat> seats = Voters.choose(members, List.of());
    assertThat(Voters.canDoWithout(map.withSeats(seats), 0)).isTrue();
    assertThat(Voters.canDoWithout(map.withSeats(seats.subList(0, 2)), 0)).isFalse();
    assertThat(Voters.canDoWithout(map.withSeats(seats).with(members.get(1).withBoot(9)), 0))
        .isFalse();
  }

  private static List<Member> members(String zones) {
    return IntStream.range(0, zones.length())
        .mapToObj(id ->
            Member.of(id, "h" + id + ":1", "m" + id, 1, 1)
                .withZone(zones.substring(id, id + 1))
                .withBoot(1)
                .withState(true, false))
        .toList();
  }
}
