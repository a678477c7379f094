package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.feed.FeedZones;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.ObjIntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Measures what each source costs its lane, and picks those that should move to another.
 *
 * <p>Each move is a new connection, so they go a few at a time, and those picked for their load
 * first. A lane shares its thread, so costs are estimated from the events and frames that it has
 * handled.
 */
final class Shedder {
  /** With routing, and sending to the twins. */
  private static final long EVENT_COST_NS = 1_000;

  private static final long FRAME_COST_NS = 8_000;
  private static final long NS_BETWEEN_MOVES = 2_500_000;

  /** Slower, for the reason that {@link StandbyRoll} gives. */
  private static final long NS_BETWEEN_MOVES_AMONG_MANY = 25_000_000;

  /** Moves that were due longer ago than this are not made up for. */
  private static final long LONGEST_SAVED_NS = 100_000_000;

  /** A source that has just moved here stays for this long, so that none goes back and forth. */
  private static final long SETTLING_NS = Duration.ofSeconds(10).toNanos();

  /** A request that comes later than this knows of the moves so far, and replaces all others. */
  private static final long PLAN_LASTS_NS = Duration.ofSeconds(2).toNanos();

  /** About 20 events a second. Below that, a source's bytes are not worth a move. */
  private static final double LEAST_CORES_FOR_A_ZONE =
      (20 * EVENT_COST_NS + 2 * FRAME_COST_NS) / 1e9;

  private static final int MOST_MOVES_FOR_ZONES = 20;

  /** Short jobs, and a lane that is away for a restart, cause no move for a zone. */
  private static final long FIRST_STAY_NS = Duration.ofSeconds(30).toNanos();

  /**
   * A source that has been moved before may be out of its zone because the lanes there are busy.
   */
  private static final long LATER_STAY_NS = Duration.ofMinutes(10).toNanos();

  private final LaneState state;
  private final ClusterClock clock;
  private final SequencedMap<Source, Integer> leaving = new LinkedHashMap<>();
  private long measuredUpToNs;
  private long plannedNs;
  private long advisedNs;

  Shedder(LaneState state, ClusterClock clock) {
    this.state = state;
    this.clock = clock;
  }

  /**
   * Gives the cores that the lane's sources have needed since the last call. A backlog comes in at
   * several times their rate, so it counts for as long as its events took to happen. Otherwise each
   * stall would add lanes, which are never removed.
   */
  double measure(long periodNs) {
    long frontierNs = state.frontier().commonNs();
    boolean hadBacklog = measuredUpToNs > 0 && measuredUpToNs < clock.nowNs() - 2 * periodNs;
    long elapsedNs = hadBacklog ? Math.max(periodNs, frontierNs - measuredUpToNs) : periodNs;
    measuredUpToNs = frontierNs;
    double cores = 0;
    for (Source source : state.sources()) {
      long costNs = source.events * EVENT_COST_NS + source.frames * FRAME_COST_NS;
      source.cores = (double) costNs / elapsedNs;
      source.events = 0;
      source.frames = 0;
      cores += source.cores;
    }
    return cores;
  }

  /**
   * Picks sources that make up the share: the cheapest for the number that is asked for, and the
   * dearest for the rest. One that would overshoot by over half stays.
   */
  void plan(LaneMessage.Shed shed) {
    boolean outdated = clock.nowNs() - plannedNs > PLAN_LASTS_NS;
    plannedNs = clock.nowNs();
    leaving.values().removeIf(lane -> outdated || lane == shed.toLane());
    List<Source> cheapestFirst =
        state.sources().stream()
            .filter(source -> canMove(source) && !leaving.containsKey(source))
            .sorted(Comparator.comparingDouble(Shedder::coresOf))
            .toList();

    double leftCores =
        shed.share()
            * state.sources().stream().filter(s -> !s.ended()).mapToDouble(Shedder::coresOf).sum();
    int cheap = 0;
    while (cheap < Math.min(shed.sources(), cheapestFirst.size())
        && coresOf(cheapestFirst.get(cheap)) <= leftCores) {
      leftCores -= coresOf(cheapestFirst.get(cheap));
      leaving.putLast(cheapestFirst.get(cheap++), shed.toLane());
    }
    for (Source source : cheapestFirst.subList(cheap, cheapestFirst.size()).reversed()) {
      if (coresOf(source) <= 1.5 * leftCores) {
        leaving.putFirst(source, shed.toLane());
        leftCores -= coresOf(source);
      }
    }
  }

  /** Picks a few of the busiest sources of other zones, for lanes whose primaries are in theirs. */
  void planForZones(ClusterMap map, int self, RandomGenerator random) {
    String here = FeedZones.zoneOf(map, self);
    if (here.isEmpty() || !leaving.isEmpty()) {
      return;
    }
    Map<String, List<LogChain>> lanesByZone =
        map.lanes().stream()
            .collect(Collectors.groupingBy(lane -> FeedZones.zoneOf(map, lane.primary().node())));
    Map<Source, List<LogChain>> strays = new LinkedHashMap<>();
    long nowNs = clock.nowNs();
    for (Source source : state.sources()) {
      String zone = source.session == null ? "" : source.session.zone();
      List<LogChain> near = zone.isEmpty() || zone.equals(here) ? null : lanesByZone.get(zone);
      if (near != null
          && source.cores >= LEAST_CORES_FOR_A_ZONE
          && canMove(source)
          && nowNs - source.greetedNs > (source.visit == 0 ? FIRST_STAY_NS : LATER_STAY_NS)) {
        strays.put(source, near);
      }
    }
    strays.entrySet().stream()
        .sorted(Comparator.comparingDouble(stray -> -stray.getKey().cores))
        .limit(MOST_MOVES_FOR_ZONES)
        .forEach(stray ->
            leaving.put(
                stray.getKey(),
                stray.getValue().get(random.nextInt(stray.getValue().size())).id()));
  }

  /** Names the sources whose turn has come, each with its new lane. */
  void advise(ClusterMap map, ObjIntConsumer<Source> mover) {
    long nowNs = clock.nowNs();
    long turns =
        Math.min(nowNs - advisedNs, LONGEST_SAVED_NS)
            / (map.isLarge() ? NS_BETWEEN_MOVES_AMONG_MANY : NS_BETWEEN_MOVES);
    advisedNs = nowNs;
    for (; turns > 0 && !leaving.isEmpty(); turns--) {
      Map.Entry<Source, Integer> next = leaving.pollFirstEntry();
      if (canMove(next.getKey())) {
        mover.accept(next.getKey(), next.getValue());
      }
    }
  }

  /** A source that has not been measured yet costs at least its promises. */
  private static double coresOf(Source source) {
    return Math.max(source.cores, FRAME_COST_NS / 1e9);
  }

  private boolean canMove(Source source) {
    return source.session != null
        && !source.kind.hasHomeLane()
        && source.phase == Note.Phase.WATCHED
        && (source.visit == 0 || clock.nowNs() - source.greetedNs > SETTLING_NS);
  }
}
