package io.slicewatch.cluster.verdicts;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.MapUpdate;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.VerdictMessage.Publish;
import io.slicewatch.cluster.verdicts.VerdictMessage.Published;
import io.slicewatch.engine.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The part of a shard that gets its verdicts into the verdict log, across any failover.
 *
 * <p>Each rule has its own queue, and the queues take turns at a small window. So a storm of one
 * rule's verdicts puts at most one window in front of another rule's.
 */
public final class VerdictPublisher {
  private static final int BATCH_BYTES = 256 << 10;
  private static final int WINDOW_BYTES = 2 << 20;
  private static final int WINDOW_BATCHES = 64;
  private static final long FULL_BYTES = 64 << 20;
  private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** No rule has this name. */
  private static final String RESTORED = "";

  private static final class RuleQueue {
    final ArrayDeque<byte[]> batches = new ArrayDeque<>();
    final BatchBuilder open = new BatchBuilder();

    byte[] poll() {
      return batches.isEmpty() ? open.take() : batches.poll();
    }

    boolean isEmpty() {
      return batches.isEmpty() && open.isEmpty();
    }
  }

  private final Context context;
  private final LinkedHashMap<String, RuleQueue> queues = new LinkedHashMap<>();
  private final TreeMap<Long, byte[]> sent = new TreeMap<>();
  private LogChain chain;
  private long nextNumber;
  private long queuedBytes;
  private long sentBytes;
  private Context.@Nullable Timer retry;

  public VerdictPublisher(Context context, ClusterMap map) {
    this.context = context;
    this.chain = map.log(LogChain.VERDICTS);
    // A reply to an earlier life of this shard must not match a batch of this one.
    this.nextNumber = context.random().nextLong() >>> 2;
  }

  /**
   * Queues a verdict until the next {@link #flush}. It never refuses, so the caller stops taking
   * input while {@link #isFull}. Verdicts with one ID must have one time.
   */
  public void publish(Verdict verdict) {
    RuleQueue queue = queues.computeIfAbsent(verdict.rule().name(), name -> new RuleQueue());
    queue.open.add(verdict);
    if (queue.open.sizeBytes() >= BATCH_BYTES) {
      enqueue(queue, queue.open.take());
      flush();
    }
  }

  /** Sends what the window allows. The rest follows by itself. */
  public void flush() {
    while (!queues.isEmpty() && sentBytes < WINDOW_BYTES && sent.size() < WINDOW_BATCHES) {
      Map.Entry<String, RuleQueue> turn = queues.pollFirstEntry();
      RuleQueue queue = turn.getValue();
      boolean counted = !queue.batches.isEmpty();
      byte[] batch = queue.poll();
      if (!queue.isEmpty()) {
        queues.put(turn.getKey(), queue);
      }
      queuedBytes -= counted ? batch.length : 0;
      sentBytes += batch.length;
      sent.put(nextNumber, batch);
      context.send(chain.primary(), new Publish(nextNumber++, batch));
    }
    if (retry == null && !sent.isEmpty()) {
      long oldest = sent.firstKey();
      retry = context.schedule(RETRY_NS, () -> retryIfStuck(oldest));
    }
  }

  /** Takes the verdict log's replies and every {@link MapUpdate}, and ignores other messages. */
  public void receive(Message message) {
    if (message instanceof Published published) {
      byte[] batch = sent.remove(published.number());
      sentBytes -= batch == null ? 0 : batch.length;
      flush();
    } else if (message instanceof MapUpdate update) {
      long epoch = chain.open().epoch();
      chain = update.map().log(LogChain.VERDICTS);
      if (chain.open().epoch() != epoch) {
        resend();
      }
    }
  }

  public boolean isFull() {
    return queuedBytes >= FULL_BYTES;
  }

  /** Whether every verdict so far is in the verdict log. */
  public boolean isEmpty() {
    return queues.isEmpty() && sent.isEmpty();
  }

  /** The batches that a checkpoint must hold. They never change, so they need no copy. */
  public List<byte[]> unpublished() {
    List<byte[]> batches = new ArrayList<>(sent.values());
    for (RuleQueue queue : queues.values()) {
      if (!queue.open.isEmpty()) {
        enqueue(queue, queue.open.take());
      }
      batches.addAll(queue.batches);
    }
    return batches;
  }

  /** Takes over a batch that was {@link #unpublished} in a checkpoint. */
  public void restore(byte[] batch) {
    enqueue(queues.computeIfAbsent(RESTORED, name -> new RuleQueue()), batch);
    flush();
  }

  private void enqueue(RuleQueue queue, byte[] batch) {
    queue.batches.add(batch);
    queuedBytes += batch.length;
  }

  private void retryIfStuck(long oldest) {
    retry = null;
    if (sent.containsKey(oldest)) {
      resend();
    }
    flush();
  }

  private void resend() {
    sent.forEach((number, batch) -> context.send(chain.primary(), new Publish(number, batch)));
  }
}
