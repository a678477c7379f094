package io.slicewatch.simulator.faults;

import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.load.Client;
import io.slicewatch.simulator.load.Tenant;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.Network;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Faults of clocks, and of the delays through which hosts compare them. */
final class ClockFaults {
  /** The most network delays that can add up in a stamp's bound. */
  static final int HOPS = 4;

  /** The drift that docs/reference/faults.md says is survived. */
  private static final int MOST_DRIFT_PPM = 500;

  /** A greater bound is a gap. */
  private static final Duration MOST_ERROR = Duration.ofSeconds(1);

  /** A source that was suspended for longer reports a gap. */
  private static final Duration MOST_SOURCE_ERROR = Duration.ofMillis(150);

  private static final Duration LONGEST = Duration.ofSeconds(6);

  private final SimulatedCluster cluster;
  private final Schedule schedule;
  private final List<Tenant> tenants;
  private final RandomGenerator random;

  ClockFaults(SimulatedCluster cluster, Schedule schedule, List<Tenant> tenants) {
    this.tenants = tenants;
    this.cluster = cluster;
    this.schedule = schedule;
    this.random = schedule.random();
  }

  void drift() {
    Host host = anyHost();
    int partsPerMillion = random.nextInt(-MOST_DRIFT_PPM, MOST_DRIFT_PPM + 1);
    schedule.note("CLOCK_DRIFT of host " + host.id() + " by " + partsPerMillion + " ppm");
    host.setDrift(partsPerMillion);
  }

  void jump(Host host) {
    Duration error = Duration.ofSeconds(schedule.pick(List.of(-86_400, -5, 5, 86_400)));
    host.setWallError(error);
    noteWrongNodeClock(error.abs());
    schedule.undoWithin(
        LONGEST,
        "CLOCK_JUMP of node " + host.id() + " by " + error,
        () -> host.setWallError(Duration.ZERO));
  }

  /** A post that arrives just then seems to have waited for as long. */
  void jumpMonotonic(Host host) {
    Duration ahead = Duration.ofMillis(schedule.pick(List.of(120, 800, 5_000, 30_000)));
    host.jumpMonotonicClock(ahead);
    noteWrongNodeClock(ahead);
    if (ahead.toNanos() > Protocol.MAX_ERROR_NS) {
      long untilNs = cluster.world().trueTimeNs() + Guesses.LATELY.toNanos();
      tenants.forEach(tenant -> tenant.emitters().forEach(each -> each.noteUnsureNodes(untilNs)));
    }
    schedule.undoAfter(
        Duration.ZERO,
        "MONOTONIC_JUMP of node " + host.id() + " by " + ahead,
        Duration.ZERO,
        () -> {});
  }

  /** Makes every node's wall clock wrong by the same amount, until another fault sets it. */
  void jumpAll() {
    Duration error = Duration.ofSeconds(schedule.pick(List.of(-60, -5, 5, 60)));
    schedule.note("every node's wall clock jumps by " + error);
    cluster.hosts().forEach(host -> host.setWallError(error));
    noteWrongNodeClock(error.abs());
  }

  /** Every source may take its time from a node, so all may find their clocks wrong. */
  void suspendNode(String what, Host node) {
    noteWrongNodeClock(Duration.ZERO);
    suspend(
        what,
        node,
        LONGEST,
        MOST_ERROR,
        tenants.stream().flatMap(tenant -> tenant.clients().stream()).toList());
  }

  void suspendSource(String what, Client client, Duration longest) {
    suspend(what, client.host(), longest, MOST_SOURCE_ERROR, List.of(client));
  }

  private void suspend(
      String what, Host host, Duration longest, Duration mostError, List<Client> misled) {
    Duration length = schedule.lengthWithin(longest);
    List<Runnable> ends = misled.stream().map(client -> client.beginWrongClock(length)).toList();
    host.suspend();
    schedule.undoAfter(
        length,
        what,
        Collections.min(List.of(length, mostError)),
        () -> {
          host.resume();
          ends.forEach(Runnable::run);
        });
  }

  /** Delays what a host sends, or what it is sent, so that half a round trip misleads. */
  void delayOneWay() {
    Network network = cluster.world().network();
    int host = anyHost().id();
    boolean outward = random.nextBoolean();
    Duration delay = Duration.ofMillis(random.nextInt(1, random.nextBoolean() ? 10 : 150));
    schedule.undoAfter(
        schedule.lengthWithin(LONGEST.multipliedBy(4)),
        "ONE_WAY_DELAY of %s %s host %d".formatted(delay, outward ? "from" : "to", host),
        delay.multipliedBy(HOPS),
        network.delayOneWay(host, outward, delay));
  }

  private Host anyHost() {
    return schedule.pick(List.copyOf(cluster.world().hosts()));
  }

  private void noteWrongNodeClock(Duration error) {
    tenants.forEach(tenant -> tenant.noteWrongNodeClock(cluster.world().trueTimeNs(), error));
  }
}
