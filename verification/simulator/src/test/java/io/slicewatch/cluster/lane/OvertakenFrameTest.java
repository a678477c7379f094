package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.wire.Request;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A frame that an old connection held up must not pass for a loss of acknowledged events. */
class OvertakenFrameTest {
  private final LaneRig rig = new LaneRig();
  private final LaneRig.Sender payments = rig.sender("payments", "capture");

  @Test
  void aSourceThatHasMovedPartsWithNoGapThoughAnOldFrameFollows() {
    payments.send(0, "a", rig.nowNs());
    rig.run(300);
    rig.world
        .network()
        .stallConnectionsOf(rig.world.host(100), Duration.ofMillis(100), Duration.ofSeconds(1));
    payments.send(1);
    rig.run(200);

    // It has gone on in another lane, and comes back only to close.
    payments.resume(5);
    rig.run(300);
    payments.close(0, Request.Ending.CLEAN);
    rig.run(2_000);

    assertThat(rig.notices).isEmpty();
  }
}
