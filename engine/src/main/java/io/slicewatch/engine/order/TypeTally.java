package io.slicewatch.engine.order;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * How many events of each type a batch has, and their widest bounds. It stays in memory for a page
 * on disk, so a batch of many types has one entry that stands for them all.
 */
final class TypeTally {
  private static final int MOST_TYPES = 16;
  private static final int ANY_TYPE = -1;

  /** An entry is a type, its events, and their early and late bounds. */
  private static final int WORDS = 4;

  private final int[] entries;

  TypeTally(Batch batch) {
    int[] found = new int[MOST_TYPES * WORDS];
    int end = 0;
    for (int event = 0; event < batch.count; event++) {
      int type = batch.type(event);
      int at = 0;
      while (at < end && found[at] != type) {
        at += WORDS;
      }
      if (at == found.length) {
        entries = new int[] {ANY_TYPE, batch.count, batch.mostEarlyNs, batch.mostLateNs};
        return;
      }
      end = Math.max(end, at + WORDS);
      found[at] = type;
      found[at + 1]++;
      found[at + 2] = Math.max(found[at + 2], batch.earlyNsAtMost(event));
      found[at + 3] = Math.max(found[at + 3], batch.lateNsAtMost(event));
    }
    entries = Arrays.copyOf(found, end);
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
