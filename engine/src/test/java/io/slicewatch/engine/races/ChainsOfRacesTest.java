package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Each event races with the next, but the first does not race with the last. */
final class ChainsOfRacesTest extends StampedScenarios {
  @Test
  void aTimeoutStandsInForNoStepThatItCannotRaceWith() {
    emit(0, 300, "a", "use");
    emit(510, 300, "b", "start");
    emit(511, 300, "b", "use");
    emit(751, 300, "b", "use");
    emit(873, 300, "a", "use");
    emit(965, 300, "b", "use");

    assertThat(
            failures(
                """
                event use(k: key) event start(k: key)
                rule r per k {
                  state off     { on start -> running  on use fail "used before its start" }
                  state running { on start -> done  after 500ms fail "idle" -> idle }
                  state idle    { on use -> running  after 500ms fail "abandoned" -> done }
                }
                """))
        .startsWith("suspect 0");
  }

  @Test
  void norDoesAnEvent() {
    emit(0, 10, "a", "first");
    emit(15, 10, "b", "second");
    emit(30, 10, "a", "third");

    assertThat(
            failures(
                """
                event first(k: key) event second(k: key) event third(k: key)
                rule r per k {
                  state start { on first fail "first" -> over  on second -> open }
                  state open  { on third fail "third" -> over }
                  state over  { }
                }
                """))
        .containsExactly("suspect 0");
  }
}
