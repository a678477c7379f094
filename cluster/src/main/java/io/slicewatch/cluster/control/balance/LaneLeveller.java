package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.lane.LaneMessage.Shed;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LaneLoad;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Evens the lanes out by having the busiest send sources to the quietest. Sources pick a lane at
 * random, and a few of them may carry half of all events, so among a hundred lanes some get several
 * times the mean. Every rule waits for those.
 *
 * <p>A large cluster compares nodes and not lanes, by the time that their machines really spend.
 * There a packet may cost ten times what it does in the process, and machines differ twofold.
 */
public final class LaneLeveller {
  /** A lane that costs less than this is no trouble to any node. */
  static final double LEAST_CORES = 0.04;

  /** A machine whose lanes take less of its time has room for a failover. */
  static final double LEAST_BUSY_SHARE = 0.5;

  private static final double MOST_KERNEL_FACTOR = 50;

  private static final double TOO_BUSY = 1.25;
  private static final double FULL = 1.12;
  private static final double QUIET = 0.9;
  private static final double STEADY = 0.06;

  /** The time for sources to move, and for a whole report to show it. */
  private static final int SECONDS_TO_SETTLE = 5;

  /** What one lane is asked to do. */
  public record Order(int lane, Shed shed) {}

  /**
   * A lane, or all of a node's lanes.
   *
   * @param giver its dearest lane
   * @param taker its cheapest
   * @param giversPart the share of the load that is the giver's
   */
  private record Group(int giver, int taker, double load, double giversPart, int connections) {}

  private final Map<Integer, LaneLoad> reports = new TreeMap<>();
  private final Map<Integer, Long> settledAt = new HashMap<>();
  private double lastMean;
  private long second;

  public void record(LaneLoad report) {
    if (report.lane() != LogChain.VERDICTS) {
      reports.put(report.lane(), report);
    }
  }

  /** Moves on by a second. */
  public List<Order> advance(ClusterMap map) {
    second++;
    List<Group> groups = map.isLarge() ? nodes(map) : lanes();
    double mean = groups.stream().mapToDouble(Group::load).average().orElse(0);
    // While the whole load is changing, lanes differ mostly in when they last reported.
    boolean steady = Math.abs(mean - lastMean) <= STEADY * mean;
    lastMean = mean;
    // After a loss a small cluster's lanes differ in their standbys, and have few files to spare.
    if (!steady || (!map.isLarge() && Range.anyCopyIsDown(map))) {
      return List.of();
    }
    List<Group> quietestFirst =
        groups.stream()
            .filter(group -> isSettled(group.giver) && isSettled(group.taker))
            .filter(group -> isOpen(map, group.giver))
            .sorted(Comparator.comparingDouble(Group::load))
            .toList();
    int meanConnections = (int) groups.stream().mapToInt(Group::connections).average().orElse(0);
    Map<Group, Double> room = new HashMap<>();
    Map<Group, Integer> spare = new HashMap<>();
    for (Group group : quietestFirst) {
      room.put(group, map.isLarge() ? roomOfNode(group, mean, meanConnections) : mean - group.load);
      spare.put(group, group.connections - meanConnections);
    }
    // The lanes of a sixth node that came after the sources leave the others only a fifth over.
    boolean someAreEmpty =
        !map.isLarge() && quietestFirst.stream().anyMatch(group -> group.connections == 0);
    double tooBusy =
        Math.max(
            map.isLarge() ? LEAST_BUSY_SHARE : LEAST_CORES,
            (someAreEmpty ? FULL : TOO_BUSY) * mean);
    List<Order> orders = new ArrayList<>();
    for (Group giver : quietestFirst.reversed()) {
      if (giver.load < tooBusy) {
        break;
      }
      double giversLoad = giver.load * giver.giversPart;
      // A lane knows only roughly which of its sources a machine's time goes to.
      double excess = Math.min(giver.load - mean, map.isLarge() ? giversLoad / 2 : giversLoad);
      for (Group taker : quietestFirst) {
        double moved = Math.min(excess, room.getOrDefault(taker, 0.0));
        if (moved > (1 - QUIET) * mean) {
          int sources =
              Math.max(0, Math.min(spare.getOrDefault(giver, 0), -spare.getOrDefault(taker, 0)));
          orders.add(new Order(giver.giver, new Shed(taker.taker, moved / giversLoad, sources)));
          spare.merge(giver, -sources, Integer::sum);
          spare.merge(taker, sources, Integer::sum);
          excess -= moved;
          room.merge(taker, -moved, Double::sum);
          settledAt.put(giver.giver, second + SECONDS_TO_SETTLE);
          settledAt.put(taker.taker, second + SECONDS_TO_SETTLE);
        }
      }
    }
    return orders;
  }

  /**
   * One busy node among many hardly raises the mean, so the others may go a little over it. A fast
   * machine gets few more sources than the rest, since its heirs may not be as fast.
   */
  private static double roomOfNode(Group node, double mean, int meanConnections) {
    return node.connections > TOO_BUSY * meanConnections + 1 ? 0 : FULL * mean - node.load;
  }

  /** By node, the share of its machine's time that its lanes take, with their packets. */
  static Map<Integer, Double> busySharesByNode(ClusterMap map, Map<Integer, LaneLoad> reports) {
    Map<Integer, Double> shares = new HashMap<>();
    byNode(map, reports).forEach((node, lanes) -> shares.put(node.id(), busyShare(node, lanes)));
    return shares;
  }

  private static Map<Member, List<LaneLoad>> byNode(
      ClusterMap map, Map<Integer, LaneLoad> reports) {
    Map<Member, List<LaneLoad>> byNode = new LinkedHashMap<>();
    for (LogChain lane : map.lanes()) {
      Member primary = map.member(lane.primary().node());
      LaneLoad report = reports.get(lane.id());
      if (primary != null && report != null) {
        byNode.computeIfAbsent(primary, _ -> new ArrayList<>()).add(report);
      }
    }
    return byNode;
  }

  /** An idle lane is not blamed for what other programs make the kernel do. */
  private static double busyShare(Member node, List<LaneLoad> lanes) {
    double own = lanes.stream().mapToDouble(LaneLoad::cpuCores).sum() / node.cores();
    double kernel = lanes.stream().mapToDouble(LaneLoad::kernelShare).average().orElse(0);
    return own + Math.min(kernel, MOST_KERNEL_FACTOR * own);
  }

  private List<Group> lanes() {
    return reports.values().stream()
        .map(lane -> new Group(lane.lane(), lane.lane(), lane.cpuCores(), 1, lane.connections()))
        .toList();
  }

  private List<Group> nodes(ClusterMap map) {
    List<Group> groups = new ArrayList<>();
    byNode(map, reports)
        .forEach((node, lanes) -> {
          lanes.sort(Comparator.comparingDouble(LaneLoad::cpuCores));
          double cores = lanes.stream().mapToDouble(LaneLoad::cpuCores).sum();
          groups.add(
              new Group(
                  lanes.getLast().lane(),
                  lanes.getFirst().lane(),
                  busyShare(node, lanes),
                  cores == 0 ? 1 : lanes.getLast().cpuCores() / cores,
                  lanes.stream().mapToInt(LaneLoad::connections).sum()));
        });
    return groups;
  }

  private boolean isSettled(int lane) {
    return settledAt.getOrDefault(lane, 0L) <= second;
  }

  private static boolean isOpen(ClusterMap map, int lane) {
    LogChain log = map.findLog(lane);
    Member primary = log == null ? null : map.member(log.primary().node());
    return primary != null && primary.available();
  }
}
