package io.slicewatch.cli;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Takes the SIGHUP, SIGINT and SIGTERM that the launcher has blocked, so that none could end the
 * JVM while it started. The launcher also gives {@code -Xrs}, or the JVM would unblock them.
 */
final class BlockedSignals {
  private static final int[] STOPPING = {1, 2, 15};
  private static final long SIG_IGN = 1;

  /** More than a {@code sigset_t} or a {@code struct sigaction} takes. */
  private static final long STRUCT_BYTES = 256;

  private BlockedSignals() {}

  /** From now on such a signal runs the shutdown hooks, as does one that is pending. */
  static void exitOnNext() {
    if (Boolean.getBoolean("slicewatch.signalsAreBlocked")) {
      Thread.ofPlatform().name("signals").daemon().start(() -> System.exit(128 + awaitSignal()));
    }
  }

  private static int awaitSignal() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment wanted = arena.allocate(STRUCT_BYTES, Long.BYTES);
      MemorySegment action = arena.allocate(STRUCT_BYTES, Long.BYTES);
      for (int signal : STOPPING) {
        link("sigaction", JAVA_INT, ADDRESS, ADDRESS).invoke(signal, MemorySegment.NULL, action);
        // A blocked signal is kept even if it is to be ignored, as SIGHUP is under nohup.
        if (action.get(JAVA_LONG, 0) != SIG_IGN) {
          link("sigaddset", ADDRESS, JAVA_INT).invoke(wanted, signal);
        }
      }
      MemorySegment taken = arena.allocate(JAVA_INT);
      link("sigwait", ADDRESS, ADDRESS).invoke(wanted, taken);
      return taken.get(JAVA_INT, 0);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot wait for a signal", e);
    }
  }

  /** These calls fail only for a number that is no signal's, so their results are left out. */
  @SuppressWarnings("restricted") // Java has no call for a signal that is blocked.
  private static MethodHandle link(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.ofVoid(arguments));
  }
}
