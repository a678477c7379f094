package io.slicewatch.engine.gaps;

import io.slicewatch.engine.memory.Memory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import org.jspecify.annotations.Nullable;

/**
 * Hands out and counts the memory of one engine's doubt. It has no limit of its own, since a
 * verdict must not depend on one: the count goes into the budget that rows share.
 */
final class Room {
  /** Closing an arena briefly stops every thread, so small areas are left to the collector. */
  private static final long MAX_COLLECTED_BYTES = 1 << 18;

  /** Starts its thread only once some area is large. */
  private static final class Freer {
    private static final Cleaner CLEANER = Cleaner.create();
  }

  private long usedBytes;

  long usedBytes() {
    return usedBytes;
  }

  /** A stretch of memory that starts as zeros. Offsets are not checked. */
  final class Area {
    private final MemorySegment memory;
    private final long base;
    private final Cleaner.@Nullable Cleanable cleanable;

    @SuppressWarnings("MustBeClosedChecker") // The cleanable closes the arena.
    Area(long bytes) {
      Arena arena = bytes <= MAX_COLLECTED_BYTES ? Arena.ofAuto() : Arena.ofShared();
      memory = arena.allocate(bytes, Long.BYTES);
      base = memory.address();
      cleanable = bytes <= MAX_COLLECTED_BYTES ? null : Freer.CLEANER.register(this, arena::close);
      usedBytes += bytes;
    }

    long size() {
      return memory.byteSize();
    }

    int getInt(long offset) {
      return Memory.getInt(base + offset);
    }

    void putInt(long offset, int value) {
      Memory.putInt(base + offset, value);
    }

    long getLong(long offset) {
      return Memory.getLong(base + offset);
    }

    void putLong(long offset, long value) {
      Memory.putLong(base + offset, value);
    }

    byte[] getBytes(long offset, int length) {
      byte[] bytes = new byte[length];
      Memory.read(base + offset, bytes, 0, length);
      return bytes;
    }

    void putBytes(long offset, byte[] bytes) {
      Memory.write(base + offset, bytes, 0, bytes.length);
    }

    void copy(Area from, long fromOffset, long offset, int length) {
      Memory.copy(from.base + fromOffset, base + offset, length);
    }

    void free() {
      usedBytes -= memory.byteSize();
      if (cleanable != null) {
        cleanable.clean();
      }
    }
  }
}
