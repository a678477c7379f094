package io.slicewatch.cluster.node;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.cluster.shard.ShardStatus.RuleStatus;
import io.slicewatch.rules.ast.Rule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Asks the shards whether some rules have live instances. An event that has just been accepted may
 * yet start one, so an answer counts only once its copy has judged up to the time of the question.
 * That takes as long as the rules lag. So the lanes count the rules' events before and after, and
 * any that came meanwhile spoil the answer.
 */
final class InstanceCheck {
  private static final long ASK_EVERY_NS = Duration.ofMillis(250).toNanos();
  private static final long PATIENCE_NS = Duration.ofSeconds(5).toNanos();

  /** What the shards said. */
  enum Finding {
    NONE,
    SOME,
    /** Lanes have accepted events of the rules since the question. */
    COMING,
    /** A rule has windows or look-ups, which shards do not count among its instances. */
    UNCOUNTED,
    /** Some shard did not answer in time, or has not judged the latest events. */
    UNKNOWN
  }

  private final Context context;
  private final ClusterClock clock;
  private final ClusterMap map;
  private final Set<String> rules;
  private final Consumer<Finding> done;
  private final List<Rule> texts;
  private final Map<Integer, Long> eventsBeforeByLane = new HashMap<>();
  private final Map<Integer, Long> eventsAfterByLane = new HashMap<>();
  private final long startedNs;
  private final List<ShardCopy> awaited;
  private final Context.Timer timer;
  private boolean hasSeenAny;
  private long askedNs = Long.MAX_VALUE;

  /** Calls {@code done} once, after which it must be given no more answers. */
  InstanceCheck(
      Context context,
      ClusterClock clock,
      ClusterMap map,
      List<Rule> texts,
      Consumer<Finding> done) {
    this.context = context;
    this.clock = clock;
    this.map = map;
    this.texts = texts;
    this.rules = texts.stream().map(Rule::name).collect(Collectors.toSet());
    this.done = done;
    this.startedNs = context.monotonicNs();
    this.awaited = new ArrayList<>(map.shards());
    this.timer = context.every(ASK_EVERY_NS, this::ask);
    askLanes();
  }

  private void askLanes() {
    map.lanes().forEach(lane -> context.send(lane.primary(), new LaneMessage.Query(false)));
  }

  private boolean haveShardsAnswered() {
    return awaited.stream().allMatch(ShardCopy::leaving);
  }

  private void ask() {
    if (context.monotonicNs() - startedNs > PATIENCE_NS) {
      finish(hasSeenAny ? Finding.SOME : Finding.UNKNOWN);
      return;
    } else if (askedNs == Long.MAX_VALUE || haveShardsAnswered()) {
      askLanes();
    }
    for (ShardCopy copy : awaited) {
      context.send(Address.shard(copy.node(), copy.id()), new ShardStatus.Query());
    }
  }

  void take(LaneStatus lane) {
    long events =
        texts.stream()
            .flatMap(text -> text.eventNames().stream())
            .mapToLong(type -> lane.acceptedByType().getOrDefault(type, 0L))
            .sum();
    if (askedNs == Long.MAX_VALUE) {
      eventsBeforeByLane.put(lane.lane(), events);
      askedNs = eventsBeforeByLane.size() < map.lanes().size() ? askedNs : clock.nowNs();
    } else if (haveShardsAnswered()) {
      eventsAfterByLane.put(lane.lane(), events);
      if (eventsAfterByLane.size() == eventsBeforeByLane.size()) {
        finish(eventsAfterByLane.equals(eventsBeforeByLane) ? Finding.NONE : Finding.COMING);
      }
    }
  }

  void take(ShardStatus status) {
    List<RuleStatus> versions =
        status.rules().stream().filter(version -> rules.contains(version.rule())).toList();
    boolean hasAny =
        versions.stream()
            .flatMap(version -> version.instancesByState().values().stream())
            .anyMatch(count -> count > 0);
    hasSeenAny |= hasAny;
    ShardCopy copy = map.shard(status.copy());
    if (copy == null
        || versions.stream().map(RuleStatus::rule).distinct().count() < rules.size()
        || versions.stream().anyMatch(version -> version.cutNs() < askedNs)) {
      return;
    }
    awaited.removeIf(other -> covers(copy, other));
    if (hasAny) {
      finish(Finding.SOME);
    } else if (haveShardsAnswered() && texts.stream().anyMatch(Rule::hasWindowsOrLookups)) {
      finish(Finding.UNCOUNTED);
    } else if (haveShardsAnswered()) {
      askLanes();
    }
  }

  private static boolean covers(ShardCopy copy, ShardCopy other) {
    return Long.compareUnsigned(copy.firstPosition(), other.firstPosition()) <= 0
        && Long.compareUnsigned(other.lastPosition(), copy.lastPosition()) <= 0;
  }

  private void finish(Finding finding) {
    timer.cancel();
    done.accept(finding);
  }
}
