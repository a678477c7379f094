package io.slicewatch.cluster.verdicts;

import io.slicewatch.cluster.log.Log;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Removes the verdicts that the log already has, however long ago it stored them.
 *
 * <p>The log is cut into {@link Run}s, and all that is kept of a run is the span of its verdicts'
 * times. A repeat has the time of its original, so only the runs that span that time need be
 * searched. Their IDs are read back from the log into a cache of fixed size. Twins publish within
 * moments of each other, so in the usual case that is the newest run alone, and nothing is read.
 * When many runs span one time, a {@link StormIndex} says which to search.
 *
 * <p>A window of recent IDs would be simpler, but nothing bounds how far back a shard may replay.
 */
final class RepeatFilter {
  private static final int RUN_VERDICTS = 1 << 16;
  private static final int LOAD_BYTES = 2 << 20;

  /** With fewer runs of one time than this, searching them all costs less than an index. */
  private static final int STORM_RUNS = 5;

  /** A batch on its way through the runs, oldest first. */
  static final class Sieve {
    private final byte[] batch;
    private final Run span;
    private final BitSet repeats = new BitSet();
    private long nextRun;

    Sieve(byte[] batch) {
      this.batch = batch;
      this.span = Run.of(batch);
    }

    int sizeBytes() {
      return batch.length;
    }

    private boolean isSpent() {
      return repeats.cardinality() == span.verdicts();
    }
  }

  private final Log log;
  private final NavigableMap<Long, Run> runs;
  private final long cacheBytes;
  private final Runnable onLoaded;
  private final LinkedHashMap<Long, IdSet> cache = new LinkedHashMap<>(16, 0.75f, true);
  private IdSet openIds = new IdSet();
  private @Nullable StormIndex storm;
  private long end;
  private boolean loading;

  /** Starts a new run, so that every run that has to be read back is closed. */
  RepeatFilter(Log log, NavigableMap<Long, Run> runs, long cacheBytes, Runnable onLoaded) {
    this.log = log;
    this.runs = runs;
    this.cacheBytes = cacheBytes;
    this.onLoaded = onLoaded;
    this.end = log.committedEnd();
    if (runs.isEmpty() || open().verdicts() > 0) {
      runs.put(end, Run.startingAt(end));
    }
  }

  /**
   * Appends the batch's new verdicts. It returns false if it must read a run first: call again
   * after the listener has run, or a little later.
   */
  boolean store(Sieve sieve, long nowNs) {
    LongPredicate mayHold = storm == null ? _ -> true : storm.runsToSearch(sieve.batch);
    for (Run run : runs.subMap(sieve.nextRun, open().firstOffset()).values()) {
      if (run.overlaps(sieve.span) && mayHold.test(run.firstOffset()) && !sieve.isSpent()) {
        IdSet ids = cache.get(run.firstOffset());
        if (ids == null) {
          sieve.nextRun = run.firstOffset();
          load(run);
          return false;
        }
        markRepeats(sieve, run, ids);
      }
    }
    appendNew(sieve, nowNs);
    return true;
  }

  /** The offset after the newest batch, committed or not. */
  long end() {
    return end;
  }

  void closeRun() {
    if (open().verdicts() > 0) {
      remember(open().firstOffset(), openIds);
      indexIfStorm(open());
      openIds = new IdSet();
      runs.put(end, Run.startingAt(end));
    }
  }

  private void indexIfStorm(Run closed) {
    List<Run> alike = runs.values().stream().filter(closed::overlaps).toList();
    if (alike.size() < STORM_RUNS) {
      storm = null;
      return;
    }
    StormIndex index = storm == null ? new StormIndex(cacheBytes / 2) : storm;
    storm = index;
    Set<Long> wanted = alike.stream().map(Run::firstOffset).collect(Collectors.toSet());
    cache.forEach((firstOffset, ids) -> {
      if (wanted.contains(firstOffset)) {
        index.add(firstOffset, ids);
      }
    });
  }

  private Run open() {
    return runs.lastEntry().getValue();
  }

  private static void markRepeats(Sieve sieve, Run run, IdSet ids) {
    VerdictBatch verdict = new VerdictBatch(sieve.batch);
    for (int i = 0; verdict.next(); i++) {
      if (!sieve.repeats.get(i)
          && run.covers(verdict.timeNs())
          && ids.contains(verdict.idHigh(), verdict.idLow())) {
        sieve.repeats.set(i);
      }
    }
  }

  private void appendNew(Sieve sieve, long nowNs) {
    VerdictBatch verdict = new VerdictBatch(sieve.batch);
    for (int i = 0; verdict.next(); i++) {
      if (!sieve.repeats.get(i) && !openIds.add(verdict.idHigh(), verdict.idLow())) {
        sieve.repeats.set(i);
      }
    }
    if (sieve.isSpent()) {
      return;
    }
    byte[] fresh =
        sieve.repeats.isEmpty() ? sieve.batch : VerdictBatch.without(sieve.batch, sieve.repeats);
    end = log.append(fresh) + 1;
    runs.put(open().firstOffset(), open().plus(fresh, nowNs));
    if (open().verdicts() >= RUN_VERDICTS) {
      closeRun();
    }
  }

  private void load(Run run) {
    if (!loading) {
      loading = true;
      loadFrom(run.firstOffset(), run, runs.higherKey(run.firstOffset()), new IdSet());
    }
  }

  private void loadFrom(long offset, Run run, long runEnd, IdSet ids) {
    log.read(
        offset,
        LOAD_BYTES,
        entries -> {
          int inRun = (int) Math.min(entries.size(), runEnd - offset);
          entries.stream()
              .limit(inRun)
              .filter(VerdictBatch::isBatch)
              .forEach(batch -> addIds(batch, ids));
          if (entries.isEmpty()) {
            loading = false;
          } else if (offset + inRun < runEnd) {
            loadFrom(offset + inRun, run, runEnd, ids);
          } else {
            loading = false;
            remember(run.firstOffset(), ids);
            onLoaded.run();
          }
        });
  }

  private static void addIds(byte[] batch, IdSet ids) {
    for (VerdictBatch verdict = new VerdictBatch(batch); verdict.next(); ) {
      ids.add(verdict.idHigh(), verdict.idLow());
    }
  }

  private void remember(long firstOffset, IdSet ids) {
    cache.keySet().retainAll(runs.keySet());
    long bytes = ids.sizeBytes() + cache.values().stream().mapToLong(IdSet::sizeBytes).sum();
    bytes += storm == null ? 0 : storm.sizeBytes();
    while (bytes > cacheBytes && !cache.isEmpty()) {
      bytes -= cache.pollFirstEntry().getValue().sizeBytes();
    }
    cache.put(firstOffset, ids);
  }
}
