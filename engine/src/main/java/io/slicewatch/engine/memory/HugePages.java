package io.slicewatch.engine.memory;

import static io.slicewatch.engine.memory.Libc.link;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Maps aligned 2 MiB pieces and asks Linux to back each with one huge page. Most systems give huge
 * pages only on request, and without them nearly every random look-up also misses the TLB.
 */
public final class HugePages {
  public static final int BYTES = 2 << 20;

  private static final int READ_WRITE = 0x3;
  private static final int PRIVATE_ANONYMOUS = 0x22;
  private static final int ADVISE_HUGE = 14;
  private static final int POPULATE_WRITE = 23;
  private static final int MAY_MOVE = 1;
  private static final MethodHandle MMAP =
      link(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MREMAP =
      link("mremap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle MUNMAP =
      link("munmap", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MADVISE =
      link("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));

  private static final int MAX_SPARE = 64;
  private static final Deque<Long> spare = new ArrayDeque<>();
  private static int taken;

  private HugePages() {}

  /** Returns a piece with any contents. */
  static synchronized long take() {
    taken++;
    return spare.isEmpty() ? map() : spare.removeLast();
  }

  /**
   * A fresh piece costs the system milliseconds to clear, and each snapshot takes some for a
   * moment. So a few are kept, in proportion to those in use.
   */
  static synchronized void giveBack(long address) {
    taken--;
    spare.addLast(address);
    while (spare.size() > Math.min(MAX_SPARE, taken / 4)) {
      unmap(spare.removeFirst(), BYTES);
    }
  }

  private static long map() {
    long start = mapZeros(2L * BYTES);
    // Keeping the highest aligned piece lets the kernel join it to the one mapped before.
    long aligned = (start + BYTES) & -BYTES;
    unmap(start, aligned - start);
    if (aligned != start + BYTES) {
      unmap(aligned + BYTES, start + BYTES - aligned);
    }
    return aligned;
  }

  /** Maps memory of any size, which takes no room until it is written. */
  public static long mapZeros(long bytes) {
    try {
      long start = (long) MMAP.invokeExact(0L, bytes, READ_WRITE, PRIVATE_ANONYMOUS, -1, 0L);
      if (start != -1) {
        MADVISE.invokeExact(start, bytes, ADVISE_HUGE);
        return start;
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot map memory", e);
    }
    throw new OutOfMemoryError("the system has no memory for more rows");
  }

  /** Adds zeros to what {@link #mapZeros} gave, with no copying, and returns its new address. */
  public static long remap(long address, long bytes, long newBytes) {
    try {
      long start = (long) MREMAP.invokeExact(address, bytes, newBytes, MAY_MOVE);
      if (start != -1) {
        return start;
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot map memory", e);
    }
    throw new OutOfMemoryError("the system has no memory for more rows");
  }

  /**
   * Has Linux back the writable parts of a range with memory, and changes no contents. It goes a
   * piece at a time, since no thread can map memory meanwhile.
   */
  public static void populate(long address, long bytes) {
    try {
      for (long done = 0; done < bytes; done += BYTES) {
        MADVISE.invokeExact(address + done, Math.min(BYTES, bytes - done), POPULATE_WRITE);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot populate memory", e);
    }
  }

  public static void unmap(long address, long bytes) {
    try {
      MUNMAP.invokeExact(address, bytes);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot unmap memory", e);
    }
  }
}
