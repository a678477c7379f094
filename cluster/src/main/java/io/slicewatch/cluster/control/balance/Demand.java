package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.feed.RouteSample;
import io.slicewatch.cluster.feed.WorkProfile.Point;
import io.slicewatch.engine.PositionRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The steps that the lanes are sending to each range, from their latest samples. A shard's own
 * reports come seconds later, and cannot show more than the one core that it has.
 */
public final class Demand {
  /** Only for placing a range that has not been measured yet. */
  static final double CORES_A_STEP_A_SECOND = 400e-9;

  private static final int SECONDS_KEPT = 2;
  private static final int SECONDS_SHIFTING = 8;

  private record Latest(RouteSample sample, long second) {}

  private final Map<Integer, Latest> byLane = new TreeMap<>();
  private long second;
  private long shiftingUntil;
  private double lastStepsPerSecond;

  public void record(RouteSample sample) {
    byLane.put(sample.lane(), new Latest(sample, second));
  }

  /** Moves on by a second. A lane that has gone quiet says nothing. */
  void advance() {
    second++;
    byLane.values().removeIf(latest -> second - latest.second > SECONDS_KEPT);
    if (stepsPerSecond() > 2 * lastStepsPerSecond) {
      shifted();
    }
    lastStepsPerSecond = stepsPerSecond();
  }

  /** Notes that the load has jumped, in size or in place. */
  void shifted() {
    shiftingUntil = second + SECONDS_SHIFTING;
  }

  boolean isShifting() {
    return second < shiftingUntil;
  }

  double stepsPerSecond() {
    return byLane.values().stream().mapToDouble(latest -> latest.sample.stepsPerSecond()).sum();
  }

  int samples() {
    return byLane.values().stream().mapToInt(latest -> latest.sample.positions().length).sum();
  }

  /** The steps a second of those of a map's ranges that have any. */
  Map<PositionRange, List<Point>> of(List<Range> ranges) {
    TreeMap<Long, PositionRange> byFirst = new TreeMap<>(Long::compareUnsigned);
    ranges.forEach(range -> byFirst.put(range.positions().first(), range.positions()));
    Map<PositionRange, List<Point>> points = new HashMap<>();
    for (Latest latest : byLane.values()) {
      double weight = latest.sample.stepsPerSecond() / latest.sample.positions().length;
      for (long position : latest.sample.positions()) {
        points
            .computeIfAbsent(byFirst.floorEntry(position).getValue(), _ -> new ArrayList<>())
            .add(new Point(position, weight));
      }
    }
    return points;
  }

  static double sum(List<Point> points) {
    return points.stream().mapToDouble(Point::weight).sum();
  }
}
