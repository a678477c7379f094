package io.slicewatch.engine.gaps;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.engine.Binding;
import io.slicewatch.wire.Keys;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The keys of some events, as hashes. It may seem to have a key that it lacks, but never the
 * reverse.
 */
public final class KeyHashes {
  /** Every shard keeps them for every rule, so each rule keeps no more than this in all. */
  public static final int MOST = 1 << 14;

  private final int[] sorted;

  public KeyHashes(IntStream hashes) {
    this.sorted = hashes.sorted().distinct().toArray();
  }

  /** Hashes a packed key. Logs hold the result, so it must never change. */
  public static int hash(byte[] bytes, int offset) {
    return Hashing.komihash5_0().hashBytesToInt(bytes, offset, Keys.length(bytes, offset));
  }

  /** Whether any of the events may be in a binding's slice. Such an event has one of its keys. */
  boolean mayConcern(Binding binding) {
    byte[] keys = binding.keys();
    for (int at = 0; at < keys.length; at += Keys.length(keys, at)) {
      if (Arrays.binarySearch(sorted, hash(keys, at)) >= 0) {
        return true;
      }
    }
    return keys.length == 0;
  }

  int size() {
    return sorted.length;
  }

  IntStream stream() {
    return Arrays.stream(sorted);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof KeyHashes same && Arrays.equals(sorted, same.sorted);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(sorted);
  }
}
