package io.slicewatch.engine.order;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The events that some rule has yet to see: batches as they arrived, and a backlog on disk. */
final class HeldEvents {
  /** What a batch costs beside its bytes. */
  private static final int BATCH_OVERHEAD_BYTES = 80;

  /**
   * Sorting an event takes up to 150 bytes, so a spill goes in runs of one event for this much of
   * the memory allowed.
   */
  private static final int BYTES_PER_RUN_EVENT = 512;

  private static final int LEAST_RUN_EVENTS = 1 << 14;

  private record Ending(long maxNs, int events) {}

  private final List<Batch> batches = new ArrayList<>();
  private final @Nullable Backlog backlog;
  private long memoryBytes;
  private long eventsInMemory;

  HeldEvents(@Nullable Spill spill) {
    this.backlog = spill == null ? null : new Backlog(spill);
  }

  void add(Batch batch) {
    batches.add(batch);
    memoryBytes += cost(batch);
    eventsInMemory += batch.count;
  }

  private static long cost(Batch batch) {
    return (long) batch.bytes.length + BATCH_OVERHEAD_BYTES;
  }

  /**
   * Returns where a window that starts after {@code afterNs} should end to hold at least {@code
   * events} events. Once that stretch is loaded, it may have to be {@linkplain #narrowed narrowed}.
   */
  long windowEndNs(long afterNs, long limitNs, int events) {
    return events() <= events ? limitNs : endOfEnoughBatches(afterNs, limitNs, events);
  }

  /**
   * Returns where a loaded stretch should end to hold at most twice {@code events} events. It holds
   * more only if they are at one instant.
   */
  long narrowed(long afterNs, long untilNs, int events) {
    if (events() <= events) {
      return untilNs;
    }
    List<Batch> overlapping = new ArrayList<>(batches);
    overlapping.removeIf(batch -> batch.maxNs <= afterNs || batch.minNs > untilNs);
    if (backlog != null) {
      backlog.forLoaded(afterNs, untilNs, overlapping::add);
    }
    long firstNs = untilNs;
    for (Batch batch : overlapping) {
      firstNs = Math.min(firstNs, Math.max(afterNs + 1, batch.minNs));
    }
    long endNs = untilNs;
    // Batches that overlap much in time all end late, long after there are enough events.
    while (endNs > firstNs && count(overlapping, afterNs, endNs) > 2L * events) {
      endNs = firstNs + ((endNs - firstNs) >>> 1);
    }
    return endNs;
  }

  private static long count(List<Batch> some, long afterNs, long untilNs) {
    return some.stream()
        .mapToLong(batch -> batch.firstAfter(untilNs) - batch.firstAfter(afterNs))
        .sum();
  }

  private long endOfEnoughBatches(long afterNs, long limitNs, int events) {
    List<Ending> endings = new ArrayList<>();
    for (Batch batch : batches) {
      if (batch.maxNs > afterNs && batch.maxNs < limitNs) {
        endings.add(new Ending(batch.maxNs, batch.count));
      }
    }
    if (backlog != null) {
      backlog.forFirstPages(
          afterNs, limitNs, events, page -> endings.add(new Ending(page.maxNs, page.events)));
    }
    endings.sort(Comparator.comparingLong(Ending::maxNs));
    long counted = 0;
    for (Ending ending : endings) {
      counted += ending.events;
      if (counted >= events) {
        return Math.min(ending.maxNs, limitNs);
      }
    }
    return limitNs;
  }

  /** Starts to fetch a stretch from disk, and tells whether all of it is in memory. */
  boolean load(long afterNs, long untilNs) {
    return backlog == null || backlog.isEmpty() || backlog.load(afterNs, untilNs);
  }

  /** Returns the widest bounds among the events that may have happened in a stretch. */
  Bounds bounds(long afterNs, long untilNs) {
    int earlyNs = 0;
    int lateNs = 0;
    for (Batch batch : batches) {
      if (batch.maxNs + batch.mostLateNs > afterNs && batch.minNs - batch.mostEarlyNs <= untilNs) {
        earlyNs = Math.max(earlyNs, batch.mostEarlyNs);
        lateNs = Math.max(lateNs, batch.mostLateNs);
      }
    }
    Bounds bounds = new Bounds(earlyNs, lateNs);
    return backlog == null ? bounds : bounds.union(backlog.bounds(afterNs, untilNs));
  }

  /** Visits the batches in memory, and those on disk of a stretch that has been loaded. */
  void forEach(long afterNs, long untilNs, Consumer<Batch> visitor) {
    batches.forEach(visitor);
    if (backlog != null && !backlog.isEmpty()) {
      backlog.forLoaded(afterNs, untilNs, visitor);
    }
  }

  /** Lets go of what was loaded from disk and ends in a stretch. */
  void unload(long afterNs, long untilNs) {
    if (backlog != null && !backlog.isEmpty()) {
      backlog.unload(afterNs, untilNs);
    }
  }

  /** Forgets the batches with nothing after a time. */
  void release(long untilNs) {
    remove(untilNs);
    if (backlog != null) {
      backlog.release(untilNs);
    }
  }

  private void remove(long untilNs) {
    int kept = 0;
    for (int i = 0; i < batches.size(); i++) {
      Batch batch = batches.get(i);
      if (batch.maxNs > untilNs) {
        batches.set(kept++, batch);
      } else {
        memoryBytes -= cost(batch);
        eventsInMemory -= batch.count;
      }
    }
    batches.subList(kept, batches.size()).clear();
  }

  /**
   * Moves batches to disk if they take more memory than allowed. Those that only stalled rules need
   * go first, so that the other rules keep running from memory.
   *
   * @param leadNs the cut of the rules that are furthest ahead
   * @param afterNsByType for each type, the time after which some rule still needs its events
   */
  void fit(long maxBytes, long leadNs, Supplier<long[]> afterNsByType, Window scratch) {
    if (backlog == null || memoryBytes <= maxBytes) {
      return;
    }
    long behindBytes = 0;
    for (Batch batch : batches) {
      behindBytes += batch.maxNs <= leadNs ? cost(batch) : 0;
    }
    long untilNs = behindBytes >= memoryBytes / 4 ? leadNs : Long.MAX_VALUE;
    long[] afterNs = afterNsByType.get();
    long runEvents = Math.max(LEAST_RUN_EVENTS, maxBytes / BYTES_PER_RUN_EVENT);
    List<Batch> going =
        batches.stream()
            .filter(batch -> batch.maxNs <= untilNs)
            .sorted(Comparator.comparingLong(batch -> batch.minNs))
            .toList();
    for (int i = 0; i < going.size(); i++) {
      scratch.pick(going.get(i), Long.MIN_VALUE, untilNs);
      if (i == going.size() - 1 || scratch.events.size() + going.get(i + 1).count > runEvents) {
        scratch.sort(afterNs);
        backlog.add(scratch);
        scratch.clear();
      }
    }
    remove(untilNs);
  }

  /** How many events are held, or more than any window if some are on disk. */
  long events() {
    return backlog == null || backlog.isEmpty() ? eventsInMemory : Integer.MAX_VALUE;
  }

  long memoryBytes() {
    return memoryBytes;
  }

  long spilledBytes() {
    return backlog == null ? 0 : backlog.sizeBytes();
  }

  boolean isDamaged() {
    return backlog != null && backlog.isDamaged();
  }
}
