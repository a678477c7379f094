package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.feed.FeedMessage;
import io.slicewatch.engine.gaps.Gap;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReliefTest {
  @Test
  void aNewPrimaryStillTellsCopiesThatAreOutOfMemoryOfADismissal() {
    LaneRig rig = new LaneRig();
    rig.tell(new LaneMessage.Dismiss(Gap.ALL));
    rig.run(100);
    rig.failOver(100);

    rig.tell(
        new FeedMessage.Subscribe(
            List.of(new FeedMessage.Subscription(0, 0, 0, -1, 0, 0, 0, 1, 0, 0)), true));
    rig.run(1000);

    assertThat(
            rig.toAgent.stream()
                .filter(FeedMessage.Delivery.class::isInstance)
                .map(FeedMessage.Delivery.class::cast))
        .isNotEmpty()
        .allMatch(delivery -> delivery.reliefNs() >= rig.notices.getFirst().atNs());
  }
}
