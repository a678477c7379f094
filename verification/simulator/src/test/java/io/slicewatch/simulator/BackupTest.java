package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.feed.FeedMessage.Delivery;
import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The manual's steps to restore a backup of every node. */
@ParameterizedClass
@ValueSource(ints = {2, 3})
class BackupTest extends ClusterScenario {
  private static final String RULES =
      """
      event hold(case: key)
      event capture(case: key)
      event card(case: key)
      event bad(case: key)
      rule settled per case { expect hold followed by capture within 45s }
      rule once per case { expect card at most once in any 1h }
      rule quick per case { expect bad followed by capture within 1s }
      """;
  private static final int CASES = 20;

  private final Operator operator = new Operator(cluster);
  private final Application source;
  private boolean restartsAfterVouch;

  BackupTest(int nodes) {
    super(new Shape(nodes, nodes, 2, 2, 1L << 30, Duration.ofSeconds(5)), RULES);
    run(10_000);
    source = connect("source", "hold", "capture", "card", "bad");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theTimeSinceTheBackupIsAGap(int emptied) {
    emit("hold", CASES);
    source.close();
    run(2_000);
    List<FakeDisk.Image> backup = backUp();
    run(50_000);

    restore(backup, emptied);

    assertThat(subscriber.violations()).isEmpty();
    assertThat(subscriber.verdicts()).filteredOn(Verdict::suspect).hasSize(CASES);
  }

  @Test
  void evenIfANodeRestartsAfterItsVouch() {
    restartsAfterVouch = true;

    theTimeSinceTheBackupIsAGap(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void violationsSinceTheLastCheckpointDoNotComeAgainAsSuspects(int emptied) {
    for (int i = 0; i < 20; i++) {
      int round = i;
      IntStream.range(0, 2_500)
          .forEach(card -> source.emit("card", Map.of("case", round + "-" + card)));
      run(500);
    }
    run(10_000);
    emit("bad", CASES);
    run(2_000);
    assertThat(subscriber.violations()).hasSize(CASES);

    List<FakeDisk.Image> backup = backUp();
    delayOneLaneUntilAfterTheOthersLoss();
    restore(backup, emptied);

    assertThat(subscriber.verdicts()).noneMatch(Verdict::suspect);
  }

  /** Simulated copies replay in no time, so only a slow lane can keep one behind. */
  private void delayOneLaneUntilAfterTheOthersLoss() {
    world
        .network()
        .setFilter((_, _, message) -> {
          if (!(message instanceof Delivery delivery)) {
            return false;
          }
          if (delivery.lane() == 0 && delivery.loss() != null) {
            world.schedule(3_000_000_000L, () -> world.network().setFilter((_, _, _) -> false));
          }
          return delivery.lane() == 1;
        });
  }

  private List<FakeDisk.Image> backUp() {
    cluster.hosts().forEach(Host::kill);
    return cluster.hosts().stream().map(host -> host.disk().image()).toList();
  }

  private void restore(List<FakeDisk.Image> backup, int emptied) {
    Host empty = world.host(cluster.map().log(0).open().holders().get(emptied));
    List<Host> others = cluster.hosts().stream().filter(host -> !host.equals(empty)).toList();
    for (Host host : others) {
      host.disk().restore(backup.get(host.id()));
      cluster.boot(host);
    }
    run(10_000);
    others.forEach(host -> operator.await(new OperatorRequest.Vouch(host.id(), true)));
    run(10_000);
    if (restartsAfterVouch) {
      others.getFirst().kill();
      cluster.boot(others.getFirst());
      run(5_000);
    }
    empty.disk().restore(FakeDisk.Image.EMPTY);
    cluster.boot(empty);
    run(60_000);
  }

  private void emit(String type, int cases) {
    IntStream.range(0, cases).forEach(i -> source.emit(type, Map.of("case", "c" + i)));
    run(1_000);
  }
}
