package io.slicewatch.cluster.verdicts;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.verdicts.VerdictMessage.Page;
import io.slicewatch.cluster.verdicts.VerdictMessage.Read;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Answers {@link Read}. The newest batches come from memory, so that in a storm a follower does not
 * queue behind the syncs. A reader at the end waits for the next batch.
 */
final class VerdictReaders {
  /** Beyond this, a read at the end is answered at once with an empty page. */
  private static final int MAX_WAITING = 10_000;

  /** Beyond this, a read is not answered, and its sender asks again. */
  private static final int MAX_READING = 64;

  private static final int MAX_RECENT_BATCHES = 4_096;
  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final long MAX_WAIT_NS = SECONDS.toNanos(60);

  private record Waiter(Address caller, long cursor) {}

  private final Context context;
  private final Log log;
  private final Map<Waiter, Context.Timer> waiting = new LinkedHashMap<>();
  private int reading;

  /** Every batch from {@code recentFrom} on, by offset. */
  private final TreeMap<Long, byte[]> recent = new TreeMap<>();

  private final long maxRecentBytes;
  private long recentFrom;
  private long recentBytes;

  VerdictReaders(Context context, Log log, long maxRecentBytes) {
    this.maxRecentBytes = maxRecentBytes;
    this.recentFrom = log.committedEnd();
    this.context = context;
    this.log = log;
  }

  void read(Address caller, Read read, long firstKept) {
    long cursor = Math.max(read.cursor(), firstKept);
    Waiter waiter = new Waiter(caller, cursor);
    int maxBytes = Math.clamp(read.maxBytes(), 1, MAX_PAGE_BYTES);
    if (cursor < recentFrom) {
      readStored(waiter, maxBytes);
    } else if (cursor < log.committedEnd()) {
      readRecent(waiter, maxBytes);
    } else if (read.waitNs() <= 0 || waiting.size() >= MAX_WAITING) {
      answer(waiter, List.of());
    } else {
      Runnable giveUp =
          () -> {
            waiting.remove(waiter);
            answer(waiter, List.of());
          };
      waiting.computeIfAbsent(
          waiter, _ -> context.schedule(Math.min(read.waitNs(), MAX_WAIT_NS), giveUp));
    }
  }

  /**
   * Wakes the readers that have reached this batch. Every entry that they have waited past holds no
   * verdict, or it would have woken them.
   */
  void committed(long offset, byte[] batch) {
    recent.put(offset, batch);
    recentBytes += batch.length;
    while (recentBytes > maxRecentBytes || recent.size() > MAX_RECENT_BATCHES) {
      Map.Entry<Long, byte[]> oldest = recent.pollFirstEntry();
      recentBytes -= oldest.getValue().length;
      recentFrom = oldest.getKey() + 1;
    }
    for (Waiter waiter : List.copyOf(waiting.keySet())) {
      if (waiter.cursor() <= offset) {
        Objects.requireNonNull(waiting.remove(waiter)).cancel();
        context.send(
            waiter.caller(), new Page(waiter.cursor(), offset + 1, offset + 1, List.of(batch)));
      }
    }
  }

  void close() {
    waiting.values().forEach(Context.Timer::cancel);
  }

  private void readRecent(Waiter reader, int maxBytes) {
    List<byte[]> batches = new ArrayList<>();
    long next = log.committedEnd();
    long bytes = 0;
    for (Map.Entry<Long, byte[]> batch : recent.tailMap(reader.cursor()).entrySet()) {
      bytes += batch.getValue().length;
      if (bytes > maxBytes && !batches.isEmpty()) {
        next = batch.getKey();
        break;
      }
      batches.add(batch.getValue());
    }
    context.send(reader.caller(), new Page(reader.cursor(), next, log.committedEnd(), batches));
  }

  private void readStored(Waiter reader, int maxBytes) {
    if (reading < MAX_READING) {
      reading++;
      log.read(
          reader.cursor(),
          maxBytes,
          entries -> {
            reading--;
            if (!entries.isEmpty()) {
              answer(reader, entries);
            }
          });
    }
  }

  private void answer(Waiter reader, List<byte[]> entries) {
    List<byte[]> batches = entries.stream().filter(VerdictBatch::isBatch).toList();
    long next = reader.cursor() + entries.size();
    context.send(reader.caller(), new Page(reader.cursor(), next, log.committedEnd(), batches));
  }
}
