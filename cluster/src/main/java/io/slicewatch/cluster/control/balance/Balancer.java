package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.control.balance.Loads.RangeLoad;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.engine.PositionRange;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides which shards to split and merge, and then has {@link Leveller} even out the nodes.
 *
 * <p>It knows nothing of keys. A shard reports where a split would halve its work, and if one
 * account has most of that work, that position is inside the account. If one slice has, no cut can
 * share it out, so that slice gets a shard, and with it a thread, to itself.
 *
 * <p>A merged shard is far below every limit at which it would split, so the two cannot alternate.
 */
public final class Balancer {

  /** A shard has one thread, and needs room to catch up after a stall. */
  static final double MOST_CORES = 0.55;

  /** How long a load is watched before anything is done about it. */
  public static final int SECONDS_TO_JUDGE = 4;

  static final int SECONDS_COLD_TO_MERGE = 60;

  /** A node holds half a dozen full shards, so that it has room to split or take in a few. */
  private static final long MEMORY_BYTES_A_ROW_OF_THE_LIMIT = 512;

  /** Each of its twins needs a whole core while it catches up. */
  private static final int CORES_FOR_A_PIECE = 2;

  /** Sockets, the compiler and the collector take CPU that no shard or lane reports. */
  static final double USABLE_SHARE = 0.75;

  private static final int LEAST_HALVES_AT_ONCE = 4;
  private static final int NODES_FOR_A_HALF = 4;
  private static final long FEW_BYTES = 16 << 20;
  private static final int MOST_PIECES_FOR_NEW_NODES = 16;
  private static final int SECONDS_OF_GROWTH_FORESEEN = 90;
  private static final double LEAST_CORES_TO_SPLIT = 0.15;
  private static final double MOST_CORES_MERGED = 0.11;
  private static final double SEQUENTIAL_SHARE = 0.5;
  private static final double LEAST_CORES_BESIDE_A_SLICE = 0.03;
  static final double TOO_BUSY = 1.2;

  private final Plan plan;
  private final List<Range> ranges;
  private final int leastRanges;
  private final long mostRows;
  private int count;

  private Balancer(Plan plan) {
    this.plan = plan;
    this.ranges = Range.of(plan.map());
    this.leastRanges = Sizing.leastRanges(plan.map());
    this.count = ranges.size();
    this.mostRows = mostRows(plan.nodes);
  }

  /** The rows at which a shard is split. */
  static long mostRows(List<Member> nodes) {
    long memoryBytes = nodes.stream().mapToLong(Member::memoryBytes).min().orElseThrow();
    return Math.clamp(memoryBytes / MEMORY_BYTES_A_ROW_OF_THE_LIMIT, 2_000_000, 16_000_000);
  }

  /** Adds to a plan what can be started now. */
  public static void balance(Plan plan) {
    if (!plan.hasAPair()) {
      return;
    }
    LogSpreader.spread(plan);
    Balancer balancer = new Balancer(plan);
    if (balancer.scatterOverwhelmed()) {
      return;
    }
    balancer.splitToFillNodes(true);
    if (plan.loads.behind()) {
      // Moves add work, and the loads of copies that lag mislead. Only a hot shard cannot wait.
      if (balancer.ranges.stream().allMatch(range -> range.leaving().isEmpty())) {
        balancer.splitHot();
      }
      return;
    }
    balancer.splitHot();
    balancer.splitLarge();
    balancer.splitToFillNodes(false);
    if (plan.loads.shifting()) {
      return;
    }
    List<Member> stuck = new Leveller(plan, Range.of(plan.map())).level();
    stuck.forEach(balancer::splitToRelieve);
    balancer.mergeCold();
  }

  /** Uses the cores that are idle: with none, more shards would only add to the work. */
  private boolean scatterOverwhelmed() {
    double idleCores =
        plan.nodes.stream()
            .mapToDouble(
                node -> Math.max(0, USABLE_SHARE * node.cores() - plan.pressure.on(node).cores()))
            .sum();
    // Copies that are still loading have not been measured, and take a core each.
    idleCores -= (double) plan.map().shards().stream().filter(copy -> !copy.live()).count();
    boolean any = false;
    for (Range range : ranges) {
      List<Long> cuts = plan.loads.overwhelmed().getOrDefault(range.positions(), List.of());
      while (cuts.size() > 1 && CORES_FOR_A_PIECE * (cuts.size() + 1) > idleCores) {
        cuts = everySecond(cuts);
      }
      if (!cuts.isEmpty()
          && idleCores >= CORES_FOR_A_PIECE
          && count < Sizing.mostRanges(plan.map())
          && cuts.stream().allMatch(range::canSplitAfter)
          && range.runningCopies(plan.map()) > 0) {
        // Its true load is unknown, so each piece is taken to be busy.
        plan.scatter(range, cuts, MOST_CORES);
        plan.note(
            "split shard %s in %d, because it cannot keep up"
                .formatted(range.name(), cuts.size() + 1));
        idleCores -= CORES_FOR_A_PIECE * (cuts.size() + 1);
        count += cuts.size();
        any = true;
      }
    }
    return any;
  }

  private static List<Long> everySecond(List<Long> cuts) {
    return IntStream.range(0, cuts.size() / 2).mapToObj(i -> cuts.get(2 * i + 1)).toList();
  }

  /** If splits do not share the work out, this bound on busy threads is what stops them. */
  private void splitHot() {
    int cores = plan.nodes.stream().mapToInt(Member::cores).sum();
    long busyThreads = 2 * ranges.stream().filter(r -> load(r).cores() > MOST_CORES / 2).count();
    for (Range range : descending(Comparator.comparingDouble(RangeLoad::cores))) {
      if (load(range).hotSeconds() >= SECONDS_TO_JUDGE
          && busyThreads < 2L * cores
          && splitByLoad(range)) {
        busyThreads += 2;
      }
    }
  }

  /** A split copies every row, so one that will soon be needed is made while there are few. */
  private void splitLarge() {
    long underWay = ranges.stream().filter(range -> !range.leaving().isEmpty()).count();
    for (Range range : descending(Comparator.comparingLong(RangeLoad::rows))) {
      RangeLoad load = load(range);
      boolean full = load.rows() > mostRows && load.measuredSeconds() > 0;
      boolean filling =
          load.rows() < mostRows / 2
              && count < 4 * leastRanges
              && load.measuredSeconds() >= SECONDS_TO_JUDGE
              && load.rowsPerSecond() * SECONDS_OF_GROWTH_FORESEEN > (double) mostRows;
      // Each new copy has the lanes route their recent log again, so these go a few at a time.
      boolean canWait = load.rows() < 2 * mostRows;
      if (canWait
          && underWay >= Math.max(LEAST_HALVES_AT_ONCE, plan.nodes.size() / NODES_FOR_A_HALF)) {
        return;
      }
      if ((full || filling) && plan.hasMemoryToSplit(range) && split(range, load.rowSplit())) {
        underWay += 2;
        plan.note(
            "split shard %s, which has %d rows%s"
                .formatted(range.name(), load.rows(), full ? "" : " and grows fast"));
      }
    }
  }

  /**
   * A cluster that has grown needs more shards before its new nodes can have any.
   *
   * @param small whether to take the shards with next to no state. Those need wait for nothing, and
   *     go straight to the width that they should have
   */
  private void splitToFillNodes(boolean small) {
    if (count >= leastRanges) {
      return;
    }
    Comparator<Range> byWidth =
        Comparator.comparing(
            r -> r.positions().last() - r.positions().first(), Long::compareUnsigned);
    List<Range> widest = ranges.stream().sorted(byWidth.reversed()).toList();
    for (Range range : widest.subList(0, Math.min(widest.size(), leastRanges - count))) {
      boolean few = load(range).measuredSeconds() > 0 && load(range).bytes() < FEW_BYTES;
      if (small != few || !plan.canSpare(range)) {
        continue;
      }
      int most = small ? MOST_PIECES_FOR_NEW_NODES : 2;
      int wanted = Math.clamp(Math.round(range.share() * leastRanges), 2, most);
      int pieces = Math.min(wanted, leastRanges - count + 1);
      if (pieces > 2 && plan.isFree(range)) {
        plan.scatter(range, range.evenCuts(pieces), load(range).cores() / pieces);
        count += pieces - 1;
      } else if (pieces < 2 || !split(range, range.middle())) {
        continue;
      }
      plan.note(
          "split shard %s in %d, because the cluster has grown".formatted(range.name(), pieces));
    }
  }

  /** If a busy node has nothing small enough to give away, its largest piece is cut in two. */
  private void splitToRelieve(Member node) {
    if (plan.pressure.cpu(node) <= TOO_BUSY || count >= 4 * leastRanges) {
      return;
    }
    for (Range range : descending(Comparator.comparingDouble(RangeLoad::cores))) {
      boolean here = range.copies().stream().anyMatch(copy -> copy.node() == node.id());
      if (here && load(range).cores() > LEAST_CORES_TO_SPLIT && splitByLoad(range)) {
        return;
      }
    }
  }

  private void mergeCold() {
    for (int i = 1; i < ranges.size() && count > leastRanges; i++) {
      Range lower = ranges.get(i - 1);
      Range upper = ranges.get(i);
      if ((isCold(lower) || isCold(upper))
          && mayGrow(lower)
          && mayGrow(upper)
          && load(lower).cores() + load(upper).cores() < MOST_CORES_MERGED
          && foreseenRows(lower) + foreseenRows(upper) < 0.4 * (double) mostRows
          && plan.merge(lower, upper)) {
        count--;
        plan.note("merge shards %s and %s, which are cold".formatted(lower.name(), upper.name()));
      }
    }
  }

  private double foreseenRows(Range range) {
    RangeLoad load = load(range);
    return (double) load.rows() + Math.max(0, load.rowsPerSecond()) * SECONDS_OF_GROWTH_FORESEEN;
  }

  private boolean isCold(Range range) {
    return load(range).coldSeconds() >= SECONDS_COLD_TO_MERGE;
  }

  private boolean mayGrow(Range range) {
    return load(range).measuredSeconds() >= SECONDS_TO_JUDGE
        && !load(range).inDemand()
        && plan.canSpare(range)
        && plan.isFree(range);
  }

  private boolean splitByLoad(Range range) {
    RangeLoad load = load(range);
    if (load.measuredSeconds() < SECONDS_TO_JUDGE) {
      return false;
    }
    if (load.hotShare() >= SEQUENTIAL_SHARE) {
      return isolate(range);
    }
    boolean done = split(range, load.loadSplit());
    if (done) {
      plan.note("split shard %s, which takes %.2f of a core".formatted(range.name(), load.cores()));
    }
    return done;
  }

  private boolean isolate(Range range) {
    RangeLoad load = load(range);
    PositionRange positions = range.positions();
    boolean done =
        load.cores() * (1 - load.hotShare()) > LEAST_CORES_BESIDE_A_SLICE
            && positions.first() != positions.last()
            && positions.contains(load.hotPosition())
            && plan.isFree(range)
            && plan.isolate(range);
    if (done) {
      count += 2;
      plan.note("give the busiest slice of shard " + range.name() + " a shard of its own");
    }
    return done;
  }

  private boolean split(Range range, long position) {
    boolean done =
        range.canSplitAfter(position) && plan.isFree(range) && plan.split(range, position);
    count += done ? 1 : 0;
    return done;
  }

  private List<Range> descending(Comparator<RangeLoad> order) {
    return ranges.stream().sorted(Comparator.comparing(this::load, order.reversed())).toList();
  }

  private RangeLoad load(Range range) {
    return plan.loads.of(range.positions());
  }
}
