package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.control.balance.Loads.RangeLoad;
import io.slicewatch.cluster.feed.RouteSample;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LaneLoad;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.services.DiskRoom;
import io.slicewatch.cluster.shard.ShardLoad;
import io.slicewatch.engine.PositionRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns what copies, lanes and nodes report into {@link Loads}. */
public final class LoadHistory {
  /** A copy that gets through less event time in a second stands still. */
  private static final double STALLED_SPEED = 0.05;

  /** How long the leader listens before it knows what anything needs. */
  public static final int SECONDS_TO_MEASURE = Demand.SECONDS_TO_MEASURE;

  /** After a restart of all nodes, copies may need this long to load their checkpoints. */
  private static final int SECONDS_TO_AWAIT_REPORTS = 60;

  private static final double NEWEST_WEIGHT = 0.3;
  static final long LAGGING_NS = Duration.ofSeconds(1).toNanos();

  private final Map<Long, ShardLoad> reports = new HashMap<>();
  private final Map<Integer, LaneLoad> lanes = new TreeMap<>();
  private final Set<Integer> fullDisks = new TreeSet<>();
  private final Set<Integer> lowDisks = new TreeSet<>();
  private final Map<Integer, Long> roomForStates = new HashMap<>();
  private final SlowDisks slowDisks = new SlowDisks();
  private final Demand demand = new Demand();
  private final Capacities capacities = new Capacities();
  private final MoveRateLimit rateLimit = new MoveRateLimit();
  private final CatchUpWatch catchUp = new CatchUpWatch();
  private final Payback payback = new Payback();
  private Loads loads = Loads.NONE;
  private long seconds;

  public void record(ClusterMap map, ShardLoad report) {
    if (map.shard(report.copy()) != null) {
      reports.put(report.copy(), report);
    }
  }

  public void record(LaneLoad report) {
    payback.record(report);
    lanes.merge(
        report.lane(),
        report,
        (old, now) ->
            new LaneLoad(
                now.lane(),
                old.cpuCores() + NEWEST_WEIGHT * (now.cpuCores() - old.cpuCores()),
                now.eventsPerSecond(),
                // Sources take a while to come back to a lane that has just failed over.
                Math.max(now.connections(), old.connections() * 9 / 10),
                old.kernelShare() + NEWEST_WEIGHT * (now.kernelShare() - old.kernelShare()),
                now.lagNs()));
  }

  public void record(RouteSample sample) {
    demand.record(sample);
  }

  /** Takes what a node's logs may still write. */
  public void recordRoom(int node, DiskRoom room) {
    if (room.isLow()) {
      lowDisks.add(node);
    } else {
      lowDisks.remove(node);
    }
    if (room.isNearlyFull()) {
      fullDisks.add(node);
    } else {
      fullDisks.remove(node);
    }
  }

  /** Takes a node's {@link DiskRoom#forStatesBytes}, which release 0.4.0 does not tell. */
  public void recordRoomForStates(int node, @Nullable Long bytes) {
    roomForStates.compute(node, (_, _) -> bytes);
  }

  public void recordDiskSpeed(int node, boolean isSlow) {
    slowDisks.record(node, isSlow);
  }

  private Set<Integer> latelySlow(ClusterMap map) {
    Set<Integer> nodes = new TreeSet<>(capacities.latelySlow());
    nodes.addAll(slowDisks.toAvoid(map));
    return nodes;
  }

  /** The nodes that logs leave of their own accord, for want of room. */
  public Set<Integer> fullDisks() {
    return Collections.unmodifiableSet(fullDisks);
  }

  /** The nodes whose logs are short of room. */
  public Set<Integer> lowDisks() {
    return Collections.unmodifiableSet(lowDisks);
  }

  /** Takes in the lanes' samples between two seconds, and tells whether the load has jumped. */
  public boolean foreseesAJump(ClusterMap map) {
    List<Range> ranges = Range.of(map);
    if (ranges.isEmpty() || !demand.forecast(ranges, map.isLarge())) {
      return false;
    }
    rateLimit.changed();
    loads = conclude(map, ranges);
    return true;
  }

  /** Moves on by a second. */
  public void advance(ClusterMap map) {
    reports.keySet().removeIf(id -> !isRunning(map, map.shard(id)));
    lowDisks.removeIf(node -> !map.isUp(node));
    roomForStates.keySet().removeIf(node -> !map.isUp(node));
    seconds++;
    slowDisks.advance(map);
    List<Range> ranges = Range.of(map);
    boolean jumped = demand.forecast(ranges, map.isLarge());
    Stream<ShardCopy> live = map.shards().stream().filter(ShardCopy::live);
    catchUp.advance(leadingLagNs(ranges), worstLagNs(live.map(copy -> reports.get(copy.id()))));
    ranges.forEach(this::measure);
    demand.advance(map);
    // Twins that rest for the leading copies look starved, which says nothing about their nodes.
    boolean shrunk =
        capacities.advance(
            map,
            isCatchingUp(map) ? Map.of() : givenByShortNodes(map),
            node -> bytesOn(map, node),
            loads.isInUse(LogChain.VERDICTS));
    if (jumped) {
      rateLimit.changed();
    } else if (shrunk) {
      rateLimit.adapt();
    }
    rateLimit.advance(map, demand.loads(), loads.isInUse(LogChain.VERDICTS));
    payback.advance(
        map, nodesThatAreStuck(map), leadingLagNs(ranges) <= LAGGING_NS && !isCatchingUp(map));
    loads = conclude(map, ranges);
  }

  /** Whether a node whose pings have been late for so many seconds should lose its logs. */
  public boolean paysToEvict(ClusterMap map, Member node, double secondsSuspected) {
    int connections = 0;
    for (LogChain lane : map.lanes()) {
      if (lane.open().holders().contains(node.id())) {
        LaneLoad report = lanes.get(lane.id());
        // A stall often brings a new leader, which has yet to hear what is at stake.
        if (report == null && secondsSuspected < SECONDS_TO_MEASURE) {
          return false;
        }
        connections += report == null ? 0 : report.connections();
      }
    }
    long room =
        map.members().stream()
            .filter(other -> other.available() && other.id() != node.id())
            .mapToLong(other -> other.abilities().maxSources())
            .sum();
    // Each source has a connection to its lane's primary, and one to the backup.
    long needed = 2L * lanes.values().stream().mapToLong(LaneLoad::connections).sum();
    return payback.paysToEvict(node, connections, needed <= room, secondsSuspected);
  }

  private Set<Integer> nodesThatAreStuck(ClusterMap map) {
    Set<Integer> nodes = new HashSet<>();
    for (ShardCopy copy : map.shards()) {
      ShardLoad report = reports.get(copy.id());
      if (report != null && report.lagNs() > LAGGING_NS && report.isStuck()) {
        nodes.add(copy.node());
      }
    }
    return nodes;
  }

  private double bytesOn(ClusterMap map, int node) {
    return map.shards().stream()
        .filter(copy -> copy.node() == node)
        .mapToDouble(copy -> (double) loads.of(Range.positionsOf(copy)).bytes())
        .sum();
  }

  public Loads loads() {
    return loads;
  }

  /** The latest report of a copy that runs. */
  public @Nullable ShardLoad latest(long copy) {
    return reports.get(copy);
  }

  /** The replaced rule versions, not yet retired, of which no range has anything left. */
  public Set<Integer> drainedEverywhere(ClusterMap map) {
    List<List<Integer>> reported =
        Range.of(map).stream()
            .map(range ->
                leading(range.copies().stream().filter(ShardCopy::live))
                    .map(ShardLoad::drainedRules)
                    .orElse(List.of()))
            .toList();
    Set<Integer> drained = new TreeSet<>(reported.isEmpty() ? List.of() : reported.getFirst());
    reported.forEach(drained::retainAll);
    map.changes().forEach(change -> drained.removeAll(change.retired()));
    return drained;
  }

  /**
   * The rules that every live copy of some range wants suspended, knowing the newest change. They
   * are in the order in which the range's first copy names them.
   */
  public Map<String, String> rulesToSuspend(ClusterMap map) {
    Map<String, String> reasons = new LinkedHashMap<>();
    wantedByARange(
            map, load -> load.change() == map.inForce().number() ? load.rulesToSuspend() : Map.of())
        .forEach(rule -> reasons.put(rule.getKey(), rule.getValue()));
    return reasons;
  }

  /**
   * The entries for the rules that every live copy of some range asks about. A rule is in no
   * trouble while one copy keeps up with it, however far its twin trails.
   */
  private <K, V> List<Map.Entry<K, V>> wantedByARange(
      ClusterMap map, Function<ShardLoad, Map<K, V>> asked) {
    List<Map.Entry<K, V>> entries = new ArrayList<>();
    for (Range range : Range.of(map)) {
      List<Map<K, V>> wanted =
          range.copies().stream()
              .filter(copy -> copy.live() && map.isUp(copy.node()))
              .map(copy -> reports.get(copy.id()))
              .map(load -> load == null ? Map.<K, V>of() : asked.apply(load))
              .toList();
      wanted.stream()
          .flatMap(each -> each.entrySet().stream())
          .filter(rule -> wanted.stream().allMatch(each -> each.containsKey(rule.getKey())))
          .forEach(entries::add);
    }
    return entries;
  }

  /** What the rules of metered teams use in all ranges, by one copy of each. */
  public Map<String, ShardLoad.RuleUse> useByRule(ClusterMap map) {
    Map<String, ShardLoad.RuleUse> uses = new TreeMap<>();
    for (Range range : Range.of(map)) {
      leading(range.copies().stream().filter(ShardCopy::live))
          .ifPresent(load ->
              load.useByRule()
                  .forEach((rule, use) -> uses.merge(rule, use, ShardLoad.RuleUse::plus)));
    }
    uses.keySet().removeAll(map.changes().getLast().suspended().keySet());
    return uses;
  }

  /** The earliest of the ranges' {@link ShardLoad#runawayStopsNs}, less those that the map has. */
  public Map<Integer, Long> runawayStopsNs(ClusterMap map) {
    Map<Integer, Long> stopsNs = new TreeMap<>();
    wantedByARange(map, ShardLoad::runawayStopsNs)
        .forEach(stop -> stopsNs.merge(stop.getKey(), stop.getValue(), Math::min));
    stopsNs
        .entrySet()
        .removeIf(stop ->
            map.changes().stream()
                .map(change -> change.earlyStopsNs().get(stop.getKey()))
                .anyMatch(decidedNs -> decidedNs != null && decidedNs <= stop.getValue()));
    return stopsNs;
  }

  private static boolean isRunning(ClusterMap map, @Nullable ShardCopy copy) {
    return copy != null && map.isUp(copy.node());
  }

  private Optional<ShardLoad> leading(Stream<ShardCopy> copies) {
    return copies
        .map(copy -> reports.get(copy.id()))
        .filter(Objects::nonNull)
        .min(Comparator.comparingLong(ShardLoad::lagNs));
  }

  /** A copy that has lost its twin may need its neighbours moved, so that does not count. */
  private boolean isCatchingUp(ClusterMap map) {
    // A new copy would have to read and hold all that waits for the source, and then judge it too.
    boolean isBacklogComing = reports.values().stream().anyMatch(LoadHistory::waitsForASource);
    return (catchUp.isCatchingUp() || isBacklogComing) && !Range.anyCopyIsDown(map);
  }

  private static boolean waitsForASource(ShardLoad report) {
    return report.speed() < STALLED_SPEED && report.lagNs() <= LAGGING_NS;
  }

  private long leadingLagNs(List<Range> ranges) {
    return worstLagNs(
        ranges.stream()
            .flatMap(range ->
                leading(Stream.concat(range.copies().stream(), range.leaving().stream()))
                    .stream()));
  }

  private static long worstLagNs(Stream<@Nullable ShardLoad> some) {
    return some.mapToLong(report -> report == null ? 0 : report.lagNs()).max().orElse(0);
  }

  /** Twins do the same work, so the lower figure counts: the other may be writing a checkpoint. */
  private void measure(Range range) {
    List<ShardCopy> telling = new ArrayList<>();
    List<Double> needs = new ArrayList<>();
    Double least = null;
    for (ShardCopy copy : range.copies()) {
      ShardLoad report = reports.get(copy.id());
      if (report != null && report.showsDemand()) {
        telling.add(copy);
        needs.add(report.demand());
        double usual = report.demand() * capacities.speed(copy.node());
        least = least == null ? usual : Math.min(least, usual);
      }
    }
    if (telling.size() == 2 && range.leaving().isEmpty()) {
      capacities.compare(telling.get(0).node(), needs.get(0), telling.get(1).node(), needs.get(1));
    }
    ShardLoad report = leading(range.copies().stream()).orElse(null);
    if (report != null) {
      if (catchUp.areLeadersCatchingUp() && !report.needsMoreThanAThread()) {
        // A backlog comes in blocks, so a report may have the CPU for one and none of its progress.
        least = demand.cores(range.positions());
      } else if (least != null && report.isHeldUp()) {
        // Its fixed costs, divided by the little event time that passes, would look like work.
        least = Math.min(least, report.cores());
      }
      demand.measure(range.positions(), report, least);
    }
  }

  private Map<Integer, Double> givenByShortNodes(ClusterMap map) {
    Map<Integer, Double> given = new TreeMap<>();
    Set<Integer> starving = new HashSet<>();
    for (ShardCopy copy : map.shards()) {
      ShardLoad report = reports.get(copy.id());
      if (report != null) {
        given.merge(copy.node(), report.cores(), Double::sum);
        if (report.isStarved()) {
          starving.add(copy.node());
        }
      }
    }
    for (LogChain lane : map.lanes()) {
      given.merge(lane.primary().node(), loads.ofLog(lane.id()).cpuCores(), Double::sum);
    }
    given.keySet().retainAll(starving);
    return given;
  }

  /**
   * No placement helps a cluster whose demand is more than it has. So all demands are then scaled
   * down to what it can do, and a range counts as hot only if it would be at that rate.
   */
  private Loads conclude(ClusterMap map, List<Range> ranges) {
    Map<Integer, Double> cores = capacities.of(map);
    Map<PositionRange, RangeLoad> demands = demand.loads();
    double wanted = 2 * demands.values().stream().mapToDouble(RangeLoad::cores).sum();
    double usable =
        MoveBudget.USABLE_SHARE
            * map.members().stream()
                .filter(Member::up)
                .mapToDouble(node -> cores.getOrDefault(node.id(), 0.0))
                .sum();
    double left =
        Math.max(
            usable / 2, usable - lanes.values().stream().mapToDouble(LaneLoad::cpuCores).sum());
    boolean tooMuch = wanted > left;
    if (tooMuch) {
      demands.replaceAll((_, load) -> load.withCores(load.cores() * left / wanted));
    }
    Set<Long> backlogged = new HashSet<>();
    Set<Integer> saturated = new HashSet<>();
    for (ShardCopy copy : map.shards()) {
      ShardLoad report = reports.get(copy.id());
      if (report != null
          && report.lagNs() > LAGGING_NS
          && (copy.live() ? report.isBacklogged() : report.isStarved())) {
        backlogged.add(copy.id());
      }
      if (report != null && report.isShortOfCpu()) {
        saturated.add(copy.node());
      }
    }
    boolean late = leadingLagNs(ranges) > LAGGING_NS;
    return new Loads(
        demands,
        lanes,
        cores,
        backlogged,
        saturated,
        latelySlow(map),
        tooMuch || late,
        late,
        isCatchingUp(map) ? Loads.Allowance.CATCHING_UP : rateLimit.allowance(),
        rateLimit.calmSeconds(),
        payback,
        new Loads.Disks(
            Map.copyOf(roomForStates),
            Set.copyOf(reports.keySet()),
            seconds <= SECONDS_TO_AWAIT_REPORTS));
  }
}
