package io.slicewatch.server.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.log.LogStatus;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.shard.ShardStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts into words what the cluster is waiting for, and what looks wrong. */
final class StatusWaits {
  /**
   * One thing that holds the cluster up.
   *
   * @param command what an operator can run to end the wait; absent if it ends by itself
   */
  record Wait(
      String reason,
      List<Integer> nodes,
      @Nullable String source,
      List<String> rules,
      @Nullable String command) {
    static Wait onNodes(String reason, List<Integer> nodes, String command) {
      return new Wait(reason, nodes, null, List.of(), command.isEmpty() ? null : command);
    }
  }

  static final String OTHER_RELEASE =
      "some nodes run another release, which cannot work with this one. Restart them on the newer release";

  private static final int MAX_SOURCES = 20;
  private static final long NOTABLE_NS = Duration.ofSeconds(10).toNanos();
  private static final Set<String> WORKING_PHASES = Set.of("running", "merging");

  private StatusWaits() {}

  static List<Wait> of(Survey survey, List<SourceView> sources, List<RuleView> rules) {
    if (survey.hearsOtherRelease()) {
      // Those nodes seem to be gone, and every other wait would advise going on without them.
      return List.of(Wait.onNodes(OTHER_RELEASE, List.of(), ""));
    }
    List<Wait> waits = new ArrayList<>();
    String notReady = survey.view().notReady();
    if (notReady != null) {
      waits.add(Wait.onNodes(notReady, List.of(), ""));
    }
    waits.addAll(ofControllerAndLogs(survey));
    if (notReady == null) {
      addSilent(waits, survey);
    }
    survey.map().shards().forEach(copy -> addShard(waits, copy, survey));
    survey.map().lanes().forEach(lane -> addLane(waits, lane, survey));
    sources.stream().limit(MAX_SOURCES).forEach(source -> addSource(waits, source));
    StatedDelays delays = StatedDelays.of(survey);
    int beforeLags = waits.size();
    addLag(waits, survey, delays);
    rules.forEach(rule -> addOverworked(waits, rule, survey, delays));
    if (waits.size() == beforeLags) {
      ofLateRule(rules, delays).or(() -> ofWaitingRule(rules, delays, waits)).ifPresent(waits::add);
    }
    rules.forEach(rule -> addSuspended(waits, rule));
    if (!waits.isEmpty() && !survey.refusers().isEmpty()) {
      waits.replaceAll(wait ->
          Collections.disjoint(wait.nodes(), survey.refusers())
              ? wait
              : Wait.onNodes(wait.reason(), wait.nodes(), ""));
      survey.refusers().reversed().forEach(node -> waits.addFirst(ofRefuser(node)));
    }
    return waits.stream().distinct().toList();
  }

  private static Wait ofRefuser(int node) {
    String reason =
        "something runs at the address of node %d, but refuses this node. If it is that node on another release, it is not gone: restart it on the newer one"
            .formatted(node);
    return Wait.onNodes(reason, List.of(node), "");
  }

  static List<Wait> ofControllerAndLogs(Survey survey) {
    List<Wait> waits = new ArrayList<>();
    if (survey.controller() != null) {
      survey
          .controller()
          .waits()
          .forEach(wait -> waits.add(Wait.onNodes(wait.reason(), wait.nodes(), wait.command())));
    }
    survey.logs().forEach(log -> addLog(waits, log));
    survey
        .processes()
        .forEach((node, process) -> {
          if (process.turnsSourcesAway()) {
            String reason =
                "node "
                    + node
                    + " has no room for more sources. Add a node, or raise its limit of open files or its memory";
            waits.add(Wait.onNodes(reason, List.of(node), ""));
          }
        });
    return waits.stream().distinct().toList();
  }

  /** What does not hold the cluster up, but that an operator should know. */
  static List<String> warnings(Survey survey, RulesInForce rules, List<RuleView> views) {
    List<String> warnings = new ArrayList<>();
    for (ShardStatus shard : survey.shards().values()) {
      if (shard.digestMismatches() > 0) {
        warnings.add(
            "shard " + shard.copy() + " differs from its twin, which is a bug in Slicewatch");
      }
    }
    Map<String, Long> malformed = new TreeMap<>();
    survey
        .feeds()
        .forEach(feed ->
            feed.malformedEvents()
                .forEach((problem, count) -> malformed.merge(problem, count, Long::sum)));
    malformed.forEach((problem, count) -> warnings.add(count + " events became gaps: " + problem));
    Set<String> declared = RuleView.declaredTypes(survey);
    if (declared.isEmpty() || survey.lanes().size() < survey.map().lanes().size()) {
      return warnings;
    }
    for (RuleView rule : views) {
      if (!rule.undeclaredTypes().isEmpty()) {
        String never = rule.lacksMatches() ? " has no match since its shards started:" : ":";
        warnings.add(
            "rule "
                + rule.name()
                + never
                + " no source declares "
                + String.join(", ", rule.undeclaredTypes()));
      }
    }
    declared.removeAll(rules.ruleSet().events().keySet());
    if (!declared.isEmpty()) {
      warnings.add(
          "sources declare event types that no rule file does: " + String.join(", ", declared));
    }
    return warnings;
  }

  /**
   * The controller learns of a death only seconds later, and of a restart from the new process. So
   * whoever holds a copy of something must answer for it.
   */
  private static void addSilent(List<Wait> waits, Survey survey) {
    ClusterMap map = survey.map();
    Set<Integer> silent = new TreeSet<>();
    map.members().stream()
        .map(Member::id)
        .filter(node -> !survey.processes().containsKey(node))
        .forEach(silent::add);
    map.shards().stream()
        .filter(copy -> copy.live() && !copy.leaving() && !survey.shards().containsKey(copy.id()))
        .filter(copy -> !survey.busyShardsJudgedNs().containsKey(copy.id()))
        .forEach(copy -> silent.add(copy.node()));
    Map<Integer, Set<Integer>> answered =
        survey.logs().stream()
            .collect(groupingBy(LogStatus::log, mapping(LogStatus::node, toSet())));
    for (LogChain log : map.logs()) {
      log.segments().stream()
          .flatMap(segment -> segment.holders().stream())
          .filter(node -> !answered.getOrDefault(log.id(), Set.of()).contains(node))
          .forEach(silent::add);
    }
    silent.stream()
        .filter(map::isUp)
        .forEach(node ->
            waits.add(Wait.onNodes("node " + node + " is not answering", List.of(node), "")));
  }

  /** A copy that is not live yet is being made, and others cover its positions meanwhile. */
  private static void addShard(List<Wait> waits, ShardCopy copy, Survey survey) {
    ShardStatus shard = survey.shards().get(copy.id());
    if (shard != null && copy.live() && !WORKING_PHASES.contains(shard.phase())) {
      String reason = "shard %d on node %d is %s".formatted(copy.id(), copy.node(), shard.phase());
      waits.add(Wait.onNodes(reason, List.of(copy.node()), ""));
      if (survey.map().shards().stream()
          .filter(other -> overlap(copy, other))
          .allMatch(other -> lacksState(survey, other))) {
        String lost =
            "no running node has the state of shard %d. Unless one that is down returns with it, vouch with --restored, which starts it again with a gap"
                .formatted(copy.id());
        waits.add(
            Wait.onNodes(
                lost,
                List.of(copy.node()),
                "slicewatch node vouch " + copy.node() + " --restored"));
      }
    }
  }

  static boolean overlap(ShardCopy one, ShardCopy other) {
    return Long.compareUnsigned(one.firstPosition(), other.lastPosition()) <= 0
        && Long.compareUnsigned(other.firstPosition(), one.lastPosition()) <= 0;
  }

  private static boolean lacksState(Survey survey, ShardCopy copy) {
    ShardStatus shard = survey.shards().get(copy.id());
    return shard == null
        ? !survey.map().isUp(copy.node())
        : shard.phase().startsWith(ShardStatus.FETCHING);
  }

  private static void addLog(List<Wait> waits, LogStatus log) {
    String name = log.log() == LogChain.VERDICTS ? "the verdict log" : "lane " + log.log();
    if (log.role() == LogStatus.Role.WAITING) {
      String reason =
          "%s waits for node %d, because node %d has restarted and its disk might be an old copy. If it is one, vouch with --restored"
              .formatted(name, log.waitingFor(), log.node());
      waits.add(
          Wait.onNodes(reason, List.of(log.waitingFor()), "slicewatch node vouch " + log.node()));
    } else if (log.role() == LogStatus.Role.LOST) {
      waits.add(
          Wait.onNodes(
              name + " has lost its newest entries on both of its disks", List.of(log.node()), ""));
    } else if (log.role() == LogStatus.Role.FAILING_OVER) {
      waits.add(Wait.onNodes(name + " is looking for two nodes to go on with", List.of(), ""));
    }
    if (log.awaitsRoom()) {
      String reason = "node " + log.node() + " has no room to fetch its copies of the logs";
      waits.add(Wait.onNodes(reason, List.of(log.node()), ""));
    } else if (log.catchingUp()) {
      String reason = "node " + log.node() + " is checking and fetching its copies of the logs";
      waits.add(Wait.onNodes(reason, List.of(log.node()), ""));
    }
    if (log.unreadable()) {
      waits.add(
          Wait.onNodes(name + " needs entries that no copy can give now", List.of(log.node()), ""));
    }
  }

  /** Says how far checking is behind, whatever else the cluster waits for. */
  private static void addLag(List<Wait> waits, Survey survey, StatedDelays delays) {
    List<LaneStatus.Allowance> allowances =
        survey.lanes().values().stream()
            .map(LaneStatus::allowance)
            .filter(Objects::nonNull)
            .toList();
    long lagMs = unstatedLagMs(survey, delays);
    double speed =
        survey
            .slowestCopy()
            .map(copy -> survey.shards().get(copy.id()))
            .map(ShardStatus::speed)
            .orElse(1.0);
    // Only the lanes know how far behind a shard is whose copies are all down.
    long unheardMs =
        hasWordOfEveryRange(survey)
            ? 0
            : NANOSECONDS.toMillis(
                allowances.stream().mapToLong(LaneStatus.Allowance::usedNs).max().orElse(0));
    long worstMs = Math.max(lagMs, unheardMs);
    if (worstMs > NANOSECONDS.toMillis(NOTABLE_NS)) {
      String reason = BacklogText.of(worstMs, unheardMs > lagMs ? 0 : speed, allowances);
      waits.add(Wait.onNodes(reason, List.of(), ""));
    }
  }

  private static boolean hasWordOfEveryRange(Survey survey) {
    List<ShardCopy> heard =
        survey.map().shards().stream().filter(copy -> survey.lagMs(copy) != null).toList();
    return LeadingCopies.coversAll(survey.leadingCopies().cover(heard));
  }

  /** The slowest rule whose lag neither a source nor a stated delay explains. */
  static Optional<Wait> ofLateRule(List<RuleView> rules, StatedDelays delays) {
    return ofSlowest(rules.stream().filter(rule -> !waitsForASource(rule)), delays);
  }

  /** The same among those that wait for a source which is not listed, as it is back by now. */
  private static Optional<Wait> ofWaitingRule(
      List<RuleView> rules, StatedDelays delays, List<Wait> listed) {
    Set<String> named = listed.stream().flatMap(wait -> wait.rules().stream()).collect(toSet());
    return ofSlowest(rules.stream().filter(rule -> !named.contains(rule.name())), delays);
  }

  private static boolean waitsForASource(RuleView rule) {
    return rule.waitsFor() != null && !rule.waitsFor().equals(RuleView.OWN_WORK);
  }

  private static Optional<Wait> ofSlowest(Stream<RuleView> rules, StatedDelays delays) {
    return RuleView.slowest(
            rules
                .filter(rule ->
                    rule.lagMs() != null
                        && rule.lagMs() - delays.ofRuleMs(rule.name())
                            > NANOSECONDS.toMillis(NOTABLE_NS))
                .toList())
        .map(rule -> {
          String why = waitsForASource(rule) ? ", and waits for " + rule.waitsFor() : "";
          long seconds = requireNonNull(rule.lagMs()) / 1000;
          String reason = "rule %s is %d s behind%s".formatted(rule.name(), seconds, why);
          return new Wait(reason, List.of(), null, List.of(rule.name()), null);
        });
  }

  /** How much further behind the slowest range is than its senders' delays explain. */
  private static long unstatedLagMs(Survey survey, StatedDelays delays) {
    return survey
        .slowestCopy()
        .map(survey::lagMs)
        .map(lagMs -> lagMs - delays.leastMs(survey.map().inForce().suspended().keySet()))
        .orElse(0L);
  }

  private static void addOverworked(
      List<Wait> waits, RuleView rule, Survey survey, StatedDelays delays) {
    if (rule.suspended() == null
        && RuleView.OWN_WORK.equals(rule.waitsFor())
        && rule.lagMs() != null
        && rule.lagMs() - delays.ofRuleMs(rule.name()) - unstatedLagMs(survey, delays)
            > NANOSECONDS.toMillis(NOTABLE_NS)) {
      String reason = "is " + rule.lagMs() / 1000 + " s behind, with more work than a rule's share";
      waits.add(ofRule(rule, reason, "suspend"));
    }
  }

  private static void addSuspended(List<Wait> waits, RuleView rule) {
    if (rule.suspended() != null) {
      waits.add(ofRule(rule, "is suspended, because " + rule.suspended(), "resume"));
    }
  }

  private static Wait ofRule(RuleView rule, String reason, String verb) {
    String command = "slicewatch rules " + verb + " " + rule.name();
    return new Wait(
        "rule " + rule.name() + " " + reason, List.of(), null, List.of(rule.name()), command);
  }

  /** Takes what a lane's primary says of the lane and of its log. Null if it accepts events. */
  static @Nullable String whyNotAccepting(@Nullable LaneStatus lane, @Nullable LogStatus log) {
    if (lane == null || log == null) {
      return "is not answering";
    }
    if (log.role() != LogStatus.Role.PRIMARY) {
      return "accepts nothing until it has a second copy";
    }
    long aheadNs = lane.frontier().commonNs() - lane.nowNs();
    if (lane.frontier().commonNs() > lane.nowNs() + NOTABLE_NS) {
      return "refuses events as late, because its log is %d s ahead of the cluster's time"
          .formatted(NANOSECONDS.toSeconds(aheadNs));
    }
    return switch (lane.pressure()) {
      case NONE -> null;
      case SHARDS -> "applies backpressure, " + BacklogText.whyHeldBack(lane.allowance());
      case LOG -> "applies backpressure, because its disks sync too slowly";
      case DISK -> "applies backpressure, because a disk is nearly full";
    };
  }

  private static void addLane(List<Wait> waits, LogChain chain, Survey survey) {
    LaneStatus lane = survey.lanes().get(chain.id());
    String reason = survey.whyNotAccepting(chain);
    if (reason != null) {
      waits.add(Wait.onNodes("lane " + chain.id() + " " + reason, chain.open().holders(), ""));
    }
    if (lane != null && lane.waitsForNewcomers()) {
      String newcomers =
          "lane "
              + chain.id()
              + " waits for sources that started during an outage, or that queue to connect";
      waits.add(Wait.onNodes(newcomers, List.of(), ""));
    }
    for (int node : lane == null ? List.<Integer>of() : lane.overdueNodes()) {
      String posts =
          "posted types have a gap until node %d accounts for its posts. If it is lost for good, drain it"
              .formatted(node);
      waits.add(Wait.onNodes(posts, List.of(node), "slicewatch node drain " + node));
    }
  }

  private static void addSource(List<Wait> waits, SourceView source) {
    String who = "source " + source.name() + " on " + source.host();
    if (source.gap() != null && source.state().equals(AnswerText.of(LaneStatus.State.SILENT))) {
      String reason =
          who
              + " has been silent for "
              + source.silentMs() / 1000
              + " s, so gap "
              + source.gap()
              + " is open";
      waits.add(
          new Wait(
              reason,
              List.of(),
              source.name(),
              List.of(),
              "slicewatch sources retire " + quoted(source.name())));
    } else if (!source.holdsUp().isEmpty()) {
      String reason =
          who
              + " is "
              + source.state().replace('_', ' ')
              + (source.lagMs() == null ? "" : ", " + source.lagMs() + " ms behind");
      waits.add(new Wait(reason, List.of(), source.name(), source.holdsUp(), null));
    }
  }

  /** A name as a shell must be given it. */
  private static String quoted(String name) {
    if (name.matches("\\w[\\w./:@-]*")) {
      return name;
    }
    return (name.startsWith("-") ? "-- '" : "'") + name.replace("'", "'\\''") + "'";
  }
}
