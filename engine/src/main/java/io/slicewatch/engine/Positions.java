package io.slicewatch.engine;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * Maps bindings to positions. Routers and engines must agree on this class and on its seed.
 *
 * <p>A position is 64 unsigned bits. The hash of a rule's first parameter gives the top 32. The
 * other parameters, and then the rule's readers if it has any, share the low 32 equally. So the
 * bindings that extend a partial binding form one contiguous range, and rules with the same first
 * parameter keep it in the same shard. Immutable, and safe to share between threads.
 */
public final class Positions {
  private final long seed;
  private final Hasher64 hasher;

  /** The seed belongs to the cluster, and keeps outsiders from choosing keys that collide. */
  public Positions(long seed) {
    this.seed = seed;
    this.hasher = Hashing.wyhashFinal4(seed);
  }

  public long seed() {
    return seed;
  }

  /** Hashes one packed key. The result depends on no rule, so one hash serves all of them. */
  public long hash(byte[] bytes, int offset, int length) {
    return hasher.hashBytesToLong(bytes, offset, length);
  }

  /** Where the events or instances that bind some of a rule's parameters belong. */
  public static final class Shape {
    private static final long TOP_HALF = 0xFFFF_FFFF_0000_0000L;

    /** How many parameters, from the first on, are all bound. Later ones cannot narrow a range. */
    private final int leading;

    private final int bitsEach;
    private final boolean reader;
    private final long openBits;

    /**
     * Describes one route, or one level, of a rule.
     *
     * @param parameters how many parameters the rule has
     * @param boundMask bit i is set if parameter i, in position order, is bound
     * @param ruleHasReaders whether any route of the rule is a reader
     * @param reader whether this route is one
     */
    public Shape(int parameters, int boundMask, boolean ruleHasReaders, boolean reader) {
      int sharers = parameters - 1 + (ruleHasReaders ? 1 : 0);
      this.leading = Integer.numberOfTrailingZeros(~boundMask);
      this.bitsEach = sharers == 0 ? 32 : 32 / sharers;
      this.reader = reader;
      if (leading == 0) {
        openBits = -1L;
      } else if (leading == parameters && !ruleHasReaders) {
        openBits = 0;
      } else {
        openBits = (1L << (32 - bitsEach * (leading - 1))) - 1;
      }
    }

    /**
     * Returns the first position that an event or instance belongs to.
     *
     * @param hashes key hashes, from {@link Positions#hash}
     * @param indexOfParameter for each bound parameter, where its hash is in {@code hashes}
     * @param sequence the event's sequence number in its source, which spreads readers
     */
    public long first(long[] hashes, int[] indexOfParameter, long sequence) {
      long position = leading == 0 ? 0 : hashes[indexOfParameter[0]] & TOP_HALF;
      for (int i = 1; i < leading; i++) {
        position |= (hashes[indexOfParameter[i]] >>> (64 - bitsEach)) << (32 - bitsEach * i);
      }
      return reader
          ? position | (((sequence * 0x9E37_79B9_7F4A_7C15L) >>> 32) & openBits)
          : position;
    }

    /** Returns the last position, given the first. They are equal for a point. */
    public long last(long first) {
      return reader ? first : first | openBits;
    }

    /** Tells whether the range is always one position. */
    public boolean isPoint() {
      return reader || openBits == 0;
    }

    /** Tells whether the range is always the whole space, so that no hash is needed. */
    public boolean isEverywhere() {
      return leading == 0;
    }
  }
}
