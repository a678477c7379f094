package io.slicewatch.cluster.verdicts;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.verdicts.VerdictMessage.Page;
import io.slicewatch.cluster.verdicts.VerdictMessage.Read;
import io.slicewatch.cluster.verdicts.VerdictMessage.ReadRange;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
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

  /** Every primary must agree on this, since it gives {@link Read#ahead} its meaning. */
  private static final int SMALL_BYTES = 16 << 10;

  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final long MAX_WAIT_NS = SECONDS.toNanos(60);

  /** It asked for {@code cursor}, and reads from {@code offset}, as nothing between is kept. */
  private record Reader(
      Address caller,
      long cursor,
      long offset,
      int maxBytes,
      @Nullable Long ahead,
      @Nullable Filter filter) {
    boolean lacks(long batchOffset, byte[] batch) {
      return ahead == null || batchOffset >= ahead || batch.length > SMALL_BYTES;
    }
  }

  /** Leaves out the batches that are known to hold nothing that is wanted. */
  record Filter(BatchPositions.Wanted wanted, BatchPositions positions) {}

  private record Queued(Address caller, Read read, boolean isSearch, @Nullable Filter filter) {}

  private final Context context;
  private final Log log;

  private final Map<Reader, Context.Timer> waiting = new LinkedHashMap<>();
  private final RecentBatches recent;
  private final RecentBatches small;
  private final VerdictRuns runs;
  private final StoredBatches stored;

  /** Beyond this, a read from the disk waits for its turn. */
  private final long maxReadingBytes;

  /** If {@link #MAX_WAITING} are here, a read is not answered, and its sender asks again. */
  private final LinkedHashSet<Queued> queued = new LinkedHashSet<>();

  private long readingBytes;

  VerdictReaders(Context context, Log log, long memoryBytes, VerdictRuns runs) {
    long recentBytes = Math.min(memoryBytes / 64, 64 << 20);
    this.recent = new RecentBatches(log.committedEnd(), recentBytes);
    this.small = new RecentBatches(log.committedEnd(), recentBytes / 4);
    this.maxReadingBytes = memoryBytes / 128;
    this.context = context;
    this.log = log;

    this.runs = runs;
    this.stored = new StoredBatches(log, runs);
  }

  void read(Address caller, Read read) {
    read(caller, read, false, null);
  }

  void search(Address caller, ReadRange read, @Nullable Filter filter) {
    read(caller, Read.inOrder(read.cursor(), read.maxBytes(), 0), true, filter);
  }

  private void read(Address caller, Read read, boolean isSearch, @Nullable Filter filter) {
    long offset = Math.max(read.cursor(), isSearch ? runs.firstStored() : runs.firstKept());
    int maxBytes = Math.clamp(read.maxBytes(), 0, MAX_PAGE_BYTES);
    long readable = stored.pastHole(offset);
    if (filter != null && readable == offset) {
      readable = filter.positions.skip(offset, filter.wanted);
      maxBytes = filter.positions.bytesToRead(readable, filter.wanted, maxBytes);
    }
    Reader reader = new Reader(caller, read.cursor(), offset, maxBytes, read.ahead(), filter);
    if (readable > offset) {
      answer(reader, Map.of(), readable);
    } else if (offset >= log.committedEnd()) {
      await(reader, read.waitNs());
    } else if (maxBytes == 0) {
      answer(reader, Map.of(), offset);
    } else if (offset >= runs.wholeFrom() && recent.reachBackTo(offset)) {
      NavigableMap<Long, byte[]> page = recent.page(offset, maxBytes);
      answer(reader, page, recent.nextAfter(page, log.committedEnd()));
    } else if (readingBytes <= maxReadingBytes) {
      readStored(reader);
    } else if (queued.size() < MAX_WAITING) {
      queued.add(new Queued(caller, read, isSearch, filter));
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
      if (reader.offset() <= offset) {
        Objects.requireNonNull(waiting.remove(reader)).cancel();
        if (reader.maxBytes() == 0) {
          answer(reader, Map.of(), reader.offset());
        } else {
          answer(reader, Map.of(offset, batch), offset + 1);
        }
      }
    }
  }

  void close() {
    waiting.values().forEach(Context.Timer::cancel);
    queued.clear();
  }

  private void await(Reader reader, long waitNs) {
    if (waitNs <= 0 || waiting.size() >= MAX_WAITING) {
      sayNothingIsNew(reader);
    } else {
      Runnable giveUp =
          () -> {
            waiting.remove(reader);
            sayNothingIsNew(reader);
          };
      waiting.computeIfAbsent(reader, _ -> context.schedule(Math.min(waitNs, MAX_WAIT_NS), giveUp));
    }
  }

  /** Out of touch, the log may be going on elsewhere. Silence sends the reader to look there. */
  private void sayNothingIsNew(Reader reader) {
    if (log.isInTouch()) {
      answer(reader, Map.of(), reader.offset());
    }
  }

  private void readStored(Reader reader) {
    Bundles.Place bundle = runs.bundles().from(reader.offset());
    long bytes = bundle == null ? reader.maxBytes() : bundle.span().bytes();
    readingBytes += bytes;
    stored.read(
        reader.offset(),
        reader.maxBytes(),
        found -> {
          finishReading(bytes);
          answer(reader, found.batches(), found.next());
        },
        () -> finishReading(bytes));
  }

  private void finishReading(long bytes) {
    readingBytes -= bytes;
    if (!queued.isEmpty()) {
      context.schedule(0, this::readQueued);
    }
  }

  private void readQueued() {
    while (!queued.isEmpty() && readingBytes <= maxReadingBytes) {
      Queued next = queued.removeFirst();
      read(next.caller(), next.read(), next.isSearch(), next.filter());
    }
  }

  /** Sends what a reader lacks of the batches before {@code next}, and small ones from beyond. */
  private void answer(Reader reader, Map<Long, byte[]> page, long next) {
    Map<Long, byte[]> batches = new LinkedHashMap<>(page);
    batches.entrySet().removeIf(batch -> !reader.lacks(batch.getKey(), batch.getValue()));
    Filter filter = reader.filter();
    if (filter != null && !batches.isEmpty()) {
      filter.positions.learn(reader.offset(), next, new TreeMap<>(batches));
      batches.keySet().removeIf(offset -> !filter.positions.mayReach(offset, filter.wanted));
    }
    long ahead = Math.max(next, Objects.requireNonNullElse(reader.ahead(), 0L));
    if (reader.ahead() != null && small.reachBackTo(ahead)) {
      NavigableMap<Long, byte[]> early = small.page(ahead, reader.maxBytes() / 4);
      batches.putAll(early);
      ahead = early.isEmpty() ? ahead : early.lastKey() + 1;
    }
    Map<String, Long> expiredEnds = new TreeMap<>(runs.bundles().expiredEnds());
    expiredEnds.values().removeIf(end -> end <= reader.cursor());
    context.send(
        reader.caller(),
        new Page(
            reader.offset(),
            next,
            log.committedEnd(),
            List.copyOf(batches.values()),
            List.copyOf(batches.keySet()),
            ahead,
            runs.expiredEnd(),
            expiredEnds,
            log.lostEnd()));
  }
}
