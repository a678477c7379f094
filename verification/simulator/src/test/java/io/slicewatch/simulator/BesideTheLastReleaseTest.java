package io.slicewatch.simulator;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.clock.ClockMessage;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.faults.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Until an upgrade is finalized, any other node may run the last release. */
class BesideTheLastReleaseTest {
  private static final int LEVEL = Release.THIRD_LEVEL;
  private static final int MANY_NODES = 48;
  private static final Path SHAPES =
      Path.of("../../cluster/src/test/resources/released-shapes.txt");

  static LongStream seedsThatUpgrade() {
    return LongStream.iterate(13_000_000_000L, seed -> seed + 1)
        .filter(seed -> SeedFeatures.of(seed).firstLevel(seed) == LEVEL)
        .limit(4);
  }

  @ParameterizedTest
  @MethodSource("seedsThatUpgrade")
  @Execution(ExecutionMode.CONCURRENT)
  void nodesSendEachOtherOnlyWhatItKnows(long seed) throws IOException {
    Simulation simulation =
        new Simulation(new Recipe(seed, EnumSet.allOf(Fault.class), 0), _ -> {});
    Set<String> sent = watchMessages(simulation.cluster());

    Outcome outcome = simulation.run();

    assertThat(outcome.passed()).as(outcome::report).isTrue();
    assertThat(sent).isNotEmpty().isSubsetOf(releasedMessages());
  }

  @Test
  void soDoThoseOfALargeClusterWhichAlsoProbeItsClockAsOftenAsItExpects() throws IOException {
    try (Pingers rig = new Pingers(MANY_NODES, 8, 0, 1, LEVEL)) {
      Set<String> sent = watchMessages(rig.cluster);
      AtomicInteger probes = new AtomicInteger();
      rig.world
          .network()
          .addObserver(
              (_, _, message) -> probes.addAndGet(message instanceof ClockMessage.Probe ? 1 : 0));
      rig.world.runFor(Duration.ofSeconds(2));
      assertThat(probes).hasValueGreaterThan(9 * MANY_NODES);

      rig.world.host(rig.primaries().getFirst()).losePower();
      rig.ping(15);

      rig.assertEveryPingIsOneViolation();
      assertThat(sent).isNotEmpty().isSubsetOf(releasedMessages());
    }
  }

  /** A level that is pending shows that every node runs this release. */
  private static Set<String> watchMessages(SimulatedCluster cluster) {
    Set<String> sent = new HashSet<>();
    boolean[] isFinalized = {false};
    cluster.onNewMap(map -> isFinalized[0] |= map.changes().getLast().level() > LEVEL);
    cluster
        .world()
        .network()
        .addObserver((from, to, message) -> {
          if (!isFinalized[0] && from.node() != to.node()) {
            Class<?> type = message.getClass();
            sent.add(type.getName().substring(type.getPackageName().length() + 1));
          }
        });
    return sent;
  }

  private static Set<String> releasedMessages() throws IOException {
    return Files.readAllLines(SHAPES).stream()
        .filter(line -> line.contains(" = "))
        .map(line -> line.substring(0, line.indexOf(" = ")))
        .collect(toSet());
  }
}
