package io.slicewatch.server.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.slicewatch.cluster.control.ControllerStatus;
import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.feed.FeedMessage;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.log.LogStatus;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.node.ProcessStatus;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.shard.Dispatcher;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster's actors said about themselves at one moment. Those that did not answer in time
 * are missing.
 *
 * @param busyShardsJudgedNs how far the copies were that run, but were too busy to answer or were
 *     not asked
 */
record Survey(
    OperatorReply.NodeView view,
    ClusterMap map,
    boolean hearsOtherRelease,
    List<Integer> refusers,
    @Nullable ControllerStatus controller,
    Map<Integer, ProcessStatus> processes,
    Map<Integer, LaneStatus> lanes,
    List<LaneMessage.Past> pasts,
    List<FeedMessage.Status> feeds,
    List<LogStatus> logs,
    Map<Long, ShardStatus> shards,
    Map<Long, Long> busyShardsJudgedNs,
    VerdictMessage.@Nullable Summary verdicts) {
  private static final long LEAST_PATIENCE_MS = 1500;

  /**
   * Each member is asked some nine questions, which is seconds of a small machine's time in all.
   */
  private static final long PATIENCE_MS_A_MEMBER = 7;

  /** Asks the actors on the chosen nodes, all at once. */
  static Survey take(ClusterAccess cluster, IntPredicate chosen) {
    OperatorReply.NodeView view = cluster.view();
    ClusterMap map = view.map() != null ? view.map() : ClusterMap.empty(Settings.defaults(0));
    Duration patience =
        Duration.ofMillis(Math.max(LEAST_PATIENCE_MS, PATIENCE_MS_A_MEMBER * map.members().size()));
    List<Question> questions = new ArrayList<>();
    BiConsumer<Address, Message> ask =
        (to, query) -> {
          Member member = map.member(to.node());
          if (chosen.test(to.node())
              && (to.node() == cluster.node() || (member != null && member.up()))) {
            questions.add(new Question(to, cluster.ask(to, query, patience)));
          }
        };
    ask.accept(Address.agent(cluster.node()), new OperatorRequest.GetStatus());
    map.members()
        .forEach(
            member -> ask.accept(ProcessStatus.address(member.id()), new ProcessStatus.Query()));
    map.lanes().forEach(lane -> ask.accept(lane.primary(), new LaneMessage.Query(false)));
    map.lanes().forEach(lane -> ask.accept(lane.primary(), new LaneMessage.AskPast()));
    map.lanes().forEach(lane -> ask.accept(lane.primary(), new FeedMessage.Query()));
    for (LogChain log : map.logs()) {
      log.nodes().forEach(node -> ask.accept(Address.log(node, log.id()), new LogStatus.Query()));
    }
    if (!map.logs().isEmpty()) {
      ask.accept(map.log(LogChain.VERDICTS).primary(), new VerdictMessage.Query());
    }
    map.shards()
        .forEach(
            copy -> ask.accept(Address.shard(copy.node(), copy.id()), new ShardStatus.Query()));
    for (int node : nodesWithTwinsOf(map, chosen)) {
      if (node == cluster.node() || map.isUp(node)) {
        Address to = Dispatcher.address(node);
        questions.add(new Question(to, cluster.ask(to, new ShardStatus.Query(), patience)));
      }
    }
    return collect(view, map, cluster, questions);
  }

  /** The nodes of all the ranges that have a copy on a chosen node. */
  private static Set<Integer> nodesWithTwinsOf(ClusterMap map, IntPredicate chosen) {
    Set<Long> starts =
        map.shards().stream()
            .filter(copy -> chosen.test(copy.node()))
            .map(ShardCopy::firstPosition)
            .collect(Collectors.toSet());
    return map.shards().stream()
        .filter(copy -> starts.contains(copy.firstPosition()))
        .map(ShardCopy::node)
        .collect(Collectors.toSet());
  }

  private record Question(Address to, CompletableFuture<Message> reply) {}

  private static Survey collect(
      OperatorReply.NodeView view,
      ClusterMap map,
      ClusterAccess cluster,
      List<Question> questions) {
    ControllerStatus controller = null;
    VerdictMessage.Summary verdicts = null;
    Map<Integer, ProcessStatus> processes = new TreeMap<>();
    Map<Integer, LaneStatus> lanes = new TreeMap<>();
    List<LaneMessage.Past> pasts = new ArrayList<>();
    List<FeedMessage.Status> feeds = new ArrayList<>();
    List<LogStatus> logs = new ArrayList<>();
    Map<Long, ShardStatus> shards = new TreeMap<>();
    Map<Long, Long> judgedNs = new TreeMap<>();
    for (Question question : questions) {
      switch (ClusterAccess.await(question.reply())) {
        case ControllerStatus status -> controller = status;
        case ProcessStatus status -> processes.put(question.to().node(), status);
        case LaneStatus status -> lanes.put(status.lane(), status);
        case LaneMessage.Past past -> pasts.add(past);
        case FeedMessage.Status status -> feeds.add(status);
        case LogStatus status -> logs.add(status);
        case ShardStatus status -> shards.put(status.copy(), status);
        case ShardStatus.Running running -> judgedNs.putAll(running.judgedNs());
        case VerdictMessage.Summary summary -> verdicts = summary;
        case null, default -> {}
      }
    }
    judgedNs.keySet().removeAll(shards.keySet());
    return new Survey(
        view,
        map,
        cluster.hearsOtherRelease(),
        cluster.refusers(),
        controller,
        processes,
        lanes,
        pasts,
        feeds,
        logs,
        shards,
        judgedNs,
        verdicts);
  }

  /** Null if the lane accepts events. */
  @Nullable String whyNotAccepting(LogChain lane) {
    LogStatus primary =
        logs.stream()
            .filter(log -> log.log() == lane.id() && log.node() == lane.primary().node())
            .findAny()
            .orElse(null);
    return StatusWaits.whyNotAccepting(lanes.get(lane.id()), primary);
  }

  /** Cluster time, or 0 until this node has it. */
  long nowNs() {
    return view.services() == null || !view.services().clock().isSet()
        ? 0
        : view.services().clock().nowNs();
  }

  /** How far behind a copy's leading rule is, or null if that is not known. */
  @Nullable Long lagMs(ShardCopy copy) {
    ShardStatus shard = shards.get(copy.id());
    if (shard == null) {
      return AnswerText.lagMs(nowNs(), Math.max(0, busyShardsJudgedNs.getOrDefault(copy.id(), 0L)));
    }
    return leadingLagMs(shard, nowNs());
  }

  static @Nullable Long leadingLagMs(ShardStatus shard, long nowNs) {
    // A cut of 0 is no time: the rule has judged nothing yet.
    return shard.rules().stream().allMatch(rule -> rule.cutNs() == 0)
        ? null
        : AnswerText.lagMs(nowNs, nowNs - shard.lagNs());
  }

  LeadingCopies leadingCopies() {
    Map<Long, Long> judgedNs = new TreeMap<>(busyShardsJudgedNs);
    shards.forEach((copy, shard) ->
        shard.rules().stream()
            .mapToLong(ShardStatus.RuleStatus::cutNs)
            .max()
            .ifPresent(cutNs -> judgedNs.put(copy, cutNs)));
    return new LeadingCopies(map.shards(), judgedNs);
  }

  /** The leading copy of the range that is furthest behind, if any copy's lag is known. */
  Optional<ShardCopy> slowestCopy() {
    Map<Long, Long> lagsMs = new TreeMap<>();
    map.shards().forEach(copy -> lagsMs.compute(copy.id(), (_, _) -> lagMs(copy)));
    Comparator<ShardCopy> byLag = Comparator.comparing(copy -> lagsMs.getOrDefault(copy.id(), 0L));
    List<ShardCopy> known =
        map.shards().stream().filter(copy -> lagsMs.containsKey(copy.id())).sorted(byLag).toList();
    return leadingCopies().cover(known).stream().map(this::newCopyAheadOf).max(byLag);
  }

  /** A new copy of the same range that is further, and so gives the alerts, or else this one. */
  ShardCopy newCopyAheadOf(ShardCopy copy) {
    ToLongFunction<ShardCopy> lagMs = each -> requireNonNullElse(lagMs(each), Long.MAX_VALUE);
    return map.shards().stream()
        .filter(other ->
            !other.live()
                && other.firstPosition() == copy.firstPosition()
                && other.lastPosition() == copy.lastPosition()
                && lagMs.applyAsLong(other) < lagMs.applyAsLong(copy))
        .min(Comparator.comparingLong(lagMs))
        .orElse(copy);
  }

  boolean hasEveryLane() {
    return !lanes.isEmpty() && lanes.size() >= map.lanes().size();
  }

  /** Whether each position has a copy that answered. */
  boolean hasEveryRange() {
    return LeadingCopies.coversAll(answeringCover());
  }

  /** One answer for each stretch of positions, so that sums count no twin twice. */
  List<ShardStatus> oneCopyOfEachRange() {
    return answeringCover().stream().map(copy -> requireNonNull(shards.get(copy.id()))).toList();
  }

  private List<ShardCopy> answeringCover() {
    return leadingCopies()
        .cover(
            map.shards().stream()
                .filter(copy -> shards.containsKey(copy.id()))
                .sorted(Comparator.comparingLong(this::leastCutNs).reversed())
                .toList());
  }

  private long leastCutNs(ShardCopy copy) {
    return requireNonNull(shards.get(copy.id())).rules().stream()
        .mapToLong(ShardStatus.RuleStatus::cutNs)
        .min()
        .orElse(Long.MIN_VALUE);
  }
}
