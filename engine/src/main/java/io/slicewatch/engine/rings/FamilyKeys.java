package io.slicewatch.engine.rings;

import io.slicewatch.engine.memory.HashBits;
import io.slicewatch.engine.paths.RuleFamily;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes a filter of the keys of a family that has few rows. */
public final class FamilyKeys {
  private FamilyKeys() {}

  /** Returns the engine's hashes of its keys, or null if it has over so many rows. */
  public static @Nullable HashBits of(RingStore store, RuleFamily family, int mostRows) {
    Set<RowRing> rings = new LinkedHashSet<>();
    for (int member = 0; member < family.size(); member++) {
      store.partsOf(family.rule(member).index()).forEach(part -> rings.add(part.ring));
    }
    long rows = rings.stream().mapToLong(ring -> ring.rows).sum();
    if (rows > mostRows) {
      return null;
    }
    HashBits keys = new HashBits((int) rows);
    RowKey key = new RowKey();
    for (RowRing ring : rings) {
      for (RingPage page = ring.first; page != null; page = page.next) {
        for (int number = 0; number < page.count; number++) {
          if (!RowRing.hasEnded(page.address(number))) {
            key.load(ring, page.address(number));
            keys.add((int) key.rowHash(ring, store.program));
          }
        }
      }
    }
    return keys;
  }
}
