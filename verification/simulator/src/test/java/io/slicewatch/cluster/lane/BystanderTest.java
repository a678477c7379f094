package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.gaps.GapNotice;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two lanes on one node, of which one has just failed over to it. */
class BystanderTest {
  private final LaneRig inherited = new LaneRig();
  private final LaneRig own = new LaneRig(inherited);

  @Test
  void aSourceThatQueuesBehindAnotherLanesCrowdIsNotSilentUntilThatHasPassed() {
    List<LaneRig.Sender> crowd =
        IntStream.range(0, 60).mapToObj(i -> inherited.sender("shop-" + i, "hold")).toList();
    LaneRig.Sender bystander = own.sender("payments", "capture");
    run(200);
    long emittedNs = own.nowNs();
    inherited.failOver(0);
    for (LaneRig.Sender each : crowd) {
      each.reconnect(inherited.nowNs());
      run(750);
    }
    bystander.reconnect(emittedNs);
    bystander.send(0, "kept", emittedNs + 1);
    run(500);
    assertThat(own.transcript).containsExactly("kept");

    run(35_000);
    assertThat(own.notices).singleElement().isInstanceOf(GapNotice.Opened.class);
  }

  private void run(int ms) {
    for (int passed = 0; passed < ms; passed += 50) {
      inherited.run(50);
      own.run(50);
    }
  }
}
