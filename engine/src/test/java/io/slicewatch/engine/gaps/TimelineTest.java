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
          new Stretch(10, new Gap(id, "http", List.of("ship"), 10, Gap.Reason.DELAYED), 20), 1);
      Timeline restored = new Timeline();
      blamed(original).forEach(stretch -> restored.add(stretch, 1));

      assertThat(blamed(restored)).isEqualTo(blamed(original));
    }
  }

  private static List<Stretch> blamed(Timeline timeline) {
    return timeline.blamedFor(new Cause(1, 10, 20), Integer.MAX_VALUE);
  }
}
