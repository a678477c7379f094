package io.slicewatch.engine.gaps;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.gaps.GapNotice.Stretch;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimelineTest {
  @Test
  void mergedGapsAreBlamedInTheSameOrderByACopyThatAddsThemAgain() {
    Timeline original = new Timeline();
    for (long id = 1; id <= 40; id++) {
      original.add(
          new Stretch(10, new Gap(id, "http", List.of("ship"), 10, Gap.Reason.DELAYED), 20),
          1,
          false);
      Timeline restored = new Timeline();
      blamed(original).forEach(stretch -> restored.add(stretch, 1, false));

      assertThat(blamed(restored)).isEqualTo(blamed(original));
    }
  }

  @Test
  void theTimeBetweenJoinedGapsWasNotJudgedUnderAGap() {
    Timeline timeline = new Timeline();
    for (long id = 1; id <= 40; id++) {
      timeline.add(overflow(id, id * 100), 1, false);
    }

    assertThat(timeline.closedCovers(overflow(99, 150), new Cause(1, 150, 160), false)).isFalse();
    assertThat(timeline.closedCovers(overflow(99, 4000), new Cause(1, 4000, 4010), false)).isTrue();
    assertThat(timeline.closedCovers(overflow(1, 100), new Cause(1, 100, 110), false)).isTrue();
  }

  private static Stretch overflow(long id, long fromNs) {
    Gap gap = new Gap(id, "pay", List.of("ship"), fromNs, Gap.Reason.OVERFLOW);
    return new Stretch(fromNs, gap, fromNs + 10);
  }

  private static List<Stretch> blamed(Timeline timeline) {
    return timeline.blamedFor(new Cause(1, 10, 20), Integer.MAX_VALUE);
  }
}
