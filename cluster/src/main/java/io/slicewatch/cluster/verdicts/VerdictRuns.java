package io.slicewatch.cluster.verdicts;

import io.slicewatch.cluster.log.CommittedLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The table of contents of the verdict log, oldest first. Retention drops whole runs, and a new
 * primary reads back only those that could hold a repeat.
 *
 * <p>From some offset on the log is <em>whole</em>. Before that it has only what is in {@link
 * Bundles}, each of which counts as a run.
 */
final class VerdictRuns {
  private static final long RUN_BYTES = 2 << 20;

  /** Beyond this, neighbours are joined, so that neither the head nor a search grows. */
  private static final int MAX_RUNS = 2048;

  /** The first version of the head has no sizes. */
  private static final long ASSUMED_VERDICT_BYTES = 100;

  private final List<VerdictRun> runs = new ArrayList<>();
  private final Bundles bundles = new Bundles();
  private final RuleSizes sizes = new RuleSizes();
  private long wholeFrom;
  private long lastOpenedNs;
  private long verdicts;
  private long bytes;
  private long expiredEnd;

  void restore(List<VerdictRun> saved, long savedExpiredEnd, long savedWholeFrom) {
    wholeFrom = savedWholeFrom;
    saved.forEach(this::open);
    expiredEnd = savedExpiredEnd;
  }

  /** Takes runs that have no ends and no sizes, and may be empty. */
  void restoreFirstVersion(List<VerdictRun> saved, long logEnd) {
    for (int i = 0; i < saved.size(); i++) {
      VerdictRun run = saved.get(i);
      long end = i + 1 < saved.size() ? saved.get(i + 1).firstOffset() : logEnd;
      if (run.verdicts() > 0 && end > run.firstOffset()) {
        open(
            new VerdictRun(
                run.firstOffset(),
                end,
                run.verdicts(),
                run.verdicts() * ASSUMED_VERDICT_BYTES,
                run.minTimeNs(),
                run.maxTimeNs(),
                run.storedNs(),
                Map.of()));
      }
    }
  }

  /** Call it once the runs and bundles are restored. Without tallies, it goes by what they name. */
  void restoreSizes(@Nullable List<RuleSizes.Tally> saved) {
    if (saved == null) {
      all().forEach(run -> sizes.open(run.end(), run.bytesByRule()));
    } else {
      saved.forEach(tally -> sizes.open(tally.end(), tally.bytesByRule()));
    }
  }

  /** Adds a batch to the last run, unless that is full or was opened over {@code longestNs} ago. */
  void add(VerdictRun batch, long longestNs) {
    if (runs.isEmpty()
        || runs.getLast().bytes() >= RUN_BYTES
        || batch.storedNs() - lastOpenedNs > longestNs) {
      lastOpenedNs = batch.storedNs();
      open(batch);
      sizes.open(batch.end(), batch.bytesByRule());
    } else {
      sizes.add(batch.end(), batch.bytesByRule());
      runs.add(runs.removeLast().plus(batch));
      count(batch, 1);
    }
  }

  /** Forgets what lies below an offset. */
  void trim(long offset) {
    expire(Math.max(removeBelow(offset), bundles.endOf(place -> place.entry() < offset)));
  }

  /** Forgets the bundles whose verdicts were all stored before a time. */
  void expireBundles(long storedNs) {
    expire(bundles.endOf(place -> place.span().storedNs() < storedNs));
  }

  /** Forgets the bundles whose entries were lost with their disks, and can never be read. */
  void forgetLostBundles(CommittedLog log) {
    bundles.removeIf(place -> log.lossAt(place.entry()) != null);
  }

  /** Takes in a bundle that has been committed at an offset. */
  void add(long entry, Bundle bundle) {
    // Trims are not in the log, so a new primary that replays it has yet to hear of the last.
    long trimmedEnd = removeBelow(bundle.wholeFrom());
    removeBelow(bundle.end());
    bundles.add(entry, bundle);
    expire(trimmedEnd);
  }

  /** Hides what lies below an offset from readers. Whole runs stay until they are trimmed. */
  void expire(long offset) {
    expiredEnd = Math.max(expiredEnd, offset);
    bundles.expire(expiredEnd);
  }

  /** Returns the end of the last run that it has removed or shortened, or 0. */
  private long removeBelow(long offset) {
    wholeFrom = Math.max(wholeFrom, offset);
    long end = 0;
    while (!runs.isEmpty() && runs.getFirst().firstOffset() < offset) {
      VerdictRun first = runs.getFirst();
      end = Math.min(offset, first.end());
      if (first.end() > offset) {
        runs.set(0, first.from(offset));
      } else {
        count(runs.removeFirst(), -1);
      }
    }
    return end;
  }

  /** Makes every run count as stored so much later, but not after a time. */
  void rejuvenate(long byNs, long latestNs) {
    UnaryOperator<VerdictRun> later =
        run -> run.storedAt(Math.max(run.storedNs(), Math.min(latestNs, run.storedNs() + byNs)));
    runs.replaceAll(later);
    bundles.replaceSpans(later);
  }

  List<VerdictRun> all() {
    return Stream.concat(bundled(), runs.stream()).toList();
  }

  /** The runs that have not expired. */
  Stream<VerdictRun> kept() {
    return all().stream().filter(run -> run.end() > expiredEnd);
  }

  /** Every run, with the offset of the entry in which it starts. */
  Stream<Bundles.Place> places() {
    return Stream.concat(
        bundles.places().stream(),
        runs.stream().map(run -> new Bundles.Place(run.firstOffset(), run)));
  }

  private Stream<VerdictRun> bundled() {
    return bundles.places().stream().map(Bundles.Place::span);
  }

  RuleSizes sizes() {
    sizes.expire(this::expiredEndOf);
    return sizes;
  }

  /** The offset below which a rule has lost all its verdicts. */
  long expiredEndOf(String rule) {
    return bundles.expiredEnds().getOrDefault(rule, expiredEnd);
  }

  Bundles bundles() {
    return bundles;
  }

  /** The offset from which every entry is still where it was appended. */
  long wholeFrom() {
    return wholeFrom;
  }

  /** No verdict is kept for readers from before this offset. */
  long firstKept() {
    return Math.max(firstStored(), expiredEnd);
  }

  /** Nor is any from before this one kept to recognise its repeats. */
  long firstStored() {
    return bundled().mapToLong(VerdictRun::firstOffset).findFirst().orElse(wholeFrom);
  }

  /** The runs from {@link #wholeFrom} on. */
  List<VerdictRun> whole() {
    return Collections.unmodifiableList(runs);
  }

  long verdicts() {
    return verdicts + bundled().mapToLong(VerdictRun::verdicts).sum();
  }

  long bytes() {
    return bytes + bundled().mapToLong(VerdictRun::bytes).sum();
  }

  /** See {@link VerdictMessage.Page#expiredEnd}. */
  long expiredEnd() {
    return expiredEnd;
  }

  private void open(VerdictRun run) {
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

  private void count(VerdictRun run, int sign) {
    verdicts += sign * run.verdicts();
    bytes += sign * run.bytes();
  }
}
