package io.slicewatch.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.ClusterMap;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Counts what nodes send and receive. {@code -Dnodes=1000} tries a larger cluster. */
class GrowthTest {
  private static final int SECONDS = 2;

  @Test
  void noNodeIsFloodedWhenIdleNorWhileALaneFailsOver() {
    int nodes = Integer.getInteger("nodes", 96);
    try (ControlRig rig = ControlRig.started(1, nodes, nodes)) {
      rig.await("every copy is live", 30, () -> isLive(rig.map(0)));
      rig.run(1);
      int[] frames = new int[nodes];
      Map<String, Integer> byType = new TreeMap<>();
      rig.world
          .network()
          .addObserver((from, to, message) -> {
            if (from.node() != to.node() && Math.max(from.node(), to.node()) < nodes) {
              frames[from.node()]++;
              frames[to.node()]++;
              byType.merge(message.getClass().getSimpleName(), 1, Integer::sum);
            }
          });
      for (boolean failing : new boolean[] {false, true}) {
        if (failing) {
          rig.host(rig.map(0).lanes().getLast().primary().node()).losePower();
        }
        rig.run(SECONDS);
        int most = Arrays.stream(frames).max().orElseThrow() / SECONDS;
        int mean = Arrays.stream(frames).sum() / nodes / SECONDS;
        System.out.printf(
            "%d nodes: mean %d, most %d frames a second; %s%n", nodes, mean, most, byType);
        assertThat(most).as("frames a second of %s", byType).isLessThan(2_500);
        Arrays.fill(frames, 0);
        byType.clear();
      }
    }
  }

  private static boolean isLive(ClusterMap map) {
    return map.shards().stream().allMatch(copy -> copy.live() && !copy.leaving());
  }
}
