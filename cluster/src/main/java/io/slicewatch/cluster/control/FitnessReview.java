package io.slicewatch.cluster.control;

import io.slicewatch.cluster.control.ControlMessage.Health;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogPlacement;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Member.Fitness;
import io.slicewatch.cluster.map.VoterSeat;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Decides which nodes are too slow for logs, or about to stop.
 *
 * <p>A node is slow when another finds it so and it finds most of its own links slow. If two find
 * only each other slow, again and again, the link between them is, and one gives way.
 *
 * <p>If several nodes have lately been slow, the cause is a load or a network that they share. To
 * move logs among them would only add to it, so then no more are called slow. Nor is a node that
 * has just inherited a lane from a slow one: that lane's load may be what made both slow. Nor is
 * one that has no idle time, while a node that would take a lane from it has none either. And the
 * more sources a node has, the more it must have delayed alerts before they are made to move.
 */
final class FitnessReview {
  private static final long FRESH_NS = Duration.ofSeconds(5).toNanos();
  private static final long FORGIVEN_AFTER_NS = Duration.ofSeconds(20).toNanos();
  private static final long LATELY_NS = Duration.ofSeconds(30).toNanos();
  private static final long LEAST_LEAD_NS = Duration.ofSeconds(15).toNanos();
  private static final long BETWEEN_HANDOVERS_NS = Duration.ofMinutes(3).toNanos();
  private static final int MEMBERS_A_FURTHER_SLOW_NODE = 20;

  /** Tells whether a node has cost as much as it would to take its logs away. */
  interface Eviction {
    boolean pays(ClusterMap map, Member node, double secondsSuspected);
  }

  private record Complaint(int by, long atNs, boolean isOfLoss) {}

  private final Map<Integer, Complaint> complaints = new HashMap<>();
  private final Map<Integer, Long> admittedNs = new HashMap<>();
  private final Map<Integer, Long> saturatedNs = new HashMap<>();
  private final Map<Integer, Long> lastSlowNs = new HashMap<>();

  /** When each node was last the backup of a lane whose primary was called slow. */
  private final Map<Integer, Long> inheritedNs = new HashMap<>();

  private final Map<Integer, Boolean> stopping = new HashMap<>();
  private final Map<Integer, Long> suspectedSinceNs = new HashMap<>();
  private final Eviction eviction;
  private final long startNs;
  private final int leader;
  private final long leastLeadNs;

  /** Starts a review for a leader that has just taken over this map. */
  FitnessReview(ClusterMap map, int leader, long nowNs, Eviction eviction) {
    this.eviction = eviction;
    this.startNs = nowNs;
    this.leader = leader;
    boolean followsASlowVoter =
        map.voters().stream().anyMatch(voter -> voter != leader && isSlow(map, voter));
    this.leastLeadNs = followsASlowVoter ? BETWEEN_HANDOVERS_NS : LEAST_LEAD_NS;
  }

  /** Takes a node's report, and tells whether it should be reviewed at once. */
  boolean record(Member member, Health health, long nowNs) {
    health
        .foundSlow()
        .forEach(node ->
            complaints.put(
                node, new Complaint(member.id(), nowNs, health.foundLossy().contains(node))));
    if (health.isSlow()) {
      admittedNs.put(member.id(), nowNs);
      lastSlowNs.put(member.id(), nowNs);
    }
    if (health.isSaturated()) {
      saturatedNs.put(member.id(), nowNs);
    }
    stopping.put(member.id(), health.isStopping());
    return health.isSlow()
        || !health.foundSlow().isEmpty()
        || health.isStopping() != (member.fitness() == Fitness.STOPPING);
  }

  ClusterMap review(ClusterMap before, long nowNs) {
    complaints.values().removeIf(complaint -> nowNs - complaint.atNs > FORGIVEN_AFTER_NS);
    admittedNs.values().removeIf(atNs -> nowNs - atNs > FRESH_NS);
    saturatedNs.values().removeIf(atNs -> nowNs - atNs > FRESH_NS);
    stopping.keySet().removeIf(node -> before.member(node) == null);
    lastSlowNs.values().removeIf(atNs -> nowNs - atNs > LATELY_NS);
    inheritedNs.values().removeIf(atNs -> nowNs - atNs > LATELY_NS);
    lastSlowNs.keySet().removeIf(node -> !before.isUp(node));
    before.members().stream()
        .filter(member -> member.up() && member.fitness() == Fitness.SLOW)
        .forEach(member -> lastSlowNs.put(member.id(), nowNs));
    ClusterMap map = before;
    for (Member member : before.members()) {
      Fitness found = fitnessOf(member, nowNs);
      if (found != Fitness.FIT && !LogPlacement.canDoWithout(map.members(), List.of(member.id()))) {
        found = Fitness.FIT;
      }
      if (found != Fitness.SLOW) {
        suspectedSinceNs.remove(member.id());
      }
      if (found != member.fitness() && (found != Fitness.SLOW || isToBlame(member, map, nowNs))) {
        map = map.with(member.withFitness(found));
        if (found == Fitness.SLOW) {
          lastSlowNs.put(member.id(), nowNs);
          heirsOf(member, map).forEach(heir -> inheritedNs.put(heir, nowNs));
        }
      }
    }
    return map;
  }

  /**
   * A slow leader gives the first seat, and so the lead, to another once its logs have left. Taking
   * over may itself make a node slow, so a new leader waits, and for minutes if the last was slow.
   */
  ClusterMap giveWay(ClusterMap map, long nowNs) {
    List<VoterSeat> seats = map.control().seats();
    if (nowNs - startNs < leastLeadNs
        || !isSlow(map, leader)
        || map.logs().stream().anyMatch(log -> log.open().involves(leader))) {
      return map;
    }
    return seats.stream()
        .filter(seat -> map.isUp(seat.node()) && !isSlow(map, seat.node()))
        .findFirst()
        .map(successor ->
            map.withSeats(Stream.concat(Stream.of(successor), seats.stream()).distinct().toList()))
        .orElse(map);
  }

  private static boolean isSlow(ClusterMap map, int node) {
    Member member = map.member(node);
    return member != null && member.fitness() == Fitness.SLOW;
  }

  private Fitness fitnessOf(Member member, long nowNs) {
    int node = member.id();
    if (stopping.getOrDefault(node, member.fitness() == Fitness.STOPPING)) {
      return Fitness.STOPPING;
    }
    Complaint complaint = complaints.get(node);
    if (member.fitness() == Fitness.SLOW) {
      return complaint != null || nowNs - startNs < FORGIVEN_AFTER_NS ? Fitness.SLOW : Fitness.FIT;
    }
    if (complaint == null || !isComplainedOf(node, nowNs) || !member.up()) {
      return Fitness.FIT;
    }
    Complaint back = complaints.get(complaint.by);
    boolean isMutual =
        back != null
            && back.by == node
            && node > complaint.by
            && (complaint.isOfLoss || back.isOfLoss);
    boolean isCredible = !admittedNs.containsKey(complaint.by);
    return isCredible && (admittedNs.containsKey(node) || isMutual) ? Fitness.SLOW : Fitness.FIT;
  }

  private boolean isToBlame(Member member, ClusterMap map, long nowNs) {
    long sinceNs = suspectedSinceNs.computeIfAbsent(member.id(), _ -> nowNs);
    long others = lastSlowNs.keySet().stream().filter(node -> node != member.id()).count();
    boolean isNoWorseOff =
        saturatedNs.containsKey(member.id())
            && heirsOf(member, map).anyMatch(saturatedNs::containsKey);
    return !inheritedNs.containsKey(member.id())
        && !isNoWorseOff
        && others <= map.members().size() / MEMBERS_A_FURTHER_SLOW_NODE
        && eviction.pays(map, member, (double) (nowNs - sinceNs) / 1e9);
  }

  private static Stream<Integer> heirsOf(Member member, ClusterMap map) {
    return map.lanes().stream()
        .filter(lane -> lane.primary().node() == member.id() && lane.candidates().size() > 1)
        .map(lane -> lane.candidates().get(1));
  }

  private boolean isComplainedOf(int node, long nowNs) {
    Complaint complaint = complaints.get(node);
    return complaint != null && nowNs - complaint.atNs <= FRESH_NS;
  }
}
