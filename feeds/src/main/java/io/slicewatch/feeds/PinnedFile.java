package io.slicewatch.feeds;

import static io.slicewatch.feeds.SystemCalls.CLOSE;
import static io.slicewatch.feeds.SystemCalls.EAGAIN;
import static io.slicewatch.feeds.SystemCalls.O_CLOEXEC;
import static io.slicewatch.feeds.SystemCalls.O_NONBLOCK;
import static io.slicewatch.feeds.SystemCalls.STATE;
import static io.slicewatch.feeds.SystemCalls.WITH_ERRNO;
import static io.slicewatch.feeds.SystemCalls.call;
import static io.slicewatch.feeds.SystemCalls.callForLong;
import static io.slicewatch.feeds.SystemCalls.errnoIn;
import static io.slicewatch.feeds.SystemCalls.function;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Holds on to whatever has a name at one moment, without opening it or following a last link. Its
 * {@link #path} is short, and leads to that very file whatever becomes of the name. So a check of
 * the file still holds when it is used.
 */
public final class PinnedFile implements Closeable {
  /** Whether any process has a file open for writing. */
  public enum Writers {
    NONE,
    SOME,
    /** The kernel tells only the file's owner and root, and not on every file system. */
    UNKNOWN
  }

  private static final int O_PATH = 010000000;
  private static final int O_NOFOLLOW =
      System.getProperty("os.arch").matches("(aarch64|arm|ppc).*") ? 0100000 : 0400000;
  private static final int ENOENT = 2;
  private static final int ENXIO = 6;
  private static final int SEEK_DATA = 3;
  private static final int SEEK_HOLE = 4;
  private static final int F_SETSIG = 10;
  private static final int F_SETLEASE = 1024;
  private static final int F_RDLCK = 0;
  private static final int SIGURG = 23;
  private static final int PATH_MAX = 4096;

  private static final MethodHandle OPEN =
      function(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2),
          WITH_ERRNO);
  private static final MethodHandle FCNTL =
      function(
          "fcntl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
          Linker.Option.firstVariadicArg(2),
          WITH_ERRNO);
  private static final MethodHandle READ_LINK_AT =
      function(
          "readlinkat", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, ADDRESS, JAVA_LONG));
  private static final MethodHandle SEEK =
      function(
          "lseek", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT), WITH_ERRNO);

  private final int descriptor;

  public PinnedFile(Path file) throws IOException {
    this(open(file, O_PATH | O_NOFOLLOW));
  }

  private PinnedFile(int descriptor) {
    this.descriptor = descriptor;
  }

  /** Holds on to the file that a process has open, given that descriptor's path in /proc. */
  public static PinnedFile behind(Path othersDescriptor) throws IOException {
    return new PinnedFile(open(othersDescriptor, O_PATH));
  }

  private static int open(Path file, int flags) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(STATE);
      byte[] bytes = PathText.bytesOf(file);
      MemorySegment name = arena.allocateFrom(JAVA_BYTE, Arrays.copyOf(bytes, bytes.length + 1));
      int opened = call(OPEN, state, name, flags | O_CLOEXEC);
      if (opened < 0) {
        int errno = errnoIn(state);
        throw errno == ENOENT
            ? new NoSuchFileException(file.toString())
            : new IOException("cannot reach " + file + ": errno " + errno);
      }
      return opened;
    }
  }

  public Path path() {
    return Path.of("/proc/self/fd/" + descriptor);
  }

  /** Where it is now, by a path with no links. A deleted file's name ends in " (deleted)". */
  public Path location() throws IOException {
    return Files.readSymbolicLink(path());
  }

  /** Where it leads, if it is a symbolic link. */
  public Path target() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment text = arena.allocate(PATH_MAX);
      int length = call(READ_LINK_AT, descriptor, arena.allocateFrom(""), text, (long) PATH_MAX);
      if (length < 0) {
        throw new IOException(location() + " is no link");
      }
      return PathText.resolve(
          requireNonNull(location().getParent()), text.asSlice(0, length).toArray(JAVA_BYTE));
    }
  }

  /**
   * Asks for a lease, which is refused while the file has a writer, and gives it back at once. It
   * would delay a process that opened the file just then, so it is meant for deleted files.
   */
  public Writers writers() throws IOException {
    int opened = open(path(), O_NONBLOCK);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(STATE);
      // The usual signal for a broken lease would end this process.
      if (call(FCNTL, state, opened, F_SETSIG, SIGURG) == 0
          && call(FCNTL, state, opened, F_SETLEASE, F_RDLCK) == 0) {
        return Writers.NONE;
      }
      return errnoIn(state) == EAGAIN ? Writers.SOME : Writers.UNKNOWN;
    } finally {
      call(CLOSE, opened);
    }
  }

  /**
   * A place beyond which the file has only a hole, which reads as zeros. It is the file's end or
   * more, if the file system does not say.
   */
  public long endOfData() throws IOException {
    int opened = open(path(), O_NONBLOCK);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(STATE);
      for (long end = 0; ; ) {
        long data = callForLong(SEEK, state, opened, end, SEEK_DATA);
        if (data < 0) {
          return errnoIn(state) == ENXIO ? end : Long.MAX_VALUE;
        }
        end = callForLong(SEEK, state, opened, data, SEEK_HOLE);
        if (end <= data) {
          return Long.MAX_VALUE;
        }
      }
    } finally {
      call(CLOSE, opened);
    }
  }

  @Override
  public void close() throws IOException {
    call(CLOSE, descriptor);
  }
}
