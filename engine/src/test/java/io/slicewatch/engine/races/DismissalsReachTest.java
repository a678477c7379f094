package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.gaps.RuleGaps;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dismissal ends no more doubt than its operator has answered for. */
final class DismissalsReachTest extends StampedScenarios {
  private static final String EVENTS =
      "event a(k: key, j: key, n: int) event b(k: key)"
          + " event asks(j: key) with k, n as m from last a by j within 1h ";
  private static final String DEADLINE =
      EVENTS + "rule r per k { expect a followed by b within 1s }";
  private static final String LOOKUP =
      EVENTS
          + "rule r per k { state s { on asks if m > 0 -> t on b fail \"x\" }"
          + " state t { after 1h -> done } }";

  @ParameterizedTest
  @CsvSource({"OVERFLOW, false", "SAMPLED, false", "DIED, true"})
  void aKnownLossThatNoSuspectNamesReleasesNothing(Gap.Reason reason, boolean isReleased) {
    emit(1000, 0, "x", "a");
    for (int i = 0; i < 4; i++) {
      gap("b", 1100 + i, 1100 + i);
    }
    stretch(99, reason, "b", 1500, 1600);
    notice(new GapNotice.Dismissed(at(4000), Gap.ALL));

    assertReleased(isReleased);
  }

  @ParameterizedTest
  @CsvSource({"OVERFLOW, false", "SAMPLED, false", "DIED, true"})
  void norDoesOneThatIsAmongTheOldestOfManyGaps(Gap.Reason reason, boolean isReleased) {
    emit(1000, 0, "x", "a");
    stretch(99, reason, "b", 1100, 1200);
    for (int i = 0; i < 40; i++) {
      gap("b", 1300 + i, 1300 + i);
    }
    notice(new GapNotice.Dismissed(at(4000), Gap.ALL));

    assertReleased(isReleased);
  }

  /** With many other gaps, the late match's is among the oldest, which are joined. */
  @ParameterizedTest
  @CsvSource({"true, 0", "true, 40", "false, 0", "false, 20"})
  void norDoesALateMatch(boolean hasLateMatch, int otherGaps) {
    emit(1000, 0, "y", "a", 1);
    Gap silence = new Gap(99, "y", List.of("a"), at(1100), Gap.Reason.SILENT);
    notice(new GapNotice.Opened(at(1100), silence));
    emit(2000, 0, "x", "asks");
    if (hasLateMatch) {
      emit(3000, 0, "y", "a", 0);
      lateFrom(1500);
    }
    notice(new GapNotice.Ended(at(3500), 99, at(3500), true));
    for (int i = 0; i < otherGaps; i++) {
      stretch(100 + i, Gap.Reason.DIED, "a", 3600 + i, 3600 + i);
    }
    notice(new GapNotice.Dismissed(at(4000), Gap.ALL));
    emit(5000, 0, "y", "a", 1);
    emit(6000, 0, "x", "asks");
    String rules = EVENTS + "rule r per j { state s { on asks if m > 0 fail \"x\" } }";

    List<String> failures = failures(rules);
    assertThat(failures).contains("suspect 2000", "violation 6000");
    assertThat(failures.contains("violation 2000")).as("%s", failures).isEqualTo(!hasLateMatch);
    assertTwinsAgree(rules);
  }

  private void assertReleased(boolean isReleased) {
    List<String> failures = failures(DEADLINE);
    assertThat(failures).contains("suspect 2000");
    assertThat(failures.contains("violation 2000")).as("%s", failures).isEqualTo(isReleased);
  }

  @Test
  void aLateEventBetweenADismissedOverflowAndALaterGapWithdraws() {
    stretch(98, Gap.Reason.OVERFLOW, "a", 1000, 1100);
    emit(2000, 0, "x", "a");
    stretch(99, Gap.Reason.DIED, "b", 4000, 4100);
    notice(new GapNotice.Dismissed(at(5000), 98));
    emit(6000, 0, "y", "b");
    lateFrom(2500);
    String rules =
        EVENTS
            + "rule r per k { state s { on a -> t } state u { on a -> t after 1h -> done }"
            + " state t { on a -> t on b -> u after 1s fail \"x\" -> done } }";

    assertThat(failures(rules)).contains("violation 3000");
    assertThat(withdrawnMs(rules, 1)).containsExactly(3000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aDroppedMatchOutlastsTheDismissalOfUnsure(int racers) {
    emit(1000, 50, "x", "a", 1);
    lost();
    for (int i = 1; i <= racers; i++) {
      emit(1000 + i, 50, "racer" + i, "a", 0);
    }
    emit(2000, 0, "x", "asks");
    dismissUnsure(3000);
    emit(4000, 0, "x", "b");
    assertThat(failures(LOOKUP)).containsExactly("suspect 4000");

    String id = gapsDoubting(LOOKUP, Map.of("k", "k1")).getFirst().id();
    assertThat(verdicts(LOOKUP).getLast().reason()).contains(id);
    notice(new GapNotice.Dismissed(at(5000), Gap.parseId(id)));
    emit(6000, 0, "x", "b");
    assertThat(failures(LOOKUP)).containsExactly("suspect 4000", "violation 6000");
    assertTwinsAgree(LOOKUP);
  }

  @Test
  void aRacingMatchDoesNot() {
    emit(1000, 50, "x", "a", 1);
    emit(1001, 50, "y", "a", 0);
    emit(2000, 0, "x", "asks");
    emit(2500, 0, "x", "b");
    dismissUnsure(3000);
    emit(4000, 0, "x", "b");

    assertThat(failures(LOOKUP)).containsExactly("suspect 2500", "violation 4000");
  }

  private void dismissUnsure(long ms) {
    long id = RuleGaps.unsureId(Program.of(RuleSet.compile(LOOKUP)).rule(0));
    notice(new GapNotice.Dismissed(at(ms), id));
  }

  private void stretch(long id, Gap.Reason reason, String type, long fromMs, long untilMs) {
    Gap gap = new Gap(id, "y", List.of(type), at(fromMs), reason);
    notice(new GapNotice.Stretch(at(fromMs), gap, at(untilMs)));
  }
}
