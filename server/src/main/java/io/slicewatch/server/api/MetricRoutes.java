package io.slicewatch.server.api;

import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.log.LogStatus;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.node.ProcessStatus;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.server.api.MetricFamilies.Samples;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.HttpRoute;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/**
 * A node's metrics, for Prometheus. Each node reports its own lanes, logs and shards, so a scrape
 * costs the same in a cluster of any size. No label holds a key or a source's name.
 */
final class MetricRoutes {
  private static final double NS = 1e9;

  private final ClusterAccess cluster;
  private final VerdictCounts verdicts;
  private final InstanceMetrics instances;

  MetricRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
    this.verdicts = new VerdictCounts(cluster);
    this.instances = new InstanceMetrics(cluster);
  }

  List<HttpRoute> routes() {
    return List.of(HttpRoute.read("/metrics", _ -> scrape()));
  }

  private Answer scrape() {
    Survey survey = Survey.take(cluster, node -> node == cluster.node());
    MetricFamilies out = new MetricFamilies();
    addCluster(out, survey);
    survey.processes().values().forEach(process -> addProcess(out, process));
    addLanes(out, survey.lanes().values());
    addLogs(out, survey.logs());
    addShards(out, survey.shards().values());
    addRules(out, survey);
    instances.addTo(out, survey);
    addVerdictsAndDoubt(out, survey);
    return out.answer();
  }

  private void addVerdictsAndDoubt(MetricFamilies out, Survey survey) {
    RulesInForce rules = RulesInForce.of(survey.view());
    out.counter(
        "verdicts",
        "Stored verdicts. Each node that holds the verdict log counts them all, so take the max.",
        verdicts.read(survey, rules));
    List<SourceView> sources = SourceView.of(survey.lanes().values(), rules);
    List<OverdueNode> nodes = OverdueNode.of(survey.lanes().values());
    Samples blind = Samples.of(BlindRule.of(sources, nodes, rules).size());
    out.gauge(
        "blind_rules", "Rules that a silent source of this node's lanes leaves blind.", blind);
    long open =
        sources.stream().filter(SourceView::hasOpenGap).map(SourceView::gap).distinct().count();
    out.gauge(
        "gaps_open", "Open gaps of this node's lanes.", Samples.of((double) open + nodes.size()));
  }

  private static void addCluster(MetricFamilies out, Survey survey) {
    ControllerStatus controller = survey.controller();
    out.gauge(
        "ready",
        "1 if this node has cluster time and a map with lanes.",
        Samples.of(survey.view().notReady() == null ? 1 : 0));
    Samples members = new Samples().add(0, "state", "up").add(0, "state", "down");
    survey.map().members().forEach(member -> members.add(1, "state", member.up() ? "up" : "down"));
    out.gauge("members", "The cluster's nodes, as this node's map has them.", members);
    boolean led = controller != null && controller.leader() != ControllerStatus.NO_LEADER;
    out.gauge(
        "controller_has_leader",
        "1 if this node can reach the controller's leader.",
        Samples.of(led ? 1 : 0));
    Samples waits = new Samples().add(0, "needs", "time").add(0, "needs", "operator");
    StatusWaits.ofControllerAndLogs(survey)
        .forEach(wait -> waits.add(1, "needs", wait.command() == null ? "time" : "operator"));
    out.gauge("waits", "Waits for nodes and missing copies that status lists.", waits);
    if (controller != null && led) {
      out.gauge(
          "clock_error_seconds",
          "How far this node's clock can be from the leader's.",
          Samples.of(controller.clockErrorNs() / NS));
    }
  }

  private static void addProcess(MetricFamilies out, ProcessStatus process) {
    out.counter(
        "cpu_seconds", "User and system time of the process.", Samples.of(process.cpuSeconds()));
    out.gauge(
        "resident_bytes",
        "Memory that the process holds.",
        Samples.of((double) process.residentBytes()));
    out.gauge("heap_bytes", "Java heap in use.", Samples.of((double) process.heapBytes()));
    out.gauge(
        "cold_bytes",
        "Rows that have moved from memory to disk.",
        Samples.of((double) process.coldBytes()));
    out.gauge(
        "disk_used_bytes",
        "Size of the node's logs and checkpoints.",
        Samples.of((double) process.diskUsedBytes()));
    out.gauge(
        "disk_free_bytes",
        "Room left on the node's disk.",
        Samples.of((double) process.diskFreeBytes()));
    out.gauge(
        "connections",
        "Connections that emitters, peers and HTTP clients have open.",
        Samples.of(process.connections()));
    out.counter(
        "peer_sent_bytes", "Bytes sent to other nodes.", Samples.of((double) process.sentBytes()));
    out.counter(
        "peer_received_bytes",
        "Bytes received from other nodes.",
        Samples.of((double) process.receivedBytes()));
    out.counter(
        "peer_dropped_messages",
        "Messages between nodes that found a queue full.",
        Samples.of((double) process.droppedMessages()));
  }

  private static void addLanes(MetricFamilies out, Collection<LaneStatus> lanes) {
    Function<ToDoubleFunction<LaneStatus>, Samples> byLane =
        value -> each(lanes, "lane", lane -> "" + lane.lane(), value);
    out.counter(
        "events_accepted",
        "Events that a lane has accepted under this primary.",
        byLane.apply(lane -> (double) lane.accepted()));
    out.gauge(
        "events_refused",
        "Events of a lane's present sources that became gaps.",
        byLane.apply(lane -> (double) lane.refused()));
    out.counter(
        "backpressure_frames",
        "Frames that a lane has answered with backpressure.",
        byLane.apply(lane -> (double) lane.heldBackFrames()));
    out.gauge(
        "lane_lag_seconds",
        "How far a lane's frontier is behind the cluster's time.",
        byLane.apply(lane ->
            lane.frontier().commonNs() <= 0
                ? 0
                : (lane.nowNs() - lane.frontier().commonNs()) / NS));
    out.gauge(
        "sources_open", "Sources that a lane watches.", byLane.apply(LaneStatus::openSources));
    Samples pressure = new Samples();
    Samples sources = new Samples();
    for (LaneStatus lane : lanes) {
      for (LaneStatus.Pressure cause : EnumSet.complementOf(EnumSet.of(LaneStatus.Pressure.NONE))) {
        pressure.add(
            lane.pressure() == cause ? 1 : 0,
            "lane",
            "" + lane.lane(),
            "cause",
            AnswerText.of(cause));
      }
      for (LaneStatus.State state : EnumSet.complementOf(EnumSet.of(LaneStatus.State.ON_TIME))) {
        sources.add(
            (double) lane.sources().stream().filter(source -> source.state() == state).count(),
            "state",
            AnswerText.of(state));
      }
    }
    out.gauge("backpressure", "1 while a lane refuses its newest events for this cause.", pressure);
    out.gauge(
        "sources_behind", "Sources that are not on time, counting at most 200 a lane.", sources);
  }

  private static void addLogs(MetricFamilies out, List<LogStatus> logs) {
    Function<ToDoubleFunction<LogStatus>, Samples> byLog =
        value ->
            each(
                logs,
                "log",
                log -> log.log() == LogChain.VERDICTS ? "verdicts" : "" + log.log(),
                value);
    out.gauge(
        "log_stored_bytes",
        "Size of this node's files of a log.",
        byLog.apply(log -> (double) log.storedBytes()));
    out.gauge(
        "log_uncommitted_bytes",
        "Bytes that wait for their two syncs.",
        byLog.apply(log -> (double) log.uncommittedBytes()));
    out.gauge(
        "log_epoch",
        "Grows each time that a log fails over or moves.",
        byLog.apply(log -> (double) log.epoch()));
    out.counter(
        "log_repaired_entries",
        "Damaged entries that came again from another copy.",
        byLog.apply(log -> (double) log.repairedEntries()));
  }

  private static void addShards(MetricFamilies out, Collection<ShardStatus> shards) {
    Function<ToLongFunction<ShardStatus>, Samples> total =
        value -> Samples.of((double) StatusReport.sum(shards, value));
    out.gauge("shard_copies", "Copies of shards on this node.", Samples.of(shards.size()));
    out.gauge(
        "instances",
        "Live instances in this node's copies. Twins both count.",
        total.apply(ShardStatus::rows));
    out.gauge("instance_bytes", "Memory that they take.", total.apply(ShardStatus::bytes));
    out.gauge(
        "shard_waiting_bytes",
        "Input that waits for a frontier, in memory or on disk.",
        total.apply(shard -> shard.heldBytes() + shard.spilledBytes()));
    out.gauge(
        "verdicts_unpublished",
        "Verdicts that are not in the verdict log yet.",
        total.apply(ShardStatus::unpublishedVerdicts));
    out.gauge(
        "digest_mismatches",
        "Times that a copy differed from its twin. Above 0 is a bug.",
        total.apply(ShardStatus::digestMismatches));
    Samples age = Samples.of(0);
    shards.forEach(shard -> age.raiseTo(shard.checkpointAgeNs() / NS));
    out.gauge(
        "checkpoint_age_seconds", "Age of the oldest of the copies' newest checkpoints.", age);
  }

  private static void addRules(MetricFamilies out, Survey survey) {
    Samples lag = new Samples();
    Samples instances = new Samples();
    Samples steps = new Samples();
    Samples storms = new Samples();
    Samples suspended = new Samples();
    Samples trail = Samples.of(0);
    LeadingCopies leading = survey.leadingCopies();
    for (ShardCopy copy : survey.map().shards()) {
      ShardStatus shard = survey.shards().get(copy.id());
      trail.raiseTo(shard == null || !copy.live() ? 0 : leading.trailNs(copy) / NS);
      for (ShardStatus.RuleStatus rule :
          shard == null || !(copy.live() || copy.founding())
              ? List.<ShardStatus.RuleStatus>of()
              : shard.rules()) {
        Long lagMs = AnswerText.lagMs(survey.nowNs(), rule.cutNs());
        lag.raiseTo(
            lagMs == null || leading.trails(copy) ? 0 : lagMs / 1000.0, "rule", rule.rule());
        steps.add(rule.stepsPerSecond(), "rule", rule.rule());
        suspended.add(0, "rule", rule.rule());
        storms.raiseTo(rule.isInStorm() ? 1 : 0, "rule", rule.rule());
        instances.add(
            (double) StatusReport.sum(rule.instancesByState().values(), Long::longValue),
            "rule",
            rule.rule());
      }
    }
    out.gauge(
        "rule_lag_seconds",
        "How far behind the cluster's time a rule has been judged, at worst, by the copies that lead.",
        lag);
    out.gauge(
        "twin_lag_seconds",
        "How far this node's copies trail their twins, at worst. A failover would wait for that.",
        trail);
    Samples stated = new Samples();
    StatedDelays.of(survey).msByRule().forEach((rule, ms) -> stated.add(ms / 1000.0, "rule", rule));
    out.gauge(
        "rule_stated_delay_seconds",
        "How long a rule waits on purpose, for the senders that this node's lanes know.",
        stated);
    out.gauge("rule_instances", "A rule's live instances in this node's copies.", instances);
    out.gauge("rule_steps_per_second", "A rule's work in this node's copies.", steps);
    out.gauge("rule_over_share", "1 while a rule has more work than its share of a copy.", storms);
    if (!survey.map().changes().isEmpty()) {
      survey.map().inForce().suspended().keySet().forEach(rule -> suspended.add(1, "rule", rule));
    }
    out.gauge("rule_suspended", "1 while a rule is suspended.", suspended);
  }

  private static <T> Samples each(
      Collection<T> items, String label, Function<T, String> name, ToDoubleFunction<T> value) {
    Samples samples = new Samples();
    items.forEach(item -> samples.add(value.applyAsDouble(item), label, name.apply(item)));
    return samples;
  }
}
