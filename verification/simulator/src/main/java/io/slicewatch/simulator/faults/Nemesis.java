package io.slicewatch.simulator.faults;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.log.LogActor;
import io.slicewatch.cluster.log.LogStatus;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.load.Client;
import io.slicewatch.simulator.load.Tenant;
import io.slicewatch.simulator.load.TenantRules;
import io.slicewatch.simulator.oracle.ClockLimits;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Strikes at random until it is told to stop, and then undoes everything.
 *
 * <p>Each run draws its own subset of the faults. With all of them at once the cluster would be
 * down most of the time, and bugs that need a few faults of one kind would hide behind the others.
 */
public final class Nemesis {
  private static final int MOST_JOINS = 2;
  private static final long MOVE_LASTS_NS = MILLISECONDS.toNanos(300);

  private static final Duration LONGEST_SUSPENSION = Duration.ofSeconds(6);
  private static final Duration LONGEST_NOTICE = Duration.ofSeconds(1);

  private final SimulatedCluster cluster;
  private final Operator operator;
  private final Dismissals dismissals;
  private final List<Tenant> tenants;
  private final Map<String, String> otherFiles;
  private final Schedule schedule;
  private final RandomGenerator random;
  private final MessageTrigger messageTrigger;
  private final NodeFaults nodes;
  private final ClockLimits limits;
  private final Guesses guesses;
  private final SourceFaults sources;
  private final List<Fault> faults;
  private final Set<Tenant.Habit> habits = EnumSet.noneOf(Tenant.Habit.class);
  private final long meanPauseNs;
  private final Map<Fault, Integer> struck = new EnumMap<>(Fault.class);
  private long startedNs;
  private boolean stopped;
  private boolean lostNode;
  private boolean drained;

  /**
   * @param otherFiles the rule files that are no tenant's
   * @param allowed the faults to draw this run's from
   */
  public Nemesis(
      SimulatedCluster cluster,
      Operator operator,
      Dismissals dismissals,
      List<Tenant> tenants,
      Map<String, String> otherFiles,
      ClockLimits limits,
      Set<Fault> allowed,
      Consumer<String> history) {
    this.cluster = cluster;
    this.operator = operator;
    this.dismissals = dismissals;
    this.tenants = tenants;
    this.otherFiles = otherFiles;
    this.limits = limits;
    this.schedule = new Schedule(cluster.world(), limits, history);
    this.random = schedule.random();
    this.messageTrigger = new MessageTrigger(cluster.world(), schedule);
    ClockFaults clocks = new ClockFaults(cluster, schedule, tenants);
    this.guesses = new Guesses(cluster, tenants, limits);
    cluster.world().network().addObserver(guesses);
    this.nodes = new NodeFaults(cluster, schedule, clocks);
    this.sources = new SourceFaults(cluster, operator, schedule, clocks, tenants);
    for (Tenant.Habit habit : Tenant.Habit.values()) {
      if (random.nextBoolean() && allowed.contains(Fault.valueOf(habit.name()))) {
        habits.add(habit);
      }
    }
    double share = Math.max(random.nextDouble(0.1, 0.7), 4.0 / allowed.size());
    this.faults =
        allowed.stream()
            .sorted()
            .filter(Fault::strikes)
            .filter(_ -> random.nextDouble() < share)
            .toList();
    this.meanPauseNs =
        MILLISECONDS.toNanos(random.nextInt(150, random.nextBoolean() ? 700 : 2_500));
  }

  /** The cluster's rules as the tenants have them now, and some others, by file name. */
  public static Map<String, String> ruleFiles(List<Tenant> tenants, Map<String, String> others) {
    Map<String, String> files = new TreeMap<>(others);
    tenants.forEach(tenant -> files.put(tenant.rules().fileName(), tenant.rules().text()));
    return files;
  }

  /** What the clients do all through this run. */
  public Set<Tenant.Habit> habits() {
    return habits;
  }

  /** Copies every disk now, and returns the task that puts the copies back. */
  public Runnable backUp() {
    Runnable putBack = nodes.copyEveryDisk();
    List<Runnable> excuses = tenants.stream().map(Tenant::beginDoomedStretch).toList();
    return () -> {
      schedule.note(Fault.RESTORE.toString());
      count(Fault.RESTORE);
      guesses.struck(Fault.CLUSTER_POWER_LOSS);
      limits.begin(Duration.ZERO).run();
      putBack.run();
      excuses.forEach(Runnable::run);
    };
  }

  public void start() {
    startedNs = cluster.world().elapsedNs();
    planStrike();
  }

  /** Starts to do the steps of an earlier run, in place of drawing any. */
  public void replay(List<FaultStep> steps) {
    steps.forEach(step -> cluster.world().schedule(step.atNs(), () -> repeat(step)));
  }

  /** A line for each step so far, which {@link FaultStep#parse} reads up to its comment. */
  public List<String> stepLines() {
    return schedule.stepLines();
  }

  private void repeat(FaultStep step) {
    Fault fault = step.fault();
    Host host =
        cluster.hosts().stream().filter(each -> each.id() == step.node()).findAny().orElse(null);
    if (stopped || (host == null && step.node() != FaultStep.NO_NODE)) {
      schedule.note(
          "skipped, as " + (stopped ? "the faults are over: " : "there is no such node: ") + step);
    } else if (fault == null) {
      schedule.repeat(step, nodes::rememberDisk);
    } else {
      count(fault);
      schedule.repeat(step, host == null ? () -> inflict(fault) : () -> nodes.strike(fault, host));
    }
  }

  private void take(@Nullable Fault fault, int node, Runnable effect) {
    schedule.take(cluster.world().elapsedNs() - startedNs, fault, node, effect);
  }

  private void planStrike() {
    if (!stopped && !faults.isEmpty()) {
      if (faults.contains(Fault.OLD_DISK)) {
        take(null, FaultStep.NO_NODE, nodes::rememberDisk);
      }
      cluster.world().schedule(random.nextLong(2 * meanPauseNs), this::strike);
    }
  }

  public void stop() {
    stopped = true;
    schedule.undoAll();
  }

  /** How often each fault was tried. */
  public Map<Fault, Integer> struck() {
    return struck;
  }

  public boolean hasBadDisk(int node) {
    return nodes.hasBadDisk(node);
  }

  public void giveTimesOfDeath() {
    sources.giveTimesOfDeath();
  }

  /** Does what only an operator can: retires, dismisses, and gives up on a node that is lost. */
  public void actAsOperator() {
    sources.retireDead();
    dismissals.dismissWaiting();
    int lost = nodes.fragile().id();
    if (lostNode && cluster.map().member(lost) != null) {
      operator.request(new OperatorRequest.Drain(lost, false), _ -> {});
      operator.request(new OperatorRequest.GetStatus(), this::followAdvice);
    }
  }

  private void followAdvice(Message reply) {
    if (reply instanceof ControllerStatus status
        && status.leader() == ControllerStatus.NO_LEADER
        && status.waits().stream().anyMatch(wait -> !wait.command().isEmpty())) {
      schedule.note("the operator overrides the voters");
      limits.waitedSince(guesses.answeredNs());
      operator.request(new OperatorRequest.OverrideVoters(List.of(nodes.fragile().id())), _ -> {});
    }
    for (LogChain log : cluster.map().logs()) {
      for (int node : log.open().holders()) {
        if (cluster.world().host(node).actor(Address.log(node, log.id())) instanceof LogActor actor
            && actor.status().role() == LogStatus.Role.WAITING
            && actor.status().waitingFor() == nodes.fragile().id()) {
          schedule.note("the operator vouches for node " + node);
          limits.waitedSince(guesses.answeredNs());
          operator.request(new OperatorRequest.Vouch(node), _ -> {});
        }
      }
    }
  }

  private void strike() {
    if (stopped) {
      return;
    }
    strike(schedule.pick(faults));
    planStrike();
  }

  private void strike(Fault fault) {
    count(fault);
    if (fault.isAimedAtANode()) {
      strikeNode(fault);
    } else {
      take(fault, FaultStep.NO_NODE, () -> inflict(fault));
    }
    if (fault == Fault.MOVE_SOURCES) {
      strikeInMidMove();
    }
  }

  private void count(Fault fault) {
    struck.merge(fault, 1, Integer::sum);
    guesses.struck(fault);
    tenants.forEach(Tenant::noteFaultOfCluster);
  }

  private void inflict(Fault fault) {
    switch (fault) {
      case NODE_LOSS -> loseNode();
      case JOIN -> join();
      case DRAIN -> drain();
      case STOP_WITH_NOTICE -> stopWithNotice(schedule.pick(cluster.hosts()));
      case SPLIT_SHARD, MERGE_SHARDS, MOVE_SHARD, MOVE_LOG, ADD_LANE ->
          request(
              fault,
              new OperatorRequest.Shuffle(
                  OperatorRequest.Shuffle.Move.valueOf(fault.name()), random.nextLong()));
      case MOVE_SOURCES -> moveSources();
      case RULE_CHANGE -> changeRules(fault, TenantRules::edit);
      case RULE_ROLLBACK -> changeRules(fault, TenantRules::rollBack);
      case RULE_RENAME -> changeRules(fault, TenantRules::renameRule);
      case FILE_RENAME -> changeRules(fault, _ -> schedule.pick(tenants).rules().renameFile());
      case RULE_SUSPENSION -> suspendRule();
      case PARTITION_WITH_CLIENTS -> {
        List<Client> clients = sources.exposedClients();
        List<Runnable> ends = clients.stream().map(Client::beginSilence).toList();
        nodes.partitionWith(
            clients.stream().map(Client::host).toList(), () -> ends.forEach(Runnable::run));
      }
      case NEWCOMER_CUT_OFF -> sources.startCutOff();
      case NEWCOMERS_IN_OUTAGE -> {
        nodes.strike(Fault.CLUSTER_POWER_LOSS, nodes.fragile());
        sources.startInOutage();
      }
      case SOURCE_SUSPENSION,
          SOURCE_RESTART,
          SOURCE_CRASH,
          SOURCE_STRAGGLES,
          SOURCE_CUT_OFF,
          SOURCE_HOST_LOSS,
          SOURCE_OVERFLOW,
          SOURCE_DROPS ->
          sources.strike(fault);
      case SOURCE_VANISHES -> sources.vanish();
      case DISMISSAL -> dismissals.dismissWaiting();
      default -> throw new IllegalArgumentException(fault + " is aimed at a node");
    }
  }

  private void moveSources() {
    schedule.note("MOVE_SOURCES");
    List<LogChain> lanes = cluster.map().lanes();
    for (LogChain lane : lanes) {
      LaneMessage shed =
          new LaneMessage.Shed(schedule.pick(lanes).id(), Math.min(1, random.nextDouble(2)));
      operator.ask(lane.primary(), shed, _ -> {});
    }
  }

  private void strikeInMidMove() {
    Fault next = schedule.pick(faults);
    cluster
        .world()
        .schedule(
            random.nextLong(MOVE_LASTS_NS),
            () -> {
              if (!stopped && next != Fault.MOVE_SOURCES) {
                strike(next);
              }
            });
  }

  private void strikeNode(Fault fault) {
    Consumer<Host> hit = host -> take(fault, host.id(), () -> nodes.strike(fault, host));
    if (random.nextBoolean()) {
      hit.accept(schedule.pick(cluster.hosts()));
    } else {
      messageTrigger.lay(host -> {
        if (!stopped && cluster.hosts().contains(host)) {
          hit.accept(host);
        }
      });
    }
  }

  /** The node is killed in the end even if the faults have stopped, as it would not run on. */
  private void stopWithNotice(Host host) {
    if (!host.running()) {
      return;
    }
    schedule.note("STOP_WITH_NOTICE of node " + host.id());
    operator.ask(Address.agent(host.id()), new OperatorRequest.HandOver(), _ -> {});
    schedule.undoWithin(
        LONGEST_NOTICE,
        "the notice of node " + host.id(),
        () -> {
          if (stopped) {
            host.kill();
            cluster.boot(host);
          } else {
            strike(Fault.KILL, host);
          }
        });
  }

  private void strike(Fault fault, Host host) {
    guesses.struck(fault);
    tenants.forEach(Tenant::noteFaultOfCluster);
    nodes.strike(fault, host);
  }

  private void join() {
    if (struck.getOrDefault(Fault.JOIN, 0) <= MOST_JOINS) {
      schedule.note("JOIN");
      operator.join();
    }
  }

  private void loseNode() {
    if (canSpareANode()) {
      lostNode = true;
      schedule.note("NODE_LOSS of node " + nodes.fragile().id());
      cluster.giveUp(nodes.fragile());
    }
  }

  private void drain() {
    if (canSpareANode()) {
      drained = true;
      int node = schedule.pick(cluster.hosts()).id();
      request("DRAIN of node " + node, new OperatorRequest.Drain(node, false));
    }
  }

  /** One node may go, if that leaves two machines. */
  private boolean canSpareANode() {
    return !lostNode && !drained && cluster.shape().machines() >= 3;
  }

  private TenantRules editedRules() {
    return tenants.stream()
        .filter(tenant -> tenant.fate() == Tenant.Fate.EDITED)
        .findAny()
        .orElseThrow()
        .rules();
  }

  private void suspendRule() {
    List<String> rules = List.of(schedule.pick(editedRules().names()));
    String what = "RULE_SUSPENSION of " + rules;
    request(what, new OperatorRequest.SuspendRules(rules, false));
    schedule.undoWithin(
        LONGEST_SUSPENSION,
        what,
        () -> request("resuming " + rules, new OperatorRequest.SuspendRules(rules, true)));
  }

  private void changeRules(Fault fault, Consumer<TenantRules> change) {
    change.accept(editedRules());
    boolean fresh = random.nextInt(3) > 0;
    boolean prunes = struck.containsKey(Fault.FILE_RENAME);
    request(
        fault + (fresh ? ", fresh" : ""),
        new OperatorRequest.ApplyRules(
            ruleFiles(tenants, otherFiles), List.of(), prunes, fresh, false));
  }

  private void request(Object what, OperatorRequest request) {
    schedule.note(what.toString());
    operator.request(request, reply -> schedule.note("  " + what + ": " + reply));
  }
}
