package io.slicewatch.server.process;

import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.ThreadFactory;

/** Makes the node's threads, and measures them. */
public final class Threads {
  private static final int BACKGROUND_NICE = 8;

  /** Loaded on first use, because the management classes are slow to start. */
  private static final class Clock {
    static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  }

  private Threads() {}

  /** Threads that must answer promptly. */
  public static ThreadFactory named(String name) {
    return task -> daemon(new FastThreadLocalThread(task, name));
  }

  /** Threads that compute for long stretches, and give way to the others when cores are short. */
  public static ThreadFactory background(String name) {
    return task ->
        named(name)
            .newThread(() -> {
              lowerOwnPriority();
              task.run();
            });
  }

  /** The CPU time of the calling thread. */
  public static long cpuNs() {
    return Clock.THREADS.getCurrentThreadCpuTime();
  }

  private static Thread daemon(Thread thread) {
    thread.setDaemon(true);
    thread.setUncaughtExceptionHandler((failed, cause) -> Fatal.stop(failed.getName(), cause));
    return thread;
  }

  /**
   * Java's own priorities do nothing on Linux, where {@code nice} applies to the calling thread.
   */
  private static void lowerOwnPriority() {
    if (!System.getProperty("os.name", "").equals("Linux")) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle nice =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("nice"),
            FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));
    try {
      nice.invokeExact(BACKGROUND_NICE);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot lower a thread's priority", e);
    }
  }
}
