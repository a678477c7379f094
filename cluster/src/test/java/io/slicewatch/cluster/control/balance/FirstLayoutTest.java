package io.slicewatch.cluster.control.balance;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.slicewatch.cluster.control.Voters;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Settings;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However its nodes have joined, a new cluster needs no move when its load comes. */
class FirstLayoutTest {
  @ParameterizedTest
  @CsvSource({
    "6,6,4,0", "5,6,4,5", "2,6,4,1", "2,6,4,9", "4,4,3,0", "2,4,3,2", "3,4,3,7", "3,3,4,0",
    "2,3,4,3", "8,8,2,0", "2,8,2,4"
  })
  void everyNodeHasItsShareAndSourcesMoveNothing(int first, int nodes, int cores, int apart) {
    Model model = grown(first, nodes, cores, apart);
    model.run(20);

    assertThat(lanesByNode(model, 0)).hasSize(nodes).containsOnly(2L);
    assertThat(lanesByNode(model, 1)).hasSize(nodes).containsOnly(2L);
    assertThat(model.map.lanes()).extracting(FirstLayoutTest::pairOf).doesNotHaveDuplicates();
    double width = 1.0 / Range.of(model.map).size();
    assertThat(Range.of(model.map))
        .allSatisfy(range -> assertThat(range.share()).isCloseTo(width, within(1e-6)));
    assertThat(model.map.members())
        .extracting(Member::id)
        .allMatch(node -> model.copiesOn(node).size() == cores);

    model.map.lanes().forEach(lane -> model.laneConnections.put(lane.id(), 3_300));
    assertThat(model.decisionsIn(60)).isEmpty();
  }

  /** Sources may come before the new lanes have even reported that they have none. */
  @ParameterizedTest
  @CsvSource({"2,4,3", "3,4,3", "2,6,4", "5,6,4"})
  void newLanesStartOnTheNodesThatHaveNone(int first, int nodes, int cores) {
    assertThat(lanesByNode(grown(first, nodes, cores, 1), 0)).hasSize(nodes).containsOnly(2L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void mostVotersOutliveTheVerdictLogsTwoNodes(int cores) {
    ClusterMap map = ClusterMap.empty(Settings.defaults(1));
    for (int id = 0; id < 5; id++) {
      map = map.with(Member.of(id, "node-" + id, "m", cores, 4L << 30));
    }

    map = Sizing.layOut(map.withSeats(Voters.choose(map.members(), List.of())));

    assertThat(map.voters()).hasSize(3);
    assertThat(pairOf(requireNonNull(map.log(LogChain.VERDICTS))))
        .filteredOn(map.voters()::contains)
        .hasSizeLessThan(2);
  }

  private static Model grown(int first, int nodes, int cores, int secondsApart) {
    Model model = new Model(1, first, first, cores);
    model.addsLanes = true;
    model.run(5);
    for (int node = first; node < nodes; node++) {
      model.join("m" + node, cores);
      model.run(secondsApart);
    }
    return model;
  }

  private static Collection<Long> lanesByNode(Model model, int role) {
    return model.map.lanes().stream()
        .collect(groupingBy(lane -> pairOf(lane).get(role), counting()))
        .values();
  }

  private static List<Integer> pairOf(LogChain lane) {
    return lane.candidates().subList(0, 2);
  }
}
