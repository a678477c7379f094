package io.slicewatch.cluster.verdicts;

import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.VerdictMessage.Published;
import io.slicewatch.cluster.verdicts.VerdictMessage.Relay;
import io.slicewatch.engine.Verdict;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The part of a shard that puts its verdicts in batches, hands those to the node's {@link
 * VerdictRelay}, and keeps them until they are in the verdict log.
 */
public final class VerdictPublisher {
  private static final int BATCH_BYTES = 256 << 10;
  private static final long FULL_BYTES = 64 << 20;

  /** With this many unconfirmed the log is down, and only full batches are handed over. */
  private static final int MANY_BATCHES = 1024;

  private final Context context;
  private final LinkedHashMap<String, BatchBuilder> openByRule = new LinkedHashMap<>();
  private final Map<Long, byte[]> unconfirmed = new LinkedHashMap<>();
  private long nextNumber;
  private long unconfirmedBytes;

  public VerdictPublisher(Context context) {
    this.context = context;
    // A reply to an earlier life of this shard must not match a batch of this one.
    this.nextNumber = context.random().nextLong() >>> 2;
  }

  /**
   * Queues a verdict until the next {@link #flush}. It never refuses, so the caller stops taking
   * input while {@link #isFull}. Verdicts with one ID must have one time.
   */
  public void publish(Verdict verdict) {
    BatchBuilder open = openByRule.computeIfAbsent(verdict.rule().name(), _ -> new BatchBuilder());
    open.add(verdict);
    if (open.sizeBytes() >= BATCH_BYTES) {
      openByRule.remove(verdict.rule().name());
      handOver(verdict.rule().name(), open.take());
      flush();
    }
  }

  /** Hands over the batches that are not full. Any that it leaves follow by themselves. */
  public void flush() {
    while (!openByRule.isEmpty() && unconfirmed.size() < MANY_BATCHES) {
      Map.Entry<String, BatchBuilder> open = openByRule.pollFirstEntry();
      handOver(open.getKey(), open.getValue().take());
    }
  }

  /** Takes the relay's replies, and ignores other messages. */
  public void receive(Message message) {
    if (message instanceof Published published) {
      byte[] batch = unconfirmed.remove(published.number());
      unconfirmedBytes -= batch == null ? 0 : batch.length;
      flush();
    }
  }

  public boolean isFull() {
    return unconfirmedBytes >= FULL_BYTES;
  }

  /** Whether every verdict so far is in the verdict log. */
  public boolean isEmpty() {
    return openByRule.isEmpty() && unconfirmed.isEmpty();
  }

  /** The batches that a checkpoint must hold. They never change, so they need no copy. */
  public List<byte[]> unpublished() {
    openByRule.forEach((rule, open) -> handOver(rule, open.take()));
    openByRule.clear();
    return new ArrayList<>(unconfirmed.values());
  }

  /** Takes over a batch that was {@link #unpublished} in a checkpoint. */
  public void restore(byte[] batch) {
    handOver(VerdictBatch.ruleOf(batch), batch);
  }

  private void handOver(String rule, byte[] batch) {
    unconfirmed.put(nextNumber, batch);
    unconfirmedBytes += batch.length;
    context.send(VerdictRelay.address(context.self().node()), new Relay(nextNumber++, rule, batch));
  }
}
