package io.slicewatch.engine.memory;

/**
 * A sorted set of hashes, each with a label of four bits. It is filled in order, and after that
 * hashes can only be removed. Hashes are unsigned here, in longs.
 *
 * <p>A hash's high bits pick a bucket of about a dozen and are not stored, so with millions of
 * hashes each takes under 20 bits, label included. A Bloom filter would take 13 for as few false
 * hits, but could not forget a hash, grow without being told them all again, or hold the label.
 */
final class PackedHashes {
  /** The label of a hash that is absent. */
  static final int ABSENT = 0;

  static final int MAX_LABEL = 15;

  private static final int LABEL_BITS = 4;

  /** Takes hashes in order. */
  @FunctionalInterface
  interface Visitor {
    void visit(long hash, int label);
  }

  /** The index of each bucket's first entry, and then the number of entries. */
  private final PackedArray starts;

  /** The low bits of each hash, above its label. */
  private final PackedArray entries;

  private final int lowBits;
  private final long lowMask;
  private final int buckets;
  private int startedBuckets;
  private int length;

  /** Starts a set that will have at most this many hashes. */
  PackedHashes(Slabs slabs, int capacity) {
    int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(capacity);
    int bucketBits = Math.max(0, indexBits - 4);
    this.lowBits = Integer.SIZE - bucketBits;
    this.lowMask = (1L << lowBits) - 1;
    this.buckets = 1 << bucketBits;
    this.starts = new PackedArray(slabs, Math.max(1, indexBits));
    this.entries = new PackedArray(slabs, lowBits + LABEL_BITS);
  }

  /** Adds a hash that is greater than all before it. */
  void append(long hash, int label) {
    startBuckets(bucket(hash));
    entries.append((hash & lowMask) << LABEL_BITS | label);
    length++;
  }

  /** Ends the filling. */
  void seal() {
    startBuckets(buckets);
    starts.seal();
    entries.seal();
  }

  /** Returns how many hashes were appended, removed ones included. */
  int length() {
    return length;
  }

  int label(long hash) {
    int index = indexOf(hash);
    return index < 0 ? ABSENT : (int) entries.get(index) & MAX_LABEL;
  }

  /** Removes a hash if it is present, and returns the label that it had. */
  int remove(long hash) {
    int index = indexOf(hash);
    if (index < 0) {
      return ABSENT;
    }
    int label = (int) entries.get(index) & MAX_LABEL;
    entries.clear(index, MAX_LABEL);
    return label;
  }

  /** Reads the first of the two places that a look-up needs, or both. */
  long touch(long hash, boolean both) {
    int start = (int) starts.get(bucket(hash));
    return both ? entries.get(start) + entries.get(Math.min(start + 12, length)) : start;
  }

  /** Visits every hash, and frees the set as it goes. */
  void drain(Visitor visitor) {
    int index = (int) starts.takeNext();
    for (int bucket = 0; bucket < buckets; bucket++) {
      long high = (long) bucket << lowBits;
      for (int end = (int) starts.takeNext(); index < end; index++) {
        long entry = entries.takeNext();
        if ((entry & MAX_LABEL) != ABSENT) {
          visitor.visit(high | entry >>> LABEL_BITS, (int) entry & MAX_LABEL);
        }
      }
    }
    free();
  }

  void settleSome() {
    starts.settleSome();
    entries.settleSome();
  }

  void free() {
    starts.free();
    entries.free();
  }

  /** The search has no branch on what it reads, since none could be predicted. */
  private int indexOf(long hash) {
    int index = (int) starts.get(bucket(hash));
    int count = (int) starts.get(bucket(hash) + 1) - index;
    long low = hash & lowMask;
    while (count > 1) {
      int half = count >>> 1;
      index += half & ~(int) ((low - (entries.get(index + half) >>> LABEL_BITS)) >> 63);
      count -= half;
    }
    return count == 1 && entries.get(index) >>> LABEL_BITS == low ? index : -1;
  }

  private void startBuckets(int last) {
    for (; startedBuckets <= last; startedBuckets++) {
      starts.append(length);
    }
  }

  private int bucket(long hash) {
    return (int) (hash >>> lowBits);
  }
}
