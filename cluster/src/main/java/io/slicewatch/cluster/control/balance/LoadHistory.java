package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.control.balance.Loads.RangeLoad;
import io.slicewatch.cluster.feed.WorkProfile.Point;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LaneLoad;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.shard.ShardLoad;
import io.slicewatch.engine.PositionRange;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Smooths what copies and lanes report into {@link Loads}.
 *
 * <p>Twins do the same work, so the lower of their two figures counts: the other may be writing a
 * checkpoint or catching up. One that lags is passed over, since it may be getting less than it
 * needs. A new range is taken to cost its share of those that it came from until it reports, or a
 * node that has just been given work would look idle and be given more.
 */
public final class LoadHistory {
  private static final double NEWEST_WEIGHT = 0.3;

  private static final long LOW_DISK_BYTES = 2L << 30;
  private static final int SECONDS_TO_RECOVER = 6;
  private static final int BEHIND_ONE_IN = 10;
  private static final double COLD_CORES = 0.04;
  private static final double QUIET_SHARE = 0.3;

  private final Map<Long, ShardLoad> reports = new HashMap<>();
  private final Map<Integer, LaneLoad> lanes = new TreeMap<>();
  private final Set<Integer> lowDisks = new TreeSet<>();
  private final Laggards laggards = new Laggards();
  private Map<PositionRange, List<Long>> overwhelmed = Map.of();
  private final Stranded stranded = new Stranded(laggards);
  private final Demand demand = new Demand();
  private final Speeds speeds = new Speeds();
  private Map<PositionRange, RangeLoad> ranges = Map.of();
  private List<Long> lastEpochs = List.of();
  private List<Member> lastMembers = List.of();
  private Map<Integer, Double> unusualSpeeds = Map.of();
  private int calmSeconds;
  private int secondsToRecover;

  public void record(ClusterMap map, ShardLoad report) {
    ShardCopy copy = map.shard(report.copy());
    laggards.record(report);
    if (copy != null && copy.live()) {
      reports.put(report.copy(), report);
    }
  }

  public void record(LaneLoad report) {
    lanes.merge(
        report.lane(),
        report,
        (old, now) ->
            new LaneLoad(
                now.lane(),
                smooth(old.cpuCores(), now.cpuCores()),
                now.eventsPerSecond(),
                // Sources take a while to come back to a lane that has just failed over.
                Math.max(now.connections(), old.connections() * 9 / 10)));
  }

  /** Takes what a node's logs may still write. */
  public void recordRoom(int node, long bytes) {
    if (bytes < LOW_DISK_BYTES) {
      lowDisks.add(node);
    } else {
      lowDisks.remove(node);
    }
  }

  public Demand demand() {
    return demand;
  }

  /** The nodes whose logs are short of room. */
  public Set<Integer> lowDisks() {
    return Collections.unmodifiableSet(lowDisks);
  }

  /** Moves on by a second. */
  public void advance(ClusterMap map) {
    reports.keySet().removeIf(id -> !isRunning(map, map.shard(id)));
    lowDisks.removeIf(node -> !map.isUp(node));
    laggards.advance(map);
    List<Range> current = Range.of(map);
    current.forEach(this::compareTwins);
    speeds.conclude(map);
    unusualSpeeds = speeds.unusual();
    long lagging = reports.values().stream().filter(Laggards::lags).count();
    overwhelmed = laggards.overwhelmed(map, current);
    stranded.advance(map, current);
    secondsToRecover =
        lagging * BEHIND_ONE_IN > reports.size()
            ? SECONDS_TO_RECOVER
            : Math.max(0, secondsToRecover - 1);
    demand.advance();
    Map<PositionRange, List<Point>> sent = demand.of(current);
    double mostStepsMerged = Surges.pieceSteps(map, demand);
    Map<PositionRange, RangeLoad> next = new LinkedHashMap<>();
    for (Range range : current) {
      RangeLoad old = ranges.get(range.positions());
      double steps = Demand.sum(sent.getOrDefault(range.positions(), List.of()));
      RangeLoad known = old != null ? old : inherit(range.positions(), current, steps);
      boolean inDemand = steps > mostStepsMerged / 2;
      boolean quiet = steps <= QUIET_SHARE * demand.stepsPerSecond() / current.size();
      next.put(
          range.positions(),
          cheapest(range)
              .map(copy -> update(known, reportOf(copy), work(copy), inDemand, quiet))
              .orElse(known));
    }
    ranges = next;

    List<Long> epochs = map.logs().stream().map(log -> log.open().epoch()).toList();
    if (epochs.size() == lastEpochs.size()
        && !epochs.equals(lastEpochs)
        && loads().isInUse(LogChain.VERDICTS)) {
      // A node that logs have left may be dead and not yet known to be, and would look idle.
      demand.shifted();
    }
    boolean calm =
        epochs.equals(lastEpochs)
            && map.members().equals(lastMembers)
            && loads().isInUse(LogChain.VERDICTS);
    calmSeconds = calm ? calmSeconds + 1 : 0;
    lastEpochs = epochs;
    lastMembers = map.members();
  }

  public Loads loads() {
    Map<Integer, Double> worth = new TreeMap<>(unusualSpeeds);
    stranded
        .worth()
        .forEach((node, share) -> worth.merge(node, share, (one, other) -> one * other));
    return new Loads(
        ranges,
        lanes,
        overwhelmed,
        stranded.copies(),
        stranded.spared(),
        worth,
        calmSeconds,
        secondsToRecover > 0,
        demand.isShifting());
  }

  /** The latest report of a copy that runs. */
  public @Nullable ShardLoad latest(long copy) {
    return reports.get(copy);
  }

  /** The replaced rule versions of which every range has reported that it has nothing left. */
  public Set<Integer> drainedEverywhere(ClusterMap map) {
    List<List<Integer>> reported =
        Range.of(map).stream()
            .map(range ->
                cheapest(range).map(copy -> reportOf(copy).drainedRules()).orElse(List.of()))
            .toList();
    Set<Integer> drained = new TreeSet<>(reported.getFirst());
    reported.forEach(drained::retainAll);
    return drained;
  }

  private static boolean isRunning(ClusterMap map, @Nullable ShardCopy copy) {
    return copy != null && map.isUp(copy.node());
  }

  private void compareTwins(Range range) {
    ShardCopy one = range.copies().get(0);
    ShardCopy other = range.copies().get(1);
    ShardLoad first = reports.get(one.id());
    ShardLoad second = reports.get(other.id());
    if (first != null
        && second != null
        && range.leaving().isEmpty()
        && !Laggards.lags(first)
        && !Laggards.lags(second)) {
      speeds.compare(one.node(), first.cores(), other.node(), second.cores());
    }
  }

  private Optional<ShardCopy> cheapest(Range range) {
    return range.copies().stream()
        .filter(copy -> reports.containsKey(copy.id()))
        .min(
            Comparator.comparing((ShardCopy copy) -> laggards.lagsOthers(copy.id()))
                .thenComparingDouble(this::work));
  }

  private ShardLoad reportOf(ShardCopy copy) {
    return Objects.requireNonNull(reports.get(copy.id()));
  }

  /** What a copy would take on a node of the usual speed. */
  private double work(ShardCopy copy) {
    return reportOf(copy).cores() * unusualSpeeds.getOrDefault(copy.node(), 1.0);
  }

  private RangeLoad inherit(PositionRange positions, List<Range> current, double steps) {
    double cores = 0;
    long rows = 0;
    long bytes = 0;
    int coldSeconds = ranges.isEmpty() ? 0 : Balancer.SECONDS_COLD_TO_MERGE;
    for (Map.Entry<PositionRange, RangeLoad> old : ranges.entrySet()) {
      if (old.getKey().overlaps(positions)) {
        long heirs = current.stream().filter(r -> r.positions().overlaps(old.getKey())).count();
        cores += old.getValue().cores() / (double) heirs;
        rows += old.getValue().rows() / heirs;
        bytes += old.getValue().bytes() / heirs;
        coldSeconds = Math.min(coldSeconds, heirs > 1 ? 0 : old.getValue().coldSeconds());
      }
    }
    return RangeLoad.guess(
        Math.max(cores, Demand.CORES_A_STEP_A_SECOND * steps), rows, bytes, coldSeconds);
  }

  private static RangeLoad update(
      RangeLoad old, ShardLoad now, double work, boolean inDemand, boolean quiet) {
    // A guess is far worse than one report.
    double cores = old.measuredSeconds() == 0 ? work : smooth(old.cores(), work);
    return new RangeLoad(
        cores,
        now.rows(),
        old.measuredSeconds() == 0
            ? 0
            : smooth(old.rowsPerSecond(), (double) (now.rows() - old.rows())),
        now.bytes(),
        now.loadSplit(),
        now.rowSplit(),
        now.hotPosition(),
        now.hotPositionShare(),
        old.measuredSeconds() + 1,
        cores > Balancer.MOST_CORES && !Laggards.lags(now) ? old.hotSeconds() + 1 : 0,
        cores < COLD_CORES && quiet ? old.coldSeconds() + 1 : 0,
        inDemand);
  }

  private static double smooth(double old, double newest) {
    return old + NEWEST_WEIGHT * (newest - old);
  }
}
