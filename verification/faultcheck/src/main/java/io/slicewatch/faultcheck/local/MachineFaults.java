package io.slicewatch.faultcheck.local;

import static io.slicewatch.faultcheck.history.Timestamps.MILLISECOND;
import static io.slicewatch.faultcheck.history.Timestamps.SECOND;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.Question;
import io.slicewatch.faultcheck.local.Shim.Setting;
import java.io.IOException;
import java.util.Collections;
import java.util.List;

/** The faults of clocks, disks and power. {@link FaultKind} describes each. */
final class MachineFaults {
  private static final long HOUR_NS = 3600 * SECOND;
  private static final long LITTLE_ROOM_BYTES = 100 << 20;

  private MachineFaults() {}

  static void jumpWallClocks(ActiveFault strike) throws IOException, InterruptedException {
    long jumpNs = strike.random.nextBoolean() ? HOUR_NS : -HOUR_NS;
    with(
        strike,
        strike.cluster.members(),
        Setting.WALL_AHEAD_NS,
        jumpNs,
        _ -> {
          Thread.sleep(4000);
          ProcessFaults.kill(strike);
          Thread.sleep(8000);
        });
  }

  static void jumpWallClocksInOutage(ActiveFault strike) throws IOException, InterruptedException {
    List<Long> jumpsNs = List.of(HOUR_NS, 60 * SECOND, -5 * SECOND, -HOUR_NS);
    List<Integer> all = strike.cluster.members();
    strike.kill(all);
    with(
        strike,
        strike.random.nextInt(3) == 0 ? List.of(strike.node) : all,
        Setting.WALL_AHEAD_NS,
        jumpsNs.get(strike.random.nextInt(jumpsNs.size())),
        MachineFaults::endOutage);
  }

  static void rebootAll(ActiveFault strike) throws IOException, InterruptedException {
    List<Integer> all = strike.cluster.members();
    strike.kill(all);
    for (int node : all) {
      strike.cluster.shim().reboot(node);
    }
    long stepNs = strike.random.nextLong(-18, 19) * MILLISECOND;
    with(strike, all, Setting.WALL_AHEAD_NS, stepNs, MachineFaults::endOutage);
  }

  static void suspend(ActiveFault strike) throws IOException, InterruptedException {
    whileSuspended(strike, _ -> strike.sleep(300, 5000));
    stopAvoiding(strike);
  }

  static void suspendAlone(ActiveFault strike) throws IOException, InterruptedException {
    whileSuspended(
        strike,
        _ -> {
          strike.kill(strike.others);
          strike.waitAlone();
        });
    strike.start(strike.others);
    stopAvoiding(strike);
  }

  static void drift(ActiveFault strike) throws IOException, InterruptedException {
    List<Integer> fast = List.of(strike.node);
    with(
        strike,
        strike.cluster.members(),
        Setting.DRIFT_PEAK_NS,
        System.nanoTime() + 13 * SECOND,
        _ ->
            with(
                strike,
                fast,
                Setting.DRIFT_PPM,
                400,
                _ ->
                    with(
                        strike,
                        strike.others,
                        Setting.DRIFT_PPM,
                        -400,
                        _ -> Thread.sleep(26_000))));
  }

  static void slowSyncs(ActiveFault strike) throws IOException, InterruptedException {
    for (List<Integer> nodes : List.of(List.of(strike.node), strike.cluster.members())) {
      with(strike, nodes, Setting.SYNC_MS, 600, _ -> strike.sleep(8000, 12_000));
    }
  }

  static void hangSyncs(ActiveFault strike) throws IOException, InterruptedException {
    with(
        strike,
        List.of(strike.node),
        Setting.SYNC_MS,
        Integer.MAX_VALUE,
        _ -> strike.survive(_ -> Thread.sleep(ActiveFault.LASTING_MS)));
  }

  static void failSyncs(ActiveFault strike) throws IOException, InterruptedException {
    ClusterUnderTest cluster = strike.cluster;
    with(
        strike,
        List.of(strike.node),
        Setting.SYNC_MS,
        -1,
        _ -> strike.ask(Question.A_NODE_OUTLIVES_A_FAILED_SYNC, !cluster.endsSoon(strike.node)));
    cluster.start(strike.node);
  }

  static void fillDisks(ActiveFault strike) throws IOException, InterruptedException {
    Disks disks = strike.cluster.disks();
    disks.fill(strike.node, LITTLE_ROOM_BYTES);
    strike.sleep(8000, 12_000);
    for (int node : strike.others) {
      disks.fill(node, LITTLE_ROOM_BYTES);
    }
    strike.sleep(10_000, 20_000);
    for (int node : strike.cluster.members()) {
      disks.makeRoom(node);
    }
  }

  static void cutPower(ActiveFault strike) throws IOException, InterruptedException {
    List<Integer> nodes = strike.cluster.members();
    for (int count : List.of(1, nodes.size(), 2)) {
      Collections.shuffle(nodes, strike.random);
      strike.cutPower(nodes.subList(0, count));
      strike.start(nodes.subList(0, count));
      strike.sleep(2000, 9000);
    }
  }

  static void cutPowerAndEmptyDisk(ActiveFault strike) throws IOException, InterruptedException {
    strike.cutPower(strike.cluster.members());
    strike.cluster.wipe(strike.node);
    strike.waitAlone();
    strike.start(strike.others);
    strike.cluster.join(strike.node);
  }

  /** The clocks stay wrong until the nodes have had time to agree on the cluster's time. */
  private static void endOutage(ActiveFault strike) throws IOException, InterruptedException {
    strike.waitAlone();
    strike.start(strike.cluster.members());
    Thread.sleep(15_000);
  }

  /** The wall clock and the uptime go on, as they do on Linux. */
  private static void whileSuspended(ActiveFault strike, FaultKind.Action meanwhile)
      throws IOException, InterruptedException {
    // A post that the node cannot date is a gap, which would end the exactness of every count.
    strike.cluster.api().avoid(strike.cluster.address(strike.node));
    Thread.sleep(2000);
    long fromMs = System.currentTimeMillis();
    strike.cluster.signal("STOP", List.of(strike.node));
    Thread.sleep(50);
    long fromNs = System.nanoTime();
    meanwhile.run(strike);
    strike.cluster.shim().add(strike.node, Setting.STOPPED_NS, System.nanoTime() - fromNs);
    strike.cluster.signal("CONT", List.of(strike.node));
    strike.history.add(new Entry.Suspended(fromMs, System.currentTimeMillis()));
  }

  private static void stopAvoiding(ActiveFault strike) throws IOException, InterruptedException {
    strike.cluster.awaitHealth();
    strike.cluster.api().avoid("");
  }

  private static void with(
      ActiveFault strike,
      List<Integer> nodes,
      Setting setting,
      long amount,
      FaultKind.Action meanwhile)
      throws IOException, InterruptedException {
    nodes.forEach(node -> strike.cluster.shim().add(node, setting, amount));
    meanwhile.run(strike);
    nodes.forEach(node -> strike.cluster.shim().add(node, setting, -amount));
  }
}
