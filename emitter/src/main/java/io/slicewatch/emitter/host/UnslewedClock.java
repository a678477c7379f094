package io.slicewatch.emitter.host;

import io.slicewatch.emitter.sender.ClockReadings;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Array;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Linux's CLOCK_MONOTONIC_RAW, which no time daemon can speed up or slow down. Reading it takes
 * Java 22 and native access, which the application must have enabled. Without those this is the
 * monotonic clock, and slews must be {@linkplain #unseenSlewPpm measured}.
 */
public final class UnslewedClock {
  private static final int CLOCK_MONOTONIC_RAW = 4;
  private static final int TIMESPEC_BYTES = 16;
  private static final int FIRST_JAVA = 22;
  private static final int TRIES_OF_A_LEAD = 3;

  private static final boolean IS_LINUX = System.getProperty("os.name", "").equals("Linux");

  private static volatile @Nullable UnslewedClock linked;

  private static final Thread LINKING = new Thread(UnslewedClock::link, "slicewatch-link");

  static {
    if (Runtime.version().feature() >= FIRST_JAVA && IS_LINUX) {
      // Linking takes a tenth of a second, for which no sender should stand still.
      LINKING.setDaemon(true);
      LINKING.start();
    }
  }

  private final MethodHandle getTime;
  private final ByteBuffer timespec;
  private final long originNs;

  private UnslewedClock(MethodHandle getTime, ByteBuffer timespec) {
    this.getTime = getTime;
    this.timespec = timespec;
    var unused = readNs();
    this.originNs = readNs() - System.nanoTime();
  }

  /** Only differences mean anything. Any thread. */
  public static long nowNs() {
    UnslewedClock clock = linked;
    return clock == null ? System.nanoTime() : clock.readNs() - clock.originNs;
  }

  /**
   * Returns how fast the monotonic clock is being slewed in a way that {@link #nowNs} does not
   * show, in parts in a million. It may spin for a few milliseconds. Only Linux slews that clock.
   */
  public static int unseenSlewPpm() {
    return IS_LINUX && linked == null ? SlewGauge.ofThisHostPpm() : 0;
  }

  /** Waits until the clock can be read, if it ever can. */
  public static void awaitLink() throws InterruptedException {
    LINKING.join();
  }

  /** Returns the monotonic clock's lead now, or null if it cannot be read. */
  public static ClockReadings.@Nullable Lead lead() {
    UnslewedClock clock = linked;
    if (clock == null) {
      return null;
    }
    long leadNs = 0;
    long doubtNs = Long.MAX_VALUE;
    for (int tries = 0; tries < TRIES_OF_A_LEAD; tries++) {
      long beforeNs = System.nanoTime();
      long unslewedNs = clock.readNs();
      long tookNs = System.nanoTime() - beforeNs;
      leadNs = tookNs < doubtNs ? beforeNs - unslewedNs : leadNs;
      doubtNs = Math.min(doubtNs, tookNs);
    }
    return new ClockReadings.Lead(leadNs, doubtNs);
  }

  private synchronized long readNs() {
    try {
      getTime.invokeExact();
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
    return timespec.getLong(0) * 1_000_000_000 + timespec.getLong(Long.BYTES);
  }

  /** This module is built for Java 17, so it can name none of these types. */
  private static void link() {
    try {
      Object layout = type("ValueLayout").getField("ADDRESS").get(null);
      if (!(Boolean) call(Module.class, UnslewedClock.class.getModule(), "isNativeAccessEnabled")
          || (Long) call(type("MemoryLayout"), layout, "byteSize") != Long.BYTES) {
        return;
      }
      Object arguments = Array.newInstance(type("MemoryLayout"), 2);
      Array.set(arguments, 0, type("ValueLayout").getField("JAVA_INT").get(null));
      Array.set(arguments, 1, layout);
      Object signature =
          type("FunctionDescriptor")
              .getMethod("ofVoid", arguments.getClass())
              .invoke(null, arguments);
      Object linker = type("Linker").getMethod("nativeLinker").invoke(null);
      Object lookup = call(type("Linker"), linker, "defaultLookup");
      Optional<?> symbol =
          (Optional<?>)
              type("SymbolLookup").getMethod("find", String.class).invoke(lookup, "clock_gettime");
      Object options = Array.newInstance(type("Linker$Option"), 0);
      MethodHandle call =
          (MethodHandle)
              type("Linker")
                  .getMethod(
                      "downcallHandle",
                      type("MemorySegment"),
                      type("FunctionDescriptor"),
                      options.getClass())
                  .invoke(linker, symbol.orElseThrow(), signature, options);
      ByteBuffer timespec =
          ByteBuffer.allocateDirect(TIMESPEC_BYTES).order(ByteOrder.nativeOrder());
      Object segment =
          type("MemorySegment").getMethod("ofBuffer", Buffer.class).invoke(null, timespec);
      linked =
          new UnslewedClock(
              MethodHandles.insertArguments(call, 0, CLOCK_MONOTONIC_RAW, segment), timespec);
    } catch (ReflectiveOperationException | RuntimeException unavailable) {
      linked = null;
    }
  }

  private static Class<?> type(String name) throws ClassNotFoundException {
    return Class.forName("java.lang.foreign." + name);
  }

  private static Object call(Class<?> type, Object target, String method)
      throws ReflectiveOperationException {
    return type.getMethod(method).invoke(target);
  }

  static boolean isLinked() {
    return linked != null;
  }
}
