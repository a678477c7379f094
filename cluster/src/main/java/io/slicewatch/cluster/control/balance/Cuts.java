package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.control.balance.Loads.RangeLoad;
import io.slicewatch.cluster.feed.WorkProfile;
import io.slicewatch.cluster.feed.WorkProfile.Point;
import io.slicewatch.cluster.map.Member;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How large a range may be, and where to cut one that is larger.
 *
 * <p>It knows keys only by their positions. If one account has most of a range's work, the cuts
 * fall inside that account. If one slice has, no cut can share it out, so that slice gets a range,
 * and with it a thread, to itself.
 */
final class Cuts {
  /** A shard has one thread, and needs room to catch up after a stall. */
  private static final double MOST_CORES = 0.55;

  /** A range with less than this catches up at three times the load, even at twice the cost. */
  private static final double LEAST_CORES_TO_CUT = 0.15;

  /**
   * In a catch-up the leading copies get about this share of the cores. A range whose thread would
   * be full before they are is what everything else waits for, so it is cut.
   */
  private static final double SHARE_IN_A_CATCH_UP = 0.42;

  /** A cut for the sake of a catch-up must leave no piece with more of the work than this. */
  private static final double MOST_LEFT_BY_A_CUT = 0.8;

  /** A node of one core also has to receive the shard's events. */
  private static final double MOST_SHARE_OF_A_NODE = 0.45;

  /** In a large cluster it receives them from hundreds of lanes. */
  private static final double MOST_SHARE_AMONG_MANY = 0.3;

  /** Pieces are cut to this share of the limit, and ranges merge only to half of that. */
  private static final double PIECE_SIZE = 0.6;

  /** Once the cluster has settled, a range that hovers at the limit is left alone. */
  private static final double STEADY_TOLERANCE = 1.3;

  /** A node holds half a dozen full shards, so that it has room to split or take in a few. */
  private static final long MEMORY_BYTES_A_ROW_OF_THE_LIMIT = 512;

  /** There a node has one or two, and each further one costs every lane its packets. */
  private static final double MORE_ROWS_AMONG_MANY = 2.5;

  /**
   * Memory past this counts more, since cutting a large shard costs more than the room is worth.
   */
  private static final long SMALL_NODE_BYTES = 8L << 30;

  private static final int WEIGHT_OF_MORE_MEMORY = 3;

  private static final long MOST_ROWS = 64_000_000;

  /** A quarter of what an engine can hold, and as tiles, what a move copies in a minute or two. */
  private static final long MOST_BYTES = 4L << 30;

  /** A cut copies every row, so one that will soon be needed is made while there are few. */
  private static final int SECONDS_OF_GROWTH_FORESEEN = 70;

  private static final int SAMPLES_A_PIECE = 16;
  private static final double SEQUENTIAL_SHARE = 0.5;
  private static final double LEAST_CORES_BESIDE_A_SLICE = 0.05;

  /** The most that a range may need on any load. */
  private final double threadCores;

  /** The most under this load. */
  private final double mostCores;

  /**
   * With less demand, the nodes' cores are full before a range's thread is. A cut only adds work.
   */
  private final double leastCoresWorthCutting;

  /** The median range's demand. To cut one with little more would hardly shorten a catch-up. */
  private final double usualCores;

  private final Payback payback;
  private final long mostRows;
  private final boolean settled;
  private final boolean behind;

  Cuts(List<Member> nodes, List<Range> ranges, Loads loads, boolean isLarge) {
    double meanCores = nodes.stream().mapToInt(Member::cores).average().orElseThrow();
    double mostShare = isLarge ? MOST_SHARE_AMONG_MANY : MOST_SHARE_OF_A_NODE;
    this.threadCores = Math.min(MOST_CORES, mostShare * meanCores);
    double[] demands =
        ranges.stream()
            .mapToDouble(range -> loads.of(range.positions()).cores())
            .sorted()
            .toArray();
    double leadingCores = Arrays.stream(demands).sum();
    this.usualCores = demands[(demands.length - 1) / 2];
    this.payback = loads.payback();
    double evenCores = leadingCores / (SHARE_IN_A_CATCH_UP * meanCores * nodes.size());
    // On nodes of one core it is the node that limits a catch-up, and not the thread. And room for
    // the next catch-up is made only in a calm moment, since a cut takes CPU.
    boolean isCalm = !loads.late() && loads.allowance() != Loads.Allowance.NONE;
    this.mostCores =
        meanCores < 2 || !isCalm
            ? threadCores
            : Math.clamp(evenCores, LEAST_CORES_TO_CUT, threadCores);
    double laneCores = loads.lanes().values().stream().mapToDouble(lane -> lane.cpuCores()).sum();
    double threads = Math.max(2 * ranges.size(), meanCores * nodes.size());
    this.leastCoresWorthCutting =
        leadingCores / Math.max(threads / 3, MoveBudget.USABLE_SHARE * threads - laneCores);
    this.mostRows =
        Math.min(MOST_ROWS, (long) (mostRows(nodes) * (isLarge ? MORE_ROWS_AMONG_MANY : 1)));
    this.behind = loads.behind();
    this.settled =
        loads.allowance() == Loads.Allowance.ONE || loads.allowance() == Loads.Allowance.SPENT;
  }

  static long mostRows(List<Member> nodes) {
    long memoryBytes = nodes.stream().mapToLong(Member::memoryBytes).min().orElseThrow();
    long moreBytes = Math.max(0, memoryBytes - SMALL_NODE_BYTES);
    long countedBytes = memoryBytes + (WEIGHT_OF_MORE_MEMORY - 1) * moreBytes;
    return Math.clamp(countedBytes / MEMORY_BYTES_A_ROW_OF_THE_LIMIT, 2_000_000, MOST_ROWS);
  }

  /** A range's demand or its rows, whichever is the greater share of what a range may have. */
  double size(RangeLoad load) {
    return Math.max(sizeByWork(load), sizeByRows(load));
  }

  /** Whether a range's demand is over this multiple of the most that it may ever be. */
  boolean isHot(RangeLoad load, double multiple) {
    return load.cores() > multiple * threadCores;
  }

  /**
   * Whether each piece of a cut would have to read many tiles. Such a range is cut only if its
   * thread could not carry it, or a move would have too much to copy.
   */
  private static boolean isDearToCut(RangeLoad load) {
    return load.tileBytes() >= MoveBudget.FEW_BYTES;
  }

  private double sizeByWork(RangeLoad load) {
    return load.cores()
        / (isDearToCut(load) ? threadCores : mostCores)
        / (settled ? STEADY_TOLERANCE : 1);
  }

  private double sizeByRows(RangeLoad load) {
    if (isDearToCut(load)) {
      return (double) Math.max(load.tileBytes(), load.bytes()) / MOST_BYTES;
    }
    double rows = (double) load.heldRows();
    return rows * (rows < mostRows / 2.0 ? Math.max(1, growth(load)) : 1) / (double) mostRows;
  }

  /** How many times its present rows a range is about to gain. */
  static double growth(RangeLoad load) {
    return Math.max(0, load.rowsPerSecond())
        * SECONDS_OF_GROWTH_FORESEEN
        / (double) Math.max(1, load.rows());
  }

  static boolean outgrowsAnEngine(RangeLoad load) {
    return load.bytes() > MOST_BYTES;
  }

  /** Whether two ranges together are so far below the limit that they would not be cut again. */
  boolean canMerge(RangeLoad one, RangeLoad other) {
    double growth = Math.max(0, one.rowsPerSecond() + other.rowsPerSecond());
    double rows = (double) (one.rows() + other.rows()) + growth * SECONDS_OF_GROWTH_FORESEEN;
    return Math.max((one.cores() + other.cores()) / mostCores, rows / (double) mostRows)
        < PIECE_SIZE / 2;
  }

  /** Whether a range is well above the size to which others are merged. */
  boolean isWorthHalving(RangeLoad load) {
    return size(load) > 0.75 * PIECE_SIZE;
  }

  /**
   * The cuts that bring a range within the limit. There are none if it is, or none would help.
   *
   * @param mayCutByRows whether its rows may be a reason
   */
  List<Long> toFit(Range range, RangeLoad load, boolean mayCutByRows) {
    List<Long> cuts = List.of();
    if (sizeByWork(load) > 1 && load.cores() > leastCoresWorthCutting) {
      int pieces = (int) Math.round(load.cores() / mostCores / PIECE_SIZE);
      if (isHot(load, 1)) {
        cuts = toRelieve(range, load, pieces);
      } else if (load.cores() > STEADY_TOLERANCE * usualCores && payback.paysToCopy(load)) {
        cuts = toCatchUpSooner(range, load, pieces);
      }
    }
    // Cutting by rows relieves no thread, so it waits while the cluster is behind.
    boolean byRows =
        cuts.isEmpty()
            && mayCutByRows
            && sizeByRows(load) > (behind ? 2 : 1)
            && range.canSplitAfter(load.rowSplit());
    return byRows ? List.of(load.rowSplit()) : cuts;
  }

  /**
   * A range that keeps up is never cut inside a key. That makes both sides dearer, and relieves
   * neither if the key has a running total.
   */
  private static List<Long> toCatchUpSooner(Range range, RangeLoad load, int pieces) {
    WorkProfile work = WorkProfile.of(load.work());
    // A heavy key in the middle needs a cut on either side.
    return IntStream.of(pieces, pieces + 1)
        .mapToObj(count -> work.besideKeys(ofWork(range, load, count)))
        .map(cuts -> cuts.stream().filter(range::canSplitAfter).toList())
        .filter(cuts -> work.heaviestPiece(cuts) <= MOST_LEFT_BY_A_CUT * work.weight())
        .findFirst()
        .orElse(List.of());
  }

  /** Like {@link #ofWork}, but a key that fits in one piece stays whole, which is cheaper. */
  static List<Long> toRelieve(Range range, RangeLoad load, int pieces) {
    return WorkProfile.of(load.work()).besideLightKeys(ofWork(range, load, pieces)).stream()
        .filter(range::canSplitAfter)
        .toList();
  }

  /** The cuts that share a range's work out among about this many pieces. */
  static List<Long> ofWork(Range range, RangeLoad load, int wanted) {
    WorkProfile work = WorkProfile.of(load.work());
    int pieces = Math.min(wanted, work.samples() / SAMPLES_A_PIECE);
    if (pieces < 2) {
      return List.of();
    }
    Point slice = work.heaviest();
    double beside = 1 - slice.weight() / work.weight();
    List<Long> cuts;
    if (beside > 1 - SEQUENTIAL_SHARE) {
      cuts = pieces == 2 ? work.cuts(2) : work.cuts(range.positions(), work.weight() / pieces);
    } else if (beside * load.cores() > LEAST_CORES_BESIDE_A_SLICE) {
      cuts = List.of(slice.position() - 1, slice.position());
    } else {
      cuts = List.of();
    }
    return cuts.stream().filter(range::canSplitAfter).toList();
  }
}
