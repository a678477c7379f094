package io.slicewatch.cluster.verdicts;

import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.DiskFile;
import io.slicewatch.cluster.verdicts.IdTable.IdKey;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.Verdicts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The set of verdicts that the log holds, ordered by their times, and paged to a scratch file.
 *
 * <p>A repeat has the time of its original, and a shard publishes roughly in order of time. So each
 * shard works in one or two pages, however far it lags behind the others, and one read of a page
 * serves thousands of verdicts. A hash table on disk would cost a read for each.
 *
 * <p>A verdict whose page is on disk waits at that page, in order, and the caller goes on with
 * others. So even a storm at one instant, which is spread over all its pages at random, reads each
 * page once for many batches.
 *
 * <p>Two verdicts are taken to be the same if their times and 64 bits of their IDs are. For a
 * million at the very same nanosecond, the chance of any mistake is 3 in 100 million.
 */
final class IdIndex {
  private static final int LEAST_PAGES_IN_MEMORY = 4;
  private static final int MAX_TRANSFERS = 32;

  /** One batch's way through the index. */
  static final class Lookup {
    /** The numbers of the verdicts that were there already. */
    final BitSet repeats = new BitSet();

    int verdicts;
    private int waiting;

    boolean isDone() {
      return waiting == 0;
    }
  }

  private record Waiter(Lookup lookup, int number, IdKey key) {}

  /** The keys from {@code first} up to {@code end}, which is the next page's first. */
  private static final class Page {
    final IdKey first;
    @Nullable IdKey end;
    @Nullable IdTable table;
    List<Waiter> waiters = List.of();
    boolean isChanged = true;
    int placeInFile = -1;
    int storedBytes;

    Page(IdKey first, @Nullable IdKey end, IdTable table) {
      this.first = first;
      this.end = end;
      this.table = table;
    }

    boolean covers(IdKey key) {
      return first.compareTo(key) <= 0 && (end == null || key.compareTo(end) < 0);
    }
  }

  private final Context context;
  private final int maxPagesInMemory;
  private final Runnable onProgress;
  private final String path;
  private final TreeMap<IdKey, Page> pages = new TreeMap<>();

  /** The least recently used first. */
  private final LinkedHashSet<Page> inMemory = new LinkedHashSet<>();

  private final ArrayDeque<Page> wanted = new ArrayDeque<>();

  /**
   * Tables live just long enough to crowd the old generation of a small heap, so they are reused.
   */
  private final ArrayDeque<IdTable> spare = new ArrayDeque<>();

  private final BitSet usedPlaces = new BitSet();
  private Page current;
  private @Nullable DiskFile file;
  private int transfers;
  private boolean isDamaged;
  private boolean isClosed;

  /**
   * @param onProgress runs after each transfer, and never within a call to the index
   */
  IdIndex(Context context, long memoryBytes, Runnable onProgress) {
    this.context = context;
    this.maxPagesInMemory = Math.max(LEAST_PAGES_IN_MEMORY, pagesIn(memoryBytes));
    this.onProgress = onProgress;
    this.path = Log.scratchFolder(LogChain.VERDICTS) + "/" + (context.random().nextLong() >>> 1);
    this.current = newPage(IdKey.LEAST, null, new IdTable());
  }

  static int pagesIn(long memoryBytes) {
    return Math.toIntExact(memoryBytes / IdTable.MEMORY_BYTES);
  }

  /** Adds a batch's verdicts. Of two that are alike, the one that was added later is the repeat. */
  Lookup add(byte[] batch) {
    Lookup lookup = new Lookup();
    for (VerdictBatch verdict = VerdictBatch.withEndings(batch); verdict.next(); ) {
      add(lookup, lookup.verdicts++, IdKey.of(verdict));
      VerdictId claimed = verdict.claimed();
      if (claimed != null) {
        // Nobody asks whether a claim is new.
        add(new Lookup(), 0, IdKey.of(verdict.timeNs(), claimed.high(), claimed.low()));
        claimSuspect(verdict);
      }
    }
    readWanted();
    return lookup;
  }

  /**
   * Has the violations of a stored batch claim the IDs of their suspects. An earlier release may
   * have stored them, and this one may only suspect the same steps when it replays them.
   */
  void claimSuspects(byte[] batch) {
    for (VerdictBatch verdict = new VerdictBatch(batch); verdict.next(); ) {
      if (verdict.model().isViolation()) {
        claimSuspect(verdict);
      }
    }
  }

  /** Takes the ID that a violation has as a suspect for any reason but a gap. */
  private void claimSuspect(VerdictBatch violation) {
    VerdictId suspect = Verdicts.suspectId(new VerdictId(violation.idHigh(), violation.idLow()));
    add(new Lookup(), 0, IdKey.of(violation.timeNs(), suspect.high(), suspect.low()));
  }

  /** Whether its disk is so far behind that nothing more should be added for now. */
  boolean isBusy() {
    return transfers > MAX_TRANSFERS;
  }

  /** Whether a page could not be read back. Its lookups never end, so the index is of no use. */
  boolean isDamaged() {
    return isDamaged;
  }

  int pages() {
    return pages.size();
  }

  int placesInFile() {
    return usedPlaces.length();
  }

  /**
   * Forgets the earlier half of the pages. No lookup may be under way.
   *
   * @return a time after which nothing was forgotten
   */
  long forgetEarlierHalf() {
    for (int left = pages.size() / 2; left > 0; left--) {
      Page page = pages.pollFirstEntry().getValue();
      inMemory.remove(page);
      if (page.placeInFile >= 0) {
        usedPlaces.clear(page.placeInFile);
      }
    }
    IdKey border = pages.firstKey();
    if (!border.equals(IdKey.LEAST)) {
      current = newPage(IdKey.LEAST, border, emptyTable());
    }
    return border.timeNs();
  }

  void close() {
    isClosed = true;
    if (file != null) {
      file.close();
      context.disk().delete(path);
    }
  }

  private void add(Lookup lookup, int number, IdKey key) {
    if (!current.covers(key)) {
      current = pages.floorEntry(key).getValue();
      if (current.table != null) {
        inMemory.addLast(current);
      }
    }
    IdTable table = current.table;
    if (table == null) {
      if (current.waiters.isEmpty()) {
        current.waiters = new ArrayList<>();
        wanted.add(current);
      }
      current.waiters.add(new Waiter(lookup, number, key));
      lookup.waiting++;
    } else if (table.add(key.hash(), key.timeNs())) {
      current.isChanged = true;
      if (table.isFull()) {
        split(current, table);
      }
    } else {
      lookup.repeats.set(number);
    }
  }

  private void split(Page page, IdTable full) {
    IdKey border = full.median();
    IdTable lower = emptyTable();
    IdTable upper = emptyTable();
    full.divide(border, lower, upper);
    spare.add(full);
    IdKey end = page.end;
    page.table = lower;
    page.end = border;
    newPage(border, end, upper);
  }

  private IdTable emptyTable() {
    IdTable used = spare.poll();
    if (used == null) {
      return new IdTable();
    }
    used.clear();
    return used;
  }

  private Page newPage(IdKey first, @Nullable IdKey end, IdTable table) {
    Page page = new Page(first, end, table);
    pages.put(first, page);
    keepInMemory(page);
    return page;
  }

  private void keepInMemory(Page page) {
    inMemory.addLast(page);
    if (inMemory.size() > maxPagesInMemory) {
      Page idle = inMemory.removeFirst();
      IdTable table = Objects.requireNonNull(idle.table);
      if (idle.isChanged) {
        write(idle, table.toBytes());
      }
      spare.add(table);
      idle.table = null;
    }
  }

  /** A write has no callback, so a read behind it tells when it is done. */
  private void write(Page page, byte[] bytes) {
    if (page.placeInFile < 0) {
      page.placeInFile = usedPlaces.nextClearBit(0);
      usedPlaces.set(page.placeInFile);
    }
    page.storedBytes = bytes.length;
    page.isChanged = false;
    transfers++;
    file().write(position(page), bytes, 0, bytes.length);
    file().read(position(page), 1, _ -> endTransfer());
  }

  private void readWanted() {
    while (!wanted.isEmpty() && transfers < MAX_TRANSFERS) {
      Page page = wanted.remove();
      transfers++;
      file()
          .read(
              position(page),
              page.storedBytes,
              bytes -> {
                if (!isClosed) {
                  takeBack(page, bytes);
                }
                endTransfer();
              });
    }
  }

  private void takeBack(Page page, byte[] bytes) {
    IdTable table = emptyTable();
    if (bytes.length != page.storedBytes || !table.addAll(bytes)) {
      isDamaged = true;
      return;
    }
    page.table = table;
    keepInMemory(page);
    List<Waiter> waiters = page.waiters;
    page.waiters = List.of();
    for (Waiter waiter : waiters) {
      waiter.lookup.waiting--;
      add(waiter.lookup, waiter.number, waiter.key);
    }
  }

  private void endTransfer() {
    transfers--;
    if (!isClosed) {
      readWanted();
      onProgress.run();
    }
  }

  private static long position(Page page) {
    return (long) page.placeInFile * IdTable.MAX_STORED_BYTES;
  }

  private DiskFile file() {
    if (file == null) {
      file = context.disk().open(path);
    }
    return file;
  }
}
