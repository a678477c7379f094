package io.slicewatch.engine.memory;

import static io.slicewatch.engine.memory.PackedHashes.ABSENT;
import static io.slicewatch.engine.memory.PackedHashes.MAX_LABEL;
import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * The entries of a {@link HashIndex} that are not expected to be used, at about 2.5 bytes of memory
 * each. No two have the same hash.
 *
 * <p>Values are on disk, in up to 15 {@linkplain FrozenRun runs}. Memory has only the {@linkplain
 * PackedHashes hashes}, each labelled with its run. So a hash that is absent costs no read, nor
 * does removing one, and a value costs exactly one.
 *
 * <p>Entries come in batches. Each makes a new run and packs all the hashes again, at a few
 * nanoseconds each. The textbook tree of runs would merge them on disk, to keep their filters few.
 * Here one set serves all runs, and a batch takes in the smallest only when the labels are used up.
 */
final class FrozenIndex {
  private final Slabs slabs;
  private final Pages pages;
  private final @Nullable FrozenRun[] runs = new FrozenRun[MAX_LABEL + 1];
  private PackedHashes hashes;
  private int size;

  FrozenIndex(Slabs slabs, Pages pages) {
    this.slabs = slabs;
    this.pages = pages;
    this.hashes = new PackedHashes(slabs, 0);
    hashes.seal();
  }

  int size() {
    return size;
  }

  boolean contains(int hash) {
    return hashes.label(key(hash)) != ABSENT;
  }

  /** See {@link PackedHashes#touch}. */
  long touch(int hash, boolean both) {
    return hashes.touch(key(hash), both);
  }

  /** Removes a hash and returns its value, or returns 0. */
  int take(int hash) {
    int label = hashes.remove(key(hash));
    if (label == ABSENT) {
      return 0;
    }
    int value = run(label).value(key(hash));
    countRemoval(label);
    return value;
  }

  /** Removes a hash, and tells whether it was there. */
  boolean remove(int hash) {
    int label = hashes.remove(key(hash));
    if (label != ABSENT) {
      countRemoval(label);
    }
    return label != ABSENT;
  }

  /**
   * Adds {@linkplain Buckets#pair pairs}, which are in unsigned order. One whose hash is taken is
   * not added, and becomes {@link Buckets#NOTHING}.
   */
  void addAll(long[] pairs, int count) {
    int label = 1;
    for (int other = 2; other <= MAX_LABEL; other++) {
      label = live(other) < live(label) ? other : label;
    }
    Merge merge = new Merge(pairs, count, label);
    hashes.drain(merge);
    merge.finish();
  }

  /** Does a little of what returns memory. */
  void tidy() {
    if (size < hashes.length() / 2) {
      PackedHashes packed = new PackedHashes(slabs, size);
      hashes.drain(packed::append);
      packed.seal();
      hashes = packed;
    }
    hashes.settleSome();
  }

  void free() {
    hashes.free();
    for (FrozenRun run : runs) {
      if (run != null) {
        run.free();
      }
    }
  }

  private void countRemoval(int label) {
    size--;
    if (--run(label).live == 0) {
      run(label).free();
      runs[label] = null;
    }
  }

  private int live(int label) {
    return runs[label] == null ? 0 : run(label).live;
  }

  private FrozenRun run(int label) {
    return requireNonNull(runs[label]);
  }

  private static long key(int hash) {
    return Integer.toUnsignedLong(Buckets.asStored(hash));
  }

  /** Puts a batch among the old hashes, and in one run with those that had its label. */
  private final class Merge implements PackedHashes.Visitor {
    private final long[] pairs;
    private final int count;
    private final int newLabel;
    private final PackedHashes merged;
    private final FrozenRun newRun = new FrozenRun(pages);
    private int next;
    private long nextHash;

    Merge(long[] pairs, int count, int newLabel) {
      this.pairs = pairs;
      this.count = count;
      this.newLabel = newLabel;
      this.merged = new PackedHashes(slabs, size + count);
      this.nextHash = hashAt(0);
    }

    @Override
    public void visit(long hash, int label) {
      if (nextHash <= hash) {
        addBefore(hash);
        refuse(hash);
      }
      merged.append(hash, label);
      if (label == newLabel) {
        newRun.append(hash, run(label).nextValue(hash));
      }
    }

    void finish() {
      addBefore(Long.MAX_VALUE);
      merged.seal();
      newRun.seal();
      if (runs[newLabel] != null) {
        run(newLabel).free();
      }
      runs[newLabel] = newRun.live == 0 ? null : newRun;
      hashes = merged;
      size = merged.length();
    }

    private void addBefore(long end) {
      while (nextHash < end) {
        long hash = nextHash;
        merged.append(hash, newLabel);
        newRun.append(hash, (int) pairs[next]);
        nextHash = hashAt(++next);
        refuse(hash);
      }
    }

    private void refuse(long takenHash) {
      while (nextHash == takenHash) {
        pairs[next] = Buckets.NOTHING;
        nextHash = hashAt(++next);
      }
    }

    private long hashAt(int index) {
      return index < count ? pairs[index] >>> Integer.SIZE : Long.MAX_VALUE;
    }
  }
}
