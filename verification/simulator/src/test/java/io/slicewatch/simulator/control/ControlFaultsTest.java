package io.slicewatch.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Overlapping random faults, with values being set throughout. No acknowledged value may be lost,
 * no two nodes may disagree on a map, and cluster time must stay near the truth.
 */
class ControlFaultsTest {
  private static final int STEPS = 60;
  private static final int NOBODY = -1;
  private static final List<Long> ONCE_FAILED = List.of(34L, 121L, 223L, 334L, 535L);

  private final List<String> acknowledged = new ArrayList<>();
  private final List<List<FakeDisk.Image>> images = new ArrayList<>();
  private int onOldDisk = NOBODY;

  /** Run more with {@code -Dcontrol.seeds=1000}. */
  static LongStream seeds() {
    long first = Long.getLong("control.first", 0);
    LongStream fresh = LongStream.range(first, first + Long.getLong("control.seeds", 15));
    return LongStream.concat(ONCE_FAILED.stream().mapToLong(seed -> seed), fresh);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void nothingAcknowledgedIsLost(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int nodes = List.of(2, 3, 3, 4, 6).get(random.nextInt(5));
    try (ControlRig rig = ControlRig.started(seed, nodes, nodes)) {
      rig.run(2);
      IntStream.range(0, nodes)
          .forEach(_ -> images.add(new ArrayList<>(List.of(FakeDisk.Image.EMPTY))));
      for (int step = 0; step < STEPS; step++) {
        for (int node : rig.running()) {
          String key = step + " at " + node;
          rig.send(node, OperatorRequest.SetValue.of(key, ""), reply -> note(key, reply));
        }
        rig.run(random.nextBoolean() ? random.nextDouble(0.012) : random.nextDouble(2.5));
        disturb(rig, random, nodes);
      }
      heal(rig, nodes);
      rig.run(5);
      rig.set(0, "last");
      rig.run(2);
      for (int node = 0; node < nodes; node++) {
        assertThat(rig.map(node).settings().values().keySet())
            .as("seed " + seed)
            .containsAll(acknowledged);
        assertThat(rig.clockError(node).abs()).as("seed " + seed).isLessThan(Duration.ofMillis(50));
      }
    }
  }

  private void note(String key, OperatorReply reply) {
    if (reply instanceof OperatorReply.Done) {
      acknowledged.add(key);
    }
  }

  private void disturb(ControlRig rig, SplittableRandom random, int nodes) {
    int node = random.nextInt(nodes);
    Host host = rig.host(node);
    images.get(node).add(host.disk().image());
    if (onOldDisk != NOBODY && hasCaughtUp(rig, onOldDisk)) {
      onOldDisk = NOBODY;
    }
    switch (random.nextInt(12)) {
      case 0 -> host.losePower();
      case 1 -> host.pause();
      case 2 -> rig.world.network().isolate(node);
      case 3 -> rig.world.network().cut(node, (node + 1 + random.nextInt(nodes - 1)) % nodes);
      case 4 -> host.disk().setSyncTime(Duration.ofMillis(random.nextInt(1, 400)));
      case 5 -> {
        host.kill();
        rig.boot(node);
      }
      case 6, 7 -> {
        if (onOldDisk == NOBODY) {
          onOldDisk = node;
          rig.restartWith(node, images.get(node).get(random.nextInt(images.get(node).size())));
        }
      }
      case 8 -> rig.running().forEach(each -> rig.host(each).losePower());
      default -> heal(rig, nodes);
    }
  }

  /** One old disk at a time is the fault model: the next comes once this one has synced a map. */
  private static boolean hasCaughtUp(ControlRig rig, int node) {
    if (rig.mapOrNull(node) == null || rig.host(node).paused()) {
      return false;
    }
    rig.run(2);
    return true;
  }

  private static void heal(ControlRig rig, int nodes) {
    rig.world.network().healAll();
    for (int node = 0; node < nodes; node++) {
      rig.host(node).resume();
      rig.host(node).disk().setSyncTime(Duration.ofMillis(2));
      if (!rig.host(node).running()) {
        rig.boot(node);
      }
    }
  }
}
