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
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A map that is being edited, with the steps that every kind of move is made of. A move adds copies
 * and marks the old ones as leaving; it never stops a copy that runs.
 */
public final class MovePlan {
  static final int NOBODY = -1;

  /** A node that is loading copies is passed over only for one that costs this much more. */
  private static final double DETOUR = 0.4;

  /** The worth of spreading a node's twins over many others, and of leaving rows where they are. */
  private static final double PREFERENCE = 0.1;

  private record Piece(PositionRange positions, Weight weight) {}

  /** A copy that is not made, and the node that comes nearest to having the disk for it. */
  public record Shortage(String shard, int node, long neededBytes, long roomBytes) {}

  final Loads loads;
  final Cost cost;
  final MoveBudget budget;
  final DiskPlan disks;

  /** The members that may be given work. */
  final List<Member> nodes;

  private final LogPlacement pairing;
  private final Map<Integer, List<Integer>> twinsByNode = new HashMap<>();
  private final Map<Integer, Weight> lingering = new HashMap<>();
  private final Set<PositionRange> touched = new HashSet<>();
  private final List<String> notes = new ArrayList<>();
  private final List<Shortage> shortages = new ArrayList<>();
  private ClusterMap map;

  public MovePlan(ClusterMap map, Loads loads) {
    this.map = map;
    this.loads = loads;
    this.nodes =
        map.members().stream()
            .filter(node -> node.available() && !map.onlyVotes(node.id()))
            .toList();
    this.cost = new Cost(map, loads, nodes);
    this.budget = new MoveBudget(map, loads, cost, nodes);
    this.disks = new DiskPlan(this);
    this.pairing = new LogPlacement(map.members().stream().filter(m -> !m.draining()).toList());
    for (Range range : Range.of(map)) {
      pair(range.copies().get(0).node(), range.copies().get(1).node());
      range.leaving().forEach(copy -> lingering.merge(copy.node(), running(range), Weight::plus));
    }
    if (map.isLarge() && !map.lanes().isEmpty()) {
      new LaneNodes(this, map.lanes().size()).reserve();
    }
  }

  public ClusterMap map() {
    return map;
  }

  /** What was decided, in words. */
  public List<String> notes() {
    return notes;
  }

  public List<Shortage> shortages() {
    return shortages;
  }

  /** Adds logs, each on the two nodes that can best take it, for as long as there are two. */
  public void addLogs(List<Integer> ids, long fromNs) {
    int lanes =
        map.lanes().size() + (int) ids.stream().filter(id -> id != LogChain.VERDICTS).count();
    LaneNodes laneNodes = map.isLarge() ? new LaneNodes(this, lanes) : null;
    for (int id : ids) {
      Optional<List<Integer>> chosen =
          laneNodes == null ? new LogSpreader(this).place(id) : laneNodes.place(id);
      List<Integer> pair = chosen.or(() -> cheapestPair(id)).orElse(null);
      if (pair == null) {
        return;
      }
      cost.add(pair.getFirst(), cost.ofPrimary(id));
      cost.add(pair.getLast(), Weight.ofBackup(loads.ofLog(id)));
      map = map.with(LogChain.create(id, fromNs, pair));
    }
  }

  private Optional<List<Integer>> cheapestPair(int log) {
    Weight asBackup = Weight.ofBackup(loads.ofLog(log));
    return Optional.ofNullable(cheapest(cost.ofPrimary(log), NOBODY, _ -> true))
        .flatMap(primary ->
            Optional.ofNullable(cheapest(asBackup, primary.id(), _ -> true))
                .map(backup -> List.of(primary.id(), backup.id())));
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

  /** Whether a node may be given work that could stay where it is, or go elsewhere. */
  boolean isTrusted(Member node) {
    return !loads.latelySlow().contains(node.id());
  }

  /**
   * Whether a node may hold the twin of a copy on another. With {@link #NOBODY} it may, unless that
   * leaves no place for the twin though two other nodes could hold both.
   */
  boolean canPair(int node, int other) {
    return other == NOBODY ? hasPartner(node) || !hasAPair() : pairing.canPair(node, other);
  }

  private boolean hasPartner(int node) {
    return nodes.stream().anyMatch(other -> pairing.canPair(node, other.id()));
  }

  /** Whether a range can be split, merged or moved now. */
  boolean isFree(Range range) {
    return !touched.contains(range.positions()) && range.settled(map);
  }

  /** Whether a copy can be moved now. It need not be live if its twin is. */
  boolean canLeave(Range range, ShardCopy copy) {
    boolean stuck = !copy.live() && loads.backlogged().contains(copy.id());
    return isFree(range)
        || (stuck
            && !touched.contains(range.positions())
            && range.copies().stream().anyMatch(twin -> twin.live() && map.isUp(twin.node())));
  }

  /** Whether a log that is in use may be moved to even the nodes out. */
  boolean paysToMove(LogChain log) {
    return loads.allowance() != Loads.Allowance.NONE
        && loads.payback().paysToMove(loads.ofLog(log.id()), member(log.primary().node()));
  }

  /** Whether no step is under way. */
  boolean isAtRest() {
    return touched.isEmpty() && lingering.isEmpty();
  }

  List<Member> hostsOf(Range range) {
    return range.copies().stream().map(copy -> member(copy.node())).toList();
  }

  /** What a copy takes from its node, which is at most one thread. */
  private Weight running(Range range) {
    return new Weight(Math.min(1, weightOf(range).cores()), 0, 0);
  }

  Weight weightOf(Range range) {
    return Weight.of(loads.of(range.positions()));
  }

  /**
   * Whether new copies of some ranges, cut or merged in any way, would each get a node with the
   * memory for it. They would if two nodes that may be twins could each hold them all.
   */
  boolean hasMemoryFor(Weight all) {
    return budget.hasMemoryFor(all) && hasAPairAmong(node -> budget.holds(node, all));
  }

  boolean hasAPairAmong(Predicate<Member> allowed) {
    List<Member> some = nodes.stream().filter(allowed).toList();
    return some.stream()
        .anyMatch(node -> some.stream().anyMatch(twin -> canPair(node.id(), twin.id())));
  }

  /**
   * The nodes that may get a range's new copy: those whose disks can hold it, or else those that
   * the lanes can do without. If there is none, the range keeps the copies that it has.
   */
  Set<Integer> homesFor(Range range, int twin) {
    List<Member> all = nodes.stream().filter(node -> canPair(node.id(), twin)).toList();
    List<Member> roomy = all.stream().filter(node -> disks.holds(node, range)).toList();
    List<Member> homes = roomy.isEmpty() ? all.stream().filter(disks::canSpare).toList() : roomy;
    if (homes.isEmpty() && !all.isEmpty()) {
      Member best = Collections.max(all, Comparator.comparingLong(disks::roomBytes));
      shortages.add(
          new Shortage(
              range.name(), best.id(), disks.neededBytes(best, range), disks.roomBytes(best)));
    }
    return homes.stream().map(Member::id).collect(Collectors.toSet());
  }

  /** The best of some nodes for the twin of a copy, or null if the good ones are busy. */
  @Nullable Member homeFor(Weight weight, int twin, Set<Integer> among) {
    Member best = cheapest(weight, twin, node -> among.contains(node.id()));
    if (best == null || budget.canLoad(best)) {
      return best;
    }
    Member free = cheapest(weight, twin, node -> among.contains(node.id()) && budget.canLoad(node));
    double least = cost.rise(best, weight);
    return free != null
            && budget.holds(free, weight) == budget.holds(best, weight)
            && cost.rise(free, weight) <= least + DETOUR * Math.abs(least)
        ? free
        : null;
  }

  /** The cheapest of the nodes that are least full by some count, and trusted if any is. */
  Optional<Member> emptiest(Weight weight, int twin, ToDoubleFunction<Member> fill) {
    return nodes.stream()
        .filter(node -> canPair(node.id(), twin))
        .min(Comparator.comparing((Member node) -> !isTrusted(node)).thenComparingDouble(fill))
        .map(least ->
            cheapest(weight, twin, node -> fill.applyAsDouble(node) <= fill.applyAsDouble(least)));
  }

  @Nullable Member cheapest(Weight weight, int twin, Predicate<Member> allowed) {
    return cheapest(weight, twin, allowed, List.of());
  }

  /**
   * Leans towards some nodes, and away from those that the twin's node already shares much with.
   * Any other node that was lately slow is a late resort, and one that lacks the memory the last.
   */
  private @Nullable Member cheapest(
      Weight weight, int twin, Predicate<Member> allowed, List<Member> near) {
    Member best = null;
    double bestCost = Double.MAX_VALUE;
    int bestRank = 0;
    List<Integer> usual = twinsByNode.getOrDefault(twin, List.of());
    for (Member node : nodes) {
      double shared = Collections.frequency(usual, node.id()) / (usual.size() + 1.0);
      double rise = cost.rise(node, weight);
      rise += Math.abs(rise) * PREFERENCE * (shared - (near.contains(node) ? 1 : 0));
      int rank =
          (budget.holds(node, weight) ? 2 : 0) + (isTrusted(node) || near.contains(node) ? 1 : 0);
      boolean better = rank == bestRank ? rise < bestCost : rank > bestRank;
      if (better && canPair(node.id(), twin) && allowed.test(node)) {
        best = node;
        bestCost = rise;
        bestRank = rank;
      }
    }
    return best;
  }

  void addCopy(PositionRange positions, Weight weight, int node, int twin, boolean founding) {
    long id = map.control().nextCopy();
    map =
        map.with(
            new ShardCopy(id, node, positions.first(), positions.last(), founding, false, false));
    cost.add(node, weight);
    budget.takes(node, weight);
    disks.takes(node, positions);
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
    cost.add(copy.node(), Weight.of(loads.of(positions)).times(-1));
    budget.gives(copy.node(), Weight.of(loads.of(positions)));
    touched.add(positions);
  }

  void put(ShardCopy copy) {
    map = map.with(copy);
  }

  void put(LogChain log) {
    map = map.with(log);
  }

  void remove(ShardCopy copy) {
    map = map.withoutShard(copy.id());
  }

  void move(Range range, ShardCopy copy, int node) {
    letGo(copy);
    addCopy(range.positions(), weightOf(range), node, NOBODY, false);
  }

  void moveLog(LogChain log, int primary, int backup, String why) {
    note("move %s to nodes %d and %d%s".formatted(log.name(), primary, backup, why));
    Weight asPrimary = cost.ofPrimary(log.id());
    Weight asBackup = Weight.ofBackup(loads.ofLog(log.id()));
    cost.add(log.candidates().get(0), asPrimary.times(-1));
    cost.add(log.candidates().get(1), asBackup.times(-1));
    cost.add(primary, asPrimary);
    cost.add(backup, asBackup);
    map = map.with(log.movedTo(primary, backup));
  }

  /** Whether two nodes that may be given work can hold twins. */
  boolean hasAPair() {
    return nodes.stream().anyMatch(node -> hasPartner(node.id()));
  }

  /** Cuts a range after each of some positions, even if a move of it is under way. */
  void cut(Range range, List<Long> cuts) {
    RangeLoad load = loads.of(range.positions());
    List<Piece> pieces = new ArrayList<>();
    long first = range.positions().first();
    for (int i = 0; i <= cuts.size(); i++) {
      PositionRange positions =
          new PositionRange(first, i < cuts.size() ? cuts.get(i) : range.positions().last());
      double even = 1.0 / (cuts.size() + 1);
      double cores = load.cores() * Demand.shareOf(load.work(), positions, even);
      pieces.add(new Piece(positions, Weight.ofCopy(cores, (double) load.bytes() * even)));
      first = positions.last() + 1;
    }
    pieces.sort(Comparator.comparingDouble(piece -> -piece.weight.cores()));
    replace(List.of(range), pieces);
  }

  /**
   * Replaces all ranges, if there are any yet, by this many of one width. They have no work, and so
   * are dealt out by cores. In a large cluster they keep off the nodes with lanes instead.
   */
  void cutEvenly(List<Range> all, int count) {
    all.forEach(range -> range.copies().forEach(this::letGo));
    twinsByNode.clear();
    Weight idle = Weight.ofCopy(0, 0);
    Map<Integer, Integer> dealt = new HashMap<>();
    ToDoubleFunction<Member> fill = node -> (dealt.getOrDefault(node.id(), 0) + 1.0) / node.cores();
    for (int i = 0; i < count; i++) {
      int twin = NOBODY;
      for (int copy = 0; copy < 2; copy++) {
        int home = emptiest(idle, twin, map.isLarge() ? _ -> 0 : fill).orElseThrow().id();
        addCopy(PositionRange.part(i, count), idle, home, twin, all.isEmpty());
        dealt.merge(home, 1, Integer::sum);
        twin = home;
      }
    }
  }

  /** A shard checks a rule for all its positions or for none, so a merge must not spread that. */
  boolean checksEveryRule(Range range) {
    return !loads.of(range.positions()).hasGivenUp();
  }

  /** Merges two neighbours. */
  void merge(Range lower, Range upper) {
    RangeLoad low = loads.of(lower.positions());
    RangeLoad high = loads.of(upper.positions());
    Weight both = Weight.ofCopy(low.cores() + high.cores(), (double) (low.bytes() + high.bytes()));
    replace(
        List.of(lower, upper), List.of(new Piece(lower.positions().join(upper.positions()), both)));
  }

  /** Each new range goes where it costs least. */
  private void replace(List<Range> old, List<Piece> pieces) {
    List<Member> hosts = old.stream().flatMap(range -> hostsOf(range).stream()).toList();
    for (Range range : old) {
      for (ShardCopy copy : range.copies()) {
        letGo(copy);
        lingering.merge(copy.node(), copy.live() ? running(range) : Weight.NOTHING, Weight::plus);
      }
    }
    // Old copies run until the new have caught up, at half as much again. They count where that
    // does not fit.
    Map<Integer, Weight> counted = new HashMap<>(lingering);
    counted
        .entrySet()
        .removeIf(each -> {
          Member node = member(each.getKey());
          return cost.on(node).cores() + 2.5 * each.getValue().cores() <= budget.ceiling(node);
        });
    counted.forEach(cost::add);
    long pieceBytes = old.stream().mapToLong(disks::leastBytes).sum() / pieces.size();
    Predicate<Member> hasDisk = node -> pieceBytes == 0 || disks.roomBytes(node) >= pieceBytes;
    for (Piece piece : pieces) {
      int twin = NOBODY;
      for (int i = 0; i < 2; i++) {
        Member roomy = cheapest(piece.weight, twin, hasDisk, hosts);
        int home =
            Objects.requireNonNull(
                    roomy != null ? roomy : cheapest(piece.weight, twin, _ -> true, hosts))
                .id();
        addCopy(piece.positions, piece.weight, home, twin, false);
        disks.takes(home, pieceBytes);
        twin = home;
      }
    }
    counted.forEach((node, weight) -> cost.add(node, weight.times(-1)));
  }
}
