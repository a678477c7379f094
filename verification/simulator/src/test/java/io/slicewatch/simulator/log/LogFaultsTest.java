package io.slicewatch.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.Settings;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Faults far denser than a whole cluster could recover between, aimed at the open segment. */
class LogFaultsTest {
  private static final int SEEDS = Integer.getInteger("log.seeds", 60);
  private static final long[] ONCE_FAILED = {2433, 17981};

  static LongStream seeds() {
    return LongStream.concat(LongStream.range(0, SEEDS), LongStream.of(ONCE_FAILED));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void keepsEveryCommittedEntry(long seed) {
    Ledger ledger = new Ledger();
    int nodes = 2 + (int) (seed % 5);
    LogRig rig =
        new LogRig(
            seed, nodes, 0, Settings.defaults(1), (context, _, _) -> ledger.newOwner(context));
    RandomGenerator random = rig.world.newRandom();
    Host badDisk = rig.world.host(random.nextInt(2));
    List<FakeDisk.Image> images = new ArrayList<>(List.of(FakeDisk.Image.EMPTY));
    for (int step = 0; step < 60; step++) {
      rig.run(random.nextInt(1, random.nextBoolean() ? 30 : 1_500));
      images.add(badDisk.disk().image());
      if (random.nextInt(6) > 0) {
        strike(rig, random, ledger);
      } else if (badDisk.running()) {
        badDisk.disk().flipBit(_ -> true);
      } else {
        badDisk.disk().restore(images.get(random.nextInt(images.size())));
      }
    }

    rig.world.network().setFilter((_, _, _) -> false);
    rig.world.network().healAll();
    rig.nodes().forEach(node -> heal(rig, rig.world.host(node)));
    rig.run(15_000);
    int before = ledger.size();
    rig.run(200);
    assertThat(ledger.size()).as(() -> "entries after the faults; " + rig).isGreaterThan(before);
    assertThat(ledger.readsBack(rig.world, rig.chain().trimOffset())).as(rig::toString).isTrue();
  }

  private static void strike(LogRig rig, RandomGenerator random, Ledger ledger) {
    Host any = rig.world.host(random.nextInt(rig.nodes().size()));
    Host host = List.of(rig.primary(), rig.backup(), any).get(random.nextInt(3));
    Network network = rig.world.network();
    int lossPercent = random.nextInt(20);
    switch (random.nextInt(16)) {
      case 0 -> host.kill();
      case 1 -> host.losePower();
      case 2 -> host.pause();
      case 3 -> network.cut(rig.primary().id(), rig.backup().id());
      case 4 -> network.cut(rig.backup().id(), any.id());
      case 5 -> network.cut(host.id(), LogRig.CONTROLLER);
      case 6 -> network.cut(LogRig.CONTROLLER, host.id());
      case 7 -> host.disk().setSyncTime(Duration.ofMillis(random.nextInt(1, 600)));
      case 8 -> rig.change(chain -> chain.trimmedTo(random.nextInt(ledger.size() + 1)));
      case 9 -> rig.change(chain -> chain.movedTo(any.id(), host.id()));
      case 10 -> rig.markUp(host.id(), false);
      case 11 -> network.setFilter((_, _, _) -> random.nextInt(100) < lossPercent);
      case 12 -> network.healAll();
      case 13 -> heal(rig, host);
      default -> rig.nodes().forEach(node -> heal(rig, rig.world.host(node)));
    }
  }

  private static void heal(LogRig rig, Host host) {
    host.resume();
    host.disk().setSyncTime(Duration.ofMillis(1));
    if (!host.running()) {
      rig.boot(host);
    }
    rig.markUp(host.id(), true);
  }
}
