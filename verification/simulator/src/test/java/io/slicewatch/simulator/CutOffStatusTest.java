package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What a lane tells {@code status} on a node that reaches no other, while the rest carry on. */
class CutOffStatusTest {
  @Test
  void itDoesNotSpeakOfSourcesThatStartedInAnOutage() {
    try (Pingers rig = new Pingers(3, 1, 0)) {
      Address lane = rig.lane(0).primary();
      for (Host other : rig.cluster.hosts()) {
        if (other.id() != lane.node()) {
          rig.world.network().cut(lane.node(), other.id());
          rig.world.network().cut(other.id(), lane.node());
        }
      }
      rig.ping(15);

      var answer = rig.operator.await(lane, new LaneMessage.Query(false), Duration.ofSeconds(1));

      assertThat(((LaneStatus) answer.orElseThrow()).waitsForNewcomers()).isFalse();
    }
  }
}
