package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.testing.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Look-ups under error bounds, drops and gaps. Times are in ms. */
class LookupScenariosTest extends StampedScenarios {
  private static final String EVENTS =
      """
      event opened(user: key, login: key)
      event used(login: key) with user from last opened by login within 10s
      event banned(user: key)
      """;
  private static final String EACH_USE =
      EVENTS + "rule r per user { state s { on used fail \"x\" } }";
  private static final String SOON_USED =
      EVENTS + "rule r per user { expect banned followed by used within 1s }";
  private static final String USED_ONCE = EVENTS + "rule r per user { expect used at most once }";

  private void opened(long ms, String source, String user, String login) {
    emit(ms, 2, source, "opened", Map.of("user", user, "login", login));
  }

  private void used(long ms, String source, String login) {
    emit(ms, 2, source, "used", Map.of("login", login));
  }

  private void banned(long ms, String user) {
    emit(ms, 2, "desk", "banned", Map.of("user", user));
  }

  /** A second gap ends in between, which must release nothing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGapThatStartsWithinAnAskingEventsBoundHoldsItsViolationBack(boolean provesEmpty) {
    opened(1000, "x", "ann", "s");
    used(2000, "y", "s");
    Gap early = new Gap(1, "z", List.of("opened"), at(1500), Gap.Reason.SILENT);
    Gap late = new Gap(2, "x", List.of("opened"), at(2001), Gap.Reason.SILENT);
    notice(new GapNotice.Opened(at(1500), early));
    notice(new GapNotice.Ended(at(2000) + 1, 1, at(2000), true));
    notice(new GapNotice.Opened(at(2001), late));
    notice(new GapNotice.Ended(at(5000), 2, at(5000), provesEmpty));

    assertThat(failures(EACH_USE))
        .isEqualTo(
            provesEmpty ? List.of("suspect 2000", "violation 2000") : List.of("suspect 2000"));
    assertTwinsAgree(EACH_USE);
  }

  @Test
  void oneSourcesBurstIsConclusive() {
    for (int i = 0; i < 6; i++) {
      opened(1000, "x", "u" + i, "s");
      used(1000, "x", "s");
    }
    assertThat(failures(EACH_USE)).hasSize(6).containsOnly("violation 1000");
  }

  @Test
  void aRaceWithTheMatchOrItsEndMakesASuspectOfThatStepAlone() {
    opened(1000, "x", "ann", "s");
    used(1001, "y", "s");
    used(1010, "y", "s");
    used(10_999, "y", "s");
    used(11_100, "y", "s");
    assertThat(failures(EACH_USE))
        .containsExactly("suspect 1001", "violation 1010", "suspect 10999");
  }

  /** Each grant by "y" races with too many logins for its user to be known. */
  @Test
  void aSureOriginReplacesOneWhoseKeyIsUnknown() {
    opened(500, "x", "ann", "sure");
    for (int ms : new int[] {1000, 4000}) {
      for (int i = 0; i < 12; i++) {
        opened(ms + 1, "x", "u" + i, "busy");
      }
      emit(ms, 2, "y", "granted", Map.of("login", "busy", "role", "guest"));
    }
    emit(2000, 2, "x", "granted", Map.of("login", "sure", "role", "admin"));
    emit(3000, 2, "x", "acted", Map.of("user", "ann"));
    emit(5000, 2, "x", "acted", Map.of("user", "ann"));

    String rules =
        """
        event opened(user: key, login: key)
        event granted(login: key, role: key) with user from last opened by login within 10s
        event acted(user: key) with role from last granted by user within 10s
        rule r per role { state s { on acted fail "x" } }
        """;
    assertThat(failures(rules)).containsExactly("violation 3000", "suspect 5000");
  }

  @Test
  void originsThatRaceMatterOnlyIfTheyDiffer() {
    opened(1000, "x", "ann", "alike");
    opened(1001, "y", "ann", "alike");
    opened(2000, "x", "ann", "unlike");
    opened(2001, "y", "bob", "unlike");
    used(5000, "y", "alike");
    used(6000, "y", "unlike");
    assertThat(failures(EACH_USE)).containsExactly("violation 5000", "suspect 6000");
  }

  @Test
  void aLaterOriginThatMayHaveComeFirstDoubtsOnlyItsKeyUntilThatTimesOut() {
    banned(900, "ann");
    banned(950, "bob");
    used(1000, "y", "s");
    opened(1001, "x", "ann", "s");
    banned(9000, "ann");
    assertThat(failures(SOON_USED))
        .containsExactly("suspect 1900", "violation 1950", "violation 10000");
  }

  @Test
  void aDroppedOriginDoubtsThePossibleMatchesUntilADismissal() {
    opened(1000, "x", "ann", "s");
    opened(1100, "x", "bob", "s");
    lost();
    opened(1200, "x", "eve", "t");
    opened(1300, "x", "ann", "v");
    used(2000, "y", "s");
    used(2100, "y", "t");
    used(2200, "y", "t");
    used(9000, "y", "v");
    notice(new GapNotice.Dismissed(at(9500), Gap.ALL));
    used(10_000, "y", "v");
    assertThat(failures(USED_ONCE))
        .containsExactly("violation 2200", "suspect 9000", "violation 10000");
  }

  @Test
  void aGapBeforeTheMatchChangesNothing() {
    opened(1000, "x", "ann", "old");
    gap("opened", 2000, 2100);
    opened(3000, "x", "bob", "new");
    used(4000, "y", "old");
    used(5000, "y", "new");
    assertThat(failures(EACH_USE)).containsExactly("suspect 4000", "violation 5000");
  }

  @Test
  void aHiddenMatchMayHaveSparedAKeyThatIsCounted() {
    opened(1000, "x", "ann", "s");
    gap("opened", 2000, 2100);
    opened(2500, "x", "bob", "t");
    for (int ms = 3000; ms <= 3200; ms += 100) {
      used(ms, "y", "t");
    }
    for (int ms = 4000; ms <= 4200; ms += 100) {
      used(ms, "y", "s");
    }
    assertThat(failures(EVENTS + "rule r per user { expect used at most 2 times }"))
        .containsExactly("violation 3200", "suspect 4200");
  }

  @Test
  void aMissAfterAGapMayHaveBeenAnybodys() {
    gap("opened", 100, 200);
    banned(900, "ann");
    used(1000, "y", "unknown");
    banned(15_000, "ann");
    used(15_500, "y", "unknown");
    assertThat(failures(SOON_USED)).containsExactly("suspect 1900", "violation 16000");
  }

  @Test
  void aSilenceThatHeldNothingGivesUpItsViolation() {
    opened(1000, "x", "ann", "s");
    notice(
        new GapNotice.Opened(
            at(1500), new Gap(9, "quiet", List.of("opened"), at(1500), Gap.Reason.SILENT)));
    used(2000, "y", "s");
    used(3000, "y", "s");
    notice(new GapNotice.Ended(at(4000), 9, at(4000), true));
    used(5000, "y", "s");
    assertThat(failures(USED_ONCE))
        .containsExactly("suspect 3000", "violation 3000", "violation 5000");
  }

  @Test
  void aLateOriginWithdrawsTheViolationsAfterIt() {
    opened(1000, "x", "ann", "s");
    used(1500, "y", "s");
    used(4000, "y", "s");
    opened(9000, "new", "bob", "s");
    lateFrom(3500);
    assertThat(withdrawnMs(EACH_USE, 1)).containsExactly(4000L);
  }

  @Test
  void butNotThoseOfAnotherLoginAndUser() {
    opened(1000, "x", "ann", "s");
    used(4000, "y", "s");
    opened(9000, "new", "bob", "t");
    lateFrom(3500);
    assertThat(withdrawnMs(EACH_USE, 1)).isEmpty();
  }

  /** Ann's use fails. It takes its user from a grant, which took that from a login. */
  @ParameterizedTest
  @CsvSource({
    "opened, bob, t, g, 0",
    "opened, bob, s, g, 1",
    "granted, bob, t, other, 0",
    "granted, bob, t, g, 1",
    "used, bob, t, g, 0"
  })
  void norInAChainOfLookups(String type, String user, String login, String grant, int count) {
    opened(1000, "x", "ann", "s");
    opened(1100, "x", "bob", "t");
    emit(2000, 2, "x", "granted", Map.of("login", "s", "grant", "g"));
    emit(4000, 2, "y", "used", Map.of("grant", "g"));
    emit(9000, 2, "new", type, Map.of("user", user, "login", login, "grant", grant));
    lateFrom(type.equals("opened") ? 1500 : 3000);

    String rules =
        """
        event opened(user: key, login: key)
        event granted(login: key, grant: key) with user from last opened by login within 10s
        event used(grant: key) with user from last granted by grant within 10s
        rule r per user { state s { on used fail "x" } }
        """;
    assertThat(withdrawnMs(rules, 1)).hasSize(count);
  }

  @Test
  @KnownBug("N1523")
  void norDoesItPutTheirLaterFailuresInDoubt() {
    opened(1000, "x", "ann", "s");
    opened(9000, "new", "bob", "t");
    lateFrom(3500);
    used(9500, "y", "s");
    assertThat(failures(EACH_USE)).contains("violation 9500");
  }

  @Test
  void eachLateOriginOfOneSecondWithdrawsForItsOwnKeys() {
    for (String user : List.of("ann", "bob", "cy")) {
      opened(1000, "x", user, user + "'s");
      used(4000 + user.charAt(0) - 'a', "y", user + "'s");
    }
    opened(9000, "new", "dee", "ann's");
    lateFrom(3500);
    opened(9001, "new", "dee", "cy's");
    lateFrom(3600);
    assertThat(withdrawnMs(EACH_USE, 1)).containsExactly(4000L, 4002L);
  }

  @Test
  void aLateOriginWithdrawsTheDeadlineThatItsUserMayHaveMet() {
    banned(3600, "ann");
    banned(3700, "bob");
    used(4000, "y", "s");
    opened(9000, "new", "bob", "s");
    lateFrom(3500);
    assertThat(withdrawnMs(SOON_USED, 1)).containsExactly(4700L);
  }

  /** The late origin takes a use from one that ended 3 s or 13 s before the news came. */
  @ParameterizedTest
  @CsvSource({"14000, false", "24000, true"})
  void anOriginThatHasEndedIsStillKnownForAWhile(long newsMs, boolean isForgotten) {
    opened(1000, "x", "ann", "s");
    opened(1000, "x", "bob", "t");
    used(4000, "y", "s");
    used(4100, "y", "t");
    used(newsMs - 100, "y", "unknown");
    opened(newsMs, "new", "cy", "s");
    lateFrom(3500);
    assertThat(withdrawnMs(EACH_USE, 1))
        .isEqualTo(isForgotten ? List.of(4000L, 4100L) : List.of(4000L));
  }

  @Test
  void aLateEventWithNoMatchWithdrawsNothing() {
    banned(3600, "ann");
    used(9000, "new", "s");
    lateFrom(4000);
    assertThat(failures(SOON_USED)).contains("violation 4600");
    assertThat(withdrawnMs(SOON_USED, 1)).isEmpty();
  }

  @Test
  void inspectShowsThatAKeysCountRestsOnAMatchThatAGapMayHaveChanged() {
    opened(1000, "x", "ann", "s");
    gap("opened", 2000, 2100);
    used(3000, "y", "s");
    assertThat(gapsDoubting(USED_ONCE, Map.of("user", "ann"))).isNotEmpty();
  }
}
