package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.Member;
import io.slicewatch.wire.Reply;
import org.junit.jupiter.api.Test;

class NewNodesTest {
  private final LaneRig rig = new LaneRig();

  @Test
  void aConnectedEmitterIsToldOnceOfANewNodeAndStaysOnItsLane() {
    LaneRig.Sender shop = rig.sender("shop", "order");
    shop.keepUp(0, 1000);
    assertThat(shop.got(Reply.Move.class)).isEmpty();

    rig.join(Member.of(1, "new:7400", "b", 1, 1L << 30));
    shop.keepUp(0, 2000);

    assertThat(shop.got(Reply.Move.class))
        .singleElement()
        .satisfies(move -> {
          assertThat(move.lane()).isZero();
          assertThat(move.directory().nodes()).contains("new:7400");
        });
  }
}
