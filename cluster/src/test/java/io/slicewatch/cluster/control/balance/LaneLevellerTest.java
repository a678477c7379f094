package io.slicewatch.cluster.control.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.balance.LaneLeveller.Order;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LaneLoad;
import io.slicewatch.cluster.map.LogChain;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LaneLevellerTest {
  private final ClusterMap map = new Model(1, 4, 4, 2).map;
  private final LaneLeveller leveller = new LaneLeveller();

  @Test
  void newLanesAreFilledInOneRoundAndThenLeftAlone() {
    double[] cores = {0.4, 0.3, 0.5, 0.4, 0, 0, 0, 0};

    for (Order order : ordersIn(2, cores.clone())) {
      double moved = order.shed().share() * new double[] {0.4, 0.3, 0.5, 0.4}[order.lane()];
      cores[order.lane()] -= moved;
      cores[order.shed().toLane()] += moved;
    }

    assertThat(Arrays.stream(cores)).allMatch(each -> Math.abs(each - 0.2) < 0.03);
    assertThat(ordersIn(30, cores)).isEmpty();
  }

  @Test
  void soAreThoseOfASixthNodeThoughNoOtherLaneIsFarOverTheMean() {
    ClusterMap six = new Model(1, 6, 6, 4).map;
    List<Order> orders = new ArrayList<>();
    for (int second = 0; second < 2; second++) {
      for (int lane = 0; lane < 12; lane++) {
        leveller.record(new LaneLoad(lane, lane < 10 ? 0.064 : 0, 0, lane < 10 ? 4_000 : 0, 0, 0));
      }
      orders.addAll(leveller.advance(six));
    }

    assertThat(orders).allMatch(order -> order.shed().toLane() >= 10);
    assertThat(orders.stream().mapToInt(order -> order.shed().sources()).sum())
        .isBetween(6_000, 6_700);
  }

  @Test
  void anOrderIsNotRepeatedBeforeAReportCanShowIt() {
    double[] cores = {0.4, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1};

    assertThat(ordersIn(1, cores)).as("the load has only just come").isEmpty();
    assertThat(ordersIn(1, cores)).isNotEmpty().allMatch(order -> order.lane() == 0);
    assertThat(ordersIn(4, cores)).isEmpty();
  }

  @Test
  void noSourceMovesForASmallLoadOrASmallDifference() {
    assertThat(ordersIn(10, new double[] {0.01, 0, 0, 0, 0, 0, 0, 0})).isEmpty();
    assertThat(ordersIn(10, new double[] {0.24, 0.16, 0.2, 0.2, 0.2, 0.2, 0.2, 0.2})).isEmpty();
  }

  @Test
  void norWhileALostNodesCopiesAreMissing() {
    ClusterMap lacking = map.with(map.members().getLast().withState(false, false));
    ordersIn(1, new double[] {0.4, 0.4, 0.4, 0.1, 0.1, 0.1, 0.1, 0.1});

    assertThat(leveller.advance(lacking)).isEmpty();
    assertThat(leveller.advance(map)).isNotEmpty();
  }

  @Test
  void aLargeClusterRelievesTheMachineThatIsBusyAndNotTheLaneWithMostEvents() {
    ClusterMap large = new Model(1, 64, 64, 1).map;
    int busy = large.log(0).primary().node();
    List<Order> orders = new ArrayList<>();
    for (int second = 0; second < 2; second++) {
      for (LogChain lane : large.lanes()) {
        double kernel = lane.primary().node() == busy ? 0.7 : 0.3;
        leveller.record(new LaneLoad(lane.id(), lane.id() == 7 ? 0.08 : 0.02, 0, 160, kernel, 0));
      }
      orders.addAll(leveller.advance(large));
    }

    assertThat(orders)
        .isNotEmpty()
        .allMatch(order -> large.log(order.lane()).primary().node() == busy)
        .allMatch(order -> large.log(order.shed().toLane()).primary().node() != busy);
  }

  @ParameterizedTest
  @CsvSource({"0.3, 0", "0.56, 80", "0.66, 140"})
  void lanesAreAddedOnSpareNodesWhenTheirMachinesAreBusy(double kernel, int added) {
    ClusterMap large = new Model(1, 1_000, 1_000, 1).map;
    LoadHistory history = new LoadHistory();
    large.lanes().forEach(lane -> history.record(new LaneLoad(lane.id(), 0.02, 0, 160, kernel, 0)));
    history.advance(large);

    assertThat(Sizing.missingLanes(large, history.loads(), true)).isEqualTo(added);
  }

  private List<Order> ordersIn(int seconds, double[] cores) {
    List<Order> orders = new ArrayList<>();
    for (int second = 0; second < seconds; second++) {
      for (int lane = 0; lane < cores.length; lane++) {
        leveller.record(new LaneLoad(lane, cores[lane], 0, 100, 0, 0));
      }
      orders.addAll(leveller.advance(map));
    }
    return orders;
  }
}
