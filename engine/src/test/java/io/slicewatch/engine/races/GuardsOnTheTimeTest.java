package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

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
}
