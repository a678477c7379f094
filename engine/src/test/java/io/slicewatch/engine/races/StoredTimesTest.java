package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A time that an instance has stored keeps its event's error bound. */
final class StoredTimesTest extends StampedScenarios {
  private static final String SILENCE =
      """
      event beat(k: key)
      rule r per k {
        var last: int = 0
        state start { on beat if last > 0 and time - last > 5s set last = time fail "silent"
                      on beat set last = time }
      }
      """;

  @ParameterizedTest
  @CsvSource({"20, 20100, suspect", "20, 21000, violation", "172800, 172800100, suspect"})
  void forADurationThatIsComputed(int seconds, long usedMs, String kind) {
    endMs = usedMs;
    emit(0, 400, "auth", "issue", seconds);
    emit(usedMs, 1, "api", "use");

    assertThat(
            failures(
                """
                event issue(k: key, n: int) event use(k: key)
                rule fresh per k {
                  var since_ns: int = 0
                  var ttl: int = 0
                  state start { on issue set since_ns = time, ttl = n -> valid }
                  state valid { on use if time - since_ns > ttl * 1s fail "expired" }
                }
                """))
        .containsExactly(kind + " " + usedMs);
  }

  /** The second may truly be the last, and over 2 s after the first. */
  @ParameterizedTest
  @CsvSource({
    "2920, suspect, true",
    "2880, violation, true",
    "2920, suspect, false",
    "2880, violation, false"
  })
  void anExactEventMayComeBeforeAStoredOne(long secondMs, String kind, boolean isForm) {
    emit(1000, 50, "a", "attempt");
    emit(secondMs, 50, "b", "attempt");
    emit(secondMs + 5, 0, "c", "attempt");
    String machine =
        """
        var one: int = 0  var two: int = 0
        state start { on attempt if time - two < 2s set two = one, one = time fail "often"
                      on attempt set two = one, one = time }
        """;

    assertThat(
            failures(
                "event attempt(k: key) rule r per k { %s }"
                    .formatted(isForm ? "expect attempt at most 2 times in any 2s" : machine)))
        .containsExactly(kind + " " + (secondMs + 5));
  }

  /** The row has been silent for long, but the true instance only since the dropped beat. */
  @ParameterizedTest
  @CsvSource({"15020, suspect", "15200, violation"})
  void aDroppedEventsBoundCountsToo(long lastMs, String kind) {
    emit(9000, 0, "a", "beat");
    emit(10_000, 50, "b", "beat");
    lost();
    emit(lastMs, 0, "a", "beat");

    assertThat(failures(SILENCE)).containsExactly(kind + " " + lastMs);
  }

  /** The third may truly be the second, and have ended the silence in time. */
  @ParameterizedTest
  @CsvSource({"6020, suspect", "6070, violation"})
  void orAfterALaterOne(long secondMs, String kind) {
    emit(1000, 0, "a", "beat");
    emit(secondMs, 0, "a", "beat");
    emit(secondMs + 1, 50, "b", "beat");

    assertThat(failures(SILENCE)).containsExactly(kind + " " + secondMs);
  }

  @ParameterizedTest
  @CsvSource({"4000, suspect", "3990, violation"})
  void whenLaterTimesAreExact(long lastMs, String kind) {
    emit(1000, 1, "a", "attempt");
    emit(2000, 0, "b", "attempt");
    emit(lastMs, 0, "b", "attempt");

    assertThat(
            failures(
                "event attempt(k: key) rule r per k { expect attempt at most 2 times in any 3s }"))
        .containsExactly(kind + " " + lastMs);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 20, 20001, suspect",
    "1, 20, 20010, violation",
    "400, 172800, 172800100, suspect",
    "400, 172800, 172801000, violation"
  })
  void whenItsRowHasForgottenTheStep(int boundMs, int seconds, long laterMs, String kind) {
    endMs = 1000 + laterMs;
    emit(0, 0, "web", "login");
    emit(1000, boundMs, "auth", "issue", seconds);
    emit(3000, 0, "web", "login");
    emit(endMs, 0, "api", "use");

    assertThat(
            failures(
                """
                event login(k: key) event issue(k: key, n: int) event use(k: key)
                rule fresh per k {
                  var since_ns: int = 0
                  var ttl: int = 0
                  state start { on login -> valid }
                  state valid { on issue set since_ns = time, ttl = n
                                on login -> valid
                                on use if time - since_ns > ttl * 1s fail "expired" }
                }
                """))
        .containsExactly(kind + " " + endMs);
  }

  @ParameterizedTest
  @CsvSource({"5001, suspect", "5010, violation"})
  void whenAnExactEventsGuardChoosesTheNextState(long renewedMs, String kind) {
    emit(0, 2, "auth", "issue");
    emit(renewedMs, 0, "api", "renew");
    emit(9000, 0, "api", "use");

    assertThat(
            failures(
                """
                event issue(k: key) event renew(k: key) event use(k: key)
                rule fresh per k {
                  var issued: int = 0
                  state start   { on issue set issued = time -> valid }
                  state valid   { on renew if time - issued > 5s -> expired }
                  state expired { on use fail "expired" }
                }
                """))
        .containsExactly(kind + " 9000");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void butNotThatOfAnInstanceThatHasEnded(int entryEvents) {
    emit(0, 1, "auth", "issue");
    emit(100, 0, "api", "renew");
    emit(4000, 0, "api", "issue");
    emit(9001, 0, "api", "renew");
    emit(12_000, 0, "api", "use");
    String rules =
        """
        event issue(k: key) event renew(k: key) event use(k: key)
        rule fresh per k {
          var issued: int = 0
          state start   { on issue set issued = time -> valid }
          state valid   { on renew if time - issued > 5s -> expired  on renew -> done }
          state expired { on use fail "expired" }
        }
        """;

    assertThat(failures(rules, entryEvents)).containsExactly("violation 12000");
  }

  @ParameterizedTest
  @CsvSource({"2, 0, 6001, suspect", "4, 1, 6003, suspect", "4, 1, 6010, violation"})
  void inADeadlineThatAMoreExactEventStarts(int billMs, int sendMs, long paidMs, String kind) {
    emit(1000, billMs, "shop", "bill");
    emit(3000, sendMs, "post", "send");
    emit(paidMs, 0, "bank", "pay");

    assertThat(
            failures(
                """
                event bill(k: key) event send(k: key) event pay(k: key)
                rule paid per k {
                  var billed: int = 0
                  state start { on bill set billed = time -> ready }
                  state ready { on send -> due }
                  state due   { on pay -> done  at billed + 5s fail "unpaid" -> done }
                }
                """))
        .containsExactly(kind + " 6000");
  }

  @ParameterizedTest
  @CsvSource({"6100, suspect", "7000, violation"})
  void inADeadlineThatATimerStartsLater(long paidMs, String kind) {
    emit(0, 1, "shop", "order");
    emit(1000, 400, "post", "bill");
    emit(paidMs, 1, "bank", "pay");

    assertThat(
            failures(
                """
                event order(k: key) event bill(k: key) event pay(k: key)
                rule paid per k {
                  var billed: int = 0
                  state start   { on order set billed = time -> billing }
                  state billing { on bill set billed = time  after 3s -> due }
                  state due     { on pay -> done  at billed + 5s fail "unpaid" -> done }
                }
                """))
        .containsExactly(kind + " 6000");
  }

  @ParameterizedTest
  @CsvSource({
    "ttl * 1s, 172800, 100, suspect",
    "ttl * 1s, 172800, 1000, violation",
    "ttl + 1s, 172799000000000, 100, suspect",
    "ttl + 1s, 172799000000000, 1000, violation"
  })
  void forDaysIfAComputedDurationChoosesTheNextState(
      String duration, long ttl, long overMs, String kind) {
    endMs = 172_810_000;
    emit(0, 400, "auth", "issue", ttl);
    emit(172_800_000 + overMs, 1, "api", "renew");
    emit(endMs, 1, "api", "use");

    assertThat(
            failures(
                """
                event issue(k: key, n: int) event renew(k: key) event use(k: key)
                rule fresh per k {
                  var issued: int = 0
                  var ttl: int = 0
                  state start   { on issue set issued = time, ttl = n -> valid }
                  state valid   { on renew if time - issued > DURATION -> expired }
                  state expired { on use fail "expired" }
                }
                """
                    .replace("DURATION", duration)))
        .containsExactly(kind + " " + endMs);
  }

  @ParameterizedTest
  @CsvSource({"0, 100, suspect", "1, 100, suspect", "1, 1000, violation"})
  void forDaysIfAComputedDurationStartsADeadline(int sendMs, long overMs, String kind) {
    endMs = 172_810_000;
    emit(0, 400, "shop", "bill", 172_800);
    emit(172_000_000, sendMs, "post", "send");
    emit(172_800_000 + overMs, 1, "bank", "pay");

    assertThat(
            failures(
                """
                event bill(k: key, n: int) event send(k: key) event pay(k: key)
                rule paid per k {
                  var billed: int = 0
                  var term: int = 0
                  state start { on bill set billed = time, term = n -> ready }
                  state ready { on send -> due }
                  state due   { on pay -> done  at billed + term * 1s fail "unpaid" -> done }
                }
                """))
        .containsExactly(kind + " 172800000");
  }

  @Test
  void aLateEventStoresNoneWhereverAStretchEnds() {
    emit(0, 1, "shop", "bill");
    emit(2000, 400, "post", "bill");
    lateFrom(1000);
    emit(5000, 1, "shop", "ping");
    emit(8000, 1, "shop", "send");
    String rules =
        """
        event bill(k: key) event send(k: key) event ping(k: key)
        rule paid per k {
          var billed: int = 0
          state start { on bill set billed = time -> ready }
          state ready { on send -> due }
          state due   { at billed + 1h fail "unpaid" -> done }
        }
        """;

    assertThat(keptBindings(rules, 1)).isEqualTo(keptBindings(rules, 1000));
  }

  @Test
  void anEventDoesNotMeetTheTimeThatItStoresItself() {
    emit(1000, 0, "a", "attempt");
    emit(1001, 0, "a", "attempt");
    emit(4700, 0, "a", "attempt");
    emit(4885, 50, "b", "attempt");

    assertThat(
            failures(
                "event attempt(k: key) rule r per k { expect attempt at most 2 times in any 4s }"))
        .containsExactly("violation 4700", "violation 4885");
  }

  @Test
  void butAnEndedChildsIsNothingToItsParent() {
    emit(0, 400, "slow", "child");
    emit(3000, 1, "a", "parent");
    emit(4700, 1, "b", "use");

    assertThat(
            failures(
                """
                event child(k: key, j: key) event parent(k: key) event use(k: key, j: key)
                rule r per k, j {
                  var t: int = 0
                  state start { on child set t = time -> brief  on parent set t = time -> open }
                  state brief { after 100ms -> done }
                  state open  { at t + 1500ms -> shut }
                  state shut  { on parent -> open  on use fail "shut" }
                }
                """))
        .containsExactly("violation 4700");
  }
}
