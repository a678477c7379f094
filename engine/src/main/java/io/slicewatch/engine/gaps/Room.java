package io.slicewatch.engine.gaps;

import io.slicewatch.engine.memory.HugePages;
import io.slicewatch.engine.memory.Memory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import org.jspecify.annotations.Nullable;

/**
 * Hands out and counts the memory of one engine's doubt. It has no limit of its own, since a
 * verdict must not depend on one: the count goes into the budget that rows share.
 */
public final class Room {
  /** Closing an arena briefly stops every thread, so small areas are left to the collector. */
  private static final long MAX_COLLECTED_BYTES = 1 << 18;

  /** Starts its thread only once some area is large. */
  private static final class Freer {
    private static final Cleaner CLEANER = Cleaner.create();
  }

  private long usedBytes;

  /** What the maps' entries would take in a snapshot, and what snapshots' pieces do take. */
  long entryBytes;

  long savedBytes;

  public long usedBytes() {
    return usedBytes;
  }

  /** Returns about how much more would be in use if a snapshot had just been taken. */
  public long unsavedBytes() {
    return Math.max(0, entryBytes - savedBytes);
  }

  /** Memory of the system's, which can grow where it is. Running this gives it back. */
  private static final class Mapping implements Runnable {
    private volatile long address;
    private volatile long bytes;

    Mapping(long bytes) {
      this.bytes = Math.ceilDiv(bytes, HugePages.BYTES) * HugePages.BYTES;
      this.address = HugePages.mapZeros(this.bytes);
    }

    void grow(long leastBytes) {
      long newBytes = Math.ceilDiv(leastBytes, HugePages.BYTES) * HugePages.BYTES;
      address = HugePages.remap(address, bytes, newBytes);
      bytes = newBytes;
    }

    @Override
    public void run() {
      HugePages.unmap(address, bytes);
    }
  }

  /** A stretch of memory that starts as zeros. Offsets are not checked. */
  final class Area {
    private long base;
    private long size;

    /** Keeps what is not a mapping alive. */
    private MemorySegment segment = MemorySegment.NULL;

    private @Nullable Mapping mapping;
    private Cleaner.@Nullable Cleanable cleanable;

    Area(long bytes) {
      allocate(bytes);
    }

    @SuppressWarnings("MustBeClosedChecker") // The cleanable closes the arena.
    private void allocate(long bytes) {
      if (bytes >= HugePages.BYTES && Memory.HAS_HUGE_PAGES) {
        mapping = new Mapping(bytes);
        segment = MemorySegment.NULL;
        base = mapping.address;
        cleanable = Freer.CLEANER.register(this, mapping);
      } else {
        Arena arena = bytes <= MAX_COLLECTED_BYTES ? Arena.ofAuto() : Arena.ofShared();
        segment = arena.allocate(bytes, Long.BYTES);
        base = segment.address();
        cleanable =
            bytes <= MAX_COLLECTED_BYTES ? null : Freer.CLEANER.register(this, arena::close);
      }
      setSize(bytes);
    }

    /** Adds zeros at the end. */
    void grow(long bytes) {
      if (mapping != null) {
        mapping.grow(bytes);
        base = mapping.address;
        setSize(bytes);
        return;
      }
      MemorySegment old = segment;
      Cleaner.Cleanable oldCleanable = cleanable;
      allocate(bytes);
      try {
        for (long at = 0; at < old.byteSize(); at += MAX_COLLECTED_BYTES) {
          int length = (int) Math.min(MAX_COLLECTED_BYTES, old.byteSize() - at);
          Memory.copy(old.address() + at, base + at, length);
        }
      } finally {
        Reference.reachabilityFence(old);
      }
      if (oldCleanable != null) {
        oldCleanable.clean();
      }
    }

    private void setSize(long bytes) {
      usedBytes += bytes - size;
      size = bytes;
    }

    long size() {
      return size;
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

    boolean matches(long offset, byte[] bytes) {
      return Memory.matches(base + offset, bytes, 0, bytes.length);
    }

    void putBytes(long offset, byte[] bytes) {
      Memory.write(base + offset, bytes, 0, bytes.length);
    }

    void free() {
      setSize(0);
      if (cleanable != null) {
        cleanable.clean();
      }
    }
  }
}
