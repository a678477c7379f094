package io.slicewatch.engine.sieve;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.order.BatchMatches;
import io.slicewatch.engine.order.TimeSort;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.rings.RingStore;
import io.slicewatch.engine.rings.RowRun;
import io.slicewatch.engine.rings.WideKeys;
import java.util.Arrays;

/**
 * The matches of one pass, batch after batch, linked by key. A match is named by its position here,
 * and a key by its <em>head</em>, which is the last of its positions.
 */
final class MatchWindow {
  static final int NONE = -1;

  /** In a summary: some event is odd, or is of a type that the engine wants to see. */
  static final int UNUSUAL = 1 << RuleFamily.MOST_SLOTS;

  /** What the arrays take for each match, with those of the sort and the table. */
  private static final int BYTES_PER_MATCH = 76;

  private static final int LINKED_TOGETHER = RowRun.MOST;
  private static final int USUAL_EVENT_BYTES = 40;

  long[] hashes = {};
  long[] timesNs = {};
  int[] entrances = {};

  /** Whether a match is lost, late or otherwise not to be taken here, for any rule. */
  boolean[] isOdd = {};

  /** By head, a bit for each slot that its key's events have, and {@link #UNUSUAL}. */
  int[] summaries = {};

  /** The heads: first those of the keys that have one event, and each kind in rising order. */
  int[] heads = {};

  int aloneCount;
  int headCount;

  /** Keeps the compiler from dropping loads whose only purpose is to fill the cache. */
  int touched;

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

  /** By batch, its first position. */
  private int[] starts = new int[16];

  private int batchCount;
  private int[] batchByMatch = {};

  /** The position before each with the same key. */
  int[] previous = {};

  /** From {@link #size} on, positions are copies, which have no hash or link, and this index. */
  private int[] matchOfCopy = {};

  final KeyGroups groups = new KeyGroups(this);

  /** From index 1, as the table has positions. */
  private boolean[] isHead = {};

  private int[] table = {};
  private final int[] slots = new int[LINKED_TOGETHER];
  private final int[] entries = new int[LINKED_TOGETHER];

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
      starts = Arrays.copyOf(starts, 2 * batchCount);
    }
    System.arraycopy(matches.hashes, from, hashes, size, to - from);
    System.arraycopy(matches.timesNs, from, timesNs, size, to - from);
    System.arraycopy(matches.entrances, from, entrances, size, to - from);
    Arrays.fill(batchByMatch, size, size + to - from, batchCount);
    Arrays.fill(isOdd, size, size + to - from, false);
    for (int match = matches.areAllPlain() ? to : from; match < to; match++) {
      isOdd[size + match - from] = matches.flags(match) != 0;
    }
    batches[batchCount] = matches;
    starts[batchCount] = size;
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
    heads = new int[capacity + 1];
    summaries = new int[capacity];
    order = sort.start(capacity);
  }

  /**
   * Links the matches of whole bindings by key, and lists the heads.
   *
   * @param summaryByEntrance what an event adds to its key's summary, or 0 to pass it over
   * @param parents is given the matches that lack a key
   */
  void link(int[] summaryByEntrance, boolean[] isParent, IntList parents) {
    // An entry is a position plus one, below some more bits of its hash.
    int shift = Long.numberOfLeadingZeros(size + size / 2 + 1);
    int mask = (int) (-1L >>> shift);
    table = table.length > mask ? table : new int[mask + 1];
    Arrays.fill(table, 0, mask + 1, 0);
    for (int from = 0; from < size; from += LINKED_TOGETHER) {
      int to = Math.min(size, from + LINKED_TOGETHER);
      touchTable(from, to, shift, mask);
      for (int position = from; position < to; position++) {
        int summary = summaryByEntrance[entrances[position]];
        if (summary != 0) {
          link(position, summary | (isOdd[position] ? UNUSUAL : 0), slots[position - from], mask);
          continue;
        }
        previous[position] = NONE;
        isHead[position + 1] = false;
        if (isParent[entrances[position]]) {
          parents.add(position);
        }
      }
    }
    listHeads();
  }

  /** Works out some matches' slots in the table, and overlaps the cache misses that those have. */
  private void touchTable(int from, int to, int shift, int mask) {
    for (int i = 0; i < to - from; i++) {
      slots[i] = (int) ((hashes[from + i] * 0x9E37_79B9_7F4A_7C15L) >>> shift);
    }
    for (int i = 0; i < to - from; i++) {
      entries[i] = table[slots[i]];
    }
    int sum = 0;
    for (int i = 0; i < to - from; i++) {
      int isSame = (((entries[i] ^ (int) hashes[from + i]) & ~mask) == 0) ? mask : 0;
      int last = Math.max(1, entries[i] & isSame) - 1;
      sum += (int) hashes[last] + summaries[last];
    }
    touched += sum;
  }

  private void link(int position, int summary, int firstSlot, int mask) {
    long hash = hashes[position];
    int tag = (int) hash & ~mask;
    int slot = firstSlot;
    int entry = table[slot];
    while (entry != 0 && ((entry & ~mask) != tag || hashes[(entry & mask) - 1] != hash)) {
      slot = (slot + 1) & mask;
      entry = table[slot];
    }
    int last = entry & mask;
    table[slot] = tag | (position + 1);
    previous[position] = last - 1;
    summaries[position] = summary | (summaries[Math.max(1, last) - 1] & (-last >> 31));
    isHead[last] = false;
    isHead[position + 1] = true;
  }

  /** Brings into the cache the details of the matches from one position to another. */
  void touchDetails(int from, int to) {
    for (int i = batchByMatch[from]; i <= batchByMatch[to]; i++) {
      int end = i + 1 < batchCount ? starts[i + 1] : size;
      touched +=
          batches[i].touch(Math.max(from, starts[i]) - bases[i], Math.min(to + 1, end) - bases[i]);
    }
  }

  private void listHeads() {
    int alone = 0;
    int several = 0;
    for (int position = 0; position < size; position++) {
      int isListed = isHead[position + 1] ? 1 : 0;
      int isFirst = previous[position] >>> 31;
      heads[alone] = position;
      order[several] = position;
      alone += isListed & isFirst;
      several += isListed & ~isFirst;
    }
    System.arraycopy(order, 0, heads, alone, several);
    aloneCount = alone;
    headCount = alone + several;
  }

  /** Makes room for some {@linkplain #copy copies} after the last position. */
  void reserveCopies(int count) {
    if (size + count > timesNs.length) {
      int capacity = size + count + count / 2;
      timesNs = Arrays.copyOf(timesNs, capacity);
      entrances = Arrays.copyOf(entrances, capacity);
      batchByMatch = Arrays.copyOf(batchByMatch, capacity);
    }
    matchOfCopy = matchOfCopy.length >= count ? matchOfCopy : new int[count + count / 2];
  }

  /** Makes a position after the last stand for a match too, but for its hash and oddness. */
  void copy(int position, int copy) {
    int batch = batchByMatch[position];
    timesNs[copy] = timesNs[position];
    entrances[copy] = entrances[position];
    batchByMatch[copy] = batch;
    matchOfCopy[copy - size] = position - bases[batch];
  }

  /** Brings the details and the events of some matches into the cache. */
  void touchEvents(int[] positions, int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += batch(positions[i]).fieldsAt(match(positions[i]));
    }
    for (int i = from; i < to; i++) {
      byte[] bytes = batch(positions[i]).bytes();
      int at = batch(positions[i]).fieldsAt(match(positions[i]));
      sum += bytes[at] + bytes[Math.min(at + USUAL_EVENT_BYTES, bytes.length - 1)];
    }
    touched += sum;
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

  /** Orders two matches as the trace does. */
  int compare(int position, int other) {
    long timeNs = timesNs[position];
    return timeNs == timesNs[other]
        ? compareTie(position, other)
        : timeNs < timesNs[other] ? -1 : 1;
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
    int length = first.keyLength(match(order[0]));
    boolean isSame = true;
    for (int i = 1; i < count; i++) {
      isSame &= batch(order[i]).hasKey(match(order[i]), key, at, length);
    }
    return isSame;
  }

  /** Returns the engine's hashes of some matches' keys, good until the next such call. */
  int[] keyHashes(int[] positions, int count, boolean areWide) {
    for (int i = 0; i < count; i++) {
      int position = positions[i];
      entries[i] = areWide ? batch(position).wideHash(match(position)) : (int) hashes[position];
    }
    return entries;
  }

  /** Does the same for one of their parents. */
  int[] parentHashes(int[] positions, int count, int parent) {
    for (int i = 0; i < count; i++) {
      entries[i] = batch(positions[i]).parentHash(match(positions[i]), parent);
    }
    return entries;
  }

  /** Returns one of a key's positions whose event has wide keys, or else its head. */
  int widest(int head, PassTerms pass) {
    int position = pass.families[entrances[head]].family.wide == 0 ? NONE : head;
    while (position != NONE && !pass.entrances[entrances[position]].isWide()) {
      position = previous[position];
    }
    return position == NONE ? head : position;
  }

  /** Stores the row of a match's key. */
  void put(RingStore rings, int position, long place, RowImage row, WideKeys scratch) {
    BatchMatches batch = batch(position);
    int match = match(position);
    byte[] key = batch.keyBytes(match);
    WideKeys wide =
        row.shape.isWide && batch.hasWideKeys(match) ? wideKeys(position, scratch) : null;
    rings.put(hashes[position], place, key, batch.keyAt(match), batch.keyLength(match), row, wide);
  }

  /** Points at a match's wide keys. */
  WideKeys wideKeys(int position, WideKeys into) {
    BatchMatches batch = batch(position);
    int match = match(position);
    into.set(
        batch.keyBytes(match),
        batch.wideKeyAt(match),
        batch.wideKeyLength(match),
        batch.wideHash(match));
    return into;
  }

  /** Whether those of the first so many of {@link #order} that have wide keys have these. */
  boolean haveWideKeys(int count, WideKeys keys, PassTerms pass) {
    boolean areSame = true;
    for (int i = 0; i < count; i++) {
      BatchMatches batch = batch(order[i]);
      int at = batch.wideKeyAt(match(order[i]));
      int end = at + batch.wideKeyLength(match(order[i]));
      areSame &=
          !pass.entrances[entrances[order[i]]].isWide()
              || Arrays.equals(
                  keys.bytes,
                  keys.at,
                  keys.at + keys.length,
                  batch.keyBytes(match(order[i])),
                  at,
                  end);
    }
    return areSame;
  }

  BatchMatches batch(int position) {
    return batches[batchByMatch[position]];
  }

  /** A match's index in its {@link #batch}. */
  int match(int position) {
    return position < size
        ? position - bases[batchByMatch[position]]
        : matchOfCopy[position - size];
  }

  long earliestNs(int position) {
    return timesNs[position] - batch(position).earlyNs(match(position));
  }

  long latestNs(int position) {
    return timesNs[position] + batch(position).lateNs(match(position));
  }

  /** Counts by entrance the matches that are due, as the engine would. */
  int[] countDue(PassTimes times, int entranceCount) {
    int[] counts = new int[entranceCount];
    for (int i = 0; i < batchCount; i++) {
      BatchMatches batch = batches[i];
      int to = batch.firstAfter(times.untilNs());
      for (int match = batch.firstAfter(times.cutNs()); match < to; match++) {
        counts[entrances[bases[i] + match]] += batch.areAllPlain() || batch.counts(match) ? 1 : 0;
      }
    }
    return counts;
  }

  void addTo(EventBlock block, int position) {
    batch(position).addTo(block, match(position));
  }

  long bytes() {
    return (long) BYTES_PER_MATCH * timesNs.length + groups.bytes();
  }

  void clear() {
    Arrays.fill(batches, 0, batchCount, null);
    batchCount = 0;
    size = 0;
    aloneCount = 0;
    headCount = 0;
    mostEarlyNs = 0;
    mostLateNs = 0;
  }
}
