package io.slicewatch.server.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.server.api.Trouble;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Node 1 is cut off from its leader, node 0, while a source is silent. */
class TroubleWatchTest {
  private static final Trouble SILENT = Trouble.of("a source is silent", "");
  private static final Trouble LEADERLESS = Trouble.of("the controller waits", "");

  private final TroubleWatch watch = new TroubleWatch(1);
  private long nowNs;

  TroubleWatchTest() {
    assertThat(reportsInAMinute(0, SILENT)).isEmpty();
    assertThat(reportsInAMinute(null, LEADERLESS)).containsOnly(List.of(LEADERLESS));
  }

  @Test
  void afterHealingItTellsOnlyTheWholeListAndThenFallsSilent() {
    assertThat(reportsInAMinute(0, SILENT)).containsOnly(List.of(SILENT));

    assertThat(reportsInAMinute(0, SILENT)).isEmpty();
    assertThat(reportsInAMinute(null, LEADERLESS)).containsOnly(List.of(LEADERLESS));
  }

  @Test
  void afterHealingItEndsItsTroubles() {
    assertThat(reportsInAMinute(0)).containsOnly(List.of());
  }

  @Test
  void oneThatWasDrainedEndsItsTroublesOnce() {
    watch.leave();

    assertThat(reportsInAMinute(null, LEADERLESS)).containsExactly(List.of());
  }

  @Test
  void aTroubleThatChangesItsIdIsReplacedWithNoAllClearBetween() {
    reportsInAMinute(1, SILENT);
    Trouble worse = Trouble.of("a gap is open", "");

    assertThat(reportsInAMinute(1, worse))
        .containsOnly(List.of(SILENT), List.of(worse))
        .endsWith(List.of(worse));
    assertThat(reportsInAMinute(1)).containsOnly(List.of());
  }

  @Test
  void norWhenALeaderHasJustBegunToWatch() {
    TroubleWatch fresh = new TroubleWatch(1);

    assertThat(LongStream.of(0, 5, 10, 15).map(second -> Duration.ofSeconds(second).toNanos()))
        .map(timeNs -> fresh.look(1, List.of(SILENT), timeNs))
        .filteredOn(TroubleWatch.Look::reports)
        .map(TroubleWatch.Look::troubles)
        .containsOnly(List.of(SILENT));
  }

  @Test
  void norIsThereOneWhileItsIdChangesAtEveryLook() {
    reportsInAMinute(1, SILENT);

    for (char wording = 'a'; wording <= 'z'; wording++) {
      nowNs += Duration.ofSeconds(5).toNanos();
      assertThat(watch.look(1, List.of(Trouble.of("it is " + wording, "")), nowNs).troubles())
          .isNotEmpty();
    }
  }

  private List<List<Trouble>> reportsInAMinute(@Nullable Integer leader, Trouble... seen) {
    List<List<Trouble>> reports = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      nowNs += Duration.ofSeconds(5).toNanos();
      TroubleWatch.Look look = watch.look(leader, List.of(seen), nowNs);
      if (look.reports()) {
        reports.add(look.troubles());
      }
    }
    return reports;
  }
}
