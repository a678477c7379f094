package io.slicewatch.feeds;

import static io.slicewatch.feeds.SystemCalls.CLOSE;
import static io.slicewatch.feeds.SystemCalls.EAGAIN;
import static io.slicewatch.feeds.SystemCalls.O_CLOEXEC;
import static io.slicewatch.feeds.SystemCalls.O_NONBLOCK;
import static io.slicewatch.feeds.SystemCalls.STATE;
import static io.slicewatch.feeds.SystemCalls.WITH_ERRNO;
import static io.slicewatch.feeds.SystemCalls.call;
import static io.slicewatch.feeds.SystemCalls.errnoIn;
import static io.slicewatch.feeds.SystemCalls.function;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.function.IntConsumer;

/**
 * Tells of deleted files whether they have been written, and when the last process has closed them.
 * Unlike a descriptor, it keeps no file in being. It takes only the right to read. Java's own
 * watches are for folders, where a deleted file no longer is.
 */
public final class FileWatch implements Closeable {
  /** In place of a file's number, if the kernel has dropped news of any of them. */
  public static final int ANY = -1;

  private static final int IN_MODIFY = 2;
  private static final int IN_IGNORED = 0x8000;

  /** The size of an event that has no name. It starts with a file's number, and what happened. */
  private static final int EVENT_BYTES = 16;

  private static final MethodHandle INIT =
      function("inotify_init1", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final MethodHandle ADD =
      function("inotify_add_watch", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle READ =
      function("read", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG), WITH_ERRNO);

  /** It is negative until the first file is added. */
  private int descriptor = -1;

  /** Gives the file's number. */
  public int add(PinnedFile file) throws IOException {
    descriptor = descriptor >= 0 ? descriptor : call(INIT, O_NONBLOCK | O_CLOEXEC);
    try (Arena arena = Arena.ofConfined()) {
      int number = call(ADD, descriptor, arena.allocateFrom(file.path().toString()), IN_MODIFY);
      if (number < 0) {
        throw new IOException("it cannot be watched. Are the limits in fs.inotify too low?");
      }
      return number;
    }
  }

  /** Tells what has happened since the last call, in order. */
  public void poll(IntConsumer written, IntConsumer ended) throws IOException {
    if (descriptor < 0) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(STATE);
      // It holds all that the kernel queues by default, so that no writer can keep this busy.
      MemorySegment events = arena.allocate((16 << 10) * EVENT_BYTES, Integer.BYTES);
      int length = call(READ, state, descriptor, events, events.byteSize());
      if (length < 0 && errnoIn(state) != EAGAIN) {
        throw new IOException("deleted files cannot be watched: errno " + errnoIn(state));
      }
      for (int at = 0; at < length; at += EVENT_BYTES) {
        boolean isEnd = (events.get(JAVA_INT, at + Integer.BYTES) & IN_IGNORED) != 0;
        (isEnd ? ended : written).accept(events.get(JAVA_INT, at));
      }
      if (length == events.byteSize()) {
        written.accept(ANY);
      }
    }
  }

  @Override
  public void close() throws IOException {
    if (descriptor >= 0) {
      call(CLOSE, descriptor);
      descriptor = -1;
    }
  }
}
