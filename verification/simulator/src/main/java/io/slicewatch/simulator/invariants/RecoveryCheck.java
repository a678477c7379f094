package io.slicewatch.simulator.invariants;

import io.slicewatch.cluster.log.LogActor;
import io.slicewatch.cluster.log.LogStatus;
import io.slicewatch.cluster.log.LogStatus.Role;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.LogPlacement;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.cluster.SimulatedSubscriber;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells what a cluster still lacks after the faults have stopped. */
public final class RecoveryCheck {
  private static final Duration ANSWER_WITHIN = Duration.ofMillis(500);
  private static final Duration SUBSCRIBER_WITHIN = Duration.ofSeconds(3);

  private final SimulatedCluster cluster;
  private final Operator operator;
  private boolean mayHaveLosses;

  public RecoveryCheck(SimulatedCluster cluster, Operator operator) {
    this.cluster = cluster;
    this.operator = operator;
  }

  /** After a restore, a log has a segment with no copy in place of what it lost. */
  public void allowLosses() {
    mayHaveLosses = true;
  }

  /** What does not have two working copies, or has not been judged up to a time. */
  public List<String> shortfalls(long judgedUpToNs) {
    List<String> shortfalls = new ArrayList<>();
    ClusterMap map = cluster.map();
    if (!map.changes().getLast().inForce()) {
      shortfalls.add("change " + map.changes().getLast().number() + " is not in force");
    }
    map.logs().forEach(log -> checkLog(log, shortfalls));
    map.shards().forEach(copy -> checkCopy(copy, judgedUpToNs, shortfalls));
    return shortfalls;
  }

  /** What the verdict log holds and a subscriber has not been given. */
  public List<String> unread(SimulatedSubscriber subscriber) {
    Address primary = cluster.map().log(LogChain.VERDICTS).primary();
    Message reply =
        operator.await(primary, new VerdictMessage.FindEnd(), ANSWER_WITHIN).orElse(null);
    boolean complete =
        reply instanceof VerdictMessage.End end
            && cluster.world().runUntil(() -> subscriber.cursor() >= end.end(), SUBSCRIBER_WITHIN);
    return complete
        ? List.of()
        : List.of("the subscriber is at " + subscriber.cursor() + " of " + reply);
  }

  /** The entries that a node should hold, and that are missing or damaged on its disk. */
  public List<String> damage() {
    List<String> damage = new ArrayList<>();
    for (LogChain log : cluster.map().logs()) {
      for (int i = 0; i < log.segments().size(); i++) {
        Segment segment = log.segments().get(i);
        long from = Math.max(segment.firstOffset(), log.trimOffset());
        for (int node : segment.holders()) {
          LogStatus status = statusOf(node, log);
          long end =
              segment.equals(log.open()) && status != null ? status.committedEnd() : log.endOf(i);
          FakeDisk disk = cluster.world().host(node).disk();
          long lacking = SyncedEntries.firstLacking(disk, log.id(), segment.epoch(), from);
          if (lacking < end) {
            damage.add("node " + node + " lacks entry " + lacking + " of " + log);
          }
        }
      }
    }
    return damage;
  }

  private @Nullable LogStatus statusOf(int node, LogChain log) {
    Actor actor = cluster.world().host(node).actor(Address.log(node, log.id()));
    return actor instanceof LogActor running ? running.status() : null;
  }

  /** Folders that the map no longer gives to their nodes, and lanes that are not being trimmed. */
  public List<String> leftovers(Map<Integer, Long> trimTo) {
    List<String> leftovers = new ArrayList<>();
    ClusterMap map = cluster.map();
    trimTo.forEach((lane, offset) -> {
      if (map.log(lane).trimOffset() < offset) {
        leftovers.add("lane " + lane + " is not trimmed to " + offset + ": " + map.log(lane));
      }
    });
    for (Host host : cluster.hosts()) {
      host.disk().paths().stream()
          .filter(path ->
              map.member(host.id()) != null && !isNeeded(map, host.id(), path.split("/", -1)))
          .forEach(path -> leftovers.add("node " + host.id() + " still has " + path));
    }
    return leftovers;
  }

  private static boolean isNeeded(ClusterMap map, int node, String[] path) {
    return switch (path[0]) {
      case "log" -> map.log(Integer.parseInt(path[1])).nodes().contains(node);
      case "shard" -> map.shard(Long.parseLong(path[1])) != null;
      default -> true;
    };
  }

  private void checkLog(LogChain log, List<String> shortfalls) {
    for (Segment segment : log.segments()) {
      if (mayHaveLosses && segment.isLost()) {
        continue;
      }
      if (segment.holders().stream().filter(node -> cluster.world().host(node).running()).count()
          < 2) {
        shortfalls.add("log " + log.id() + " lacks a copy of " + segment);
      }
    }
    if (new LogPlacement(cluster.map().members()).pairAmong(log.open().holders()).isEmpty()) {
      shortfalls.add("both copies of log " + log.id() + " are in one zone, or on one machine");
    }
    for (int node : log.nodes()) {
      int place = log.open().holders().indexOf(node);
      Role expected = place < 0 ? Role.SPARE : place == 0 ? Role.PRIMARY : Role.BACKUP;
      LogStatus status = statusOf(node, log);
      if (status == null || status.role() != expected || status.unreadable()) {
        shortfalls.add(
            "node " + node + " should be " + expected + " of " + log + ", and is " + status);
      }
    }
  }

  private void checkCopy(ShardCopy copy, long judgedUpToNs, List<String> shortfalls) {
    Address address = Address.shard(copy.node(), copy.id());
    Message reply = operator.await(address, new ShardStatus.Query(), ANSWER_WITHIN).orElse(null);
    if (!(reply instanceof ShardStatus status)) {
      shortfalls.add(copy + " does not answer");
      return;
    }
    Invariant.SAME_VERDICT_EVERYWHERE.require(
        status.digestMismatches() == 0, () -> "the state of " + copy + " differs from its twin's");
    if (!copy.live()
        || copy.leaving()
        || status.rules().isEmpty()
        || status.rules().stream().anyMatch(rule -> rule.cutNs() < judgedUpToNs)) {
      String cuts =
          status.rules().stream()
              .filter(rule -> rule.cutNs() < judgedUpToNs)
              .map(rule ->
                  "%s at %d waits for lane %d %s"
                      .formatted(rule.rule(), rule.cutNs(), rule.waitingLane(), rule.waitingType()))
              .findFirst()
              .orElse("");
      shortfalls.add(copy + " is " + status.phase() + " " + cuts);
    }
  }
}
