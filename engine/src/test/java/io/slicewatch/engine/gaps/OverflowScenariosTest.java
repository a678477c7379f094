package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.gaps.GapNotice.Dismissed;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What mass loss may cost, and what it must still get right. */
class OverflowScenariosTest extends Scenarios {
  private static final long OF_HOLDS = 11;
  private static final long OF_CAPTURES = 13;

  private void overflow(long id, int from, int until, String... types) {
    Gap gap = new Gap(id, "busy", List.of(types), at(from), Gap.Reason.OVERFLOW);
    trace.notice(new Stretch(at(from), gap, at(until)));
  }

  @Test
  void eventsThatOverflowsPartFromTheirPartnersLeaveNothingBehind() {
    overflow(OF_HOLDS, 5, 50, "hold");
    overflow(OF_CAPTURES, 6, 50, "capture", "release");
    for (int i = 0; i < 2000; i++) {
      trace.hold(10, "a", "unsettled" + i).capture(10, "unheld" + i, 1);
    }
    Fleet fleet = Fleet.plain(program);

    assertThat(fleet.run(trace.inputs(), at(60)))
        .noneMatch(verdict -> verdict.isViolation())
        .filteredOn(verdict -> !verdict.binding().isEmpty())
        .hasSize(2000);
    assertThat(fleet.doubtBytesAtEnd()).isZero();
  }

  @Test
  void aKeyThatComesBackIsInDoubtAsLongAsItsUnseenInstanceMayLive() {
    overflow(OF_HOLDS, 5, 20, "hold");
    overflow(OF_CAPTURES, 6, 20, "capture", "release");
    trace.hold(10, "a", "h").capture(10, "c", 1);
    trace.hold(150, "a", "h").hold(150, "a", "c").hold(500, "a", "h");

    assertThat(verdicts(SETTLED))
        .containsExactlyInAnyOrder(
            "* 5 inconclusive",
            "* 6 inconclusive",
            "h 40 inconclusive",
            "h 180 inconclusive",
            "c 180 inconclusive",
            "h 530 neither captured nor released");
  }

  @Test
  void dismissingOneOverflowLeavesTheDoubtThatAnotherCaused() {
    overflow(OF_HOLDS, 5, 20, "hold");
    overflow(OF_CAPTURES, 25, 26, "capture");
    trace.hold(10, "a", "h").hold(10, "a", "i");
    trace.notice(new Dismissed(at(50), OF_HOLDS)).hold(60, "a", "h");
    trace.notice(new Dismissed(at(100), OF_CAPTURES)).hold(110, "a", "i");

    assertThat(verdicts(SETTLED))
        .contains("h 90 inconclusive", "i 140 neither captured nor released")
        .doesNotContain("h 90 neither captured nor released");
  }

  @Test
  void aCaptureWhoseHoldMayBeLostIsInconclusiveOnceAndNotForLong() {
    program = Program.of(RuleSet.compile(Tallyfin.TEXT + NEEDS_HOLD));
    overflow(OF_HOLDS, 5, 20, "hold");
    trace.capture(4, "early", 1).capture(25, "h", 1).capture(26, "h", 1);
    trace.capture(50, "last", 1).capture(51, "late", 1);

    assertThat(verdicts("needs_hold"))
        .containsExactlyInAnyOrder(
            "early 4 no hold",
            "* 5 inconclusive",
            "h 25 inconclusive",
            "h 26 no hold",
            "last 50 inconclusive",
            "late 51 no hold");
  }
}
