package io.slicewatch.simulator.faults;

import io.slicewatch.cluster.clock.ClockMessage;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.simulator.invariants.Invariant;
import io.slicewatch.simulator.load.Tenant;
import io.slicewatch.simulator.world.Network;
import io.slicewatch.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Allows the gap that follows when the cluster has to guess the time. Emitters run through every
 * outage here, so that takes a loss of power and another fault that keeps them from being heard
 * well.
 */
final class Guesses implements Network.Observer {
  /** The longest that a fault lasts, with the restart after it. */
  private static final Duration LATELY = Duration.ofSeconds(30);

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

  private record Strike(Fault fault, long atNs) {}

  private final World world;
  private final List<Tenant> tenants;
  private final List<Strike> strikes = new ArrayList<>();
  private long guessedAtNs;

  Guesses(World world, List<Tenant> tenants) {
    this.world = world;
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
    if (message instanceof ClockMessage.Reading reading && reading.guessedAtNs() > guessedAtNs) {
      guessedAtNs = reading.guessedAtNs();
      Invariant.NO_NEEDLESS_DOUBT.require(
          lately(OUTAGES) > 0 && lately(OUTAGES) + lately(HINDRANCES) > 1,
          () -> "no fault explains why node " + from.node() + " had to guess the time");
      tenants.forEach(tenant -> tenant.clients().forEach(client -> client.allowClockGap(REACH)));
    }
  }

  private long lately(Set<Fault> kinds) {
    long sinceNs = world.elapsedNs() - LATELY.toNanos();
    return strikes.stream().filter(one -> one.atNs > sinceNs && kinds.contains(one.fault)).count();
  }
}
