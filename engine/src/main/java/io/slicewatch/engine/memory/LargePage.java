package io.slicewatch.engine.memory;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Cleaner;

/**
 * Zeroed memory that is larger than a block. It comes from the C library, since closing an arena
 * stops every thread, and the collector would free one only after the memory has run out.
 */
public final class LargePage {
  private static final Cleaner CLEANER = Cleaner.create();
  private static final MethodHandle CALLOC =
      Libc.link("calloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE = Libc.link("free", FunctionDescriptor.ofVoid(JAVA_LONG));

  final int bytes;

  public final long address;

  private final int alignment;
  private final Cleaner.Cleanable cleanable;

  /** Makes one that is aligned like a block. */
  public LargePage(int bytes) {
    this(bytes, Slabs.BLOCK_BYTES);
  }

  private LargePage(int bytes, int alignment) {
    long start = allocate((long) bytes + alignment);
    this.bytes = bytes;
    this.alignment = alignment;
    this.address = (start + alignment - 1) & -alignment;
    this.cleanable = CLEANER.register(this, () -> free(start));
  }

  /** Makes one of any size, which is aligned only like a word. */
  public static LargePage unaligned(int bytes) {
    return new LargePage(bytes, Long.BYTES);
  }

  /** What it takes from the system. */
  public long heldBytes() {
    return (long) bytes + alignment;
  }

  public void free() {
    cleanable.clean();
  }

  private static long allocate(long bytes) {
    try {
      long start = (long) CALLOC.invokeExact(1L, bytes);
      if (start != 0) {
        return start;
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot allocate memory", e);
    }
    throw new OutOfMemoryError("the system has no memory for more rows");
  }

  private static void free(long start) {
    try {
      FREE.invokeExact(start);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot free memory", e);
    }
  }
}
