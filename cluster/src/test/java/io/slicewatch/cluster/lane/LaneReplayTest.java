package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import java.util.List;
import org.junit.jupiter.api.Test;

class LaneReplayTest {
  private static final long MINUTE_NS = 60_000_000_000L;

  @Test
  void aHeadTellsOfAGapThatReachesPastItAndOfNoneThatIsOver() {
    LaneState state = new LaneState(MINUTE_NS);
    Gap sampled = new Gap(1, "collector", List.of("span"), MINUTE_NS, Gap.Reason.SAMPLED);
    Gap over = new Gap(3, "shop", List.of("pay"), MINUTE_NS, Gap.Reason.OVERFLOW);
    state.gap(new GapNotice.Stretch(MINUTE_NS, sampled, 10 * MINUTE_NS));
    state.gap(new GapNotice.Stretch(MINUTE_NS, over, MINUTE_NS));

    assertThat(new LaneReplay(state.toHead()).unendedGaps())
        .containsExactly(new GapNotice.Stretch(0, sampled, 10 * MINUTE_NS));
  }
}
