package io.slicewatch.cluster.verdicts;

import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.verdicts.Bundle.Spared;
import io.slicewatch.cluster.verdicts.Bundles.Place;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Takes the room that the log needs from the rules that have the most of it.
 *
 * <p>A log can lose only its start. So before that is trimmed, the other rules' batches in it are
 * appended again in a {@link Bundle}, and so is a bundle that comes to the start itself. They keep
 * their cursors, so no reader gets one twice. At most half of the room is spared in this way, which
 * keeps what is copied below what is freed.
 */
final class VerdictCompactor {
  private static final int BUNDLE_BYTES = 1 << 20;

  /** A bundle of less than this joins the next that is written, so that they stay few. */
  private static final int SMALL_BYTES = BUNDLE_BYTES / 4;

  /** Bounds the list of bundles, which is in the log's head. */
  private static final long MOST_SPARED_BYTES = 1L << 30;

  /** With less than this free a copy might never be committed, so nothing is spared. */
  private static final long LEAST_FREE_BYTES = 128L << 20;

  private final Log log;
  private final VerdictRuns runs;
  private final StoredBatches stored;
  private Set<String> givingWay = Set.of();
  private long target;
  private long oldestStoredNs;
  private boolean isBusy;

  VerdictCompactor(Log log, VerdictRuns runs) {
    this.log = log;
    this.runs = runs;
    this.stored = new StoredBatches(log, runs);
  }

  /** Works towards a cut, and returns the offset below which the log may be trimmed now. */
  long aimAt(Trimming.Cut cut) {
    Set<String> largest =
        cut.forRoom() > Math.max(cut.forAge(), runs.wholeFrom())
            ? largestRules(Math.min(cut.limitBytes() / 2, MOST_SPARED_BYTES))
            : Set.of();
    if (largest == null || log.freeBytes() < LEAST_FREE_BYTES) {
      target = 0;
      return Math.max(cut.forRoom(), runs.wholeFrom());
    }
    givingWay = largest;
    target = largest.isEmpty() ? runs.wholeFrom() : cut.forRoom();
    oldestStoredNs = cut.oldestStoredNs();
    startBundle();
    return Math.max(cut.forAge(), siftedEnd());
  }

  /** Call it once a bundle has been committed, and is among the runs. */
  void committed() {
    isBusy = false;
    startBundle();
  }

  private long siftedEnd() {
    return Math.min(runs.wholeFrom(), runs.bundles().firstEntry());
  }

  /**
   * The fewest rules without which the rest fit in some room, or null if too much is from a release
   * that did not count every rule.
   */
  private @Nullable Set<String> largestRules(long roomBytes) {
    Map<String, Long> bytesByRule = runs.sizes().bytesByRule();
    List<Map.Entry<String, Long>> ranking = new ArrayList<>(bytesByRule.entrySet());
    ranking.sort(Collections.reverseOrder(Map.Entry.comparingByValue()));
    Set<String> largest = new HashSet<>();
    long restBytes = Math.max(runs.bytes(), ranking.stream().mapToLong(Map.Entry::getValue).sum());
    for (Map.Entry<String, Long> rule : ranking) {
      largest.add(rule.getKey());
      restBytes -= rule.getValue();
      if (restBytes <= roomBytes) {
        return largest;
      }
    }
    return null;
  }

  /** Starts on whichever comes first in the log: the whole runs, or a bundle. */
  private void startBundle() {
    long entry = siftedEnd();
    if (isBusy || entry >= target) {
      return;
    }
    List<Place> places = runs.bundles().places();
    int first = 0;
    while (first < places.size()
        && (entry == runs.wholeFrom() || places.get(first).entry() != entry)) {
      first++;
    }
    long from = first == places.size() ? runs.wholeFrom() : places.get(first).span().firstOffset();
    long end = target;
    for (int i = first; i < places.size() && places.get(i).entry() < target; i++) {
      end = places.get(i).span().end();
    }
    if (first > 0 && places.get(first - 1).span().bytes() < SMALL_BYTES) {
      from = places.get(first - 1).span().firstOffset();
    }
    isBusy = true;
    new Gathering(from, end).goOn();
  }

  /** The reading for one bundle. If a read fails, the next tick starts again. */
  private final class Gathering {
    private final long from;
    private final long end;
    private final long wholeFrom = runs.wholeFrom();
    private final Set<String> losing = givingWay;
    private final List<Spared> spared = new ArrayList<>();
    private final Map<String, Long> expiredEnds = new TreeMap<>();
    private long cursor;
    private long bytes;

    Gathering(long from, long end) {
      this.from = from;
      this.end = end;
      this.cursor = from;
    }

    void goOn() {
      while (cursor < end && bytes < BUNDLE_BYTES) {
        Place place = runs.bundles().from(cursor);
        if (place != null) {
          stored.read(place, batches -> take(batches, place.span().end()), this::giveUp);
          return;
        }
        VerdictRun run =
            runs.whole().stream().filter(each -> each.end() > cursor).findFirst().orElse(null);
        long readable = run == null ? end : stored.pastHole(Math.max(cursor, run.firstOffset()));
        if (run == null || readable > cursor) {
          cursor = Math.min(readable, end);
        } else if (isAllLost(run)) {
          cursor = Math.min(run.end(), end);
          run.bytesByRule().keySet().forEach(rule -> expiredEnds.put(rule, cursor));
        } else {
          stored.read(cursor, BUNDLE_BYTES, found -> take(found, run), this::giveUp);
          return;
        }
      }
      log.append(new Bundle(from, cursor, wholeFrom, spared, expiredEnds).toEntry());
    }

    private boolean isAllLost(VerdictRun run) {
      return losing.containsAll(run.bytesByRule().keySet())
          && run.bytesByRule().values().stream().mapToLong(Long::longValue).sum() == run.bytes();
    }

    private void take(StoredBatches.Found found, VerdictRun run) {
      long next = Math.min(found.next(), Math.min(run.end(), end));
      List<Spared> batches = new ArrayList<>();
      found
          .batches()
          .headMap(next)
          .forEach((offset, batch) -> batches.add(new Spared(offset, run.storedNs(), batch)));
      take(batches, next);
    }

    private void take(List<Spared> batches, long next) {
      for (Spared each : batches) {
        String rule = VerdictBatch.ruleOf(each.batch());
        if (losing.contains(rule) || each.storedNs() < oldestStoredNs) {
          expiredEnds.put(rule, each.offset() + 1);
        } else {
          spared.add(each);
          bytes += each.batch().length;
        }
      }
      cursor = next;
      goOn();
    }

    private void giveUp() {
      isBusy = false;
    }
  }
}
