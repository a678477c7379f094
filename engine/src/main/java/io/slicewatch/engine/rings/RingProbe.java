package io.slicewatch.engine.rings;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.memory.Buckets;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.rules.program.RuleVersion;
import java.util.Arrays;
import java.util.BitSet;

/** Looks for the rows of many of one rule's whole bindings, by the hashes of their keys alone. */
public final class RingProbe {
  private final RingStore store;
  private final int rule;
  private final RuleFamily family;
  private final long[] rowHashes;

  /** The rule must belong to the family. */
  public RingProbe(
      RingStore store, RuleVersion rule, RuleFamily family, long[][] hashesByParameter, int count) {
    this.store = store;
    this.rule = rule.index();
    this.family = family;
    this.rowHashes = new long[count];
    int mask = rule.fullMask() == family.fullMask() ? rule.fullMask() : 1 << family.ownParameter();
    for (int i = 0; i < count; i++) {
      rowHashes[i] = Binding.combine(hashesByParameter, mask, i) ^ family.salt;
    }
  }

  /** Brings the rows into the cache, from tiles if need be. */
  public void fetch() {
    if (store.cold.setIfAny(family) != null) {
      store.recall(keys -> keys.add(family, rowHashes, 0, rowHashes.length));
    }
    store.fetch(rowHashes, 0, rowHashes.length);
  }

  /**
   * Sets the marks of those that may have a row in some states. All the rows of a page have the
   * same states, so none need be read.
   */
  public void mark(BitSet states, boolean[] marks) {
    RowRing[] wanted =
        store.partsOf(rule).stream()
            .filter(part -> part.ring.rows > 0 && states.get(part.part.state()))
            .map(part -> part.ring)
            .toArray(RowRing[]::new);
    if (store.cold.holdsAny(rule)) {
      Arrays.fill(marks, 0, rowHashes.length, true);
      return;
    }
    for (int from = 0; wanted.length > 0 && from < rowHashes.length; from += RingFetcher.MOST) {
      int to = Math.min(rowHashes.length, from + RingFetcher.MOST);
      store.fetcher.fetchBuckets(Arrays.copyOfRange(rowHashes, from, to), to - from);
      for (int i = from; i < to; i++) {
        marks[i] |= mayBeIn(RingStore.indexHash(rowHashes[i]), wanted);
      }
    }
  }

  private boolean mayBeIn(int hash, RowRing[] wanted) {
    for (long slot = store.index.find(hash); slot != 0; slot = store.index.findNext(hash, slot)) {
      RowRing ring = store.pages.of(Buckets.value(slot)).ring;
      for (RowRing each : wanted) {
        if (each.equals(ring)) {
          return true;
        }
      }
    }
    return false;
  }
}
