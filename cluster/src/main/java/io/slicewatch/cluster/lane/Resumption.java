package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.feed.FeedMessage;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.runtime.Context;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Finds the time from which a lane goes on after the end of its log was lost. That is the furthest
 * that any shard has judged. Any earlier, and the lane's gaps would withdraw violations that were
 * judged with no event missing. Any later, and it would refuse what sources have kept for it.
 */
final class Resumption {
  private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(3);

  private final LongConsumer done;
  private final Context.Timer timeout;
  private final Set<Long> heard = new HashSet<>();
  private long judgedNs;

  Resumption(Context context, LongConsumer done) {
    this.done = done;
    this.timeout = context.schedule(PATIENCE_NS, () -> done.accept(judgedNs));
  }

  void receive(FeedMessage.Subscribing subscribe, ClusterMap map) {
    for (FeedMessage.Subscription each : subscribe.subscriptions()) {
      heard.add(each.copy());
      judgedNs = Math.max(judgedNs, each.judgedNs());
    }
    if (map.shards().stream()
        .allMatch(copy -> heard.contains(copy.id()) || !map.isUp(copy.node()))) {
      close();
      done.accept(judgedNs);
    }
  }

  void close() {
    timeout.cancel();
  }
}
