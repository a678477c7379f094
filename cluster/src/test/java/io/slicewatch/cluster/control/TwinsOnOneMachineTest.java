package io.slicewatch.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.map.ShardCopy;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator replaces a machine once status lists no waits. */
class TwinsOnOneMachineTest {
  private final ClusterMap oneMachine =
      ClusterMap.empty(Settings.defaults(1))
          .with(member(0, "a"))
          .with(member(1, "a"))
          .with(copyOn(0))
          .with(copyOn(1));

  @Test
  void areNoWaitWhileThereIsNoOtherMachine() {
    assertThat(waitsOf(oneMachine)).isEmpty();
  }

  @Test
  void butAreOneFromThenUntilATwinRunsThere() {
    ClusterMap twoMachines = oneMachine.with(member(2, "b"));

    assertThat(waitsOf(twoMachines)).containsExactly("1 shards have both twins on one machine");
    assertThat(waitsOf(twoMachines.with(copyOn(2)))).isEmpty();
  }

  private static List<String> waitsOf(ClusterMap map) {
    return ControllerWaits.of(map, List.of(), List.of(), _ -> true).stream()
        .map(ControllerStatus.Wait::reason)
        .toList();
  }

  private static Member member(int id, String machine) {
    return Member.of(id, machine + ":" + (7400 + id), machine, 1, 1L << 30).withState(true, false);
  }

  private static ShardCopy copyOn(int node) {
    return new ShardCopy(node, node, 0, -1, false, true, false, false);
  }
}
