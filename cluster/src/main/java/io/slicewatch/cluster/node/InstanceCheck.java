package io.slicewatch.cluster.node;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.cluster.shard.ShardStatus.RuleStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Asks the shards whether some rules have live instances. An event that has just been accepted may
 * yet start one, so an answer counts only once its copy has judged up to the time of the question.
 */
final class InstanceCheck {
  private static final long ASK_EVERY_NS = Duration.ofMillis(250).toNanos();
  private static final long PATIENCE_NS = Duration.ofSeconds(5).toNanos();

  /** What the shards said. */
  enum Finding {
    NONE,
    SOME,
    /** Some shard did not answer in time, or has not judged the latest events. */
    UNKNOWN
  }

  private final Context context;
  private final ClusterMap map;
  private final Set<String> rules;
  private final Consumer<Finding> done;
  private final long askedNs;
  private final long startedNs;
  private final List<ShardCopy> awaited;
  private final Context.Timer timer;
  private boolean hasSeenAny;

  /** Calls {@code done} once, after which it must be given no more answers. */
  InstanceCheck(
      Context context,
      ClusterClock clock,
      ClusterMap map,
      Set<String> rules,
      Consumer<Finding> done) {
    this.context = context;
    this.map = map;
    this.rules = rules;
    this.done = done;
    this.askedNs = clock.nowNs();
    this.startedNs = context.monotonicNs();
    this.awaited = new ArrayList<>(map.shards());
    this.timer = context.every(ASK_EVERY_NS, this::ask);
  }

  private void ask() {
    if (context.monotonicNs() - startedNs > PATIENCE_NS) {
      finish(hasSeenAny ? Finding.SOME : Finding.UNKNOWN);
      return;
    }
    for (ShardCopy copy : awaited) {
      context.send(Address.shard(copy.node(), copy.id()), new ShardStatus.Query());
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
    if (hasAny || awaited.stream().allMatch(ShardCopy::leaving)) {
      finish(hasAny ? Finding.SOME : Finding.NONE);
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
