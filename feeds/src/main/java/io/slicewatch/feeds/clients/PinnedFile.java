package io.slicewatch.feeds.clients;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * Holds on to whatever has a name at one moment, without opening it or following a last link. Its
 * {@link #path} is short, and leads to that very file whatever becomes of the name. So a check of
 * the file still holds when it is used.
 */
final class PinnedFile implements Closeable {
  private static final int O_PATH = 010000000;
  private static final int O_CLOEXEC = 02000000;
  private static final int O_NOFOLLOW =
      System.getProperty("os.arch").matches("(aarch64|arm|ppc).*") ? 0100000 : 0400000;
  private static final int ENOENT = 2;

  private static final MethodHandle OPEN =
      function(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2),
          Linker.Option.captureCallState("errno"));
  private static final MethodHandle CLOSE =
      function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private final int descriptor;

  PinnedFile(Path file) throws IOException {
    MemoryLayout layout = Linker.Option.captureStateLayout();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(layout);
      MemorySegment name = arena.allocateFrom(file.toString());
      descriptor = call(OPEN, state, name, O_PATH | O_NOFOLLOW | O_CLOEXEC);
      if (descriptor < 0) {
        long errnoAt = layout.byteOffset(MemoryLayout.PathElement.groupElement("errno"));
        int errno = state.get(JAVA_INT, errnoAt);
        throw errno == ENOENT
            ? new NoSuchFileException(file.toString())
            : new IOException("cannot reach " + file + ": errno " + errno);
      }
    }
  }

  Path path() {
    return Path.of("/proc/self/fd/" + descriptor);
  }

  @Override
  public void close() throws IOException {
    call(CLOSE, descriptor);
  }

  @SuppressWarnings("restricted") // Java can connect to a socket only by a path.
  private static MethodHandle function(
      String name, FunctionDescriptor types, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), types, options);
  }

  private static int call(MethodHandle function, Object... arguments) throws IOException {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable failure) {
      throw new IOException(failure);
    }
  }
}
