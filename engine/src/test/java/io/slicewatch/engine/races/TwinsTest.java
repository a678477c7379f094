package io.slicewatch.engine.races;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twins keep the same doubt, however their input was cut and whenever they restarted. */
final class TwinsTest extends StampedScenarios {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void whicheverOfAParentAndItsChildFiresFirst(int renewals) {
    endMs = 3000;
    emit(0, 40, "a", "child");
    for (int i = 1; i <= renewals; i++) {
      emit(200L * i, 40, "a", "parent");
    }
    emit(200L * renewals + 100, 1, "b", "other");
    emit(200L * renewals + 200, 1, "b", "other");
    gap("close", 200L * renewals + 370, 200L * renewals + 400);

    assertTwinsAgree(
        """
        event child(k: key, j: key) event parent(k: key) event close(k: key) event other(k: key)
        rule r per k, j {
          state start { on child -> start  on parent -> open }
          state open  { on parent -> open  on close -> done  after 350ms fail "open" -> open }
        }
        rule o per k { expect other at most 5 times }
        """);
  }
}
