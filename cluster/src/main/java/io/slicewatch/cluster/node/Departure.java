package io.slicewatch.cluster.node;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.kept.Keeping;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogPlacement;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells a process that is about to end when its logs have been handed over, or cannot be. */
final class Departure {
  private static final long POLL_NS = Duration.ofMillis(50).toNanos();

  private final Context context;
  private final LeaderLink link;
  private final Supplier<@Nullable ClusterMap> map;
  private final Keeping keeping;
  private boolean hasBegun;

  Departure(Context context, LeaderLink link, Supplier<@Nullable ClusterMap> map, Keeping keeping) {
    this.keeping = keeping;
    this.context = context;
    this.link = link;
    this.map = map;
  }

  boolean hasBegun() {
    return hasBegun;
  }

  void begin(Address caller) {
    hasBegun = true;
    link.hurry();
    poll(caller);
  }

  private void poll(Address caller) {
    int self = context.self().node();
    ClusterMap known = map.get();
    boolean holdsLogs =
        known != null && known.logs().stream().anyMatch(log -> log.open().holders().contains(self));
    if (known == null || (!holdsLogs && !keeping.isWriting())) {
      context.send(caller, new OperatorReply.Done("this node writes to no log any more"));
    } else if (holdsLogs
        && (!link.hasLeader() || !LogPlacement.canDoWithout(known.members(), List.of(self)))) {
      context.send(
          caller, new OperatorReply.Refused("no other nodes can take this node's logs", false));
    } else {
      context.schedule(POLL_NS, () -> poll(caller));
    }
  }
}
