package io.slicewatch.server.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.log.LogStatus;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.node.ProcessStatus;
import io.slicewatch.cluster.shard.ShardLoad;
import io.slicewatch.cluster.shard.ShardStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /v1/status}.
 *
 * @param ready whether every lane accepts events
 * @param partial which of "rules", "lanes" and "shards" this node could not learn in full
 * @param blindRules those that use the events of a source whose gap is open, and so report as
 *     suspects what that source could have averted
 * @param blindness for each of those, until when
 * @param lagMs how far checking is behind the cluster's time, in the range and the rule that are
 *     furthest behind
 * @param instances live instances, counting one copy of each
 * @param instanceCopies the same over all copies, which take {@code instanceBytes}
 * @param sources only those that are not on time
 * @param waits what the cluster is waiting for; empty when all is well
 */
record StatusReport(
    String cluster,
    int node,
    boolean ready,
    List<String> partial,
    List<String> blindRules,
    List<BlindRule> blindness,
    @Nullable String time,
    @Nullable Integer leader,
    @Nullable Integer level,
    @Nullable Long lagMs,
    long accepted,
    int openSources,
    long instances,
    long instanceCopies,
    long instanceBytes,
    List<StatusWaits.Wait> waits,
    List<String> warnings,
    List<NodeRow> nodes,
    List<LogRow> lanes,
    @Nullable LogRow verdictLog,
    List<ShardRow> shards,
    List<RuleView> rules,
    List<String> dearestRules,
    List<SourceView> sources,
    List<ShardLoad.HotKey> hotKeys,
    List<String> moves) {

  /** The members that come from its process are left out when it does not answer. */
  record NodeRow(
      int id,
      String endpoint,
      String machine,
      @Nullable String zone,
      @Nullable String release,
      @Nullable Integer highestLevel,
      boolean up,
      boolean draining,
      boolean voter,
      int cores,
      long memoryLimitBytes,
      int shards,
      long instances,
      long instanceBytes,
      @JsonUnwrapped @Nullable ProcessStatus process) {}

  record LogRow(
      int id,
      long epoch,
      List<Integer> nodes,
      boolean answering,
      long storedBytes,
      @Nullable Integer sources,
      @Nullable Integer standbyConnections,
      @Nullable Long accepted,
      @Nullable Long lagMs,
      @Nullable String pressure,
      @Nullable String problem) {}

  record ShardRow(
      long id,
      int node,
      String first,
      String last,
      boolean live,
      String phase,
      @Nullable Long lagMs,
      long events,
      long instances,
      long instanceBytes,
      long unpublishedVerdicts) {}

  static StatusReport of(Survey survey, int node) {
    // Read before any lag, so that the time less a lag never overstates how far checking has got.
    long nowNs = survey.nowNs();
    ClusterMap map = survey.map();
    ControllerStatus controller = survey.controller();
    RulesInForce rules = RulesInForce.of(survey.view());
    List<ShardStatus> once = survey.oneCopyOfEachRange();
    List<SourceView> sources = SourceView.of(survey.lanes().values(), rules);
    List<RuleView> ruleViews = RuleView.of(survey, rules);
    List<BlindRule> blindness =
        BlindRule.of(sources, OverdueNode.of(survey.lanes().values()), rules);
    return new StatusReport(
        AnswerText.hex(map.settings().clusterId()),
        node,
        survey.view().notReady() == null
            && map.lanes().stream().allMatch(lane -> survey.whyNotAccepting(lane) == null),
        partsLeftOut(survey, ruleViews),
        blindness.stream().map(BlindRule::rule).toList(),
        blindness,
        AnswerText.time(nowNs),
        controller == null || controller.leader() == ControllerStatus.NO_LEADER
            ? null
            : Integer.valueOf(controller.leader()),
        map.changes().isEmpty() ? null : Integer.valueOf(map.level()),
        lagMs(survey.slowestCopy().map(survey::lagMs).orElse(null), ruleViews),
        sum(survey.lanes().values(), LaneStatus::accepted),
        (int) sum(survey.lanes().values(), LaneStatus::openSources),
        sum(once, ShardStatus::rows),
        sum(survey.shards().values(), ShardStatus::rows),
        sum(survey.shards().values(), ShardStatus::bytes),
        StatusWaits.of(survey, sources, ruleViews),
        Stream.of(
                VerdictWarnings.of(survey),
                ZoneWarnings.of(map),
                TeamRoutes.warnings(survey.map(), ruleViews),
                StatusWaits.warnings(survey, rules, ruleViews))
            .flatMap(List::stream)
            .toList(),
        map.members().stream().map(member -> nodeRow(survey, member)).toList(),
        map.lanes().stream().map(lane -> logRow(survey, lane)).toList(),
        map.logs().isEmpty() ? null : logRow(survey, map.log(LogChain.VERDICTS)),
        map.shards().stream()
            .map(copy -> shardRow(survey, copy))
            .sorted(Comparator.comparing(ShardRow::first))
            .toList(),
        ruleViews,
        RuleView.dearest(ruleViews),
        sources,
        hotKeys(once),
        controller == null ? List.of() : controller.moves());
  }

  /** A range's own lag is that of its leading rule, and a copy that is busy tells of no rules. */
  static @Nullable Long lagMs(@Nullable Long ofRangesMs, List<RuleView> rules) {
    if (ofRangesMs == null) {
      return null;
    }
    return Math.max(ofRangesMs, RuleView.slowest(rules).map(RuleView::lagMs).orElse(0L));
  }

  private static List<String> partsLeftOut(Survey survey, List<RuleView> rules) {
    List<String> parts = new ArrayList<>();
    if (survey.view().notReady() != null) {
      parts.add("rules");
    }
    if (!survey.hasEveryLane()) {
      parts.add("lanes");
    }
    if (!survey.hasEveryRange()
        || survey.view().services() == null
        || (!rules.isEmpty() && rules.stream().allMatch(RuleView::partial))) {
      parts.add("shards");
    }
    return parts;
  }

  static <T> long sum(Collection<T> items, ToLongFunction<T> value) {
    return items.stream().mapToLong(value).sum();
  }

  /** A key that several ranges share appears once, with their sum. */
  private static List<ShardLoad.HotKey> hotKeys(List<ShardStatus> shards) {
    Map<List<String>, Double> rates = new LinkedHashMap<>();
    for (ShardStatus shard : shards) {
      shard
          .hotKeys()
          .forEach(hot ->
              rates.merge(List.of(hot.parameter(), hot.key()), hot.eventsPerSecond(), Double::sum));
    }
    return rates.entrySet().stream()
        .map(rate ->
            new ShardLoad.HotKey(
                rate.getKey().getFirst(), rate.getKey().getLast(), rate.getValue()))
        .sorted(Comparator.comparingDouble(ShardLoad.HotKey::eventsPerSecond).reversed())
        .toList();
  }

  private static NodeRow nodeRow(Survey survey, Member member) {
    List<ShardCopy> copies =
        survey.map().shards().stream().filter(copy -> copy.node() == member.id()).toList();
    List<ShardStatus> shards =
        copies.stream()
            .map(copy -> survey.shards().get(copy.id()))
            .filter(Objects::nonNull)
            .toList();
    ProcessStatus process = survey.processes().get(member.id());
    boolean isHeardOf = member.abilities().level() > 0;
    return new NodeRow(
        member.id(),
        member.endpoint(),
        member.machine(),
        member.zone().isEmpty() ? null : member.zone(),
        isHeardOf ? member.abilities().release() : null,
        isHeardOf ? Integer.valueOf(member.abilities().level()) : null,
        process != null,
        member.draining(),
        survey.map().voters().contains(member.id()),
        member.cores(),
        member.memoryBytes(),
        copies.size(),
        sum(shards, ShardStatus::rows),
        sum(shards, ShardStatus::bytes),
        process);
  }

  private static LogRow logRow(Survey survey, LogChain chain) {
    List<LogStatus> copies =
        survey.logs().stream().filter(copy -> copy.log() == chain.id()).toList();
    boolean led = copies.stream().anyMatch(copy -> copy.role() == LogStatus.Role.PRIMARY);
    long storedBytes = sum(copies, LogStatus::storedBytes);
    Segment open = chain.open();
    LaneStatus lane = survey.lanes().get(chain.id());
    String problem = chain.id() == LogChain.VERDICTS ? null : survey.whyNotAccepting(chain);
    if (lane == null) {
      return new LogRow(
          chain.id(),
          open.epoch(),
          open.holders(),
          led,
          storedBytes,
          null,
          null,
          null,
          null,
          null,
          problem);
    }
    return new LogRow(
        chain.id(),
        open.epoch(),
        open.holders(),
        true,
        storedBytes,
        lane.openSources(),
        lane.standbyConnections(),
        lane.accepted(),
        AnswerText.lagMs(lane.nowNs(), lane.frontier().commonNs()),
        AnswerText.of(lane.pressure()),
        problem);
  }

  private static ShardRow shardRow(Survey survey, ShardCopy copy) {
    String first = AnswerText.hex(copy.firstPosition());
    String last = AnswerText.hex(copy.lastPosition());
    ShardStatus shard = survey.shards().get(copy.id());
    return shard == null
        ? new ShardRow(
            copy.id(),
            copy.node(),
            first,
            last,
            copy.live(),
            survey.busyShardsJudgedNs().containsKey(copy.id()) ? "busy" : "not answering",
            survey.lagMs(copy),
            0,
            0,
            0,
            0)
        : new ShardRow(
            copy.id(),
            copy.node(),
            first,
            last,
            copy.live(),
            shard.phase(),
            survey.lagMs(copy),
            shard.events(),
            shard.rows(),
            shard.bytes(),
            shard.unpublishedVerdicts());
  }
}
