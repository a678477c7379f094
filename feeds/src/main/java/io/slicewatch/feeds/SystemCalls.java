package io.slicewatch.feeds;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Calls to the C library, for what Java's files lack. */
final class SystemCalls {
  static final int O_CLOEXEC = 02000000;
  static final int O_NONBLOCK = 04000;
  static final int EAGAIN = 11;

  /** A function with this option takes a segment of {@link #STATE} first. */
  static final Linker.Option WITH_ERRNO = Linker.Option.captureCallState("errno");

  static final MemoryLayout STATE = Linker.Option.captureStateLayout();
  static final MethodHandle CLOSE = function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private static final long ERRNO_AT =
      STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));

  private SystemCalls() {}

  static int errnoIn(MemorySegment state) {
    return state.get(JAVA_INT, ERRNO_AT);
  }

  @SuppressWarnings("restricted") // Java gives no file's descriptor.
  static MethodHandle function(String name, FunctionDescriptor types, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), types, options);
  }

  static int call(MethodHandle function, Object... arguments) throws IOException {
    return (int) callForLong(function, arguments);
  }

  static long callForLong(MethodHandle function, Object... arguments) throws IOException {
    try {
      return ((Number) function.invokeWithArguments(arguments)).longValue();
    } catch (Throwable failure) {
      throw new IOException(failure);
    }
  }
}
