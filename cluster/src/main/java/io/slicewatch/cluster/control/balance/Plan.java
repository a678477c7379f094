package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.control.balance.Loads.RangeLoad;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.LogPlacement;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.engine.PositionRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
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

  final Loads loads;
  final Pressure pressure;

  /** The members that may be given work. */
  final List<Member> nodes;

  private final LogPlacement pairing;
  private final Map<Integer, Integer> loading = new HashMap<>();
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
        .forEach(copy -> loading.merge(copy.node(), 1, Integer::sum));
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
    Member primary = cheapest(Weight.ofPrimary(loads.ofLog(id)), _ -> true);
    Member backup =
        primary == null
            ? null
            : cheapest(Weight.ofBackup(loads.ofLog(id)), node -> canPair(node.id(), primary.id()));
    if (primary == null || backup == null) {
      return false;
    }
    pressure.add(primary.id(), Weight.ofPrimary(loads.ofLog(id)));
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

  /** Whether a node may hold the twin of a copy on another, or on {@link #NOBODY}. */
  boolean canPair(int node, int other) {
    return other == NOBODY || pairing.canPair(node, other);
  }

  /** Whether a range can be split, merged or moved now. */
  boolean isFree(Range range) {
    return !touched.contains(range.positions()) && range.settled(map);
  }

  /** Loading a copy takes most of a core, so a node loads only a few at a time. */
  boolean hasRoom(Member node) {
    return loading.getOrDefault(node.id(), 0) < Math.clamp(node.cores() / 2, 1, 4);
  }

  Weight weightOf(Range range) {
    return Weight.of(loads.of(range.positions()));
  }

  /** The best node for the twin of a copy, or null if the good ones are busy or there is none. */
  @Nullable Member homeFor(Weight weight, int twin) {
    Member best = cheapest(weight, node -> canPair(node.id(), twin));
    if (best == null || hasRoom(best)) {
      return best;
    }
    Member free = cheapest(weight, node -> canPair(node.id(), twin) && hasRoom(node));
    return free != null && pressure.cost(free, weight) <= DETOUR * pressure.cost(best, weight)
        ? free
        : null;
  }

  /** Ties are broken differently for each copy, so that a node's twins are on many others. */
  @Nullable Member cheapest(Weight weight, Predicate<Member> allowed) {
    Member best = null;
    double bestCost = Double.MAX_VALUE;
    long salt = map.control().nextCopy() + map.logs().size() + 1;
    for (Member node : nodes) {
      long mixed = (node.id() + 1L) * salt * 0x9E3779B97F4A7C15L;
      double cost = pressure.cost(node, weight) * (1 + 1e-9 * (double) (mixed >>> 54));
      if (cost < bestCost && allowed.test(node)) {
        best = node;
        bestCost = cost;
      }
    }
    return best;
  }

  void addCopy(PositionRange positions, Weight weight, int node, boolean founding) {
    long id = map.control().nextCopy();
    map =
        map.with(
            new ShardCopy(id, node, positions.first(), positions.last(), founding, false, false));
    pressure.add(node, weight);
    loading.merge(node, 1, Integer::sum);
    touched.add(positions);
  }

  /** A copy that never became live is of no use to its replacement, and goes at once. */
  void letGo(ShardCopy copy) {
    PositionRange positions = Range.positionsOf(copy);
    map = copy.live() ? map.with(copy.withState(true, true)) : map.withoutShard(copy.id());
    pressure.add(copy.node(), Weight.of(loads.of(positions)).times(-1));
    touched.add(positions);
  }

  void remove(ShardCopy copy) {
    map = map.withoutShard(copy.id());
  }

  void move(Range range, ShardCopy copy, int node) {
    letGo(copy);
    addCopy(range.positions(), weightOf(range), node, false);
  }

  void moveLog(LogChain log, int primary, int backup) {
    Weight asPrimary = Weight.ofPrimary(loads.ofLog(log.id()));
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
    return replace(
        List.of(range),
        List.of(
            new PositionRange(whole.first(), position),
            new PositionRange(position + 1, whole.last())),
        Weight.of(RangeLoad.guess(load.cores() / 2, 0, load.bytes() / 2)));
  }

  /** Merges two neighbours, if nodes have room. */
  boolean merge(Range lower, Range upper) {
    RangeLoad low = loads.of(lower.positions());
    RangeLoad high = loads.of(upper.positions());
    return replace(
        List.of(lower, upper),
        List.of(new PositionRange(lower.positions().first(), upper.positions().last())),
        Weight.of(RangeLoad.guess(low.cores() + high.cores(), 0, low.bytes() + high.bytes())));
  }

  /** Each new range goes where it costs least, but stays near its rows unless that costs more. */
  private boolean replace(List<Range> old, List<PositionRange> made, Weight each) {
    List<ShardCopy> copies = old.stream().flatMap(range -> range.copies().stream()).toList();
    List<Member> hosts = copies.stream().map(copy -> member(copy.node())).toList();
    if (!hosts.stream().allMatch(host -> host.available() && hasRoom(host))
        || !canPair(hosts.get(0).id(), hosts.get(1).id())) {
      return false;
    }
    copies.forEach(this::letGo);
    for (PositionRange positions : made) {
      int twin = NOBODY;
      for (int i = 0; i < 2; i++) {
        int other = twin;
        Member near = cheapest(each, node -> hosts.contains(node) && canPair(node.id(), other));
        Member far = cheapest(each, node -> hasRoom(node) && canPair(node.id(), other));
        Member home = Objects.requireNonNull(near);
        if (far != null && pressure.cost(far, each) * 1.1 < pressure.cost(home, each)) {
          home = far;
        }
        addCopy(positions, each, home.id(), false);
        twin = home.id();
      }
    }
    return true;
  }
}
