package io.slicewatch.cluster.verdicts;

import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.map.Loss;
import io.slicewatch.cluster.verdicts.Bundle.Spared;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Reads batches by their cursors, whether they are still in their places or in a {@link Bundle}.
 */
final class StoredBatches {
  /** The batches that are kept from the offset that was asked for, up to {@code next}. */
  record Found(NavigableMap<Long, byte[]> batches, long next) {}

  private final Log log;
  private final VerdictRuns runs;

  StoredBatches(Log log, VerdictRuns runs) {
    this.log = log;
    this.runs = runs;
  }

  /** An offset itself if it can be {@linkplain #read read}, or else the end of the hole there. */
  long pastHole(long offset) {
    if (offset >= runs.wholeFrom()) {
      Loss loss = log.lossAt(offset);
      return loss == null ? offset : loss.endOffset();
    }
    return runs.bundles().from(offset) == null ? runs.wholeFrom() : offset;
  }

  /** Reads about {@code maxBytes}. Later it calls either {@code done} or {@code failed}. */
  void read(long offset, int maxBytes, Consumer<Found> done, Runnable failed) {
    if (offset < runs.wholeFrom()) {
      Bundles.Place place = Objects.requireNonNull(runs.bundles().from(offset));
      read(
          place, spared -> done.accept(page(spared, offset, maxBytes, place.span().end())), failed);
      return;
    }
    readEntries(offset, maxBytes, entries -> done.accept(batchesIn(entries, offset)), failed);
  }

  /** Reads the batches of a bundle that have not expired. */
  void read(Bundles.Place place, Consumer<List<Spared>> done, Runnable failed) {
    readEntries(
        place.entry(), 1, entries -> done.accept(keptOf(entries.getFirst(), place)), failed);
  }

  private void readEntries(
      long offset, int maxBytes, Consumer<List<byte[]>> done, Runnable failed) {
    log.read(
        offset,
        maxBytes,
        entries -> {
          if (entries.isEmpty()) {
            failed.run();
          } else {
            done.accept(entries);
          }
        });
  }

  private static Found batchesIn(List<byte[]> entries, long offset) {
    NavigableMap<Long, byte[]> batches = new TreeMap<>();
    for (int i = 0; i < entries.size(); i++) {
      if (VerdictBatch.isBatch(entries.get(i))) {
        batches.put(offset + i, entries.get(i));
      }
    }
    return new Found(batches, offset + entries.size());
  }

  private List<Spared> keptOf(byte[] entry, Bundles.Place place) {
    List<Spared> all = Bundle.of(entry).batches();
    long downtimeNs = place.span().storedNs() - all.getLast().storedNs();
    return all.stream()
        .filter(each -> each.offset() >= runs.expiredEndOf(VerdictBatch.ruleOf(each.batch())))
        .map(each -> new Spared(each.offset(), each.storedNs() + downtimeNs, each.batch()))
        .toList();
  }

  private static Found page(List<Spared> spared, long offset, int maxBytes, long end) {
    NavigableMap<Long, byte[]> batches = new TreeMap<>();
    long bytes = 0;
    for (Spared each : spared.stream().filter(one -> one.offset() >= offset).toList()) {
      bytes += each.batch().length;
      if (bytes > maxBytes && !batches.isEmpty()) {
        return new Found(batches, each.offset());
      }
      batches.put(each.offset(), each.batch());
    }
    return new Found(batches, end);
  }
}
