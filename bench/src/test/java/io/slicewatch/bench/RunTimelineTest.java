package io.slicewatch.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.bench.RunTimeline.Series;
import org.junit.jupiter.api.Test;

class RunTimelineTest {
  @Test
  void countsTheKeptEventsOfAllPartsUpToTheJudgedTime() {
    PartTally merged = new PartTally();
    for (int part = 0; part < 2; part++) {
      PartTally tally = new PartTally();
      for (int second = 0; second <= 40; second++) {
        tally.add(Series.KEPT, second, 100L * second);
        if (part == 0) {
          // Half speed for 20 s, and then twice the speed until it has caught up at 30 s.
          long judgedMs =
              second <= 20 ? 500L * second : Math.min(2000L * (second - 15), 1000L * second);
          tally.add(Series.JUDGED_MS, second, judgedMs);
        }
      }
      merged.addLine(tally.toLine());
    }

    RunTimeline line = merged.timeline();
    assertThat(line.checked(5)).isEqualTo(500);
    assertThat(line.checked(40)).isEqualTo(8000);
    assertThat(line.secondsToRecover(20, 40, 2000)).isEqualTo(8);
    assertThat(line.secondsToRecover(20, 25, 2000)).isEqualTo(-1);
  }
}
