package io.slicewatch.engine.order;

import io.slicewatch.engine.Times;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The events that wait on disk: the runs of an external sort.
 *
 * <p>Each spill writes one run of small pages in time order. Reading a stretch of time then needs
 * about one page of each run in memory, in whatever order the sources returned. Reading the log
 * again would not do: after an outage it holds each source's whole backlog in one piece, so every
 * stretch that fits in memory would cost a pass over all of it.
 *
 * <p>Batches are sorted already, so those that follow one another in time make a run as they are.
 * That is all a stall needs, and spares copying each event.
 */
final class DiskBacklog {
  private static final int MOST_PAGE_BYTES = 64 << 10;
  private static final int LEAST_PAGE_EVENTS = 256;

  /** A page of every run may be in memory at once, so a short run has small pages. */
  private static final int PAGES_PER_RUN = 64;

  /** Each look at a stretch of time searches every run. */
  private static final int MOST_RUNS_OF_BATCHES = 256;

  /** A batch on disk. */
  static final class Page {
    final long minNs;
    final long maxNs;

    /** None of its events is before the first place, or after the last. */
    final TracePlace first;

    final TracePlace last;
    final TypeTally tally;
    final int length;
    private final long handle;
    private final int checksum;
    private final Function<byte[], Batch> reader;
    @Nullable Batch loaded;
    private boolean loading;
    private boolean freed;

    private Page(Batch batch, TracePlace first, TracePlace last, long handle) {
      this.minNs = batch.minNs;
      this.maxNs = batch.maxNs;
      this.first = first;
      this.last = last;
      this.tally = batch.tally();
      this.handle = handle;
      this.length = batch.bytes.length;
      this.checksum = checksum(batch.bytes);
      this.reader = batch.reader();
    }

    Batch batch() {
      return Objects.requireNonNull(loaded, "a page was read before it was loaded");
    }
  }

  private final Spill spill;
  private final List<List<Page>> runs = new ArrayList<>();

  /** Those of the runs that are made of whole batches. */
  private final List<List<Page>> runsOfBatches = new ArrayList<>();

  private long sizeBytes;
  private boolean damaged;

  DiskBacklog(Spill spill) {
    this.spill = spill;
  }

  /**
   * Writes a batch as it is, and tells whether it could. It must follow a run of such batches, or
   * there must be room for one more.
   *
   * @param roomBytes for a page of each such run
   */
  boolean addWhole(Batch batch, long roomBytes) {
    List<Page> best = null;
    long pageBytes = batch.bytes.length;
    for (List<Page> run : runsOfBatches) {
      long endNs = run.getLast().maxNs;
      if (endNs < batch.minNs && (best == null || endNs > best.getLast().maxNs)) {
        best = run;
      }
      pageBytes += endNs < batch.minNs ? 0 : run.get(firstAfter(run, batch.minNs - 1)).length;
    }
    if (batch.count < LEAST_PAGE_EVENTS
        || pageBytes > roomBytes
        || (best == null && runsOfBatches.size() >= MOST_RUNS_OF_BATCHES)) {
      return false;
    } else if (best == null) {
      best = new ArrayList<>();
      runs.add(best);
      runsOfBatches.add(best);
    }
    TracePlace before = new TracePlace(Times.plus(batch.minNs, -1), 0, 0);
    TracePlace after = new TracePlace(Times.plus(batch.maxNs, 1), 0, 0);
    best.add(new Page(batch, before, after, spill.write(batch.bytes)));
    sizeBytes += batch.bytes.length;
    return true;
  }

  /** Writes a sorted window as a new run. */
  void add(SortedWindow sorted) {
    List<Page> run = new ArrayList<>();
    int lastType =
        IntStream.range(0, sorted.events.size()).map(sorted.events::type).max().orElse(0);
    BatchWriter writer = new BatchWriter(lastType + 1);
    int pageEvents = Math.max(LEAST_PAGE_EVENTS, sorted.size() / PAGES_PER_RUN);
    for (int rank = 0, end = pageEvents; rank < sorted.size(); rank++) {
      writer.copy(sorted.events, sorted.event(rank));
      if (writer.sizeBytes() >= MOST_PAGE_BYTES || rank + 1 == Math.min(end, sorted.size())) {
        end = rank + 1 + pageEvents;
        TracePlace first = TracePlace.of(sorted.events, sorted.event(rank + 1 - writer.count()));
        TracePlace last = TracePlace.of(sorted.events, sorted.event(rank));
        byte[] page = writer.buildAll();
        writer.clear();
        run.add(new Page(new Batch(page, null), first, last, spill.write(page)));
        sizeBytes += page.length;
      }
    }
    if (!run.isEmpty()) {
      runs.add(run);
    }
  }

  /** Visits, for each run, its first pages with events in (afterNs, untilNs]: enough to count. */
  void forFirstPages(
      long afterNs,
      long untilNs,
      @Nullable BitSet types,
      int enoughEvents,
      Consumer<Page> visitor) {
    for (List<Page> run : runs) {
      long events = 0;
      for (int i = firstAfter(run, afterNs); i < run.size() && events < enoughEvents; i++) {
        if (run.get(i).minNs > untilNs) {
          break;
        }
        int wanted = run.get(i).tally.events(types);
        if (wanted > 0) {
          visitor.accept(run.get(i));
          events += wanted;
        }
      }
    }
  }

  /** The pages with events in (afterNs, untilNs], of some types or with null of any. */
  List<Page> pages(long afterNs, long untilNs, @Nullable BitSet types) {
    List<Page> pages = new ArrayList<>();
    forFirstPages(afterNs, untilNs, types, Integer.MAX_VALUE, pages::add);
    return pages;
  }

  /** Starts to load some pages, and tells whether all of them are in memory. */
  boolean load(List<Page> pages) {
    boolean ready = true;
    for (Page page : pages) {
      if (page.loaded == null && !page.loading) {
        page.loading = true;
        spill.read(page.handle, page.length, bytes -> arrived(page, bytes));
      }
      ready &= page.loaded != null;
    }
    return ready;
  }

  private void arrived(Page page, byte[] bytes) {
    if (page.freed) {
      return;
    }
    if (bytes.length == page.length && checksum(bytes) == page.checksum) {
      page.loading = false;
      page.loaded = page.reader.apply(bytes);
    } else {
      damaged = true;
    }
  }

  /** Lets go of the loaded pages that end in a stretch. */
  void unload(long afterNs, long untilNs) {
    for (Page page : pages(afterNs, untilNs, null)) {
      if (page.maxNs <= untilNs) {
        page.loaded = null;
      }
    }
  }

  /** Frees the pages with nothing after a time. */
  void release(long untilNs) {
    for (List<Page> run : runs) {
      List<Page> passed = run.subList(0, firstAfter(run, untilNs));
      for (Page page : passed) {
        page.freed = true;
        spill.free(page.handle);
        sizeBytes -= page.length;
      }
      passed.clear();
    }
    runs.removeIf(List::isEmpty);
    runsOfBatches.removeIf(List::isEmpty);
  }

  boolean isEmpty() {
    return runs.isEmpty();
  }

  boolean isDamaged() {
    return damaged;
  }

  long sizeBytes() {
    return sizeBytes;
  }

  private static int firstAfter(List<Page> run, long timeNs) {
    int low = 0;
    int high = run.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (run.get(middle).maxNs > timeNs) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
