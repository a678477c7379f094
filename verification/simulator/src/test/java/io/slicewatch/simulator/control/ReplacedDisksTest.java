package io.slicewatch.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.shard.ShardMessage;
import io.slicewatch.simulator.world.FakeDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator replaces the next disk once there are no waits. */
class ReplacedDisksTest {
  @Test
  void aNodeOnAnEmptyDiskIsAWaitUntilItsShardsHaveTheirState() {
    try (ControlRig rig = ControlRig.started(1, 3, 3)) {
      rig.run(150);
      assertThat(rig.map(0).lanes()).anyMatch(lane -> lane.trimOffset() > 0);
      assertThat(rig.status(0).waits()).isEmpty();
      int wiped = rig.map(0).shards().getLast().node();
      rig.world.network().setFilter((_, _, message) -> message instanceof ShardMessage.StatePage);

      rig.restartWith(wiped, FakeDisk.Image.EMPTY);
      rig.run(10);

      assertThat(rig.status(wiped).waits())
          .extracting(ControllerStatus.Wait::nodes)
          .containsExactly(List.of(wiped));
      rig.world.network().setFilter((_, _, _) -> false);
      rig.run(15);
      assertThat(rig.status(wiped).waits()).isEmpty();
    }
  }
}
