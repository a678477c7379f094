package io.slicewatch.engine.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Maps aligned 2 MiB pieces and asks Linux to back each with one huge page. Most systems give huge
 * pages only on request, and without them nearly every random look-up also misses the TLB.
 */
final class HugePages {
  static final int BYTES = 2 << 20;

  private static final int READ_WRITE = 0x3;
  private static final int PRIVATE_ANONYMOUS = 0x22;
  private static final int ADVISE_HUGE = 14;
  private static final MethodHandle MMAP =
      link(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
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
      unmap(spare.removeFirst());
    }
  }

  private static long map() {
    long start;
    try {
      start = (long) MMAP.invokeExact(0L, 2L * BYTES, READ_WRITE, PRIVATE_ANONYMOUS, -1, 0L);
      if (start != -1) {
        // Keeping the highest aligned piece lets the kernel join it to the one mapped before.
        long aligned = (start + BYTES) & -BYTES;
        MUNMAP.invokeExact(start, aligned - start);
        if (aligned != start + BYTES) {
          MUNMAP.invokeExact(aligned + BYTES, start + BYTES - aligned);
        }
        MADVISE.invokeExact(aligned, (long) BYTES, ADVISE_HUGE);
        return aligned;
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot map memory", e);
    }
    throw new OutOfMemoryError("the system has no memory for more rows");
  }

  private static void unmap(long address) {
    try {
      MUNMAP.invokeExact(address, (long) BYTES);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot unmap memory", e);
    }
  }

  private static MethodHandle link(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }
}
