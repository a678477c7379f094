package io.slicewatch.engine.gaps;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import org.jspecify.annotations.Nullable;

/**
 * Hands out and counts the memory of one engine's doubt. It has no limit of its own, since a
 * verdict must not depend on one: the count goes into the budget that rows share.
 */
final class Room {
  /** Freeing memory off the heap briefly stops every thread, so small areas are arrays. */
  private static final long MAX_ARRAY_BYTES = 1 << 18;

  /** Starts its thread only once some area is large. */
  private static final class Freer {
    private static final Cleaner CLEANER = Cleaner.create();
  }

  private long usedBytes;

  long usedBytes() {
    return usedBytes;
  }

  /** A stretch of memory that starts as zeros. */
  final class Area {
    private final MemorySegment memory;
    private final Cleaner.@Nullable Cleanable cleanable;

    @SuppressWarnings("MustBeClosedChecker") // The cleanable closes the arena.
    Area(long bytes) {
      if (bytes <= MAX_ARRAY_BYTES) {
        memory = MemorySegment.ofArray(new long[(int) Math.ceilDiv(bytes, Long.BYTES)]);
        cleanable = null;
      } else {
        Arena arena = Arena.ofShared();
        memory = arena.allocate(bytes, Long.BYTES);
        cleanable = Freer.CLEANER.register(this, arena::close);
      }
      usedBytes += memory.byteSize();
    }

    long size() {
      return memory.byteSize();
    }

    int getInt(long offset) {
      return memory.get(JAVA_INT, offset);
    }

    void putInt(long offset, int value) {
      memory.set(JAVA_INT, offset, value);
    }

    long getLong(long offset) {
      return memory.get(JAVA_LONG, offset);
    }

    void putLong(long offset, long value) {
      memory.set(JAVA_LONG, offset, value);
    }

    byte[] getBytes(long offset, int length) {
      byte[] bytes = new byte[length];
      MemorySegment.copy(memory, JAVA_BYTE, offset, bytes, 0, length);
      return bytes;
    }

    void putBytes(long offset, byte[] bytes) {
      MemorySegment.copy(bytes, 0, memory, JAVA_BYTE, offset, bytes.length);
    }

    void copy(Area from, long fromOffset, long offset, long length) {
      MemorySegment.copy(from.memory, fromOffset, memory, offset, length);
    }

    void free() {
      usedBytes -= memory.byteSize();
      if (cleanable != null) {
        cleanable.clean();
      }
    }
  }
}
