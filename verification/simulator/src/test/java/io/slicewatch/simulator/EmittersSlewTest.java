package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.Host;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A time daemon slews an emitter's clock and back again, between two readings of the cluster's. */
class EmittersSlewTest extends ClusterScenario {
  EmittersSlewTest() {
    super(
        Shape.PLAIN,
        """
        event lock(id: key) event open(id: key)
        rule locked per id { expect no open after lock }
        """);
  }

  @Test
  void anEmittersMonotonicClockIsSlewedWhileItIsCutOff() {
    slewWhileCutOff(connect("locks", "lock"), connect("opens", "open"));
  }

  @Test
  void andItCannotReadAnUnslewedOneButKeepsToTheStatedDrift() {
    slewUnseenAndBack(1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 10_000, 83_333})
  void orIsSlewedFaster(int partsPerMillion) {
    slewUnseenAndBack(partsPerMillion);
  }

  @Test
  void evenIfItCannotMeasureThat() {
    slewUnseenAndBack(83_333, Host::hideCpuTime);
  }

  @Test
  void withNoSlewSuchACutHidesNoViolation() {
    Application guard = connect("locks", "lock");
    Application visitor = connect("opens", "open");
    visitor.host().hideUnslewedClock();
    run(3000);
    world.network().isolate(visitor.host().id());
    run(12_000);
    guard.emit("lock", Map.of("id", "k"));
    run(40);
    visitor.emit("open", Map.of("id", "k"));
    run(12_000);
    world.network().healAll();
    run(15_000);
    assertThat(subscriber.violations()).hasSize(1);
  }

  private void slewUnseenAndBack(int partsPerMillion) {
    slewUnseenAndBack(partsPerMillion, _ -> {});
  }

  private void slewUnseenAndBack(int partsPerMillion, Consumer<Host> prepare) {
    Application guard = connect("locks", "lock");
    Application visitor = connect("opens", "open");
    prepare.accept(visitor.host());
    visitor.host().hideUnslewedClock();
    run(3000);
    world.network().isolate(visitor.host().id());
    visitor.host().setDrift(partsPerMillion);
    run(12_000);
    visitor.emit("open", Map.of("id", "k"));
    run(3);
    guard.emit("lock", Map.of("id", "k"));
    visitor.host().setDrift(-partsPerMillion);
    run(12_003);
    visitor.host().setDrift(0);
    world.network().healAll();
    assertNoFalseViolation();
  }

  private void slewWhileCutOff(Application guard, Application visitor) {
    world.network().isolate(visitor.host().id());
    visitor.host().setDrift(83_333);
    run(1000);
    visitor.emit("open", Map.of("id", "k"));
    run(30);
    guard.emit("lock", Map.of("id", "k"));
    visitor.host().setDrift(-83_333);
    run(1030);
    visitor.host().setDrift(0);
    world.network().healAll();
    assertNoFalseViolation();
  }

  private void assertNoFalseViolation() {
    run(45_000);
    Application control = connect("control", "lock", "open");
    control.emit("lock", Map.of("id", "control"));
    control.emit("open", Map.of("id", "control"));
    run(5000);
    List<Verdict> all = subscriber.verdicts();
    assertThat(subscriber.violations())
        .filteredOn(one -> all.stream().noneMatch(other -> one.id().equals(other.withdraws())))
        .extracting(one -> one.rule().name() + " " + one.binding().get("id"))
        .containsExactly("locked control");
  }
}
