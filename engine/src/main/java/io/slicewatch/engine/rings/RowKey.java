package io.slicewatch.engine.rings;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.Layout;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import java.util.Arrays;

/** A copy of the packed keys in a row, and the hashes of such keys. */
final class RowKey {
  byte[] bytes = new byte[64];
  int length;

  private final long[] hashByParameter = new long[Rule.MAX_PARAMETERS];

  /** Copies the keys of the row at an address. */
  void load(RowRing ring, long row) {
    if (bytes.length < ring.keyBytes + Long.BYTES) {
      bytes = new byte[ring.keyBytes + Long.BYTES];
    }
    Memory.read(row + ring.keyAt, bytes, 0, ring.keyBytes);
    length = length(bytes, 0, ring.keyMask);
  }

  /** Returns the hash by which the sieve finds the row that was loaded. */
  long rowHash(RowRing ring, Program program) {
    return hash(program, bytes, 0, ring.keyMask, ring.ownMask) ^ ring.shape.family.salt;
  }

  /** Returns the row's {@linkplain RowSums#hashes hashes for the digest}, given that one. */
  long digestHashes(RowRing ring, Program program, long rowHash) {
    int mask = ring.keyMask;
    return RowSums.hashes(rowHash, ring.isWide ? (int) hash(program, bytes, 0, mask, mask) : 0);
  }

  /** Returns where the keys of the first of some parameters are, among those of a whole mask. */
  static int start(byte[] keys, int at, int wanted) {
    int before = Integer.lowestOneBit(wanted) - 1;
    return before == 0 ? at : at + length(keys, at, before);
  }

  /** Whether a row has not ended, and has the keys of a binding. It may be loaded on the way. */
  boolean isChild(RowRing ring, long row, Binding parent) {
    byte[] wanted = parent.keys();
    if ((parent.mask() & (parent.mask() + 1)) == 0) {
      return wanted.length <= ring.keyBytes
          && Memory.matches(row + ring.keyAt, wanted, 0, wanted.length)
          && !RowRing.hasEnded(row);
    } else if (RowRing.hasEnded(row)) {
      return false;
    }
    load(ring, row);
    return contains(ring.keyMask, parent);
  }

  private boolean contains(int fullMask, Binding part) {
    byte[] wanted = part.keys();
    int at = 0;
    int wantedAt = 0;
    for (int rest = fullMask; (rest & part.mask()) != 0; rest &= rest - 1) {
      int end = at + Keys.length(bytes, at);
      if ((part.mask() & Integer.lowestOneBit(rest)) != 0) {
        int wantedEnd = wantedAt + Keys.length(wanted, wantedAt);
        if (!Arrays.equals(bytes, at, end, wanted, wantedAt, wantedEnd)) {
          return false;
        }
        wantedAt = wantedEnd;
      }
      at = end;
    }
    return true;
  }

  /** Returns the positions of the whole binding with some keys. */
  PositionRange positions(Program program, Layout layout, int fullMask, byte[] keys, int start) {
    int at = start;
    for (int rest = fullMask; rest != 0; rest &= rest - 1) {
      int keyLength = Keys.length(keys, at);
      hashByParameter[Integer.numberOfTrailingZeros(rest)] = program.hashKey(keys, at, keyLength);
      at += keyLength;
    }
    long first = layout.firstPosition(fullMask, hashByParameter);
    return new PositionRange(first, first | layout.openBits(fullMask));
  }

  static int length(byte[] keys, int start, int mask) {
    int at = start + Keys.length(keys, start);
    for (int rest = mask & (mask - 1); rest != 0; rest &= rest - 1) {
      at += Keys.length(keys, at);
    }
    return at - start;
  }

  /** Combines the hashes of those keys that are {@code wanted}, out of all that are in a mask. */
  static long hash(Program program, byte[] keys, int start, int mask, int wanted) {
    return wanted == 1
        ? program.hashKey(keys, start, Keys.length(keys, start))
        : hashSeveral(program, keys, start, mask, wanted);
  }

  private static long hashSeveral(Program program, byte[] keys, int start, int mask, int wanted) {
    long hash = 0;
    int at = start;
    for (int rest = mask; (rest & wanted) != 0; rest &= rest - 1) {
      int keyLength = Keys.length(keys, at);
      if ((wanted & Integer.lowestOneBit(rest)) != 0) {
        hash = Binding.combine(hash, program.hashKey(keys, at, keyLength));
      }
      at += keyLength;
    }
    return hash;
  }
}
