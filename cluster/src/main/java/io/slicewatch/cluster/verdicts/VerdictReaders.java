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
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link Read}. The newest batches come from memory, so that in a storm a follower does not
 * queue behind the syncs. A reader at the end waits for the next batch.
 *
 * <p>A storm fills its batches, and other alerts come in small ones. A reader that asks for it gets
 * those early, however much of a storm lies between them and its cursor.
 */
final class VerdictReaders {
  /** Beyond this, a read at the end is answered at once with an empty page. */
  private static final int MAX_WAITING = 10_000;

  /** Beyond this, a read is not answered, and its sender asks again. */
  private static final int MAX_READING = 64;

  /** Every primary must agree on this, since it gives {@link Read#ahead} its meaning. */
  private static final int SMALL_BYTES = 16 << 10;

  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final long MAX_WAIT_NS = SECONDS.toNanos(60);

  private record Reader(Address caller, long cursor, @Nullable Long ahead) {
    boolean lacks(long offset, byte[] batch) {
      return ahead == null || offset >= ahead || batch.length > SMALL_BYTES;
    }
  }

  private final Context context;
  private final Log log;
  private final Map<Reader, Context.Timer> waiting = new LinkedHashMap<>();
  private final RecentBatches recent;
  private final RecentBatches small;
  private int reading;

  VerdictReaders(Context context, Log log, long maxRecentBytes) {
    this.recent = new RecentBatches(log.committedEnd(), maxRecentBytes);
    this.small = new RecentBatches(log.committedEnd(), maxRecentBytes / 4);
    this.context = context;
    this.log = log;
  }

  void read(Address caller, Read read, long firstKept) {
    long cursor = Math.max(read.cursor(), firstKept);
    Reader reader = new Reader(caller, cursor, read.ahead());
    int maxBytes = Math.clamp(read.maxBytes(), 1, MAX_PAGE_BYTES);
    if (!recent.reachBackTo(cursor)) {
      readStored(reader, maxBytes);
    } else if (cursor < log.committedEnd()) {
      NavigableMap<Long, byte[]> page = recent.page(cursor, maxBytes);
      answer(reader, page, recent.nextAfter(page, log.committedEnd()), maxBytes);
    } else if (read.waitNs() <= 0 || waiting.size() >= MAX_WAITING) {
      answer(reader, Map.of(), cursor, maxBytes);
    } else {
      Runnable giveUp =
          () -> {
            waiting.remove(reader);
            answer(reader, Map.of(), cursor, maxBytes);
          };
      waiting.computeIfAbsent(
          reader, _ -> context.schedule(Math.min(read.waitNs(), MAX_WAIT_NS), giveUp));
    }
  }

  /**
   * Wakes the readers that have reached this batch. Every entry that they have waited past holds no
   * verdict, or it would have woken them.
   */
  void committed(long offset, byte[] batch) {
    recent.add(offset, batch);
    if (batch.length <= SMALL_BYTES) {
      small.add(offset, batch);
    }
    for (Reader reader : List.copyOf(waiting.keySet())) {
      if (reader.cursor() <= offset) {
        Objects.requireNonNull(waiting.remove(reader)).cancel();
        answer(reader, Map.of(offset, batch), offset + 1, MAX_PAGE_BYTES);
      }
    }
  }

  void close() {
    waiting.values().forEach(Context.Timer::cancel);
  }

  private void readStored(Reader reader, int maxBytes) {
    if (reading < MAX_READING) {
      reading++;
      log.read(
          reader.cursor(),
          maxBytes,
          entries -> {
            reading--;
            Map<Long, byte[]> page = new TreeMap<>();
            for (int i = 0; i < entries.size(); i++) {
              if (VerdictBatch.isBatch(entries.get(i))) {
                page.put(reader.cursor() + i, entries.get(i));
              }
            }
            if (!entries.isEmpty()) {
              answer(reader, page, reader.cursor() + entries.size(), maxBytes);
            }
          });
    }
  }

  /** Sends what a reader lacks of the batches before {@code next}, and small ones from beyond. */
  private void answer(Reader reader, Map<Long, byte[]> page, long next, int maxBytes) {
    List<byte[]> batches = new ArrayList<>();
    page.forEach((offset, batch) -> {
      if (reader.lacks(offset, batch)) {
        batches.add(batch);
      }
    });
    long ahead = Math.max(next, Objects.requireNonNullElse(reader.ahead(), 0L));
    if (reader.ahead() != null && small.reachBackTo(ahead)) {
      NavigableMap<Long, byte[]> early = small.page(ahead, maxBytes / 4);
      batches.addAll(early.values());
      ahead = early.isEmpty() ? ahead : early.lastKey() + 1;
    }
    context.send(
        reader.caller(), new Page(reader.cursor(), next, log.committedEnd(), batches, ahead));
  }
}
