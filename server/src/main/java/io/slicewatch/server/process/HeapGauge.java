package io.slicewatch.server.process;

import static java.lang.management.MemoryType.HEAP;

import com.sun.management.GarbageCollectionNotificationInfo;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shrinks the bounds on what clients and other nodes can make a node hold, while its heap is nearly
 * full. Together those bounds exceed the heap, since they are rarely all in use.
 *
 * <p>Only a full collection tells what is live. After any other, a node with a backlog seems full
 * though a third of its heap is garbage. The collector makes full ones ever more often as the live
 * part grows, and always before it gives up. See journal/one-budget-for-the-heap.md.
 */
public final class HeapGauge {
  private static final Logger LOG = LoggerFactory.getLogger(HeapGauge.class);

  /** A backlog alone fills up to four fifths of a small node's heap. */
  private static final long FULL_BYTES = Runtime.getRuntime().maxMemory() / 20 * 17;

  /** Each queue keeps this part, so that the messages which end a backlog still pass. */
  private static final int LEAST_PARTS = 4;

  /** Shedding frees memory, which is no reason to let the flood back in at once. */
  private static final long FULL_FOR_NS = TimeUnit.SECONDS.toNanos(10);

  private static volatile boolean wasFull;
  private static volatile long fullNs;

  private HeapGauge() {}

  /** What a queue may hold now. */
  public static long bound(long usualBytes) {
    return isFull() ? usualBytes / LEAST_PARTS : usualBytes;
  }

  private static boolean isFull() {
    return wasFull && System.nanoTime() - fullNs < FULL_FOR_NS;
  }

  /** Follows this process's collections from now on. */
  public static void start() {
    List<String> pools =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == HEAP)
            .map(MemoryPoolMXBean::getName)
            .toList();
    // Describing each of the many small collections would be wasted work.
    ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(collector -> collector.getName().equals("G1 Old Generation"))
        .map(NotificationEmitter.class::cast)
        .forEach(collector ->
            collector.addNotificationListener(
                (notice, _) -> collected((CompositeData) notice.getUserData(), pools), null, null));
  }

  private static void collected(CompositeData notice, List<String> pools) {
    Map<String, MemoryUsage> after =
        GarbageCollectionNotificationInfo.from(notice).getGcInfo().getMemoryUsageAfterGc();
    long liveBytes =
        pools.stream()
            .map(after::get)
            .filter(Objects::nonNull)
            .mapToLong(MemoryUsage::getUsed)
            .sum();
    if (liveBytes > FULL_BYTES) {
      boolean isNews = !isFull();
      fullNs = System.nanoTime();
      wasFull = true;
      if (isNews) {
        LOG.warn(
            "The heap is nearly full, with {} MiB in use, so this node holds less for clients and other nodes. Give it more memory",
            liveBytes >> 20);
      }
    }
  }
}
