package io.slicewatch.simulator.faults;

import io.slicewatch.cluster.clock.ClockMessage;
import io.slicewatch.cluster.clock.SlewedClock;
import io.slicewatch.cluster.control.ControlMessage;
import io.slicewatch.cluster.node.NodeAgent;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.invariants.Invariant;
import io.slicewatch.simulator.load.Tenant;
import io.slicewatch.simulator.oracle.ClockLimits;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.Network;
import io.slicewatch.simulator.world.SimulatedWorld;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Allows the gap that follows when the cluster has to guess the time. Emitters run through every
 * outage here, so that takes a loss of power and another fault that keeps them from being heard
 * well. Also allows the wider bounds that follow when it knows the time only roughly, which takes a
 * restart and such a fault.
 */
final class Guesses implements Network.Observer {
  /** The longest that a fault lasts, with the restart after it. */
  static final Duration LATELY = Duration.ofSeconds(30);

  /** The gap starts at the frontier, which trails the last answers. */
  private static final Duration REACH = Duration.ofSeconds(1);

  private static final Set<Fault> OUTAGES =
      EnumSet.of(
          Fault.POWER_LOSS,
          Fault.MACHINE_POWER_LOSS,
          Fault.CLUSTER_POWER_LOSS,
          Fault.OUTAGE_WITH_CLOCK_JUMP,
          Fault.OLD_DISK,
          Fault.EMPTY_DISK);

  private static final Set<Fault> HINDRANCES =
      EnumSet.of(
          Fault.PAUSE,
          Fault.SUSPENSION,
          Fault.ISOLATION,
          Fault.PARTITION,
          Fault.PARTIAL_PARTITION,
          Fault.PARTITION_WITH_CLIENTS,
          Fault.DELAY,
          Fault.ONE_WAY_DELAY,
          Fault.STALLED_CONNECTIONS);

  /** The least that an election adds to bounds. */
  private static final long LEAST_CARRIED_NS = Duration.ofMillis(2).toNanos();

  private record Strike(Fault fault, long atNs) {}

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final List<Tenant> tenants;
  private final List<Strike> strikes = new ArrayList<>();
  private final ClockLimits limits;
  private long statedErrorNs;
  private long guessedAtNs;
  private long answeredNs;

  /** The times of guesses that faults explained. A leader may go down before it tells of one. */
  private final Set<Long> untoldNs = new HashSet<>();

  /** How far cluster time was ahead of the truth then. */
  private long aheadNs;

  /** Whether no node has had the time at some moment since a leader last gave it. */
  private boolean allLostTheTime;

  Guesses(SimulatedCluster cluster, List<Tenant> tenants, ClockLimits limits) {
    this.limits = limits;
    this.cluster = cluster;
    this.world = cluster.world();
    this.tenants = tenants;
  }

  void struck(Fault fault) {
    strikes.add(
        new Strike(
            fault == Fault.NEWCOMERS_IN_OUTAGE ? Fault.CLUSTER_POWER_LOSS : fault,
            world.elapsedNs()));
  }

  @Override
  public void sent(Address from, Address to, Message message) {
    if (allLostTheTime) {
      cluster.hosts().stream()
          .flatMap(this::clockOf)
          .map(clock -> clock.guess().atNs())
          .filter(atNs -> atNs > guessedAtNs && explainsAGuess())
          .forEach(untoldNs::add);
    }
    if (message instanceof ControlMessage.Heartbeat) {
      allLostTheTime |=
          cluster.hosts().stream().flatMap(this::clockOf).noneMatch(SlewedClock::isSet);
    } else if (message instanceof ClockMessage.Reading reading) {
      long nowAheadNs = reading.clusterNs() - world.trueTimeNs();
      if (reading.guess().atNs() > guessedAtNs) {
        guessedAtNs = reading.guess().atNs();
        allow(from.node());
        // A run gets here without an outage only if it is told to go on after that breach.
        if (lately(OUTAGES) > 0) {
          allowRefusals(aheadNs - nowAheadNs, reading.clusterNs());
        }
      }
      if (reading.leanErrorNs() - statedErrorNs > LEAST_CARRIED_NS && mayKnowTheTimeRoughly()) {
        limits.widenForGood(reading.leanErrorNs());
      }
      statedErrorNs = reading.leanErrorNs();
      tenants.forEach(tenant -> tenant.history().noteTime(world.trueTimeNs(), reading.clusterNs()));
      allLostTheTime = false;
      answeredNs = world.trueTimeNs();
      aheadNs = nowAheadNs;
    }
  }

  /** The true time at which a leader last gave a node the time. */
  long answeredNs() {
    return answeredNs;
  }

  private boolean mayKnowTheTimeRoughly() {
    long restarts = lately(OUTAGES) + lately(EnumSet.of(Fault.KILL, Fault.STOP_WITH_NOTICE));
    long hindrances = lately(HINDRANCES) + lately(EnumSet.of(Fault.MONOTONIC_JUMP));
    return (restarts > 0 && hindrances > 0) || lately(OUTAGES) > 1;
  }

  private boolean explainsAGuess() {
    boolean wasCutOff = lately(OUTAGES) > 0 && lately(HINDRANCES) > 0;
    return allLostTheTime && (wasCutOff || lately(OUTAGES) > 1);
  }

  private void allow(int node) {
    Invariant.NO_NEEDLESS_DOUBT.require(
        explainsAGuess() || untoldNs.contains(guessedAtNs),
        () -> "no fault explains why node " + node + " had to guess the time");
    tenants.forEach(tenant -> tenant.clients().forEach(client -> client.allowClockGap(REACH)));
  }

  /**
   * If the guess has lost time, a newcomer's first events are dated too early by as much. Those
   * that are then before the outage look just like the events of a newcomer that was cut off. And
   * times and tags from before the guess may be too far ahead of it.
   */
  private void allowRefusals(long lostNs, long clusterNs) {
    long outageNs =
        strikes.reversed().stream()
            .filter(one -> OUTAGES.contains(one.fault))
            .findFirst()
            .orElseThrow()
            .atNs;
    long untilNs = world.trueTimeNs() - world.elapsedNs() + outageNs + lostNs;
    tenants.forEach(tenant -> tenant.emitters().forEach(client -> client.allowLateStart(untilNs)));
    if (lostNs > Protocol.MAX_AHEAD_NS) {
      tenants.forEach(tenant -> tenant.history().noteTimeLost(world.trueTimeNs(), clusterNs));
    }
  }

  /** A node that has been removed may run on, but has no vote. */
  private Stream<SlewedClock> clockOf(Host host) {
    return cluster.map().member(host.id()) != null
            && host.actor(Address.agent(host.id())) instanceof NodeAgent agent
            && agent.services().clock() instanceof SlewedClock clock
        ? Stream.of(clock)
        : Stream.empty();
  }

  private long lately(Set<Fault> kinds) {
    long sinceNs = world.elapsedNs() - LATELY.toNanos();
    return strikes.stream().filter(one -> one.atNs > sinceNs && kinds.contains(one.fault)).count();
  }
}
