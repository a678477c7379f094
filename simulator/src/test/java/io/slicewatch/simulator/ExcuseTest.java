package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.simulator.invariants.Excuse;
import io.slicewatch.simulator.invariants.Invariant;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ExcuseTest {
  private final Excuse excuse = new Excuse(Set.of(Invariant.SCOUT_AGREES));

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
  void itEndsWithItsRun() {
    excuse.during(() -> Invariant.SCOUT_AGREES.require(true, () -> "holds"));

    assertThat(excuse.firstBreach()).isNull();
    assertThatThrownBy(() -> Invariant.SCOUT_AGREES.require(false, () -> "later"))
        .isInstanceOf(Invariant.Broken.class);
  }
}
