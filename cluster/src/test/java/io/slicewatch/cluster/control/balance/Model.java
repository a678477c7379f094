package io.slicewatch.cluster.control.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.feed.RouteSample;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LaneLoad;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.shard.ShardLoad;
import io.slicewatch.engine.PositionRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * A cluster reduced to what the balancer sees. Work and rows lie at points among the positions,
 * reports are noisy, and a new copy takes a few seconds to become live.
 */
final class Model {
  static final long HOT_ACCOUNT = 0x5000_0000L << Integer.SIZE;

  private static final int SECONDS_TO_LOAD = 3;
  private static final double NOISE = 0.2;

  private record Point(double cores, double rows) {}

  private record Truth(
      double cores, long rows, long rowSplit, long[] positions, double[] coresUpTo) {}

  double bytesARow = 70;
  double shareInTiles;
  final List<String> notes = new ArrayList<>();
  final Map<Integer, Double> laneCores = new HashMap<>();
  final Map<Integer, Double> slowness = new HashMap<>();
  final Map<Integer, Double> kernelShares = new HashMap<>();
  final Map<Integer, Integer> laneConnections = new HashMap<>();
  final Map<Integer, Double> laneLagSeconds = new HashMap<>();

  /**
   * The cores that other programs leave to some nodes. The largest copy of such a node falls behind
   * while the node has more work than that, and catches up while it has less.
   */
  final Map<Integer, Double> coresLeft = new HashMap<>();

  /** By copy, the seconds that it is behind for want of those cores. */
  final Map<Long, Double> secondsBehind = new HashMap<>();

  /**
   * Whether a copy with more than a core of work falls ever further behind, and so never goes live.
   */
  boolean threadsSaturate;

  /** Whether all the copies of a node with more work than cores fall behind. */
  boolean nodesSaturate;

  /** Whether the lanes report where their events go. */
  boolean lanesSample;

  /** How far backpressure keeps every copy behind the clock. */
  double sharedLagSeconds;

  /** The seconds of events that a late lane lets through in a second. Copies use as much CPU. */
  double sharedSpeed = 1;

  /**
   * Whether a backlog comes in blocks. Copies then work at twice the usual cost throughout, and
   * their progress shows in every third second alone.
   */
  boolean progressComesInLeaps;

  /** What a step really takes, if not what forecasts assume. */
  double secondsAStep;

  /** Whether the copies of a node that is down are left in the map, as they are at first. */
  boolean waitsForNodesThatAreDown;

  /** Whether a small cluster gets lanes for the nodes that join it. A large one always does. */
  boolean addsLanes;

  ClusterMap map;

  private final SplittableRandom random;
  private final TreeMap<Long, Point> points = new TreeMap<>(Long::compareUnsigned);
  final LoadHistory history = new LoadHistory();
  private final Map<Long, Integer> ages = new HashMap<>();
  private final Map<PositionRange, Truth> truths = new HashMap<>();

  private Map<Long, Double> lastSecondsBehind = Map.of();

  Model(long seed, int nodes, int machines, int cores) {
    random = new SplittableRandom(seed);
    map =
        ClusterMap.empty(Settings.defaults(1))
            .with(new Change(0, Map.of(), true, 0, Set.of(), true));
    for (int node = 0; node < nodes; node++) {
      join("m" + node % machines, cores);
    }
    map = Sizing.layOut(map);
  }

  int join(String machine, int cores) {
    int id = map.control().nextNode();
    map = map.with(Member.of(id, "node-" + id, machine, cores, cores * (4L << 30)));
    return id;
  }

  void setState(int node, boolean up, boolean draining) {
    map = map.with(member(node).withState(up, draining));
  }

  Member member(int node) {
    return Objects.requireNonNull(map.member(node));
  }

  /** Adds work and rows, for one copy, spread over a range. */
  void spread(PositionRange range, double cores, double rows) {
    int count = 8_000;
    for (int i = 0; i < count; i++) {
      long offset = Long.remainderUnsigned(random.nextLong(), range.last() - range.first());
      points.put(range.first() + offset, new Point(cores / count, rows / count));
    }
  }

  void addHotAccount(double cores, double rows) {
    spread(new PositionRange(HOT_ACCOUNT, HOT_ACCOUNT + 0xFFFF_FFFFL), cores, rows);
  }

  void addSequentialSlice(long position, double cores) {
    points.put(position, new Point(cores, 1));
  }

  void clearLoad() {
    points.clear();
  }

  void run(int seconds) {
    truths.clear();
    for (int i = 0; i < seconds; i++) {
      step();
    }
  }

  /** Runs on, and returns what was decided meanwhile. */
  List<String> decisionsIn(int seconds) {
    notes.clear();
    run(seconds);
    return notes;
  }

  private void step() {
    starve();
    for (ShardCopy copy : map.shards()) {
      if (map.isUp(copy.node()) && ages.merge(copy.id(), 1, Integer::sum) >= SECONDS_TO_LOAD) {
        ShardLoad report = report(copy);
        map =
            map.with(
                copy.withState(
                    copy.live() || nodesSaturate || report.lagNs() <= 1e9 * sharedLagSeconds,
                    copy.leaving()));
        history.record(map, report);
      }
    }
    lastSecondsBehind = Map.copyOf(secondsBehind);
    for (LogChain log : map.logs()) {
      List<Integer> wanted = log.candidates().subList(0, 2);
      if (!wanted.equals(log.open().holders())) {
        map = map.with(log.continuedBy(new Segment(log.open().epoch() + 1, 0, wanted, List.of())));
      }
      double cores = laneCores.getOrDefault(log.id(), 0.0);
      int connections = laneConnections.getOrDefault(log.id(), cores > 0 ? 100 : 0);
      double kernelShare = kernelShares.getOrDefault(log.primary().node(), 0.0);
      long lagNs = (long) (1e9 * laneLagSeconds.getOrDefault(log.id(), 0.6));
      history.record(new LaneLoad(log.id(), noisy(cores), 0, connections, kernelShare, lagNs));
    }
    if (lanesSample) {
      cutSurges();
    }
    history.advance(map);
    MovePlan plan = new MovePlan(map, history.loads());
    Repair.finishMoves(plan, _ -> true);
    BackupSpreader.tend(plan, history.fullDisks());
    if (!Repair.replaceCopies(plan, node -> !waitsForNodesThatAreDown && !map.isUp(node))) {
      Balancer.balance(plan);
    }
    if (map.isLarge() || addsLanes) {
      int lanes = map.lanes().size();
      int missing = Sizing.missingLanes(map, history.loads(), false);
      plan.addLogs(IntStream.range(lanes, lanes + missing).boxed().toList(), 0);
    }
    accept(plan);
  }

  private void starve() {
    secondsBehind.replaceAll((_, seconds) -> seconds - 0.5);
    coresLeft.forEach((node, left) -> {
      if (coresOn(node) > left) {
        copiesOn(node).stream()
            .max(Comparator.comparingDouble(copy -> cores(Range.positionsOf(copy))))
            .ifPresent(copy -> secondsBehind.merge(copy.id(), 1.0, Double::sum));
      }
    });
    secondsBehind
        .entrySet()
        .removeIf(each -> each.getValue() <= 0 || map.shard(each.getKey()) == null);
  }

  private void cutSurges() {
    Truth all = truths.computeIfAbsent(PositionRange.ALL, this::truthOf);
    long[] positions = sample(all, 8_000).stream().mapToLong(Long::longValue).toArray();
    boolean many = map.isLarge();
    double assumed = many ? Demand.SECONDS_A_STEP_AMONG_MANY : Demand.MOST_SECONDS_A_STEP;
    double steps = all.cores / (secondsAStep > 0 ? secondsAStep : assumed);
    history.record(new RouteSample(0, steps, positions));
    if (history.foreseesAJump(map)) {
      MovePlan plan = new MovePlan(map, history.loads());
      Balancer.cutOversized(plan);
      accept(plan);
    }
  }

  private void accept(MovePlan plan) {
    check(plan.map());
    notes.addAll(plan.notes());
    map = plan.map();
  }

  /** The ranges still cover every position, and no decision has cost one a running copy. */
  private void check(ClusterMap next) {
    long expected = 0;
    boolean whole = Range.of(map).stream().allMatch(range -> range.runningCopies(map) >= 2);
    for (Range range : Range.of(next)) {
      assertThat(range.positions().first()).isEqualTo(expected);
      assertThat(range.copies()).hasSize(2);
      assertThat(range.copies().get(0).node()).isNotEqualTo(range.copies().get(1).node());
      assertThat(!whole || range.runningCopies(next) >= 2).isTrue();
      expected = range.positions().last() + 1;
    }
    assertThat(expected).isZero();
  }

  private ShardLoad report(ShardCopy copy) {
    Truth truth = truths.computeIfAbsent(Range.positionsOf(copy), this::truthOf);
    double needed = truth.cores * slowness.getOrDefault(copy.node(), 1.0);
    double behind = secondsBehind.getOrDefault(copy.id(), 0.0);
    double speed = 1 - behind + lastSecondsBehind.getOrDefault(copy.id(), 0.0);
    double lagSeconds = sharedLagSeconds + behind;
    boolean backlogged = behind > 0;
    if (threadsSaturate && needed >= 1) {
      speed = 1 / needed;
      lagSeconds = ages.getOrDefault(copy.id(), 0);
      backlogged = true;
    }
    if (nodesSaturate && coresOn(copy.node()) > 0.75 * member(copy.node()).cores()) {
      speed = Math.min(speed, 0.75 * member(copy.node()).cores() / coresOn(copy.node()));
      lagSeconds = Math.max(lagSeconds, 5);
      backlogged = true;
    }
    double cores = noisy(needed * speed);
    if (progressComesInLeaps) {
      cores = noisy(2 * needed * 1.5);
      speed = ages.getOrDefault(copy.id(), 0) % 3 == 0 ? 4 : 0.25;
      backlogged = true;
    }
    return new ShardLoad(
        copy.id(),
        cores,
        0,
        truth.rows,
        (long) (truth.rows * (bytesARow * (1 - shareInTiles) + 3 * shareInTiles)),
        (long) (1e9 * lagSeconds),
        speed * sharedSpeed,
        backlogged ? 1 : cores,
        sample(truth, 256),
        truth.rowSplit,
        List.of(),
        List.of(),
        Map.of(),
        0,
        Map.of(),
        Map.of(),
        false,
        (long) (truth.rows * (1 - shareInTiles)),
        (long) (truth.rows * shareInTiles * 60));
  }

  private Truth truthOf(PositionRange range) {
    double[] coresUpTo = within(range).values().stream().mapToDouble(Point::cores).toArray();
    Arrays.parallelPrefix(coresUpTo, Double::sum);
    long[] positions = within(range).keySet().stream().mapToLong(Long::longValue).toArray();
    return new Truth(cores(range), rows(range), halve(range, Point::rows), positions, coresUpTo);
  }

  private List<Long> sample(Truth truth, int steps) {
    if (truth.cores == 0) {
      return List.of();
    }
    return random
        .doubles(steps, 0, truth.cores)
        .mapToInt(pick -> Math.abs(Arrays.binarySearch(truth.coresUpTo, pick) + 1))
        .mapToObj(index -> truth.positions[Math.min(index, truth.positions.length - 1)])
        .toList();
  }

  private double noisy(double cores) {
    return Math.min(1, cores * (1 + random.nextDouble(-NOISE, NOISE)));
  }

  /** The most even cut, or the last position if even that leaves nine tenths on one side. */
  private long halve(PositionRange range, ToDoubleFunction<Point> measure) {
    double total = total(range, measure);
    double below = 0;
    double bestSmaller = total / 10;
    long best = range.last();
    for (Map.Entry<Long, Point> point : within(range).entrySet()) {
      below += measure.applyAsDouble(point.getValue());
      if (Math.min(below, total - below) > bestSmaller) {
        bestSmaller = Math.min(below, total - below);
        best = point.getKey();
      }
    }
    return best;
  }

  double cores(PositionRange range) {
    return total(range, Point::cores);
  }

  long rows(PositionRange range) {
    return (long) total(range, Point::rows);
  }

  private double total(PositionRange range, ToDoubleFunction<Point> measure) {
    return within(range).values().stream().mapToDouble(measure).sum();
  }

  private Map<Long, Point> within(PositionRange range) {
    return points.subMap(range.first(), true, range.last(), true);
  }

  /** The cores that the balancer takes one copy of every range to need, together. */
  double believedCores() {
    return history.loads().ranges().values().stream().mapToDouble(Loads.RangeLoad::cores).sum();
  }

  double coresOn(int node) {
    double lanes =
        map.lanes().stream()
            .filter(lane -> lane.primary().node() == node)
            .mapToDouble(lane -> laneCores.getOrDefault(lane.id(), 0.0))
            .sum();
    double shards = copiesOn(node).stream().mapToDouble(c -> cores(Range.positionsOf(c))).sum();
    return lanes + shards * slowness.getOrDefault(node, 1.0);
  }

  List<ShardCopy> copiesOn(int node) {
    return map.shards().stream().filter(copy -> copy.node() == node).toList();
  }

  /** The busiest node's true share of its CPU, over the mean. */
  double busiest() {
    List<Member> nodes = map.members().stream().filter(Member::available).toList();
    double mean =
        nodes.stream().mapToDouble(node -> coresOn(node.id())).sum()
            / nodes.stream().mapToInt(Member::cores).sum();
    return nodes.stream().mapToDouble(n -> coresOn(n.id()) / n.cores()).max().orElseThrow() / mean;
  }

  boolean twinsAreOnTwoMachines() {
    return Range.of(map).stream()
        .allMatch(range ->
            range.copies().stream().map(c -> member(c.node()).machine()).distinct().count() == 2);
  }
}
