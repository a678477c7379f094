package io.slicewatch.engine.order;

import io.slicewatch.engine.Times;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The events that wait on disk: the runs of an external sort.
 *
 * <p>Each spill writes one run of small pages in time order. Reading a stretch of time then needs
 * about one page of each run in memory, in whatever order the sources returned. Reading the log
 * again would not do: after an outage it holds each source's whole backlog in one piece, so every
 * stretch that fits in memory would cost a pass over all of it.
 */
final class Backlog {
  private static final int MOST_PAGE_BYTES = 64 << 10;
  private static final int LEAST_PAGE_EVENTS = 256;

  /** A page of every run may be in memory at once, so a short run has small pages. */
  private static final int PAGES_PER_RUN = 64;

  /** A batch on disk. */
  static final class Page {
    final long minNs;
    final long maxNs;
    final int events;
    final int mostEarlyNs;
    final int mostLateNs;
    private final long handle;
    private final int length;
    private final int checksum;
    private @Nullable Batch loaded;
    private boolean loading;
    private boolean freed;

    private Page(Batch batch, long handle) {
      this.minNs = batch.minNs;
      this.maxNs = batch.maxNs;
      this.events = batch.count;
      this.mostEarlyNs = batch.mostEarlyNs;
      this.mostLateNs = batch.mostLateNs;
      this.handle = handle;
      this.length = batch.bytes.length;
      this.checksum = checksum(batch.bytes);
    }
  }

  private final Spill spill;
  private final List<List<Page>> runs = new ArrayList<>();
  private long sizeBytes;
  private boolean damaged;

  Backlog(Spill spill) {
    this.spill = spill;
  }

  /** Writes a sorted window as a new run. */
  void add(Window sorted) {
    List<Page> run = new ArrayList<>();
    BatchWriter writer = new BatchWriter();
    int pageEvents = Math.max(LEAST_PAGE_EVENTS, sorted.size() / PAGES_PER_RUN);
    for (int rank = 0, end = pageEvents; rank < sorted.size(); rank++) {
      writer.copy(sorted.events, sorted.event(rank));
      if (writer.sizeBytes() >= MOST_PAGE_BYTES || rank + 1 == Math.min(end, sorted.size())) {
        end = rank + 1 + pageEvents;
        byte[] page = writer.buildAll();
        writer.clear();
        run.add(new Page(new Batch(page, null), spill.write(page)));
        sizeBytes += page.length;
      }
    }
    if (!run.isEmpty()) {
      runs.add(run);
    }
  }

  /** Visits, for each run, its first pages with events in (afterNs, untilNs]: enough to count. */
  void forFirstPages(long afterNs, long untilNs, int enoughEvents, Consumer<Page> visitor) {
    for (List<Page> run : runs) {
      long events = 0;
      for (int i = firstAfter(run, afterNs); i < run.size() && events < enoughEvents; i++) {
        if (run.get(i).minNs > untilNs) {
          break;
        }
        visitor.accept(run.get(i));
        events += run.get(i).events;
      }
    }
  }

  private List<Page> pages(long afterNs, long untilNs) {
    List<Page> pages = new ArrayList<>();
    forFirstPages(afterNs, untilNs, Integer.MAX_VALUE, pages::add);
    return pages;
  }

  /** See {@link HeldEvents#bounds}. */
  Bounds bounds(long afterNs, long untilNs) {
    Bounds bounds = Bounds.NONE;
    long widestNs = Protocol.MAX_ERROR_NS;
    for (Page page : pages(Times.plus(afterNs, -widestNs), Times.plus(untilNs, widestNs))) {
      if (page.maxNs + page.mostLateNs > afterNs && page.minNs - page.mostEarlyNs <= untilNs) {
        bounds = bounds.union(new Bounds(page.mostEarlyNs, page.mostLateNs));
      }
    }
    return bounds;
  }

  /** Starts to load the pages of a stretch, and tells whether all of them are in memory. */
  boolean load(long afterNs, long untilNs) {
    boolean ready = true;
    for (Page page : pages(afterNs, untilNs)) {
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
      page.loaded = new Batch(bytes, null);
    } else {
      damaged = true;
    }
  }

  /** Visits the pages of a stretch that has been loaded. */
  void forLoaded(long afterNs, long untilNs, Consumer<Batch> visitor) {
    for (Page page : pages(afterNs, untilNs)) {
      if (page.loaded == null) {
        throw new IllegalStateException("a page was read before it was loaded");
      }
      visitor.accept(page.loaded);
    }
  }

  /** Lets go of the loaded pages that end in a stretch. */
  void unload(long afterNs, long untilNs) {
    for (Page page : pages(afterNs, untilNs)) {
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
