package io.slicewatch.simulator.faults;

import io.slicewatch.engine.Verdict;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.invariants.Invariant;
import io.slicewatch.simulator.load.Emission;
import io.slicewatch.simulator.load.Tenant;
import io.slicewatch.simulator.load.TenantRules;
import io.slicewatch.simulator.oracle.ClockLimits;
import io.slicewatch.simulator.world.Costs;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Makes a healthy cluster just large enough for its load, offers it several times its capacity for
 * a while, and checks that it then catches up under its usual load, with no extra work.
 */
public final class Overload {
  private static final Duration WARM_UP = Duration.ofSeconds(3);
  private static final Duration MEASURED = Duration.ofSeconds(4);

  /** The busiest actor has this many times the capacity that the usual load needs. */
  private static final int CPU_HEADROOM = 3;

  /** A cluster has caught up when the newest event that it has judged is no older than this. */
  private static final Duration CAUGHT_UP = Duration.ofSeconds(3);

  /**
   * How many times more work an event may take than it did on time. Resending has no such limit.
   */
  private static final double MOST_EXTRA_WORK = 2;

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final List<Tenant> tenants;
  private final SimulatedSubscriber subscriber;
  private final ClockLimits limits;
  private final Consumer<String> history;

  public Overload(
      SimulatedWorld world,
      List<Tenant> tenants,
      SimulatedSubscriber subscriber,
      ClockLimits limits,
      Consumer<String> history) {
    this.world = world;
    this.random = world.newRandom();
    this.tenants = tenants;
    this.subscriber = subscriber;
    this.limits = limits;
    this.history = history;
  }

  /** Runs the world through the overload and the recovery, and returns the greatest lag. */
  public Duration run() {
    Costs costs = world.costs();
    world.runFor(WARM_UP);
    costs.startCounting();
    long eventsBefore = events();
    world.runFor(MEASURED);
    double usualWork = (double) costs.work() / (events() - eventsBefore);
    int networkHeadroom = random.nextInt(6, 60);
    costs.setPrices(MEASURED.toNanos() / CPU_HEADROOM, MEASURED.toNanos() / networkHeadroom);

    int times = CPU_HEADROOM * random.nextInt(2, 6);
    Duration surge = Duration.ofSeconds(random.nextInt(2, 7));
    history.accept("OVERLOAD of %d times the usual load for %s".formatted(times, surge));
    Runnable calm = limits.begin(Duration.ofSeconds(1));
    tenants.forEach(Tenant::noteFaultOfCluster);
    costs.startCounting();
    eventsBefore = events();
    tenants.forEach(tenant -> tenant.setPace(times));
    world.runFor(surge);
    tenants.forEach(tenant -> tenant.setPace(1));

    // Spare capacity alone would clear the backlog in surge * times / (CPU_HEADROOM - 1).
    Duration greatestLag = awaitRecovery(surge.multipliedBy(2L * times).plusSeconds(20));
    double extraWork = costs.work() / usualWork / (events() - eventsBefore);
    history.accept(
        "  over: OVERLOAD, with a lag of %s and %.2f times the work for an event"
            .formatted(greatestLag, extraWork));
    Invariant.BEING_BEHIND_MAKES_NO_WORK.require(
        extraWork <= MOST_EXTRA_WORK,
        () -> "an event took %.1f times the work that it takes on time".formatted(extraWork));
    costs.stop();
    calm.run();
    return greatestLag;
  }

  private Duration awaitRecovery(Duration limit) {
    Duration greatest = Duration.ZERO;
    long deadlineNs = world.elapsedNs() + limit.toNanos();
    for (int calmLooks = 0; calmLooks < CAUGHT_UP.toSeconds(); ) {
      world.runFor(Duration.ofSeconds(1));
      Duration lag = lag(world, tenants, subscriber);
      greatest = lag.compareTo(greatest) > 0 ? lag : greatest;
      calmLooks = lag.compareTo(CAUGHT_UP) <= 0 ? calmLooks + 1 : 0;
      if (world.elapsedNs() >= deadlineNs) {
        Invariant.RECOVERS_FROM_OVERLOAD.require(
            false, () -> "still %s behind, %s after the overload".formatted(lag, limit));
        break;
      }
    }
    return greatest;
  }

  /** How far the slowest tenant's verdicts are behind. */
  public static Duration lag(
      SimulatedWorld world, List<Tenant> tenants, SimulatedSubscriber subscriber) {
    return tenants.stream()
        .map(tenant -> lag(world, tenant, subscriber))
        .max(Duration::compareTo)
        .orElseThrow();
  }

  /** The age of the tenant's event whose witness verdict came last. */
  private static Duration lag(SimulatedWorld world, Tenant tenant, SimulatedSubscriber subscriber) {
    for (SimulatedSubscriber.Delivery delivery : subscriber.deliveries().reversed()) {
      Verdict verdict = delivery.verdict();
      String serial = verdict.binding().get(TenantRules.SERIAL);
      if (serial != null && verdict.rule().name().equals(tenant.rules().witness())) {
        Emission judged = tenant.history().emissions().get(Integer.parseInt(serial));
        return Duration.ofNanos(world.trueTimeNs() - judged.happenedNs());
      }
    }
    return Duration.ofNanos(world.elapsedNs());
  }

  private long events() {
    return tenants.stream().mapToLong(tenant -> tenant.history().emissions().size()).sum();
  }
}
