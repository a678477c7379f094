package io.slicewatch.faultcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.faultcheck.history.Entry;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Over 1,000 captures are lost from 20,000 to 20,100 ms, while another hold is open. */
class PaymentMassLossesTest {
  private final Story story = new Story();

  @BeforeEach
  void loseCaptures() {
    for (int i = 0; i <= 1000; i++) {
      String key = "r-h" + i;
      long lostMs = 20_000L + i / 10;
      story.sent("hold", "r-m", key, 0, 19_900);
      story.entries.add(new Entry.Sent("capture", "", key, 0, Story.span(lostMs, lostMs), true));
      story.suspectOfOverflow(key, "settled", key, "not captured", 24_900);
      if (i < 1000) {
        story.doubt("keyed " + i, "ends_with_account", "r-m " + key, lostMs);
      }
    }
    for (String rule : List.of("settled", "ends_with_account")) {
      story.massLoss(rule, 1001, 20_000, 20_100);
    }
    suspectHold("r-meanwhile", 18_000);
  }

  @Test
  void aHoldThatWasOpenMayBeASuspect() {
    assertThat(broken()).isEmpty();
  }

  @Test
  void itStillNeedsAVerdict() {
    story.verdicts.remove("r-meanwhile");
    assertThat(broken()).containsExactly(Promise.NO_LOST_ALERT);
  }

  @Test
  void itsSuspectNeedsTheTimeOfItsDeadline() {
    story.suspectOfOverflow("r-meanwhile", "settled", "r-meanwhile", "not captured", 23_001);
    assertThat(broken()).contains(Promise.NO_LOST_ALERT);
  }

  @Test
  void aHoldWhoseCaptureWasLostNeedsItsSuspect() {
    story.verdicts.remove("r-h7");
    assertThat(broken()).containsExactly(Promise.DROPS_ARE_REPORTED);
  }

  @Test
  void theFirstThousandDropsKeepTheirKeys() {
    story.verdicts.remove("keyed 7");
    assertThat(broken()).containsExactly(Promise.DROPS_ARE_REPORTED);
  }

  @Test
  void thePiecesOfOneLossCountOnce() {
    story.sent("hold", "r-m", "r-more", 0, 19_900);
    story.entries.add(new Entry.Sent("capture", "", "r-more", 0, Story.span(20_100, 20_100), true));
    story.suspectOfOverflow("r-more", "settled", "r-more", "not captured", 24_900);
    story.verdicts.put("first piece", story.verdicts.get("mass ends_with_account"));
    story.mark("first piece", "id", "first piece");
    story.massLoss("ends_with_account", 1002, 20_100, 20_100);
    assertThat(broken()).isEmpty();

    story.verdicts.remove("keyed 7");
    assertThat(broken()).containsExactly(Promise.DROPS_ARE_REPORTED);
  }

  @Test
  void aHoldThatFailedBeforeTheLossIsAViolation() {
    suspectHold("r-before", 14_900);
    assertThat(broken()).containsExactly(Promise.NO_LOST_ALERT, Promise.NO_NEEDLESS_DOUBT);
  }

  @Test
  void aHoldThatBeganAfterTheLossIsAViolation() {
    suspectHold("r-after", 20_200);
    assertThat(broken()).containsExactly(Promise.NO_LOST_ALERT, Promise.NO_NEEDLESS_DOUBT);
  }

  @Test
  void aHoldThatWasCapturedIsNoSuspect() {
    story.sent("capture", "", "r-meanwhile", 0, 21_000);
    assertThat(broken()).containsExactly(Promise.NO_NEEDLESS_DOUBT);
  }

  @Test
  void aReportThatIsWiderThanTheDropsExcusesNothing() {
    story.massLoss("settled", 1001, 20_000, 20_300);
    assertThat(broken()).contains(Promise.NO_LOST_ALERT, Promise.NO_NEEDLESS_DOUBT);
  }

  @ParameterizedTest
  @CsvSource({
    "r-cramped, 19000, 20900, true",
    "r-other, 19000, 20900, false",
    "r-cramped, 19000, 20500, false",
    "r-cramped, 19000, 21500, false",
    "r-cramped, 20500, 20900, false"
  })
  void unlessItEndsWhereItsSourcesFullBufferWasAnsweredFor(
      String source, long sentMs, long atMs, boolean counts) {
    story.entries.add(new Entry.Acknowledged(source, sentMs, atMs));
    story.massLoss("settled", 1001, 20_000, 20_900);
    assertThat(broken().isEmpty()).isEqualTo(counts);
  }

  private void suspectHold(String key, long timeMs) {
    story.sent("hold", "r-m", key, 0, timeMs);
    story.suspectOfOverflow(key, "settled", key, "not captured", timeMs + 5000);
  }

  private Collection<Promise> broken() {
    return HistoryChecker.check(story.history()).broken();
  }
}
