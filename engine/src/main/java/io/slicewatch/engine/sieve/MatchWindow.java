package io.slicewatch.engine.sieve;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.order.BatchMatches;
import io.slicewatch.engine.order.TimeSort;
import io.slicewatch.engine.paths.RowImage;
import java.util.Arrays;

/**
 * The matches of one pass, batch after batch, linked by key. A match is named by its position here,
 * and a key by its <em>head</em>, which is the last of its positions.
 */
final class MatchWindow {
  static final int NONE = -1;

  /** What the arrays take for each match, with those of the sort and the table. */
  private static final int BYTES_PER_MATCH = 76;

  long[] hashes = {};
  long[] timesNs = {};
  int[] entrances = {};

  /** Whether a match is lost, late or otherwise not to be taken here, for any rule. */
  boolean[] isOdd = {};

  /** The heads, with those of one entrance together so that their branches can be predicted. */
  int[] heads = {};

  int headCount;

  /** The positions of the key that was last {@linkplain #collect collected}. */
  int[] order = {};

  int size;
  int mostEarlyNs;
  int mostLateNs;

  private final Sources sources;
  private final TimeSort sort = new TimeSort(this::compareTie);
  private BatchMatches[] batches = new BatchMatches[16];

  /** By batch, a match's position less its index in the batch. */
  private int[] bases = new int[16];

  private int batchCount;
  private int[] batchByMatch = {};
  private int[] previous = {};

  /** From index 1, as the table has positions. */
  private boolean[] isHead = {};

  private int[] table = {};
  private int[] starts = {};

  MatchWindow(Sources sources) {
    this.sources = sources;
  }

  void add(BatchMatches matches, int from, int to) {
    if (from >= to) {
      return;
    } else if (size + to - from > hashes.length) {
      grow(size + to - from + size / 2);
    }
    if (batchCount == batches.length) {
      batches = Arrays.copyOf(batches, 2 * batchCount);
      bases = Arrays.copyOf(bases, 2 * batchCount);
    }
    System.arraycopy(matches.hashes, from, hashes, size, to - from);
    System.arraycopy(matches.timesNs, from, timesNs, size, to - from);
    System.arraycopy(matches.entrances, from, entrances, size, to - from);
    Arrays.fill(batchByMatch, size, size + to - from, batchCount);
    for (int match = from; match < to; match++) {
      isOdd[size + match - from] = matches.flags(match) != 0;
    }
    batches[batchCount] = matches;
    bases[batchCount++] = size - from;
    size += to - from;
    mostEarlyNs = Math.max(mostEarlyNs, matches.mostEarlyNs());
    mostLateNs = Math.max(mostLateNs, matches.mostLateNs());
  }

  private void grow(int capacity) {
    hashes = Arrays.copyOf(hashes, capacity);
    timesNs = Arrays.copyOf(timesNs, capacity);
    entrances = Arrays.copyOf(entrances, capacity);
    isOdd = Arrays.copyOf(isOdd, capacity);
    batchByMatch = Arrays.copyOf(batchByMatch, capacity);
    previous = new int[capacity];
    isHead = new boolean[capacity + 1];
    heads = new int[capacity];
    order = sort.start(capacity);
  }

  /**
   * Links the matches of whole bindings by key, and lists the heads.
   *
   * @param applying by entrance, the members that take its events in this pass
   * @param parents is given the matches that lack a key
   */
  void link(long[] applying, boolean[] isWhole, IntList parents) {
    int shift = Long.numberOfLeadingZeros(2L * size + 1);
    int mask = (int) (-1L >>> shift);
    table = table.length > mask ? table : new int[mask + 1];
    Arrays.fill(table, 0, mask + 1, 0);
    for (int position = 0; position < size; position++) {
      int entrance = entrances[position];
      if (applying[entrance] == 0 || !isWhole[entrance]) {
        previous[position] = NONE;
        isHead[position + 1] = false;
        if (applying[entrance] != 0) {
          parents.add(position);
        }
        continue;
      }
      long hash = hashes[position];
      int slot = (int) ((hash * 0x9E37_79B9_7F4A_7C15L) >>> shift);
      int last = table[slot];
      while (last != 0 && hashes[last - 1] != hash) {
        slot = (slot + 1) & mask;
        last = table[slot];
      }
      table[slot] = position + 1;
      previous[position] = last - 1;
      isHead[last] = false;
      isHead[position + 1] = true;
    }
    listHeads(2 * applying.length);
  }

  private void listHeads(int kinds) {
    starts = starts.length > kinds ? starts : new int[kinds + 1];
    Arrays.fill(starts, 0, kinds + 1, 0);
    int count = 0;
    for (int position = 0; position < size; position++) {
      order[count] = position;
      count += isHead[position + 1] ? 1 : 0;
    }
    for (int i = 0; i < count; i++) {
      starts[kind(order[i]) + 1]++;
    }
    for (int kind = 1; kind < kinds; kind++) {
      starts[kind] += starts[kind - 1];
    }
    for (int i = 0; i < count; i++) {
      heads[starts[kind(order[i])]++] = order[i];
    }
    headCount = count;
  }

  private int kind(int head) {
    return 2 * entrances[head] + (previous[head] >>> 31);
  }

  boolean isAlone(int head) {
    return previous[head] == NONE;
  }

  /** Puts a key's positions in {@link #order} from an index on, and returns the index after. */
  int collect(int head, int from) {
    int end = from;
    for (int position = head; position != NONE; position = previous[position]) {
      order[end++] = position;
    }
    return end;
  }

  /** Puts the first so many of {@link #order} in the trace's order. */
  void sort(int count) {
    // A batch's matches are in order already, and were collected backwards.
    for (int low = 0, high = count - 1; low < high; low++, high--) {
      int swapped = order[low];
      order[low] = order[high];
      order[high] = swapped;
    }
    sort.sort(timesNs, count);
  }

  private int compareTie(int position, int other) {
    int bySource = sources.compare(source(position), source(other));
    return bySource != 0 ? bySource : Long.compare(sequence(position), sequence(other));
  }

  private int source(int position) {
    return RowImage.source(batch(position).origin(match(position)));
  }

  private long sequence(int position) {
    return batch(position).sequence(match(position));
  }

  /** Whether the first so many of {@link #order}, which have one hash, also have one key. */
  boolean haveOneKey(int count) {
    BatchMatches first = batch(order[0]);
    byte[] key = first.keyBytes(match(order[0]));
    int at = first.keyAt(match(order[0]));
    int end = at + first.keyLength(match(order[0]));
    boolean isSame = true;
    for (int i = 1; i < count; i++) {
      BatchMatches batch = batch(order[i]);
      int match = match(order[i]);
      int from = batch.keyAt(match);
      isSame &=
          Arrays.equals(key, at, end, batch.keyBytes(match), from, from + batch.keyLength(match));
    }
    return isSame;
  }

  BatchMatches batch(int position) {
    return batches[batchByMatch[position]];
  }

  /** A match's index in its {@link #batch}. */
  int match(int position) {
    return position - bases[batchByMatch[position]];
  }

  long earliestNs(int position) {
    return timesNs[position] - batch(position).earlyNs(match(position));
  }

  long latestNs(int position) {
    return timesNs[position] + batch(position).lateNs(match(position));
  }

  void addTo(EventBlock block, int position) {
    batch(position).addTo(block, match(position));
  }

  long bytes() {
    return (long) BYTES_PER_MATCH * hashes.length;
  }

  void clear() {
    Arrays.fill(batches, 0, batchCount, null);
    batchCount = 0;
    size = 0;
    headCount = 0;
    mostEarlyNs = 0;
    mostLateNs = 0;
  }
}
