package io.slicewatch.faultcheck.local;

import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Faults that strike while the cluster is getting over another. {@link FaultKind} describes each.
 */
final class CompoundFaults {
  private static final int CHAOS_STEPS = 24;

  private CompoundFaults() {}

  static void restartInTurn(ActiveFault strike) throws IOException, InterruptedException {
    for (int node : strike.cluster.members()) {
      strike.restart(node, 0, 500);
      strike.cluster.awaitHealth();
    }
  }

  static void crashInTurn(ActiveFault strike) throws IOException, InterruptedException {
    List<Integer> nodes = strike.cluster.members();
    for (int turn = 0; turn < 4; turn++) {
      Collections.rotate(nodes, 2);
      strike.kill(nodes.subList(0, 2));
      strike.sleep(500, 1500);
      strike.start(nodes.subList(0, 2));
      strike.sleep(3000, 6000);
    }
  }

  static void pauseInRebuild(ActiveFault strike) throws IOException, InterruptedException {
    strike.growTo(4);
    strike.kill(List.of(strike.node));
    for (int i = 0; i < 70 && strike.cluster.status().path("moves").isEmpty(); i++) {
      Thread.sleep(300);
    }
    strike.pause(strike.others.getFirst(), 3000, 6000);
    strike.pause(strike.others.getLast(), 3000, 6000);
    strike.cluster.wipe(strike.node);
    strike.cluster.join(strike.node);
  }

  static void killInDrain(ActiveFault strike) throws IOException, InterruptedException {
    strike.growTo(4);
    strike.cluster.drain(
        strike.node,
        () -> {
          strike.restart(strike.others.getFirst(), 1000, 3000);
          strike.sleep(0, 2000);
          strike.restart(strike.node, 1000, 3000);
        });
  }

  static void killAllInDrain(ActiveFault strike) throws IOException, InterruptedException {
    strike.growTo(4);
    strike.cluster.drain(
        strike.node,
        () -> {
          strike.sleep(0, 2000);
          ProcessFaults.killAll(strike);
        });
  }

  static void killAllWithOldDisk(ActiveFault strike) throws IOException, InterruptedException {
    ProcessFaults.snapshot(strike);
    strike.kill(strike.cluster.members());
    ProcessFaults.rollBack(strike);
    strike.waitAlone();
    strike.start(strike.cluster.members());
  }

  static void startStaleNodeFirst(ActiveFault strike) throws IOException, InterruptedException {
    strike.kill(List.of(strike.node));
    strike.sleep(18_000, 28_000);
    strike.kill(strike.others);
    strike.cluster.start(strike.node);
    Thread.sleep(4000);
    strike.waitAlone();
    strike.start(strike.others);
  }

  static void loseOneInOutage(ActiveFault strike) throws IOException, InterruptedException {
    int size = strike.cluster.members().size();
    String lost = strike.cluster.idOf(strike.node);
    strike.kill(strike.cluster.members());
    strike.cluster.forget(strike.node);
    strike.waitAlone();
    strike.start(strike.others);
    Thread.sleep(10_000);
    strike.cluster.vouchUntilReady();
    strike.cluster.add();
    strike.cluster.remove(lost);
    strike.growTo(size);
  }

  /** Each step harms a node or the network, or mends it if it is harmed. */
  static void chaos(ActiveFault strike) throws IOException, InterruptedException {
    ClusterUnderTest cluster = strike.cluster;
    List<Integer> nodes = cluster.members();
    Map<Integer, FaultKind.Action> mends = new HashMap<>();
    for (int step = 0; step < CHAOS_STEPS; step++) {
      int choice =
          strike.random.nextInt(nodes.size() + (cluster.has(FaultKind.Means.PARTITIONS) ? 1 : 0));
      FaultKind.Action mend = mends.remove(choice);
      if (mend != null) {
        mend.run(strike);
      } else if (choice == nodes.size()) {
        int node = nodes.get(strike.random.nextInt(nodes.size()));
        List<Integer> others = nodes.stream().filter(other -> other != node).toList();
        LinkFaults.cut(strike, node, others, strike.random.nextInt(3));
        mends.put(choice, _ -> cluster.network().heal());
      } else {
        mends.put(choice, stop(strike, List.of(nodes.get(choice))));
      }
      strike.sleep(200, 2500);
    }
    for (FaultKind.Action mend : mends.values()) {
      mend.run(strike);
    }
  }

  /** Pauses or ends a node, and returns what undoes that. */
  private static FaultKind.Action stop(ActiveFault strike, List<Integer> node)
      throws IOException, InterruptedException {
    if (strike.random.nextBoolean()) {
      strike.cluster.signal("STOP", node);
      return _ -> strike.cluster.signal("CONT", node);
    } else if (strike.cluster.has(FaultKind.Means.DISKS)) {
      strike.cutPower(node);
    } else {
      strike.kill(node);
    }
    return _ -> strike.start(node);
  }
}
