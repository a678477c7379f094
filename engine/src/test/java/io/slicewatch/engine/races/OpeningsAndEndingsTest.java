package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Races with the step that opens an instance, ends it, or takes it to another state. */
final class OpeningsAndEndingsTest extends StampedScenarios {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "expect no charge after charge or refund for 1h",
        "state s { on charge or refund -> t }"
            + " state t { on charge fail \"again\" -> t  on refund -> t  after 1h -> done }"
      })
  void aChargeMayHaveOpenedTheInstanceThatItFailsIn(String body) {
    emit(1000, 50, "a", "refund");
    emit(1008, 50, "b", "charge");

    assertThat(failures("event charge(k: key) event refund(k: key) rule r per k { " + body + " }"))
        .containsExactly("suspect 1008");
  }

  @Test
  void anOpeningThatFailsRacesWithOneThatDoesNot() {
    emit(1000, 50, "a", "use");
    emit(1008, 50, "b", "login");

    assertThat(
            failures(
                """
                event login(k: key) event use(k: key)
                rule r per k { expect use only after login or use within 30m }
                """))
        .containsExactly("suspect 1000");
  }

  /** With the 2 first, the 0 does not fail. */
  @Test
  void aFailingLineThatSetsTheVariableIsNoSum() {
    emit(1000, 50, "x", "a", 0);
    emit(1012, 50, "y", "a", 2);

    assertThat(
            failures(
                """
                event a(k: key, n: int)
                rule r per k { var v: int = 0  state s { on a if v < 1 set v = n fail "unset" } }
                """))
        .containsExactly("suspect 1000", "violation 1012");
  }

  @Test
  void aLimitThatEndsTheInstanceRacesWithAnEventThatItIgnores() {
    emit(100, 1, "x", "open");
    emit(1009, 50, "x", "spend", 9);
    emit(1020, 50, "y", "refund");

    assertThat(
            failures(
                """
                event open(k: key) event spend(k: key, n: int) event refund(k: key)
                rule r per k {
                  var total: int = 0
                  state start { on open -> card  on refund fail "no card" }
                  state card  { on spend if total + n > 5 fail "over" -> done
                                on spend set total = total + n }
                }
                """))
        .containsExactly("violation 1009", "suspect 1020");
  }

  @Test
  void aSumThatFailsMayHaveLeftTheStateInWhichItsRacerFails() {
    emit(1000, 2, "a", "export");
    emit(1001, 2, "b", "spend", 2000);

    assertThat(
            failures(
                """
                event spend(k: key, n: int) event export(k: key)
                rule limit per k {
                  var total: int = 0
                  state start   { on spend if total + n > 1000 fail "over" -> blocked
                                  on spend set total = total + n
                                  on export fail "exported" }
                  state blocked { }
                }
                """))
        .containsExactly("suspect 1000", "violation 1001");
  }

  @Test
  void anEventThatOnlyTestsMayHaveComeBeforeADeadlineThatAnIgnoredOneFollowed() {
    emit(0, 1, "auth", "login");
    emit(320, 1, "auth", "logout");
    emit(340, 60, "app", "use");

    assertThat(
            failures(
                """
                event login(k: key) event logout(k: key) event use(k: key)
                rule r per k {
                  state start   { on login -> valid }
                  state valid   { on logout -> done  after 300ms -> expired }
                  state expired { on use fail "expired" }
                }
                """))
        .containsExactly("suspect 340");
  }

  @Test
  void aRepeatingTimerGivesTheSameVerdictsAfterARestart() {
    emit(1000, 1, "a", "open");
    emit(1130, 200, "b", "open");
    emit(12_970, 1, "a", "open");

    assertThat(
            failures(
                """
                event open(k: key)
                rule r per k { state s { on open -> t } state t { after 4s fail "open" -> t } }
                """))
        .hasSize(6);
  }

  @Test
  void aDeadlineGivesTheSameVerdictWhateverTheBatches() {
    emit(1918, 50, "s2", "a");
    emit(1965, 1, "s3", "b");
    emit(2043, 5, "s0", "a");
    emit(2051, 50, "s1", "a");

    assertThat(
            failures(
                """
                event a(k: key) event b(k: key) event c(k: key)
                rule r per k { expect a followed by b or c within 3s, never both for 1s }
                """))
        .containsExactly("suspect 5043");
  }
}
