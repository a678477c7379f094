package io.slicewatch.cluster.lane;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The first source of each of the latest idempotency keys that were {@linkplain KeyClaims claimed}
 * in a lane, both as hashes. They take 1.5 MiB at most.
 */
final class KeyOwners {
  /** More than the {@link Receipts} that can tell one body from another. */
  static final int KEPT = 1 << 17;

  /**
   * The stored form.
   *
   * @param claims how many there have ever been
   */
  record Stored(long[] keys, int[] sources, long claims) {}

  private long[] keys;
  private int[] sources;
  private long claims;

  KeyOwners() {
    this(new Stored(new long[0], new int[0], 0));
  }

  KeyOwners(Stored stored) {
    keys = stored.keys();
    sources = stored.sources();
    claims = stored.claims();
  }

  Stored stored() {
    return new Stored(Arrays.copyOf(keys, size()), Arrays.copyOf(sources, size()), claims);
  }

  void add(Note.Claimed claimed) {
    int at = (int) (claims++ % KEPT);
    if (at == keys.length) {
      keys = Arrays.copyOf(keys, Math.min(KEPT, 2 * at + 1));
      sources = Arrays.copyOf(sources, keys.length);
    }
    keys[at] = claimed.key();
    sources[at] = claimed.source();
  }

  Note.@Nullable Claimed find(long key) {
    for (int at = size() - 1; at >= 0; at--) {
      if (keys[at] == key) {
        return new Note.Claimed(key, sources[at]);
      }
    }
    return null;
  }

  private int size() {
    return (int) Math.min(claims, KEPT);
  }
}
