package io.slicewatch.engine.rows;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import java.util.Arrays;

/**
 * A reusable binding: a view of packed keys in an event, or a copy of those in a row, with their
 * hashes. Arrays are indexed by parameter, and each method takes the mask of those to use.
 */
final class BoundKeys {
  private static final long MIX = 0x9E37_79B9_7F4A_7C15L;

  private final int[] offsets = new int[Rule.MAX_PARAMETERS];
  private final int[] lengths = new int[Rule.MAX_PARAMETERS];
  final long[] hashes = new long[Rule.MAX_PARAMETERS];
  private byte[] own = {};
  private byte[] bytes = own;

  /** Looks at an array, in which the caller then places the keys. */
  void view(byte[] array) {
    bytes = array;
  }

  void set(int parameter, int offset, int length, long hash) {
    offsets[parameter] = offset;
    lengths[parameter] = length;
    hashes[parameter] = hash;
  }

  /** Looks at keys that follow one another in an array, and returns the offset after them. */
  int view(byte[] array, int start, int mask, Program program) {
    view(array);
    int offset = start;
    for (int rest = mask; rest != 0; rest &= rest - 1) {
      int parameter = Integer.numberOfTrailingZeros(rest);
      int length = Keys.length(array, offset);
      set(parameter, offset, length, program.hashKey(array, offset, length));
      offset += length;
    }
    return offset;
  }

  /** Copies the keys that a row stores. */
  void load(long address, int mask, Program program) {
    int length = storedLength(address, mask);
    if (own.length < length) {
      own = new byte[2 * length];
    }
    Memory.read(address, own, 0, length);
    view(own, 0, mask, program);
  }

  /** Returns the hash that indexes use. Keys in one shard share high bits, so these are the low. */
  int hash(int mask) {
    long hash = hashes[Integer.numberOfTrailingZeros(mask)];
    for (int rest = mask & (mask - 1); rest != 0; rest &= rest - 1) {
      hash = combine(hash, hashes[Integer.numberOfTrailingZeros(rest)]);
    }
    return (int) hash;
  }

  static long combine(long hash, long keyHash) {
    return Long.rotateLeft(hash * MIX, 32) + keyHash;
  }

  int length(int mask) {
    int length = 0;
    for (int rest = mask; rest != 0; rest &= rest - 1) {
      length += lengths[Integer.numberOfTrailingZeros(rest)];
    }
    return length;
  }

  /** Writes the keys one after another, and returns the address after them. */
  long store(long start, int mask) {
    long address = start;
    for (int rest = mask; rest != 0; rest &= rest - 1) {
      int parameter = Integer.numberOfTrailingZeros(rest);
      Memory.write(address, bytes, offsets[parameter], lengths[parameter]);
      address += lengths[parameter];
    }
    return address;
  }

  /** Tells whether stored keys, of which there may be more, agree with these. */
  boolean matches(int mask, long start, int storedMask) {
    long address = start;
    for (int rest = storedMask; (rest & mask) != 0; rest &= rest - 1) {
      int parameter = Integer.numberOfTrailingZeros(rest);
      if ((mask >>> parameter & 1) == 0) {
        address += storedLength(address);
      } else if (Memory.matches(address, bytes, offsets[parameter], lengths[parameter])) {
        address += lengths[parameter];
      } else {
        return false;
      }
    }
    return true;
  }

  /** Tells whether a binding has the same keys as these. */
  boolean matches(Binding binding) {
    byte[] other = binding.keys();
    int at = 0;
    for (int rest = binding.mask(); rest != 0; rest &= rest - 1) {
      int parameter = Integer.numberOfTrailingZeros(rest);
      int from = offsets[parameter];
      int to = Math.min(other.length, at + lengths[parameter]);
      if (!Arrays.equals(other, at, to, bytes, from, from + lengths[parameter])) {
        return false;
      }
      at = to;
    }
    return true;
  }

  Binding toBinding(int mask) {
    byte[] keys = new byte[length(mask)];
    int at = 0;
    for (int rest = mask; rest != 0; rest &= rest - 1) {
      int parameter = Integer.numberOfTrailingZeros(rest);
      System.arraycopy(bytes, offsets[parameter], keys, at, lengths[parameter]);
      at += lengths[parameter];
    }
    return new Binding(mask, keys);
  }

  /** Returns the length of the keys that a row stores. */
  static int storedLength(long address, int mask) {
    int length = 0;
    for (int rest = mask; rest != 0; rest &= rest - 1) {
      length += storedLength(address + length);
    }
    return length;
  }

  private static int storedLength(long address) {
    return Keys.length(Memory.getByte(address), Memory.getByte(address + 1));
  }
}
