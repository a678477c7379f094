package io.slicewatch.rules.program;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Gives what {@link Program#keyHasher} does, which is komihash 5.0. An event's keys are hashed
 * about ten times in a cluster, and the library's call costs as much again as its arithmetic. So
 * the lengths of the usual keys, such as a UUID, are worked out here, where a loop can inline it.
 */
public final class KeyHash {
  private static final int LEAST_BYTES = 2 * Long.BYTES;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  final Hasher64 library;

  // Komihash's state after it has taken the seed.
  private final long seed1;
  private final long seed5;

  KeyHash(long seed) {
    long one = 0x243F_6A88_85A3_08D3L ^ (seed & 0x5555_5555_5555_5555L);
    long five = 0x4528_21E6_38D0_1377L ^ (seed & 0xAAAA_AAAA_AAAA_AAAAL);
    this.library = Hashing.komihash5_0(seed);
    this.seed5 = five + Math.unsignedMultiplyHigh(one, five);
    this.seed1 = (one * five) ^ seed5;
  }

  public long of(byte[] bytes, int at, int length) {
    int tailBytes = length - LEAST_BYTES;
    if ((tailBytes & -Long.BYTES) != 0) {
      return library.hashBytesToLong(bytes, at, length);
    }
    // The tail's bytes, with a bit set above them.
    long tail =
        (word(bytes, at + length - Long.BYTES) >>> 1 | Long.MIN_VALUE) >>> ~(tailBytes << 3);
    return mix(seed1 ^ word(bytes, at), seed5 ^ word(bytes, at + Long.BYTES), tail);
  }

  private long mix(long first, long second, long tail) {
    long five = seed5 + Math.unsignedMultiplyHigh(first, second);
    long one = (first * second) ^ five ^ tail;
    long nextFive = five + Math.unsignedMultiplyHigh(one, five);
    long nextOne = (one * five) ^ nextFive;
    return (nextOne * nextFive) ^ (nextFive + Math.unsignedMultiplyHigh(nextOne, nextFive));
  }

  private static long word(byte[] bytes, int at) {
    return (long) WORD.get(bytes, at);
  }
}
