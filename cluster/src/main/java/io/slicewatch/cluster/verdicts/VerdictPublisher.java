package io.slicewatch.cluster.verdicts;

import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.VerdictMessage.Published;
import io.slicewatch.cluster.verdicts.VerdictMessage.Relay;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of a shard that puts its verdicts in batches, hands those to the node's {@link
 * VerdictRelay}, and keeps them until they are in the verdict log.
 */
public final class VerdictPublisher {
  private static final int BATCH_BYTES = 256 << 10;

  /** Bounds what a reader makes of one batch, however well its verdicts are compressed. */
  private static final int BATCH_WHOLE_BYTES = 1 << 20;

  private static final long LEAST_FULL_BYTES = 1 << 20;
  private static final long MOST_FULL_BYTES = 64 << 20;

  /** With this many unconfirmed the log is down, and only full batches are handed over. */
  private static final int MANY_BATCHES = 1024;

  /** What the verdicts of one batch share. */
  private record Group(String rule, boolean areEndings) {}

  private final Context context;
  private final LinkedHashMap<Group, BatchBuilder> openByRule = new LinkedHashMap<>();
  private final Map<Long, byte[]> unconfirmed = new LinkedHashMap<>();
  private long nextNumber;
  private long unconfirmedBytes;
  private long openBytes;
  private long fullBytes = MOST_FULL_BYTES;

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
    publish(verdict, null);
  }

  /** Does the same, and has the log take a later verdict with another ID for a repeat of it. */
  public void publish(Verdict verdict, @Nullable VerdictId claimed) {
    Group group = new Group(verdict.rule().name(), verdict.isEnding());
    BatchBuilder open = openByRule.computeIfAbsent(group, _ -> new BatchBuilder());
    openBytes -= open.sizeBytes();
    open.add(verdict, claimed);
    openBytes += open.sizeBytes();
    if (open.sizeBytes() >= BATCH_BYTES || open.wholeBytes() >= BATCH_WHOLE_BYTES) {
      openByRule.remove(group);
      close(group, open);
      flush();
    }
  }

  /** Hands over the batches that are not full. Any that it leaves follow by themselves. */
  public void flush() {
    while (!openByRule.isEmpty() && unconfirmed.size() < MANY_BATCHES) {
      closeOldest();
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

  /** Sets how much may wait here. It is full at half of that. */
  public void limitTo(long bytes) {
    fullBytes = Math.clamp(bytes / 2, LEAST_FULL_BYTES, MOST_FULL_BYTES);
  }

  /** Whether the rules that raise storms should wait. */
  public boolean isFull() {
    return unconfirmedBytes + openBytes >= fullBytes;
  }

  /** Whether every rule should wait that raises another verdict, even in the middle of a turn. */
  public boolean isOverflowing() {
    return unconfirmedBytes + openBytes >= 2 * fullBytes;
  }

  /** Whether every verdict so far is in the verdict log. */
  public boolean isEmpty() {
    return openByRule.isEmpty() && unconfirmed.isEmpty();
  }

  /** The batches that a checkpoint must hold. They never change, so they need no copy. */
  public List<byte[]> unpublished() {
    while (!openByRule.isEmpty()) {
      closeOldest();
    }
    return new ArrayList<>(unconfirmed.values());
  }

  /** Takes over a batch that was {@link #unpublished} in a checkpoint. */
  public void restore(byte[] batch) {
    handOver(VerdictBatch.ruleOf(batch), batch);
  }

  private void closeOldest() {
    Map.Entry<Group, BatchBuilder> open = openByRule.pollFirstEntry();
    close(open.getKey(), open.getValue());
  }

  /** A rule's endings go after the violations that they may end. */
  private void close(Group group, BatchBuilder open) {
    Group ofVerdicts = new Group(group.rule, false);
    BatchBuilder ahead = group.areEndings ? openByRule.remove(ofVerdicts) : null;
    if (ahead != null) {
      close(ofVerdicts, ahead);
    }
    openBytes -= open.sizeBytes();
    handOver(group.rule, open.take());
  }

  private void handOver(String rule, byte[] batch) {
    unconfirmed.put(nextNumber, batch);
    unconfirmedBytes += batch.length;
    context.send(VerdictRelay.address(context.self().node()), new Relay(nextNumber++, rule, batch));
  }
}
