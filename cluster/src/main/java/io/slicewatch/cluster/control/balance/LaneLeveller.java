package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.lane.LaneMessage.Shed;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LaneLoad;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Evens the lanes out by having the busiest send sources to the quietest. Sources pick a lane at
 * random, and a few of them may carry half of all events, so among a hundred lanes some get several
 * times the mean. Every rule waits for those.
 */
public final class LaneLeveller {
  /** A lane that costs less than this is no trouble to any node. */
  static final double LEAST_CORES = 0.04;

  private static final double TOO_BUSY = 1.25;
  private static final double QUIET = 0.9;
  private static final double STEADY = 0.06;

  /** The time for sources to move, and for a whole report to show it. */
  private static final int SECONDS_TO_SETTLE = 5;

  /** What one lane is asked to do. */
  public record Order(int lane, Shed shed) {}

  private final Map<Integer, Double> cores = new TreeMap<>();
  private final Map<Integer, Integer> connections = new HashMap<>();
  private final Map<Integer, Long> settledAt = new HashMap<>();
  private double lastMean;
  private long second;

  public void record(LaneLoad report) {
    if (report.lane() != LogChain.VERDICTS) {
      cores.put(report.lane(), report.cpuCores());
      connections.put(report.lane(), report.connections());
    }
  }

  /** Moves on by a second. */
  public List<Order> advance(ClusterMap map) {
    second++;
    double mean = cores.values().stream().mapToDouble(Double::doubleValue).average().orElse(0);
    // While the whole load is changing, lanes differ mostly in when they last reported.
    boolean steady = Math.abs(mean - lastMean) <= STEADY * mean;
    lastMean = mean;
    // After a loss they differ in their standbys, and nodes have few connections to spare.
    if (!steady || Range.anyCopyIsDown(map)) {
      return List.of();
    }
    List<Integer> quietestFirst =
        cores.keySet().stream()
            .filter(lane -> settledAt.getOrDefault(lane, 0L) <= second && isOpen(map, lane))
            .sorted(Comparator.comparingDouble(this::coresOf))
            .toList();
    Map<Integer, Double> room = new HashMap<>();
    quietestFirst.forEach(lane -> room.put(lane, mean - coresOf(lane)));

    Map<Integer, Integer> spare = spareConnections();
    List<Order> orders = new ArrayList<>();
    for (int giver : quietestFirst.reversed()) {
      double excess = coresOf(giver) - mean;
      if (coresOf(giver) < Math.max(LEAST_CORES, TOO_BUSY * mean)) {
        break;
      }
      for (int taker : quietestFirst) {
        double moved = Math.min(excess, room.getOrDefault(taker, 0.0));
        if (moved > (1 - QUIET) * mean) {
          int sources =
              Math.max(0, Math.min(spare.getOrDefault(giver, 0), -spare.getOrDefault(taker, 0)));
          orders.add(new Order(giver, new Shed(taker, moved / coresOf(giver), sources)));
          spare.merge(giver, -sources, Integer::sum);
          spare.merge(taker, sources, Integer::sum);
          excess -= moved;
          room.merge(taker, -moved, Double::sum);
          settledAt.put(giver, second + SECONDS_TO_SETTLE);
          settledAt.put(taker, second + SECONDS_TO_SETTLE);
        }
      }
    }
    return orders;
  }

  /** By lane, how many connections it has over the mean. */
  private Map<Integer, Integer> spareConnections() {
    int mean = (int) connections.values().stream().mapToInt(n -> n).average().orElse(0);
    Map<Integer, Integer> spare = new HashMap<>();
    connections.forEach((lane, count) -> spare.put(lane, count - mean));
    return spare;
  }

  private double coresOf(int lane) {
    return cores.getOrDefault(lane, 0.0);
  }

  private static boolean isOpen(ClusterMap map, int lane) {
    LogChain log = map.findLog(lane);
    Member primary = log == null ? null : map.member(log.primary().node());
    return primary != null && primary.available();
  }
}
