package io.slicewatch.server.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.FileDescriptor;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Tells Linux what to fetch of a file. By itself it takes two reads that lie close together for a
 * scan, and then fetches up to the disk's {@code read_ahead_kb}, which may be megabytes for a row
 * of 70 bytes. On other systems this does nothing.
 *
 * <p>Java does not tell a channel's descriptor, so this needs the JDK's {@code sun.nio.ch} to be
 * open, as it is to a node.
 */
final class ReadAhead {
  private static final int POSIX_FADV_RANDOM = 1;
  private static final int POSIX_FADV_WILLNEED = 3;
  private static final @Nullable MethodHandle ADVISE = link();

  private ReadAhead() {}

  /** Tells whether it could. */
  static boolean turnOff(FileChannel channel) {
    return advise(channel, 0, 0, POSIX_FADV_RANDOM);
  }

  /** Starts to fetch some bytes, and does not wait for them. */
  static void start(FileChannel channel, long position, int length) {
    advise(channel, position, Math.max(1, length), POSIX_FADV_WILLNEED);
  }

  /** If the channel is closed meanwhile, the advice may reach another file, and does no harm. */
  private static boolean advise(FileChannel channel, long position, long length, int advice) {
    try {
      return ADVISE != null && (int) ADVISE.invokeExact(channel, position, length, advice) == 0;
    } catch (ClassCastException notTheJdks) {
      return false;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot advise the kernel", e);
    }
  }

  private static @Nullable MethodHandle link() {
    if (!System.getProperty("os.name", "").equals("Linux")) {
      return null;
    }
    try {
      Class<?> channels = Class.forName("sun.nio.ch.FileChannelImpl");
      MethodHandles.Lookup inside = MethodHandles.privateLookupIn(channels, MethodHandles.lookup());
      MethodHandle descriptor =
          MethodHandles.filterReturnValue(
              inside.findGetter(channels, "fd", FileDescriptor.class),
              inside.findStatic(
                  Class.forName("sun.nio.ch.IOUtil"),
                  "fdVal",
                  MethodType.methodType(int.class, FileDescriptor.class)));
      Linker linker = Linker.nativeLinker();
      MethodHandle advise =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("posix_fadvise"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
      return MethodHandles.filterArguments(
          advise, 0, descriptor.asType(MethodType.methodType(int.class, FileChannel.class)));
    } catch (ReflectiveOperationException e) {
      LoggerFactory.getLogger(ReadAhead.class).debug("Files will be read ahead", e);
      return null;
    }
  }
}
