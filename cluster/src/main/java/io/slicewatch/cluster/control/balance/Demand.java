package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.control.balance.Loads.RangeLoad;
import io.slicewatch.cluster.feed.RouteSample;
import io.slicewatch.cluster.feed.WorkProfile.Point;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.shard.ShardLoad;
import io.slicewatch.engine.PositionRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The balancer's one measure of a range: the CPU time that a copy takes for a second of events.
 *
 * <p>Unlike the CPU that a copy uses, this does not depend on whether it keeps up. A copy that
 * fills its thread at half speed needs two cores. Copies report it seconds late, though, so when
 * the lanes suddenly send a range far more steps, it is forecast from those until reports can show
 * it.
 */
final class Demand {
  /** Fewer of the lanes' samples say too little: chance does not double a count of this size. */
  static final int LEAST_SAMPLES = 28;

  /** For forecasts, until steps have proved cheaper. Dearer ones are left to the reports. */
  static final double MOST_SECONDS_A_STEP = 100e-9;

  /**
   * For forecasts among many nodes, where they should err high. A needless cut costs little there,
   * and a hot range may be sent many times what a thread can do.
   */
  static final double SECONDS_A_STEP_AMONG_MANY = 400e-9;

  /** A report covers two seconds, and takes up to as long to arrive. */
  static final int SECONDS_TO_MEASURE = 4;

  /** The median of this many seconds counts, so a checkpoint or a pause changes nothing. */
  private static final int SECONDS_KEPT = 11;

  private static final double NEWEST_WEIGHT = 0.2;

  /** A range that needs less than this is a candidate for merging, and its jumps are no news. */
  private static final double LITTLE_CORES = 0.08;

  private record Latest(RouteSample sample, long second) {}

  /** What is known of one range. */
  private static final class Track {
    final Deque<Double> measured = new ArrayDeque<>();
    double guessedCores;
    double usualSteps;
    long measuredFrom;
    List<Point> sent = List.of();
    List<Point> reported = List.of();
    long rows;
    long heldRows;
    long tileBytes;
    long bytes;
    long rowSplit;
    final List<Long> recentRows = new ArrayList<>();
    int smallSeconds;
    boolean hasGivenUp;

    boolean isMeasured() {
      return measured.size() >= SECONDS_TO_MEASURE;
    }

    double cores() {
      return isMeasured()
          ? measured.stream().sorted().toList().get((measured.size() - 1) / 2)
          : guessedCores;
    }

    double steps() {
      return sent.stream().mapToDouble(Point::weight).sum();
    }

    /** The lesser growth of the last two reports, since one leap is no trend. */
    double rowsPerSecond() {
      return recentRows.size() <= SECONDS_TO_MEASURE
          ? 0
          : Math.min(recentRows.get(4) - recentRows.get(2), recentRows.get(2) - recentRows.get(0))
              / 2.0;
    }

    /** The larger of the two samples, or the lanes' if the reports are from before a jump. */
    List<Point> work() {
      boolean stale = measured.isEmpty() && sent.size() >= LEAST_SAMPLES;
      return stale || sent.size() > reported.size() ? sent : reported;
    }

    RangeLoad load() {
      return new RangeLoad(
          cores(),
          rows,
          heldRows,
          tileBytes,
          rowsPerSecond(),
          bytes,
          rowSplit,
          work(),
          isMeasured() || sent.size() >= LEAST_SAMPLES,
          smallSeconds,
          hasGivenUp);
    }
  }

  private final Map<Integer, Latest> samplesByLane = new TreeMap<>();
  private Map<PositionRange, Track> tracks = Map.of();
  private double secondsAStep = MOST_SECONDS_A_STEP;
  private long second;

  void record(RouteSample sample) {
    samplesByLane.put(sample.lane(), new Latest(sample, second));
  }

  /** Takes in the lanes' latest samples, and tells whether some range's steps have jumped. */
  boolean forecast(List<Range> ranges, boolean isLarge) {
    Map<PositionRange, Track> next = new LinkedHashMap<>();
    TreeMap<Long, Track> byFirst = new TreeMap<>(Long::compareUnsigned);
    for (Range range : ranges) {
      Track track = tracks.get(range.positions());
      track = track != null ? track : inherit(range.positions(), ranges);
      track.sent = new ArrayList<>();
      next.put(range.positions(), track);
      byFirst.put(range.positions().first(), track);
    }
    tracks = next;
    for (Latest latest : samplesByLane.values()) {
      double weight = latest.sample.stepsPerSecond() / latest.sample.positions().length;
      for (long position : latest.sample.positions()) {
        byFirst.floorEntry(position).getValue().sent.add(new Point(position, weight));
      }
    }
    boolean jumped = false;
    for (Track track : tracks.values()) {
      double steps = track.steps();
      double cores = steps * (isLarge ? SECONDS_A_STEP_AMONG_MANY : secondsAStep);
      if (track.sent.size() < LEAST_SAMPLES || cores <= Math.max(LITTLE_CORES, track.cores())) {
        continue;
      }
      if (steps > 2 * track.usualSteps) {
        jumped = true;
        track.usualSteps = steps;
        track.measured.clear();
        track.measuredFrom = second + SECONDS_TO_MEASURE;
      }
      track.guessedCores = track.measured.isEmpty() ? cores : track.guessedCores;
    }
    return jumped;
  }

  /** A new range has its share of those that it came from, or its node would look idle. */
  private Track inherit(PositionRange positions, List<Range> ranges) {
    Track successor = new Track();
    successor.smallSeconds = tracks.isEmpty() ? 0 : Integer.MAX_VALUE / 2;
    tracks.forEach((old, track) -> {
      if (old.overlaps(positions)) {
        long successors = ranges.stream().filter(range -> range.positions().overlaps(old)).count();
        double share = shareOf(track.work(), positions, 1.0 / (double) successors);
        successor.guessedCores += track.cores() * share;
        successor.usualSteps += track.usualSteps * share;
        successor.rows += track.rows / successors;
        successor.heldRows += track.heldRows / successors;
        successor.tileBytes += track.tileBytes / successors;
        successor.bytes += track.bytes / successors;
        successor.hasGivenUp |= track.hasGivenUp;
        successor.smallSeconds =
            Math.min(successor.smallSeconds, successors > 1 ? 0 : track.smallSeconds);
      }
    });
    return successor;
  }

  /** The share of some sampled work that lies in a range, or a default if there is none. */
  static double shareOf(List<Point> work, PositionRange positions, double otherwise) {
    double total = work.stream().mapToDouble(Point::weight).sum();
    double inside =
        work.stream()
            .filter(point -> positions.contains(point.position()))
            .mapToDouble(Point::weight)
            .sum();
    return total > 0 ? inside / total : otherwise;
  }

  double cores(PositionRange positions) {
    return Objects.requireNonNull(tracks.get(positions)).cores();
  }

  /** Takes this second's report of a range, with the cores that it shows, if it shows any. */
  void measure(PositionRange positions, ShardLoad report, @Nullable Double cores) {
    Track track = Objects.requireNonNull(tracks.get(positions));
    track.recentRows.add(report.rows());
    if (track.recentRows.size() > SECONDS_TO_MEASURE + 1) {
      track.recentRows.removeFirst();
    }
    if (report.isHeldUp() && report.lagNs() > LoadHistory.LAGGING_NS) {
      track.smallSeconds = 0;
    }
    track.rows = report.rows();
    track.heldRows = report.heldRows() > 0 ? report.heldRows() : report.rows();
    track.tileBytes = report.tileBytes();
    track.bytes = report.bytes();
    track.rowSplit = report.rowSplit();
    track.hasGivenUp = report.hasGivenUp();
    track.reported = report.work().stream().map(position -> new Point(position, 1)).toList();
    if (cores != null && second >= track.measuredFrom) {
      track.measured.add(cores);
      if (track.measured.size() > SECONDS_KEPT) {
        track.measured.remove();
      }
    }
  }

  /** Moves on by a second. A lane that has gone quiet says nothing. */
  void advance(ClusterMap map) {
    second++;
    // A large cluster's samples come with the heartbeats.
    long seconds =
        1 + Math.ceilDiv(ClusterMap.heartbeatPeriodNs(map.members().size()), 1_000_000_000);
    samplesByLane.values().removeIf(latest -> second - latest.second > seconds);
    double cores = 0;
    double steps = 0;
    for (Track track : tracks.values()) {
      track.usualSteps += NEWEST_WEIGHT * (track.steps() - track.usualSteps);
      track.smallSeconds = track.cores() < LITTLE_CORES ? track.smallSeconds + 1 : 0;
      if (track.measured.size() == SECONDS_KEPT) {
        cores += track.cores();
        steps += Math.max(track.steps(), track.usualSteps);
      }
    }
    if (steps > 0 && cores > LITTLE_CORES) {
      secondsAStep = Math.min(MOST_SECONDS_A_STEP, cores / steps);
    }
  }

  Map<PositionRange, RangeLoad> loads() {
    Map<PositionRange, RangeLoad> loads = new LinkedHashMap<>();
    tracks.forEach((positions, track) -> loads.put(positions, track.load()));
    return loads;
  }
}
