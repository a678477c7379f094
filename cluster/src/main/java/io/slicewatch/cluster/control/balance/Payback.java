package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.control.balance.Loads.RangeLoad;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LaneLoad;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes a move wait until its reason has lasted as long as the move would take.
 *
 * <p>Nobody knows how long a trouble will last. One that is met only when it has cost as much as
 * its remedy costs at most twice the least that it could have, and one that passes sooner moves
 * nothing. A move that relieves a node is paid for by the seconds in which that node has been
 * behind and not gaining. One that only evens the nodes out is paid for by seconds of calm. Moves
 * of little state and few sources cost next to nothing, and hardly wait. See journal/payback.md.
 */
public final class Payback {
  /** Figures from just after a disturbance say little. */
  private static final int LEAST_CALM_SECONDS = 8;

  private static final int MOST_SECONDS = 60;

  /** What is forgotten of a node's trouble in each second without any. */
  private static final double FORGOTTEN_A_SECOND = 0.25;

  /** With the log that the lanes route again, on nodes that have their own work too. */
  private static final double COPIED_BYTES_A_SECOND = 50e6;

  /** On one core, at both ends of a lane. */
  private static final double SECONDS_A_HANDSHAKE = 0.004;

  /** Its sources connect to the taker, go on there, and connect to its backup. */
  private static final int ROUNDS_OF_A_MOVE = 3;

  /** A lane's delay counts up to here, since alerts are then late whatever it is. */
  private static final double MOST_DELAY_SECONDS = 2;

  /** The late pings for which a node is suspected have cost this much. */
  private static final double SECONDS_OF_A_SUSPICION = 1;

  /** Late packets also delay deliveries and verdicts, which no lane's lag shows. */
  private static final double UNSEEN_DELAY_SECONDS = 0.25;

  /** A lane whose lag falls by this much from one report to the next will soon be level. */
  private static final long GAIN_NS = 500_000_000;

  private final Map<Integer, Long> lagsNs = new HashMap<>();
  private final Set<Integer> gainingLanes = new HashSet<>();

  // By node, the seconds that its logs and its copies have cost lately.
  private final Map<Integer, Double> ofLogs = new HashMap<>();
  private final Map<Integer, Double> ofCopies = new HashMap<>();

  private Set<Integer> delaying = Set.of();
  private int calmSeconds;

  void record(LaneLoad report) {
    Long beforeNs = lagsNs.put(report.lane(), report.lagNs());
    if (beforeNs != null && report.lagNs() < beforeNs - GAIN_NS) {
      gainingLanes.add(report.lane());
    } else {
      gainingLanes.remove(report.lane());
    }
  }

  /**
   * Moves on by a second.
   *
   * @param stuck the nodes with a copy that has a backlog, and is not gaining on it
   */
  void advance(ClusterMap map, Set<Integer> stuck, boolean isCalm) {
    calmSeconds = isCalm ? calmSeconds + 1 : 0;
    Map<Integer, Double> copies = new HashMap<>();
    stuck.forEach(node -> copies.put(node, 1.0));
    charge(ofCopies, copies);
    Map<Integer, Double> delays = delaysByNode(map);
    charge(ofLogs, delays);
    delaying = delays.keySet();
  }

  /** A lag that most lanes have is no node's doing, so only what is beyond that counts. */
  private Map<Integer, Double> delaysByNode(ClusterMap map) {
    List<Long> sortedNs = map.lanes().stream().map(this::lagNs).sorted().toList();
    Map<Integer, Double> delays = new HashMap<>();
    for (LogChain lane : map.lanes()) {
      double seconds = (double) (lagNs(lane) - sortedNs.get((sortedNs.size() - 1) / 3)) / 1e9;
      if (seconds > UNSEEN_DELAY_SECONDS && !gainingLanes.contains(lane.id())) {
        for (int node : lane.open().holders()) {
          delays.merge(node, Math.min(seconds, MOST_DELAY_SECONDS), Math::max);
        }
      }
    }
    return delays;
  }

  private long lagNs(LogChain lane) {
    return lagsNs.getOrDefault(lane.id(), 0L);
  }

  private static void charge(Map<Integer, Double> accounts, Map<Integer, Double> seconds) {
    accounts.replaceAll((node, sum) -> seconds.containsKey(node) ? sum : sum - FORGOTTEN_A_SECOND);
    seconds.forEach(
        (node, more) -> accounts.merge(node, more, (sum, _) -> Math.min(MOST_SECONDS, sum + more)));
    accounts.values().removeIf(sum -> sum <= 0);
  }

  static double secondsToCopy(double bytes) {
    return Math.min(MOST_SECONDS, bytes / COPIED_BYTES_A_SECOND);
  }

  private static double secondsToCopy(RangeLoad range) {
    return secondsToCopy((double) (range.bytes() + range.tileBytes()));
  }

  private static double secondsToConnect(int connections, Member node) {
    return Math.min(MOST_SECONDS, connections * SECONDS_A_HANDSHAKE / node.cores());
  }

  /** Whether it pays to copy a range to even the nodes out. */
  boolean paysToCopy(RangeLoad range) {
    return hasBeenCalmFor(secondsToCopy(range));
  }

  /** Whether it pays to copy a range for the sake of a node that is behind. */
  boolean paysToRelieve(Member node, RangeLoad range) {
    return ofCopies.getOrDefault(node.id(), 0.0) >= secondsToCopy(range);
  }

  /** Whether it pays to take one lane off a node whose lanes are late. */
  boolean paysToRelieve(Member node, LaneLoad lane) {
    return delaying.contains(node.id())
        && ofLogs.getOrDefault(node.id(), 0.0)
            >= secondsToConnect(ROUNDS_OF_A_MOVE * lane.connections(), node);
  }

  /** Whether it pays to move either copy of a lane, to even the nodes out. */
  boolean paysToMove(LaneLoad lane, Member from) {
    return hasBeenCalmFor(secondsToConnect(lane.connections(), from));
  }

  /**
   * Whether it pays to take all logs off a node whose pings have been late for so many seconds.
   *
   * @param connections those of the lanes that it leads or backs, each of which would need another
   * @param othersHaveRoom if not, they would turn sources away, and every rule waits for those
   */
  boolean paysToEvict(
      Member node, int connections, boolean othersHaveRoom, double secondsSuspected) {
    double lost =
        SECONDS_OF_A_SUSPICION
            + UNSEEN_DELAY_SECONDS * secondsSuspected
            + ofLogs.getOrDefault(node.id(), 0.0);
    return lost >= (othersHaveRoom ? secondsToConnect(connections, node) : MOST_SECONDS);
  }

  private boolean hasBeenCalmFor(double seconds) {
    return calmSeconds >= Math.max(LEAST_CALM_SECONDS, seconds);
  }
}
