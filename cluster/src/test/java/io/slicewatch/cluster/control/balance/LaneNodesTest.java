package io.slicewatch.cluster.control.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LaneNodesTest {
  private final Model model = new Model(1, 64, 64, 1);

  @BeforeEach
  void load() {
    model.spread(PositionRange.ALL, 1.5, 2e6);
    model.map.lanes().forEach(lane -> model.laneCores.put(lane.id(), 0.02));
    model.run(130);
  }

  @Test
  void aNodeThatWasTooStarvedToKeepItsLanesGetsNoneBackAndNorDoNodesWithShards() {
    int starved = model.map.log(0).primary().node();
    for (LogChain log : model.map.logs()) {
      if (log.open().holders().contains(starved)) {
        int partner = log.open().holders().stream().reduce(-starved, Integer::sum);
        List<Integer> heirs = List.of(partner, model.map.log(20).primary().node());
        model.map =
            model.map.with(
                log.continuedBy(new Segment(log.open().epoch() + 1, 0, heirs, List.of())));
      }
    }

    model.run(170);

    assertThat(model.map.lanes().stream().map(log -> log.primary().node()))
        .doesNotContain(starved)
        .doesNotContainAnyElementsOf(model.map.shards().stream().map(ShardCopy::node).toList());
  }

  @Test
  @KnownBug("N6452")
  void lanesLeaveAStarvedMachineBeforeItFallsSilent() {
    int starved = model.map.log(0).primary().node();
    model.kernelShares.put(starved, 0.9);

    model.run(60);

    assertThat(model.map.lanes()).noneMatch(lane -> lane.primary().node() == starved);
  }

  @Test
  void aSlowerMachineThatKeepsUpWithEaseKeepsItsCopies() {
    model.slowness.put(model.map.shards().getFirst().node(), 1.3);

    assertThat(model.decisionsIn(400)).isEmpty();
  }
}
