package io.slicewatch.engine.order;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How many events of each type a batch has, and their widest bounds. It stays in memory for a page
 * on disk, so in a batch of many types only those with the widest bounds or the most events have
 * entries of their own, and one stands for all the others.
 */
final class TypeTally {
  private static final int MOST_TYPES = 16;
  private static final int ANY_TYPE = -1;

  /** An entry is a type, its events, and their early and late bounds. */
  private static final int WORDS = 4;

  private final int[] entries;

  TypeTally(Batch batch) {
    int[] all = new int[WORDS << batch.typeBits];
    for (int event = 0; event < batch.count; event++) {
      int type = batch.type(event);
      add(all, type * WORDS, type, 1, batch.earlyNsAtMost(event), batch.lateNsAtMost(event));
    }
    int[] widestFirst =
        IntStream.range(0, 1 << batch.typeBits)
            .map(type -> type * WORDS)
            .filter(at -> all[at + 1] > 0)
            .boxed()
            .sorted(Comparator.comparingLong(at -> -((long) all[at + 2] + all[at + 3])))
            .mapToInt(Integer::intValue)
            .toArray();
    int[] kept = new int[WORDS * (widestFirst.length + 1)];
    int end = WORDS;
    for (int rank = 0; rank < widestFirst.length; rank++) {
      int at = widestFirst[rank];
      if (rank < MOST_TYPES || all[at + 1] > batch.count / MOST_TYPES) {
        add(kept, end, all[at], all[at + 1], all[at + 2], all[at + 3]);
        end += WORDS;
      } else {
        add(kept, 0, ANY_TYPE, all[at + 1], all[at + 2], all[at + 3]);
      }
    }
    entries = Arrays.copyOfRange(kept, kept[1] == 0 ? WORDS : 0, end);
  }

  private static void add(int[] to, int at, int type, int events, int earlyNs, int lateNs) {
    to[at] = type;
    to[at + 1] += events;
    to[at + 2] = Math.max(to[at + 2], earlyNs);
    to[at + 3] = Math.max(to[at + 3], lateNs);
  }

  /** No fewer than the events of some types, where null stands for all. */
  int events(@Nullable BitSet types) {
    int events = 0;
    for (int at = 0; at < entries.length; at += WORDS) {
      events += isOf(at, types) ? entries[at + 1] : 0;
    }
    return events;
  }

  /** No less than what the steps of any so many of the events need. */
  long stepBytes(StepWeights weights, int events) {
    long allBytes = 0;
    long mostBytes = 0;
    for (int at = 0; at < entries.length; at += WORDS) {
      long bytes = entries[at] == ANY_TYPE ? weights.mostBytes() : weights.ofType(entries[at]);
      allBytes += bytes * entries[at + 1];
      mostBytes = Math.max(mostBytes, bytes);
    }
    return Math.min(allBytes, mostBytes * events);
  }

  Bounds bounds(@Nullable BitSet types) {
    Bounds bounds = Bounds.NONE;
    for (int at = 0; at < entries.length; at += WORDS) {
      if (isOf(at, types)) {
        bounds = bounds.union(new Bounds(entries[at + 2], entries[at + 3]));
      }
    }
    return bounds;
  }

  private boolean isOf(int at, @Nullable BitSet types) {
    return types == null || entries[at] == ANY_TYPE || types.get(entries[at]);
  }
}
