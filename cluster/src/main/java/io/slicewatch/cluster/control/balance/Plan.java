package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.control.balance.Loads.RangeLoad;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.LogPlacement;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.engine.PositionRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A map that is being edited, with the steps that every kind of move is made of. A move adds copies
 * and marks the old ones as leaving; it never stops a copy that runs.
 */
public final class Plan {
  static final int NOBODY = -1;

  /**
   * A node that is loading copies is passed over only for one that costs at most this much more.
   */
  private static final double DETOUR = 1.4;

  /** How much dearer a node is for a copy if it already has all the twins of the other's. */
  private static final double SAME_TWIN_PENALTY = 0.1;

  /** What a new copy takes while it catches up, as a multiple of what it will take afterwards. */
  private static final double CATCHING_UP = 1.5;

  private static final double LARGE_SHARD_BYTES = 256e6;
  private static final double LEAST_EFFORT = 0.25;

  /** Rows are given at least this share of any node's memory. */
  private static final double LITTLE_STATE_SHARE = 1 / 8.0;

  private record Part(PositionRange positions, Weight weight) {}

  final Loads loads;
  final Pressure pressure;

  /** The members that may be given work. */
  final List<Member> nodes;

  private final LogPlacement pairing;
  private final Map<Integer, Double> loading = new HashMap<>();
  private final Map<Integer, Double> givingBytes = new HashMap<>();
  private final Map<Integer, List<Integer>> twinsByNode = new HashMap<>();
  private final Map<Integer, Weight> lingering = new HashMap<>();
  private final Set<PositionRange> touched = new HashSet<>();
  private final List<String> notes = new ArrayList<>();
  private ClusterMap map;

  public Plan(ClusterMap map, Loads loads) {
    this.map = map;
    this.loads = loads;
    this.nodes = map.members().stream().filter(Member::available).toList();
    this.pressure = new Pressure(map, loads, nodes);
    this.pairing = new LogPlacement(map.members().stream().filter(m -> !m.draining()).toList());
    map.shards().stream()
        .filter(copy -> !copy.live())
        .forEach(copy ->
            loading.merge(
                copy.node(), effort(Weight.of(loads.of(Range.positionsOf(copy)))), Double::sum));
    for (Range range : Range.of(map)) {
      pair(range.copies().get(0).node(), range.copies().get(1).node());
      range.leaving().forEach(copy -> giving(copy, range.positions()));
    }
  }

  public ClusterMap map() {
    return map;
  }

  /** What was decided, in words. */
  public List<String> notes() {
    return notes;
  }

  /** Adds a log on the two nodes that can best take it. Tells whether there were two. */
  public boolean addLog(int id, long fromNs) {
    Member primary = cheapest(pressure.ofPrimary(id), NOBODY, _ -> true);
    Member backup =
        primary == null
            ? null
            : cheapest(Weight.ofBackup(loads.ofLog(id)), primary.id(), _ -> true);
    if (primary == null || backup == null) {
      return false;
    }
    pressure.add(primary.id(), pressure.ofPrimary(id));
    pressure.add(backup.id(), Weight.ofBackup(loads.ofLog(id)));
    map = map.with(LogChain.create(id, fromNs, List.of(primary.id(), backup.id())));
    return true;
  }

  void note(String text) {
    notes.add(text);
  }

  Member member(int node) {
    return Objects.requireNonNull(map.member(node));
  }

  boolean isAvailable(int node) {
    return member(node).available();
  }

  /** Whether a node may hold the twin of a copy on another, or on {@link #NOBODY}. */
  boolean canPair(int node, int other) {
    return other == NOBODY || pairing.canPair(node, other);
  }

  /** Whether a range can be split, merged or moved now. */
  boolean isFree(Range range) {
    return !touched.contains(range.positions()) && range.settled(map);
  }

  /** Whether a node would still keep up with this much more. */
  boolean hasCoresFor(Member node, Weight weight) {
    return pressure.on(node).cores() + weight.cores()
        <= Balancer.USABLE_SHARE * loads.capacity(node);
  }

  /** Loading a copy takes most of a core, so a node loads only a few at a time. */
  boolean hasRoom(Member node) {
    return loading.getOrDefault(node.id(), 0.0) + LEAST_EFFORT
        <= Math.clamp(node.cores() / 2, 1, 4);
  }

  /**
   * Whether a range's nodes can give its state away for a reason that can wait. Sending several
   * large states at once starves a node's lanes, and so delays every alert.
   */
  boolean canSpare(Range range) {
    return range.copies().stream()
        .allMatch(copy -> givingBytes.getOrDefault(copy.node(), 0.0) < LARGE_SHARD_BYTES / 2);
  }

  /**
   * Whether a range's nodes have the memory to split it now. Until a split ends, the rows that are
   * in use are held twice. If those do not fit, no copy on the node catches up and it never ends.
   * So a node with much state takes one at a time.
   */
  boolean hasMemoryToSplit(Range range) {
    return range.copies().stream()
        .map(copy -> member(copy.node()))
        .allMatch(node ->
            pressure.on(node).bytes() < LITTLE_STATE_SHARE * (double) node.memoryBytes()
                || !(givingBytes.containsKey(node.id()) || loading.containsKey(node.id())));
  }

  private void giving(ShardCopy copy, PositionRange positions) {
    givingBytes.merge(copy.node(), (double) loads.of(positions).bytes(), Double::sum);
  }

  /** The work of loading a copy and catching up, where 1 is that for a large or a busy shard. */
  private static double effort(Weight weight) {
    return Math.clamp(
        Math.max(weight.bytes() / LARGE_SHARD_BYTES, weight.cores() / Balancer.MOST_CORES),
        LEAST_EFFORT,
        1);
  }

  Weight weightOf(Range range) {
    return Weight.of(loads.of(range.positions()));
  }

  /** The best node for the twin of a copy, or null if the good ones are busy or there is none. */
  @Nullable Member homeFor(Weight weight, int twin) {
    Member best = cheapest(weight, twin, _ -> true);
    if (best == null || hasRoom(best)) {
      return best;
    }
    Member free = cheapest(weight, twin, this::hasRoom);
    return free != null && pressure.cost(free, weight) <= DETOUR * pressure.cost(best, weight)
        ? free
        : null;
  }

  /** Leans towards spreading a node's twins over many others, which then share its rebuilding. */
  @Nullable Member cheapest(Weight weight, int twin, Predicate<Member> allowed) {
    Member best = null;
    double bestCost = Double.MAX_VALUE;
    List<Integer> usual = twinsByNode.getOrDefault(twin, List.of());
    for (Member node : nodes) {
      double share = Collections.frequency(usual, node.id()) / (usual.size() + 1.0);
      double cost = pressure.cost(node, weight) * (1 + SAME_TWIN_PENALTY * share);
      if (cost < bestCost && canPair(node.id(), twin) && allowed.test(node)) {
        best = node;
        bestCost = cost;
      }
    }
    return best;
  }

  void addCopy(PositionRange positions, Weight weight, int node, int twin, boolean founding) {
    long id = map.control().nextCopy();
    map =
        map.with(
            new ShardCopy(id, node, positions.first(), positions.last(), founding, false, false));
    pressure.add(node, weight);
    loading.merge(node, effort(weight), Double::sum);
    pair(node, twin);
    touched.add(positions);
  }

  private void pair(int node, int twin) {
    if (twin != NOBODY) {
      twinsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(twin);
      twinsByNode.computeIfAbsent(twin, _ -> new ArrayList<>()).add(node);
    }
  }

  /** A copy that never became live is of no use to its replacement, and goes at once. */
  void letGo(ShardCopy copy) {
    PositionRange positions = Range.positionsOf(copy);
    map = copy.live() ? map.with(copy.withState(true, true)) : map.withoutShard(copy.id());
    pressure.add(copy.node(), Weight.of(loads.of(positions)).times(-1));
    giving(copy, positions);
    touched.add(positions);
  }

  void remove(ShardCopy copy) {
    map = map.withoutShard(copy.id());
  }

  void move(Range range, ShardCopy copy, int node) {
    letGo(copy);
    addCopy(range.positions(), weightOf(range), node, NOBODY, false);
  }

  void moveLog(LogChain log, int primary, int backup, String why) {
    String name = log.id() == LogChain.VERDICTS ? "the verdict log" : "lane " + log.id();
    note("move %s to nodes %d and %d%s".formatted(name, primary, backup, why));
    Weight asPrimary = pressure.ofPrimary(log.id());
    Weight asBackup = Weight.ofBackup(loads.ofLog(log.id()));
    pressure.add(log.candidates().get(0), asPrimary.times(-1));
    pressure.add(log.candidates().get(1), asBackup.times(-1));
    pressure.add(primary, asPrimary);
    pressure.add(backup, asBackup);
    map = map.with(log.movedTo(primary, backup));
  }

  /** Splits a range after a position, if nodes have room. */
  boolean split(Range range, long position) {
    PositionRange whole = range.positions();
    RangeLoad load = loads.of(whole);
    Weight half = Weight.of(RangeLoad.guess(load.cores() / 2, 0, load.bytes() / 2));
    return replace(
        List.of(range),
        List.of(
            new Part(whole.below(position + 1), half), new Part(whole.from(position + 1), half)));
  }

  /**
   * Cuts a range into several on the least pressed nodes, whatever else they are loading and even
   * if a move of it is under way.
   */
  void scatter(Range range, List<Long> cuts, double pieceCores) {
    range.copies().forEach(this::letGo);
    Weight piece =
        Weight.of(
            RangeLoad.guess(
                pieceCores, 0, loads.of(range.positions()).bytes() / (cuts.size() + 1)));
    // The old copies keep their threads busy until the pieces have caught up.
    Set<Integer> old =
        map.shards().stream()
            .filter(copy -> copy.leaving() && Range.positionsOf(copy).overlaps(range.positions()))
            .map(ShardCopy::node)
            .collect(Collectors.toSet());
    Weight busy =
        new Weight(Math.min(2 * Balancer.MOST_CORES, 2 * (cuts.size() + 1) * pieceCores), 0, 0);
    old.forEach(node -> pressure.add(node, busy));
    long first = range.positions().first();
    for (int i = 0; i <= cuts.size(); i++) {
      PositionRange positions =
          new PositionRange(first, i < cuts.size() ? cuts.get(i) : range.positions().last());
      int one = Objects.requireNonNull(cheapest(piece, NOBODY, _ -> true)).id();
      addCopy(positions, piece, one, NOBODY, false);
      addCopy(
          positions,
          piece,
          Objects.requireNonNull(cheapest(piece, one, _ -> true)).id(),
          one,
          false);
      first = positions.last() + 1;
    }
  }

  /** Whether two nodes that may be given work can hold twins. */
  boolean hasAPair() {
    return nodes.stream().anyMatch(node -> canPair(node.id(), nodes.getFirst().id()));
  }

  /** Gives a range's hottest position a range of its own, if nodes have room. */
  boolean isolate(Range range) {
    PositionRange whole = range.positions();
    RangeLoad load = loads.of(whole);
    long position = load.hotPosition();
    Weight hot = Weight.of(RangeLoad.guess(load.cores() * load.hotShare(), 0, 0));
    Weight side =
        Weight.of(RangeLoad.guess(load.cores() * (1 - load.hotShare()) / 2, 0, load.bytes() / 2));
    List<Part> parts =
        new ArrayList<>(List.of(new Part(new PositionRange(position, position), hot)));
    if (position != whole.first()) {
      parts.add(new Part(whole.below(position), side));
    }
    if (position != whole.last()) {
      parts.add(new Part(whole.from(position + 1), side));
    }
    return replace(List.of(range), parts);
  }

  /** Merges two neighbours, if nodes have room. */
  boolean merge(Range lower, Range upper) {
    RangeLoad low = loads.of(lower.positions());
    RangeLoad high = loads.of(upper.positions());
    Weight both =
        Weight.of(RangeLoad.guess(low.cores() + high.cores(), 0, low.bytes() + high.bytes()));
    return replace(
        List.of(lower, upper), List.of(new Part(lower.positions().join(upper.positions()), both)));
  }

  /** Each new range goes where it costs least, but stays near its rows unless that costs more. */
  private boolean replace(List<Range> old, List<Part> made) {
    List<ShardCopy> copies = old.stream().flatMap(range -> range.copies().stream()).toList();
    List<Member> hosts = copies.stream().map(copy -> member(copy.node())).toList();
    if (!hosts.stream().allMatch(host -> host.available() && hasRoom(host))
        || !canPair(hosts.get(0).id(), hosts.get(1).id())) {
      return false;
    }
    Weight work = new Weight(made.stream().mapToDouble(part -> part.weight.cores()).sum(), 0, 0);
    // The old copies run until the new have caught up. Where both do not fit, they still count.
    hosts.stream()
        .distinct()
        .filter(host -> !hasCoresFor(host, work.times(CATCHING_UP)))
        .forEach(host -> lingering.merge(host.id(), work, Weight::plus));
    copies.forEach(this::letGo);
    lingering.forEach(pressure::add);
    for (Part part : made) {
      Weight each = part.weight;
      int twin = NOBODY;
      for (int i = 0; i < 2; i++) {
        Member near = cheapest(each, twin, hosts::contains);
        Member far = cheapest(each, twin, this::hasRoom);
        Member home = Objects.requireNonNull(near);
        if (far != null && pressure.cost(far, each) * 1.1 < pressure.cost(home, each)) {
          home = far;
        }
        addCopy(part.positions, each, home.id(), twin, false);
        twin = home.id();
      }
    }
    lingering.forEach((node, weight) -> pressure.add(node, weight.times(-1)));
    return true;
  }
}
