package io.slicewatch.simulator.faults;

import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Faults of nodes, their disks and the network between them.
 *
 * <p>Any number may overlap, but only one node in a run has a disk that loses what it has synced.
 * Two such disks can hold both copies of an entry, and nothing survives that.
 */
final class NodeFaults {
  private static final Duration LONGEST = Duration.ofSeconds(6);

  private static final Duration USUAL_SYNC = Duration.ofMillis(1);
  static final long USUAL_CAPACITY_BYTES = 100L << 30;

  private final SimulatedCluster cluster;
  private final Network network;
  private final Schedule schedule;
  private final RandomGenerator random;
  private final ClockFaults clocks;
  private final Host fragile;
  private final List<FakeDisk.Image> images = new ArrayList<>();
  private boolean damaged;

  NodeFaults(SimulatedCluster cluster, Schedule schedule, ClockFaults clocks) {
    this.clocks = clocks;
    this.cluster = cluster;
    this.network = cluster.world().network();
    this.schedule = schedule;
    this.random = schedule.random();
    this.fragile = schedule.pick(cluster.hosts());
  }

  /** The one node whose disk may be damaged or lost. */
  Host fragile() {
    return fragile;
  }

  boolean hasBadDisk(int node) {
    return damaged && node == fragile.id();
  }

  void rememberDisk() {
    images.add(fragile.disk().image());
  }

  /** Returns a task that restarts every node on its disk of this moment, marked as restored. */
  Runnable copyEveryDisk() {
    List<FakeDisk.Image> copies =
        cluster.hosts().stream().map(host -> host.disk().image()).toList();
    return () -> cluster.restore(copies);
  }

  /** Faults that need a victim of their own, or none, ignore the host. */
  void strike(Fault fault, Host host) {
    String what = fault + " of node " + host.id();
    switch (fault) {
      case KILL -> stop(what, host, Host::kill);
      case POWER_LOSS -> stop(what, host, Host::losePower);
      case MACHINE_POWER_LOSS -> {
        String machine = cluster.machineOf(host.endpoint());
        losePower(fault, other -> cluster.machineOf(other.endpoint()).equals(machine));
      }
      case CLUSTER_POWER_LOSS -> losePower(fault, _ -> true);
      case PAUSE -> {
        host.pause();
        schedule.undoWithin(LONGEST, what, host::resume);
      }
      case ISOLATION ->
          cut(
              what,
              List.copyOf(cluster.world().hosts()),
              (a, b) -> a == host.id() || b == host.id());
      case PARTITION -> {
        List<Integer> side =
            cluster.hosts().stream().map(Host::id).filter(_ -> random.nextBoolean()).toList();
        cut(
            fault + " around " + side,
            cluster.hosts(),
            (a, b) -> side.contains(a) != side.contains(b));
      }
      case PARTIAL_PARTITION ->
          cut(fault.toString(), cluster.hosts(), (_, _) -> random.nextInt(4) == 0);
      case DELAY -> delay(Duration.ofMillis(random.nextInt(2, 150)));
      case LOST_MESSAGES -> loseMessages(random.nextInt(1, 20));
      case BROKEN_CONNECTIONS -> {
        schedule.note(what);
        network.resetConnectionsOf(host);
      }
      case STALLED_CONNECTIONS -> {
        schedule.note(what);
        network.stallConnectionsOf(
            host, Duration.ofMillis(random.nextInt(800)), Duration.ofMillis(random.nextInt(200)));
      }
      case ONE_WAY_DELAY -> clocks.delayOneWay();
      case CLOCK_DRIFT -> clocks.drift();
      case CLOCK_JUMP -> clocks.jump(host);
      case MONOTONIC_JUMP -> clocks.jumpMonotonic(host);
      case SUSPENSION -> clocks.suspendNode(what, host);
      case OUTAGE_WITH_CLOCK_JUMP -> {
        losePower(fault, _ -> true);
        clocks.jumpAll();
      }
      case SLOW_DISK -> {
        host.disk().setSyncTime(Duration.ofMillis(random.nextInt(10, 1_500)));
        schedule.undoWithin(LONGEST, what, () -> host.disk().setSyncTime(USUAL_SYNC));
      }
      case FULL_DISK -> {
        host.disk().setCapacity(host.disk().usedBytes());
        schedule.undoWithin(LONGEST, what, () -> host.disk().setCapacity(USUAL_CAPACITY_BYTES));
      }
      case OLD_DISK -> swapDisk(fault, schedule.pick(images));
      case EMPTY_DISK -> swapDisk(fault, FakeDisk.Image.EMPTY);
      case FLIPPED_BITS -> {
        damaged = true;
        for (int i = random.nextInt(1, 6); i > 0; i--) {
          // Tiles are read seldom and replaced soon, so they get more than their share.
          boolean aimsAtTiles = i % 2 == 1;
          fragile
              .disk()
              .flipBit(path -> aimsAtTiles && path.endsWith(".tile"))
              .or(() -> fragile.disk().flipBit(_ -> true))
              .ifPresent(path -> schedule.note(fault + " of node " + fragile.id() + " in " + path));
        }
      }
      default -> throw new IllegalArgumentException(fault + " is not a fault of nodes");
    }
  }

  /** Cuts the nodes and some clients into two sides, and runs a task when they meet again. */
  void partitionWith(List<Host> clients, Runnable healed) {
    List<Host> all = Stream.concat(cluster.hosts().stream(), clients.stream()).toList();
    List<Integer> side = all.stream().map(Host::id).filter(_ -> random.nextBoolean()).toList();
    cut(
        "PARTITION_WITH_CLIENTS around " + side,
        all,
        (a, b) -> side.contains(a) != side.contains(b),
        healed);
  }

  private void stop(String what, Host host, Consumer<Host> how) {
    if (host.running()) {
      how.accept(host);
      schedule.undoWithin(LONGEST, what, () -> cluster.boot(host));
    }
  }

  private void losePower(Fault fault, Predicate<Host> chosen) {
    cluster.hosts().stream()
        .filter(chosen)
        .forEach(host -> stop(fault + " of node " + host.id(), host, Host::losePower));
  }

  private void swapDisk(Fault fault, FakeDisk.Image image) {
    damaged = true;
    fragile.losePower();
    fragile.disk().restore(image);
    schedule.undoWithin(LONGEST, fault + " of node " + fragile.id(), () -> cluster.boot(fragile));
  }

  private void cut(String what, List<Host> among, BiPredicate<Integer, Integer> chosen) {
    cut(what, among, chosen, () -> {});
  }

  private void cut(
      String what, List<Host> among, BiPredicate<Integer, Integer> chosen, Runnable healed) {
    List<Runnable> heals = new ArrayList<>(List.of(healed));
    StringBuilder links = new StringBuilder();
    for (Host from : among) {
      for (Host to : among) {
        if (from.id() != to.id() && chosen.test(from.id(), to.id())) {
          network.cut(from.id(), to.id());
          heals.add(() -> network.heal(from.id(), to.id()));
          links.append(' ').append(from.id()).append('>').append(to.id());
        }
      }
    }
    schedule.undoWithin(
        LONGEST, heals.size() > 10 ? what : what + ":" + links, () -> heals.forEach(Runnable::run));
  }

  private void delay(Duration most) {
    network.setDelay(Duration.ofMillis(1), most);
    schedule.undoAfter(
        schedule.lengthWithin(LONGEST),
        "DELAY of up to " + most,
        most.multipliedBy(ClockFaults.HOPS),
        () -> network.setDelay(Duration.ofNanos(100_000), Duration.ofNanos(500_000)));
  }

  private void loseMessages(int percent) {
    BooleanSupplier isLost = schedule.chance(percent);
    network.setFilter((_, _, _) -> isLost.getAsBoolean());
    schedule.undoWithin(
        LONGEST, "LOST_MESSAGES, " + percent + "%", () -> network.setFilter((_, _, _) -> false));
  }
}
