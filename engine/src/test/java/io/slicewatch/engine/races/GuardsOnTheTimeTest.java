package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One guard on the time after another, each too close to call. */
final class GuardsOnTheTimeTest extends StampedScenarios {
  /** If the three truly came at 1050, 5040 and 9030, each is within 4 s of the one before. */
  @Test
  void aLineThatOnlyAnErrorAllowsStoresTheStampedTime() {
    emit(1000, 60, "a", "begin");
    emit(5050, 60, "b", "renew");
    emit(9080, 60, "c", "use");
    emit(12_000, 60, "c", "check");

    assertThat(
            failures(
                """
                event begin(k: key) event renew(k: key) event use(k: key) event check(k: key)
                rule r per k {
                  var t: int = 0
                  state start { on begin set t = time -> live }
                  state live  { on renew if time - t <= 4s set t = time
                                on use if time - t > 4s -> stale }
                  state stale { on check fail "stale" }
                }
                """))
        .containsExactly("suspect 12000");
  }

  /** If the touch truly came at 1751, it stored the time, and the use was 359 ms after that. */
  @ParameterizedTest
  @CsvSource({"400, '', suspect", "400, -> live, suspect", "100, '', violation"})
  void aTimeThatAnOvertakingEventStoresHasItsBound(int boundMs, String arrow, String kind) {
    emit(2000, 0, "a", "renew");
    emit(2110, 0, "a", "use");
    emit(2151, boundMs, "b", "touch");

    assertThat(
            failures(
                """
                event renew(k: key) event touch(k: key) event use(k: key)
                rule r per k {
                  var t: int = 0
                  state start { on renew or touch set t = time -> live }
                  state live  { on touch set t = time  on use if time - t < 300ms fail "soon" %s }
                }
                """
                    .formatted(arrow)))
        .containsExactly(kind + " 2110");
  }

  /** If the last truly came at 1485 it did nothing, and then the other started the round. */
  @ParameterizedTest
  @CsvSource({"1530, suspect", "1600, violation"})
  void aLikeEventWithAWiderBoundMayHaveTakenTheStepThatSteers(int lastMs, String kind) {
    emit(1000, 0, "a", "open");
    emit(1520, 0, "a", "retry");
    emit(lastMs, 50, "b", "retry");

    assertThat(
            failures(
                """
                event open(k: key) event retry(k: key)
                rule r per k {
                  var t: int = 0
                  state start { on open set t = time -> live }
                  state live  { on retry if time - t < 300ms fail "too soon"
                                on retry if time - t > 500ms set t = time }
                }
                """))
        .containsExactly(kind + " " + lastMs);
  }
}
