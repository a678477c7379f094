package io.slicewatch.cluster.verdicts;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.MapUpdate;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.VerdictMessage.Publish;
import io.slicewatch.cluster.verdicts.VerdictMessage.Published;
import io.slicewatch.cluster.verdicts.VerdictMessage.Relay;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gets a node's verdicts into the verdict log, across any failover. The agent starts one on every
 * node. It runs apart from the shards, because a shard in a storm reads no reply until its turn
 * ends.
 *
 * <p>Each rule has its own queue, and the queues take turns at a small window. So a storm of one
 * rule's verdicts puts at most one window in front of another rule's. A small batch does not wait
 * for room in it. The queues hold only what the node's {@link VerdictPublisher}s do, and share
 * their bounds.
 */
public final class VerdictRelay implements Actor {
  private static final long SERVICE_ID = 60;
  private static final int WINDOW_BYTES = 6 << 20;
  private static final int WINDOW_VERDICTS = 1 << 16;
  private static final int WINDOW_BATCHES = 256;
  private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long LONGEST_RETRY_NS = TimeUnit.SECONDS.toNanos(4);

  /** The network may be only slow, so not all of a storm's window is sent again at once. */
  private static final int RETRY_BYTES = 2 << 20;

  private record PendingBatch(Address shard, Relay request, int verdicts) {
    boolean isSmall() {
      return VerdictBatch.isSmall(request.batch());
    }
  }

  private final Context context;
  private final LinkedHashMap<String, ArrayDeque<PendingBatch>> queues = new LinkedHashMap<>();
  private final TreeMap<Long, PendingBatch> sent = new TreeMap<>();
  private ClusterMap map;
  private long nextNumber;
  private long retryNs = RETRY_NS;
  private long sentBytes;
  private int sentVerdicts;
  private Context.@Nullable Timer retry;

  public VerdictRelay(Context context, ClusterMap map) {
    this.context = context;
    this.map = map;
    // A reply to an earlier life of this node must not match a batch of this one.
    this.nextNumber = context.random().nextLong() >>> 2;
  }

  public static Address address(int node) {
    return new Address(node, Address.Kind.SERVICE, SERVICE_ID);
  }

  @Override
  public void start() {}

  @Override
  public void receive(Address from, Message message) {
    switch (message) {
      case Relay request ->
          queue(new PendingBatch(from, request, VerdictBatch.count(request.batch())));
      case Published published when published.number() < 0 -> probeAnswered(~published.number());
      case Published published -> confirm(published.number());
      case MapUpdate update -> follow(update.map());
      default -> {}
    }
    fillWindow();
  }

  private void queue(PendingBatch pending) {
    if (pending.isSmall() && sent.size() < WINDOW_BATCHES) {
      addToWindow(pending);
    } else {
      queues.computeIfAbsent(pending.request.rule(), _ -> new ArrayDeque<>()).add(pending);
    }
  }

  private void confirm(long number) {
    PendingBatch pending = sent.remove(number);
    if (pending != null) {
      sentVerdicts -= pending.verdicts;
      sentBytes -= pending.request.batch().length;
      context.send(pending.shard, new Published(pending.request.number()));
    }
  }

  /** A copy that has stopped needs nothing more: its successors have its verdicts. */
  private void follow(ClusterMap next) {
    ClusterMap before = map;
    map = next;
    for (ArrayDeque<PendingBatch> queue : queues.values()) {
      queue.removeIf(pending ->
          before.shard(pending.shard.id()) != null && next.shard(pending.shard.id()) == null);
    }
    queues.values().removeIf(ArrayDeque::isEmpty);
    if (next.log(LogChain.VERDICTS).open().epoch()
        != before.log(LogChain.VERDICTS).open().epoch()) {
      sent.forEach(this::send);
    }
  }

  private void fillWindow() {
    while (!queues.isEmpty()
        && sentBytes < WINDOW_BYTES
        && sentVerdicts < WINDOW_VERDICTS
        && sent.size() < WINDOW_BATCHES) {
      Map.Entry<String, ArrayDeque<PendingBatch>> turn = queues.pollFirstEntry();
      PendingBatch pending = turn.getValue().remove();
      if (!turn.getValue().isEmpty()) {
        queues.put(turn.getKey(), turn.getValue());
      }
      addToWindow(pending);
    }
    if (retry == null && !sent.isEmpty()) {
      long oldest = sent.firstKey();
      retry = context.schedule(retryNs, () -> retryIfStuck(oldest));
    }
  }

  private void addToWindow(PendingBatch pending) {
    sentVerdicts += pending.verdicts;
    sentBytes += pending.request.batch().length;
    sent.put(nextNumber, pending);
    send(nextNumber++, pending);
  }

  /**
   * A log that is only slow must not be sent the window again, which would slow it further. So only
   * the oldest batch goes again, ever more rarely, as a probe under the complement of its number.
   */
  private void retryIfStuck(long oldest) {
    retry = null;
    PendingBatch stuck = sent.get(oldest);
    if (stuck != null) {
      send(~oldest, stuck);
    }
    retryNs = stuck == null ? RETRY_NS : Math.min(2 * retryNs, LONGEST_RETRY_NS);
    fillWindow();
  }

  /** A probe that is answered before its original shows that batches were lost. */
  private void probeAnswered(long original) {
    if (sent.containsKey(original)) {
      confirm(original);
      long bytes = 0;
      for (Map.Entry<Long, PendingBatch> each : sent.entrySet()) {
        if (bytes < RETRY_BYTES || each.getValue().isSmall()) {
          send(each.getKey(), each.getValue());
          bytes += each.getValue().request.batch().length;
        }
      }
    }
  }

  private void send(long number, PendingBatch pending) {
    context.send(
        map.log(LogChain.VERDICTS).primary(), new Publish(number, pending.request.batch()));
  }
}
