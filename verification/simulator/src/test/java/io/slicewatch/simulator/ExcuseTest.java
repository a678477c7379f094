package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.simulator.invariants.Excuse;
import io.slicewatch.simulator.invariants.Invariant;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ExcuseTest {
  private final Excuse excuse = new Excuse(Set.of(Invariant.SCOUT_AGREES), "first|second|later");

  @Test
  void anExcusedBreachIsKeptAndHidesNoLaterOne() {
    Runnable checks =
        () -> {
          Invariant.SCOUT_AGREES.require(false, () -> "first");
          Invariant.SCOUT_AGREES.require(false, () -> "second");
          Invariant.NO_FALSE_VIOLATION.require(false, () -> "another invariant");
        };

    assertThatThrownBy(() -> excuse.during(checks)).hasMessage("another invariant");
    assertThat(excuse.firstBreach()).hasMessage("first");
  }

  @Test
  void anotherMessageOfThatInvariantIsNotExcused() {
    Runnable checks =
        () -> {
          Invariant.SCOUT_AGREES.require(false, () -> "first");
          Invariant.SCOUT_AGREES.require(false, () -> "another bug");
        };

    assertThatThrownBy(() -> excuse.during(checks)).hasMessage("another bug");
  }

  @Test
  void aSavedRunKeepsItsExcuse() {
    Recipe recipe = new Recipe(1, Set.of(), 0, Set.of(Invariant.SCOUT_AGREES), "a .* b", false);

    assertThat(SavedRun.parse(recipe.command()).recipe()).isEqualTo(recipe);
  }

  @Test
  void itEndsWithItsRun() {
    excuse.during(() -> Invariant.SCOUT_AGREES.require(true, () -> "holds"));

    assertThat(excuse.firstBreach()).isNull();
    assertThatThrownBy(() -> Invariant.SCOUT_AGREES.require(false, () -> "later"))
        .isInstanceOf(Invariant.Broken.class);
  }
}
