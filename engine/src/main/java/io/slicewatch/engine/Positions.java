package io.slicewatch.engine;

import com.dynatrace.hash4j.hashing.Hashing;

/**
 * What routers and engines must agree on beyond the program, whose routes and layouts turn key
 * hashes into positions.
 */
public final class Positions {
  private Positions() {}

  /** Returns the hash that picks a reader's position within the range of its keys. */
  public static long eventHash(long incarnation, long sequence) {
    return Hashing.komihash5_0().hashLongLongToLong(incarnation, sequence);
  }
}
