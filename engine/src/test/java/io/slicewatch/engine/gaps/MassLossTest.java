package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What is reported of a loss that is too large to report binding by binding. */
class MassLossTest extends Scenarios {
  private static final int LOST = 20_000;

  @Test
  void itIsReportedWithItsSizeAndAllItsSuspectsAndTakesNoMemory() {
    holds(1, "h", LOST);
    trace.notice(loss(GAP, 2, "capture", LOST)).hold(11, "a", "afterwards");
    Fleet early = Fleet.plain(program);
    early.run(trace.inputs(), at(12));

    List<Verdict> verdicts = run();

    assertThat(early.doubtBytesAtEnd()).isZero();
    assertThat(verdicts)
        .filteredOn(verdict -> verdict.binding().isEmpty())
        .hasSize(3)
        .allMatch(verdict -> verdict.lostEvents() == LOST);
    assertThat(verdicts).filteredOn(Verdict::suspect).hasSize(LOST);
    assertThat(verdicts(SETTLED))
        .filteredOn(summary -> !summary.endsWith("inconclusive"))
        .containsExactly("afterwards 41 neither captured nor released");
    assertThat(Fleet.restless(program, new SplittableRandom(1)).run(trace.inputs(), at(1_000)))
        .isEqualTo(verdicts);
  }

  @ParameterizedTest
  @CsvSource({
    "400, capture, 500000, true",
    "400, capture, 499999, false",
    "0, capture, 500000, false",
    "400, reopen, 500000, false"
  })
  void suspectsAreSampledOnlyOnceTheRulesTypesHaveLostAMillionInTenMinutes(
      int earlierSecond, String earlierType, int earlierSize, boolean isSampled) {
    trace.notice(loss(GAP, earlierSecond, earlierType, earlierSize));
    holds(700, "h", 200);
    trace.notice(loss(GAP + 1, 701, "capture", 5_000_000).adding(500_000));
    trace.hold(710, "a", "afterwards");

    List<Verdict> verdicts = run();

    assertThat(verdicts)
        .filteredOn(Verdict::suspect)
        .hasSizeBetween(isSampled ? 0 : 200, isSampled ? 3 : 200);
    assertThat(verdicts(SETTLED)).contains("afterwards 740 neither captured nor released");
    for (int seed = 0; seed < 20; seed++) {
      assertThat(Fleet.restless(program, new SplittableRandom(seed)).run(trace.inputs(), at(1_000)))
          .isEqualTo(verdicts);
    }
  }

  @Test
  void aSampledSuspectIsListedWithAChanceOf250InTheLoss() {
    holds(1, "h", 100_000);
    trace.notice(loss(GAP, 2, "capture", 1_000_000));

    assertThat(run()).filteredOn(Verdict::suspect).hasSizeBetween(10, 45);
  }

  @Test
  void suspectsAreAllListedOnceTenMinutesHavePassed() {
    for (int i = 0; i < 100; i++) {
      trace.close(0, "a" + i).hold(599, "a" + i, "sampled").hold(604, "a" + i, "listed");
    }
    trace.notice(loss(GAP, 2, "reopen", 1_000_000));

    assertThat(verdicts(CLOSED))
        .filteredOn(summary -> summary.contains(" 599 "))
        .hasSizeLessThan(3);
    assertThat(verdicts(CLOSED)).filteredOn(summary -> summary.contains(" 604 ")).hasSize(100);
  }

  @Test
  void theSuspectsOfAnotherGapAreAllListedHoweverManyGapsHaveBeenMerged() {
    for (int piece = 0; piece < 100; piece++) {
      trace.notice(loss(100 + piece, piece, "capture", LOST));
    }
    holds(200, "h", 100);
    for (int other = 0; other < 100; other++) {
      Gap gap = new Gap(200 + other, "gone", List.of("capture"), at(201), Gap.Reason.DIED);
      trace.notice(new Stretch(at(201), gap, at(202)));
    }

    assertThat(verdicts(SETTLED)).filteredOn(summary -> summary.startsWith("h")).hasSize(100);
  }

  @Test
  void soAreThoseOfKeysThatOnlyALaterDelayCanHaveTouched() {
    program =
        Program.of(
            RuleSet.compile(
                """
                event hold(account: key, hold: key, amount: int) event capture(hold: key)
                rule r per hold { expect hold followed by capture within 13s }
                """));
    Gap late = new Gap(GAP, "busy", List.of("hold", "capture"), at(60), Gap.Reason.LATE);
    Gap delay = new Gap(GAP + 1, "http", List.of("hold"), at(62), Gap.Reason.DELAYED);
    trace.notice(new Stretch(at(60), late, at(61), 1_000_000).adding(1_000_000));
    trace.notice(new Stretch(at(62), delay, at(80)));
    holds(55, "sampled", 30);
    holds(78, "listed", 30);

    assertThat(verdicts("r"))
        .filteredOn(summary -> !summary.startsWith("*"))
        .hasSize(30)
        .allMatch(summary -> summary.startsWith("listed"));
  }

  @Test
  void theEventsThatALossOfMillionsLeavesUnpairedTakeNoMemory() {
    holds(1, "uncaptured", 2000);
    loseMillions(2);
    for (int i = 0; i < 2000; i++) {
      trace.capture(20, "unheld" + i, 1);
    }
    Fleet fleet = Fleet.plain(program);

    List<Verdict> verdicts = fleet.run(trace.inputs(), at(40));

    assertThat(fleet.doubtBytesAtEnd()).isZero();
    assertThat(verdicts).noneMatch(Verdict::isViolation);
  }

  @Test
  void suchAnEventStillSparesItsKeyAndTrueViolationsAreStillFound() {
    loseMillions(2);
    // If its hold was lost, the key is captured until 210 s, and ignores another hold.
    trace.capture(30, "unheld", 1).hold(200, "a", "unheld");
    trace.hold(40, "a", "twice").capture(41, "twice", 1).release(42, "twice");
    trace.hold(220, "a", "later");

    assertThat(run())
        .filteredOn(v -> v.isViolation() && v.rule().name().equals(SETTLED))
        .map(verdict -> verdict.binding().get("hold"))
        .containsExactlyInAnyOrder("twice", "later");
    assertThat(run())
        .filteredOn(Verdict::suspect)
        .map(verdict -> verdict.binding().get("hold"))
        .containsExactly("unheld");
    for (int seed = 0; seed < 10; seed++) {
      assertThat(Fleet.restless(program, new SplittableRandom(seed)).run(trace.inputs(), at(1_000)))
          .isEqualTo(run());
    }
  }

  private void loseMillions(int second) {
    List<String> types = List.of("hold", "capture", "release");
    Gap gap = new Gap(GAP, "busy", types, at(second), Gap.Reason.OVERFLOW);
    trace.notice(new Stretch(at(second), gap, at(second + 1), 2_000_000).adding(2_000_000));
  }

  @Test
  void aNoticeThatTheFirstReleaseLoggedIsRead() {
    byte[] logged =
        Base64.getDecoder()
            .decode("AQEAAAAAAAAAAQAAAAAAAAAHAAAAAXMAAAABAAAAAXQAAAAAAAAAAgEAAAAAAAAAAw==");

    assertThat(GapNotice.decode(logged, 0, logged.length))
        .isEqualTo(new Stretch(1, new Gap(7, "s", List.of("t"), 2, Gap.Reason.OVERFLOW), 3));
  }

  private void holds(int second, String prefix, int count) {
    for (int i = 0; i < count; i++) {
      trace.hold(second, "a", prefix + i);
    }
  }

  private static Stretch loss(long id, int second, String type, long lostEvents) {
    Gap gap = new Gap(id, "busy", List.of(type), at(second), Gap.Reason.OVERFLOW);
    return new Stretch(at(second), gap, at(second + 1), lostEvents).adding(lostEvents);
  }
}
