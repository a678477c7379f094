package io.slicewatch.simulator;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.Retention;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.faults.Backlog;
import io.slicewatch.simulator.faults.Dismissals;
import io.slicewatch.simulator.faults.Fault;
import io.slicewatch.simulator.faults.FaultStep;
import io.slicewatch.simulator.faults.Nemesis;
import io.slicewatch.simulator.faults.Overload;
import io.slicewatch.simulator.faults.SlowShards;
import io.slicewatch.simulator.faults.Strain;
import io.slicewatch.simulator.invariants.BeingBehind;
import io.slicewatch.simulator.invariants.DecisionsStand;
import io.slicewatch.simulator.invariants.Excuse;
import io.slicewatch.simulator.invariants.Invariant;
import io.slicewatch.simulator.invariants.ListCheck;
import io.slicewatch.simulator.invariants.RecoveryCheck;
import io.slicewatch.simulator.invariants.SameVerdictEverywhere;
import io.slicewatch.simulator.invariants.SyncedOnTwoDisks;
import io.slicewatch.simulator.invariants.TrimmedBelowCheckpoints;
import io.slicewatch.simulator.invariants.TrueTime;
import io.slicewatch.simulator.load.Client;
import io.slicewatch.simulator.load.Tenant;
import io.slicewatch.simulator.load.TenantRules.Language;
import io.slicewatch.simulator.oracle.BacktestJudge;
import io.slicewatch.simulator.oracle.ClockLimits;
import io.slicewatch.simulator.oracle.Oracle;
import io.slicewatch.simulator.oracle.OracleTally;
import io.slicewatch.simulator.world.Network;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seed: a random cluster, rules and traffic, a time of faults, and then a time without, in
 * which the cluster must recover by itself and reach the reference interpreter's verdicts.
 */
public final class Simulation {
  private static final Duration READY_WITHIN = Duration.ofSeconds(5);
  private static final Duration RECOVERY_WITHIN = Duration.ofMinutes(3);
  private static final Duration DELIVERY_WITHIN = Duration.ofSeconds(2);
  private static final Duration UPGRADE_WITHIN = Duration.ofSeconds(8);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /** Most deadlines of the last events fall within this. */
  private static final Duration AFTERMATH = Duration.ofSeconds(2);

  /** Trimming waits for checkpoints, which makes a run long, so only some runs demand it. */
  private static final int TRIM_ONE_IN = 10;

  /** An overload takes many events, so few runs have one, unless there are few other faults. */
  private static final int OVERLOAD_ONE_IN = 40;

  /** After a restore most failures may be suspects, so few runs have one. */
  private static final int RESTORE_ONE_IN = 6;

  private static final Duration LONG_RETENTION = Duration.ofMinutes(20);

  /** Twice as long as a fault can keep the subscriber from the verdict log. */
  private static final Duration SHORT_RETENTION = Duration.ofSeconds(12);

  /** Below the third level, each of these may take the only copy of a kept event. */
  private static final Set<Fault> DISK_LOSSES =
      Set.of(Fault.OLD_DISK, Fault.EMPTY_DISK, Fault.FLIPPED_BITS, Fault.NODE_LOSS);

  private final Recipe recipe;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final Consumer<String> history;
  private final boolean overloads;
  private final boolean restores;
  private final SeedFeatures features;
  private final List<Tenant> tenants;
  private final SimulatedCluster cluster;
  private final SimulatedSubscriber subscriber;
  private final Operator operator;
  private final Nemesis nemesis;
  private final RecoveryCheck recovery;
  private final Dismissals dismissals;
  private final SameVerdictEverywhere sameVerdicts;
  private final ClockLimits limits;
  private final @Nullable BacktestJudge backtests;
  private final @Nullable Backlog backlog;
  private Duration greatestLag = Duration.ZERO;
  private @Nullable List<FaultStep> savedSteps;
  private long fingerprint;

  /** Whether a restore will undo what happens now, so that no invariant may remember it. */
  private boolean isDoomed;

  private OracleTally tally = OracleTally.NONE;

  /**
   * @param history takes a line for each fault and each phase
   */
  public Simulation(Recipe recipe, Consumer<String> history) {
    this.recipe = recipe;
    this.world = new SimulatedWorld(recipe.seed());
    this.random = world.newRandom();
    this.history =
        line ->
            history.accept(String.format(Locale.ROOT, "%8.3f %s", world.elapsedNs() / 1e9, line));
    this.features = SeedFeatures.of(recipe.seed());
    Set<Fault> faults = features.among(recipe.faults());
    int overloadOneIn = Math.min(OVERLOAD_ONE_IN, faults.size());
    boolean fallsBehind = SeedFeatures.fallsBehind(recipe.seed());
    this.overloads =
        !fallsBehind && faults.contains(Fault.OVERLOAD) && random.nextInt(overloadOneIn) == 0;
    this.restores = faults.contains(Fault.RESTORE) && random.nextInt(RESTORE_ONE_IN) == 0;
    this.tenants =
        Stream.of(Tenant.Fate.values())
            .map(fate -> new Tenant(fate, world.newRandom(), !overloads, features.language()))
            .toList();
    if (features.resolves()) {
      tenants.forEach(tenant -> tenant.rules().addResolvingLines());
    }
    if (features.hasPromptRules(recipe.seed())) {
      tenants.forEach(tenant -> tenant.rules().drawPromptRule());
    }
    Shape drawn =
        Shape.random(random, recipe.nodes()).crowdedIf(recipe.isCrowded() || features.isCrowded());
    boolean isStrained = SeedFeatures.isStrained(recipe.seed());
    Shape shape = isStrained ? Strain.fitted(drawn) : drawn;
    Map<String, String> others = isStrained ? Strain.RULE_FILES : Map.of();
    int zones = features.hasZones() && shape.machines() == shape.nodes() ? 3 : 0;
    int level = features.firstLevel(recipe.seed());
    this.cluster =
        new SimulatedCluster(world, shape, Nemesis.ruleFiles(tenants, others), zones, level);
    this.subscriber = new SimulatedSubscriber(cluster);
    this.operator = new Operator(cluster);
    this.dismissals = new Dismissals(cluster, operator, subscriber);
    this.sameVerdicts = new SameVerdictEverywhere(cluster);
    this.limits = new ClockLimits(world::trueTimeNs);
    this.nemesis =
        new Nemesis(cluster, operator, dismissals, tenants, others, limits, faults, this.history);
    if (features.givesTimesOfDeath(recipe.seed())) {
      nemesis.giveTimesOfDeath();
    }
    if (features.statesWaits(recipe.seed())) {
      tenants.forEach(Tenant::stateWaits);
    }
    this.backtests = features.keepsEvents() ? new BacktestJudge(cluster, operator, limits) : null;
    this.recovery = new RecoveryCheck(cluster, operator);
    this.backlog =
        isStrained
            ? new Strain(cluster, tenants, limits, this.history)
            : fallsBehind ? new SlowShards(cluster, this.history) : null;
    Stream.<Network.Observer>of(
            new SyncedOnTwoDisks(cluster, nemesis::hasBadDisk),
            unlessDoomed(new DecisionsStand()),
            new TrimmedBelowCheckpoints(cluster),
            unlessDoomed(sameVerdicts),
            this::fingerprint)
        .forEach(world.network()::addObserver);
  }

  private Network.Observer unlessDoomed(Network.Observer observer) {
    return (from, to, message) -> {
      if (!isDoomed) {
        observer.sent(from, to, message);
      }
    };
  }

  /** Makes a run with the faults of a saved one. */
  Simulation(SavedRun saved, Consumer<String> history) {
    this(saved.recipe(), history);
    savedSteps = saved.steps();
  }

  /** The run so far, as {@link SavedRun#parse} reads it. */
  String asText() {
    return recipe.command() + "\n" + String.join("\n", nemesis.stepLines()) + "\n";
  }

  public SimulatedCluster cluster() {
    return cluster;
  }

  public List<Tenant> tenants() {
    return tenants;
  }

  public SimulatedSubscriber subscriber() {
    return subscriber;
  }

  /** How far behind the cluster fell in this run's overload or backlog, if it had one. */
  public Duration greatestLag() {
    return greatestLag;
  }

  /**
   * Runs the seed to its end. Call it once. The outcome names an excused invariant only if no other
   * was broken.
   */
  public Outcome run() {
    Excuse excuse = recipe.newExcuse();
    try {
      excuse.during(this::strike);
      excuse.during(this::recover);
      Invariant.Broken breach = excuse.firstBreach();
      return breach == null
          ? outcome(null, "")
          : outcome(breach.invariant(), String.valueOf(breach.getMessage()));
    } catch (Invariant.Broken broken) {
      return outcome(broken.invariant(), String.valueOf(broken.getMessage()));
    } catch (RuntimeException | AssertionError | VirtualMachineError crash) {
      StringWriter trace = new StringWriter();
      crash.printStackTrace(new PrintWriter(trace));
      return outcome(
          Invariant.NO_CRASH, trace.toString().lines().limit(14).collect(Collectors.joining("\n")));
    } finally {
      world.shutDown();
    }
  }

  private void strike() {
    history.accept(cluster.shape().toString());
    Invariant.PROGRESS.require(
        world.runUntil(cluster::isReady, READY_WITHIN), () -> "not ready: " + cluster.map().logs());
    if (features.hasPast()) {
      operator.await(OperatorRequest.SetValue.of(Settings.NO_PAST, null));
    }
    if (features.keepsLittle()) {
      String ageNs = Long.toString(SHORT_RETENTION.toNanos());
      operator.await(OperatorRequest.SetValue.of(Retention.AGE_KEY, ageNs));
    }
    if (backtests != null) {
      backtests.startKeeping(features.keepsLittle() ? SHORT_RETENTION : LONG_RETENTION);
    }
    if (backlog != null) {
      backlog.awaitTenants();
    }
    tenants.forEach(tenant -> tenant.start(cluster, nemesis.habits()));
    if (overloads) {
      greatestLag = new Overload(world, tenants, subscriber, limits, history).run();
    }
    if (backlog != null) {
      backlog.buildUp();
      greatestLag = Overload.lag(world, tenants, subscriber);
      history.accept("the shards are %s behind".formatted(greatestLag));
    }
    world.runFor(Duration.ofMillis(random.nextInt(2_000)));
    if (restores) {
      restore();
    }
    if (cluster.map().level() < Release.highestLevel()) {
      world.schedule(random.nextLong(UPGRADE_WITHIN.toNanos()), this::finalizeUpgrade);
    }
    if (savedSteps == null) {
      nemesis.start();
    } else {
      nemesis.replay(savedSteps);
    }
    world.runFor(Duration.ofSeconds(random.nextInt(8) == 0 ? 45 : random.nextInt(5, 20)));
    history.accept("the faults stop");
    nemesis.stop();
    if (backlog != null) {
      backlog.ease();
    }
  }

  /** The other faults then strike while the cluster recovers from it. */
  private void restore() {
    world.runFor(Duration.ofMillis(random.nextInt(1_000, 8_000)));
    Runnable putBack = nemesis.backUp();
    Runnable lookAgain = subscriber.lookAway();
    isDoomed = true;
    world.runFor(Duration.ofMillis(random.nextInt(4_000)));
    putBack.run();
    recovery.allowLosses();
    // Pages from before the restore may still be on their way.
    world.schedule(LOOK_EVERY.toNanos(), lookAgain);
    isDoomed = false;
  }

  /** It is refused while a node is down, so the operator keeps asking. */
  private void finalizeUpgrade() {
    if (cluster.map().level() < Release.highestLevel()) {
      operator.request(
          new OperatorRequest.FinalizeUpgrade(), reply -> history.accept("finalize: " + reply));
      world.schedule(LOOK_EVERY.toNanos(), this::finalizeUpgrade);
    }
  }

  private void recover() {
    List<Client> clients = tenants.stream().flatMap(tenant -> tenant.clients().stream()).toList();
    await(Invariant.PROGRESS, () -> lacking(clients, Client::isConnected, " is not connected"));
    world.runFor(LOOK_EVERY);
    tenants.forEach(Tenant::stop);
    long closedNs = world.elapsedNs();
    long untilNs = latestTimeNs(clients) + AFTERMATH.toNanos();
    clients.forEach(Client::close);
    history.accept("the sources close");
    await(Invariant.PROGRESS, () -> lacking(clients, Client::isFinished, " has events unaccepted"));
    await(
        backlog == null ? Invariant.PROGRESS : Invariant.BEING_BEHIND_COSTS_ONLY_TIME,
        () -> recovery.shortfalls(untilNs + 1));
    if (backlog != null) {
      world.costs().stop();
      BeingBehind.check(cluster.map(), subscriber.verdicts());
    }
    world.runFor(DELIVERY_WITHIN);
    awaitDismissals(untilNs - closedNs);
    history.accept("all is judged up to " + untilNs);
    Invariant.PROGRESS.require(
        !subscriber.hasMissedVerdicts(), () -> "verdicts expired before they could be read");
    List<Verdict> verdicts = subscriber.verdicts();
    sameVerdicts.checkStoredOnce(verdicts);
    sameVerdicts.checkEndings(subscriber.endings(), untilNs);
    TrueTime.check(cluster, verdicts);
    for (Tenant tenant : tenants) {
      tally = tally.plus(Oracle.judge(tenant, cluster, limits, verdicts, untilNs));
    }
    if (backtests != null) {
      history.accept("the backtests begin");
      boolean mayHaveHoles =
          nemesis.struck().containsKey(Fault.FULL_DISK)
              || (backlog != null && backlog.hasFilledDisks())
              || restores
              || features.keepsLittle()
              || (features.firstLevel(recipe.seed()) < Release.SECOND_LEVEL
                  && DISK_LOSSES.stream().anyMatch(nemesis.struck()::containsKey));
      backtests.judge(tenants, mayHaveHoles, verdicts, untilNs);
    }

    if (SeedFeatures.of(recipe.seed()).language() == Language.MIXED) {
      ListCheck lists = new ListCheck(cluster, operator);
      for (Rule rule :
          RuleSet.compile(String.join("\n", cluster.map().inForce().ruleFiles().values()))
              .rules()) {
        await(Invariant.PROGRESS, () -> lists.check(rule.name(), untilNs));
      }
    }
    await(Invariant.SYNCED_ON_TWO_DISKS, recovery::damage);
    await(Invariant.PROGRESS, () -> recovery.unread(subscriber));
    Map<Integer, Long> trimTo = new TreeMap<>();
    if (random.nextInt(TRIM_ONE_IN) == 0) {
      cluster.map().lanes().forEach(lane -> trimTo.put(lane.id(), lane.open().firstOffset() + 1));
    }
    await(Invariant.BOUNDED, () -> recovery.leftovers(trimTo));
  }

  /**
   * Waits until every empty gap is dismissed, and what it held back has been delivered.
   *
   * @param aheadNs more than the cluster's time is ahead of the time elapsed
   */
  private void awaitDismissals(long aheadNs) {
    if (tenants.stream().anyMatch(tenant -> !tenant.history().possibleGaps().isEmpty())) {
      do {
        await(Invariant.PROGRESS, dismissals::waiting);
        long dismissedNs = world.elapsedNs() + aheadNs;
        await(Invariant.PROGRESS, () -> recovery.shortfalls(dismissedNs));
        world.runFor(DELIVERY_WITHIN);
      } while (!dismissals.waiting().isEmpty());
    }
  }

  /** A time of the cluster's that no event so far is later than. */
  private static long latestTimeNs(List<Client> clients) {
    return clients.stream()
        .filter(Client::isConnected)
        .mapToLong(client -> client.tag().timeNs())
        .max()
        .orElseThrow();
  }

  private List<String> lacking(List<Client> clients, Predicate<Client> fine, String otherwise) {
    return clients.stream().filter(fine.negate()).map(client -> client.name() + otherwise).toList();
  }

  private void await(Invariant invariant, Supplier<List<String>> shortfalls) {
    long deadlineNs = world.elapsedNs() + RECOVERY_WITHIN.toNanos();
    for (List<String> left = shortfalls.get(); !left.isEmpty(); left = shortfalls.get()) {
      if (world.elapsedNs() > deadlineNs) {
        String all =
            Stream.concat(recovery.shortfalls(0).stream(), left.stream())
                .distinct()
                .collect(Collectors.joining("\n    "));
        invariant.require(false, () -> all);
        return;
      }
      nemesis.actAsOperator();
      world.runFor(LOOK_EVERY);
    }
  }

  private void fingerprint(Address from, Address to, Message message) {
    long ends = 31L * from.node() + to.node();
    fingerprint =
        31 * (31 * fingerprint + world.elapsedNs())
            + ends
            + message.getClass().getName().hashCode();
  }

  private Outcome outcome(@Nullable Invariant broken, String detail) {
    int events = tenants.stream().mapToInt(tenant -> tenant.history().emissions().size()).sum();
    return new Outcome(
        recipe,
        broken,
        detail,
        world.elapsedNs(),
        events,
        subscriber.endings().size(),
        tally,
        nemesis.struck(),
        fingerprint);
  }
}
