package io.slicewatch.cluster.verdicts;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The table of contents of the verdict log, oldest first. Retention drops whole runs, and a new
 * primary reads back only those that could hold a repeat.
 */
final class Runs {
  private static final long RUN_BYTES = 2 << 20;

  /** Beyond this, neighbours are joined, so that neither the head nor a search grows. */
  private static final int MAX_RUNS = 2048;

  /** The first version of the head has no sizes. */
  private static final long ASSUMED_VERDICT_BYTES = 100;

  private final List<Run> runs = new ArrayList<>();
  private long lastOpenedNs;
  private long verdicts;
  private long bytes;
  private long expiredEnd;

  void restore(List<Run> saved, long savedExpiredEnd) {
    saved.forEach(this::open);
    expiredEnd = savedExpiredEnd;
  }

  /** Takes runs that have no ends and no sizes, and may be empty. */
  void restoreFirstVersion(List<Run> saved, long logEnd) {
    for (int i = 0; i < saved.size(); i++) {
      Run run = saved.get(i);
      long end = i + 1 < saved.size() ? saved.get(i + 1).firstOffset() : logEnd;
      if (run.verdicts() > 0 && end > run.firstOffset()) {
        open(
            new Run(
                run.firstOffset(),
                end,
                run.verdicts(),
                run.verdicts() * ASSUMED_VERDICT_BYTES,
                run.minTimeNs(),
                run.maxTimeNs(),
                run.storedNs()));
      }
    }
  }

  /** Adds a batch to the last run, unless that is full or was opened over {@code longestNs} ago. */
  void add(Run batch, long longestNs) {
    if (runs.isEmpty()
        || runs.getLast().bytes() >= RUN_BYTES
        || batch.storedNs() - lastOpenedNs > longestNs) {
      lastOpenedNs = batch.storedNs();
      open(batch);
    } else {
      runs.add(runs.removeLast().plus(batch));
      count(batch, 1);
    }
  }

  /** Forgets what lies below an offset. */
  void trim(long offset) {
    while (!runs.isEmpty() && runs.getFirst().firstOffset() < offset) {
      Run first = runs.getFirst();
      expiredEnd = Math.min(offset, first.end());
      if (first.end() > offset) {
        runs.set(0, first.from(offset));
      } else {
        count(runs.removeFirst(), -1);
      }
    }
  }

  /** Makes every run count as stored so much later, but not after a time. */
  void rejuvenate(long byNs, long latestNs) {
    runs.replaceAll(
        run -> run.storedAt(Math.max(run.storedNs(), Math.min(latestNs, run.storedNs() + byNs))));
  }

  List<Run> all() {
    return Collections.unmodifiableList(runs);
  }

  long verdicts() {
    return verdicts;
  }

  long bytes() {
    return bytes;
  }

  /** The offset after the last verdict that has been trimmed, or 0. */
  long expiredEnd() {
    return expiredEnd;
  }

  private void open(Run run) {
    runs.add(run);
    count(run, 1);
    if (runs.size() > MAX_RUNS) {
      joinSmallestOldPair();
    }
  }

  /** The newer half stay small, since those are the ones that are read back after a failover. */
  private void joinSmallestOldPair() {
    int best = 0;
    for (int i = 1; i < runs.size() / 2; i++) {
      best = pairBytes(i) < pairBytes(best) ? i : best;
    }
    runs.set(best, runs.get(best).plus(runs.remove(best + 1)));
  }

  private long pairBytes(int first) {
    return runs.get(first).bytes() + runs.get(first + 1).bytes();
  }

  private void count(Run run, int sign) {
    verdicts += sign * run.verdicts();
    bytes += sign * run.bytes();
  }
}
