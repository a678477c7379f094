package io.slicewatch.server.process;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.slicewatch.engine.memory.HugePages;
import java.lang.management.ManagementFactory;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Has the system give the heap its memory before it is needed. Otherwise the collector is the first
 * to touch it, in a pause, just when a backlog grows. In a virtual machine that can take ten times
 * as long as the collection. {@code AlwaysPreTouch} would hold up the node's start for as long. See
 * journal/after-a-kill.md and journal/lanes-in-a-backlog.md.
 */
public final class HeapWarmUp {
  private static final Pattern BOUNDS = Pattern.compile("\\[0x(\\p{XDigit}+), 0x(\\p{XDigit}+)\\)");

  private HeapWarmUp() {}

  public static void startInBackground() {
    growToItsLimit();
    Threads.background("heap-warm-up").newThread(HeapWarmUp::run).start();
  }

  /**
   * Memory can be given only to the part of the heap that the collector has claimed, and it would
   * claim the rest in a backlog. A collection that must leave all of the heap free claims it now.
   */
  private static void growToItsLimit() {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    options.setVMOption("MinHeapFreeRatio", options.getVMOption("MaxHeapFreeRatio").getValue());
    System.gc();
  }

  /** Returns the size of the heap's address range, or 0 if the collector does not tell it. */
  static long run() {
    Matcher bounds = BOUNDS.matcher(describeHeap());
    if (!bounds.find()) {
      return 0;
    }
    long start = Long.parseUnsignedLong(bounds.group(1), 16);
    long bytes = Long.parseUnsignedLong(bounds.group(2), 16) - start;
    HugePages.populate(start, bytes);
    return bytes;
  }

  private static String describeHeap() {
    try {
      ObjectName commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
      return (String)
          ManagementFactory.getPlatformMBeanServer().invoke(commands, "gcHeapInfo", null, null);
    } catch (JMException e) {
      throw new IllegalStateException("the JVM does not describe its heap", e);
    }
  }
}
