package io.slicewatch.cluster.verdicts;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.verdicts.VerdictMessage.Page;
import io.slicewatch.cluster.verdicts.VerdictMessage.Read;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Answers {@link Read}: from the log, or for one that waits at its end, from the next entry. */
final class VerdictReaders {
  /** Beyond this, a read at the end is answered at once with an empty page. */
  private static final int MAX_WAITING = 10_000;

  /** Beyond this, a read is not answered, and its sender asks again. */
  private static final int MAX_READING = 64;

  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final long MAX_WAIT_NS = SECONDS.toNanos(60);

  private record Waiter(Address caller, long cursor) {}

  private final Context context;
  private final Log log;
  private final Map<Waiter, Context.Timer> waiting = new LinkedHashMap<>();
  private int reading;

  VerdictReaders(Context context, Log log) {
    this.context = context;
    this.log = log;
  }

  void read(Address caller, Read read, long firstKept) {
    long cursor = Math.max(read.cursor(), firstKept);
    Waiter waiter = new Waiter(caller, cursor);
    if (cursor < log.committedEnd()) {
      readStored(waiter, Math.clamp(read.maxBytes(), 1, MAX_PAGE_BYTES));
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
