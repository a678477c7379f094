package io.slicewatch.engine.rows;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.memory.Memory;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import java.util.Arrays;

/**
 * A reusable binding: a view of packed keys that follow one another in the order of their
 * parameters, as in a row. A method that takes a mask works on some or all of them.
 *
 * <p>Its cells are those that {@link DecodedEvents} keeps for a binding: where the keys are, their
 * hash, and if there are several the hash of each.
 */
final class BoundKeys {
  static final int HASH = 1;
  static final int KEY_HASHES = 2;

  private final long[] ownCells = new long[KEY_HASHES + Rule.MAX_PARAMETERS];
  private final long[] hashByParameter = new long[Rule.MAX_PARAMETERS];
  private byte[] ownBytes = {};

  private byte[] bytes = ownBytes;
  private long[] cells = ownCells;
  private int cell;
  private int wholeMask;
  private int offset;

  /** The length of all the keys, and their hash for indexes. */
  int length;

  int hash;

  /** Looks at the keys that an event binds. */
  void view(DecodedEvents events, int record, int bindingCell, int mask) {
    view(events.bytes, events.cells);
    cell = bindingCell;
    wholeMask = mask;
    offset = events.offset(record, cell);
    length = events.length(cell);
    hash = (int) events.cells[cell + HASH];
  }

  /** Looks at keys in an array, and returns the offset after them. */
  int view(byte[] array, int start, int mask, Program program) {
    view(array, ownCells);
    long whole = 0;
    int end = start;
    int next = KEY_HASHES;
    for (int rest = mask; rest != 0; rest &= rest - 1) {
      int keyLength = Keys.length(array, end);
      long keyHash = program.hashKey(array, end, keyLength);
      ownCells[next++] = keyHash;
      whole = Binding.combine(whole, keyHash);
      end += keyLength;
    }
    ownCells[HASH] = whole;
    cell = 0;
    wholeMask = mask;
    offset = start;
    length = end - start;
    hash = (int) whole;
    return end;
  }

  /** Storing a reference runs the collector's barrier, and the arrays seldom change. */
  @SuppressWarnings("ReferenceEquality")
  private void view(byte[] array, long[] itsCells) {
    if (bytes != array || cells != itsCells) {
      bytes = array;
      cells = itsCells;
    }
  }

  /** Copies the keys that a row stores. */
  void load(long address, int mask, Program program) {
    int storedLength = storedLength(address, mask);
    if (ownBytes.length < storedLength + Long.BYTES) {
      ownBytes = new byte[2 * storedLength + Long.BYTES];
    }
    Memory.read(address, ownBytes, 0, storedLength);
    view(ownBytes, 0, mask, program);
  }

  /** Returns the hash that indexes use. Keys in one shard share high bits, so these are the low. */
  int hash(int mask) {
    if (mask == wholeMask) {
      return hash;
    }
    long part = 0;
    for (int rest = mask; rest != 0; rest &= rest - 1) {
      part = Binding.combine(part, cells[cell + KEY_HASHES + rank(rest)]);
    }
    return (int) part;
  }

  /** Returns each key's own hash, by parameter, in an array that the next call reuses. */
  long[] hashByParameter() {
    int first = Integer.bitCount(wholeMask) == 1 ? HASH : KEY_HASHES;
    for (int rest = wholeMask; rest != 0; rest &= rest - 1) {
      hashByParameter[Integer.numberOfTrailingZeros(rest)] = cells[cell + first + rank(rest)];
    }
    return hashByParameter;
  }

  void store(long address) {
    Memory.write(address, bytes, offset, length);
  }

  /** Tells whether stored keys for the same parameters are these. */
  boolean matches(long address) {
    return Memory.matches(address, bytes, offset, length);
  }

  /** Tells whether stored keys agree with these in some parameters, which both have. */
  boolean matches(int mask, long start, int storedMask) {
    if (mask == wholeMask && (storedMask & (2 * Integer.highestOneBit(mask) - 1)) == mask) {
      return matches(start);
    }
    long address = start;
    int at = offset;
    for (int rest = wholeMask | storedMask; (rest & mask) != 0; rest &= rest - 1) {
      int parameter = Integer.lowestOneBit(rest);
      int keyLength = (wholeMask & parameter) == 0 ? 0 : Keys.length(bytes, at);
      if ((mask & parameter) != 0) {
        if (!Memory.matches(address, bytes, at, keyLength)) {
          return false;
        }
        address += keyLength;
      } else if ((storedMask & parameter) != 0) {
        address += storedLength(address);
      }
      at += keyLength;
    }
    return true;
  }

  /** Tells whether a binding's keys are among these. */
  boolean matches(Binding binding) {
    byte[] other = binding.keys();
    if (binding.mask() == wholeMask) {
      return Arrays.equals(other, 0, other.length, bytes, offset, offset + length);
    }
    int at = offset;
    int otherAt = 0;
    for (int rest = wholeMask; (rest & binding.mask()) != 0; rest &= rest - 1) {
      int keyLength = Keys.length(bytes, at);
      if ((binding.mask() & Integer.lowestOneBit(rest)) != 0) {
        int otherEnd = Math.min(other.length, otherAt + keyLength);
        if (!Arrays.equals(other, otherAt, otherEnd, bytes, at, at + keyLength)) {
          return false;
        }
        otherAt = otherEnd;
      }
      at += keyLength;
    }
    return true;
  }

  Binding toBinding(int mask) {
    byte[] keys = new byte[length];
    int size = 0;
    int at = offset;
    for (int rest = wholeMask; rest != 0; rest &= rest - 1) {
      int keyLength = Keys.length(bytes, at);
      if ((mask & Integer.lowestOneBit(rest)) != 0) {
        System.arraycopy(bytes, at, keys, size, keyLength);
        size += keyLength;
      }
      at += keyLength;
    }
    return new Binding(mask, size == length ? keys : Arrays.copyOf(keys, size));
  }

  /** Returns how many of the keys come before that of a mask's first parameter. */
  private int rank(int mask) {
    return Integer.bitCount(wholeMask & (Integer.lowestOneBit(mask) - 1));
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
