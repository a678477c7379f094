package io.slicewatch.feeds.logs;

import com.dynatrace.hash4j.hashing.Hashing;

/** Some bytes at a place in a file, known by their hash. */
record HashedBytes(long from, int length, long hash) {
  static HashedBytes of(long from, byte[] bytes, int start, int length) {
    return new HashedBytes(
        from, length, Hashing.komihash5_0().hashBytesToLong(bytes, start, length));
  }
}
