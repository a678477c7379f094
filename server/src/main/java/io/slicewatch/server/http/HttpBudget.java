package io.slicewatch.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.slicewatch.server.net.HeldBytes;
import io.slicewatch.server.process.HeapGauge;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;

/**
 * All the memory that a node's HTTP clients can make it use.
 *
 * <p>An eighth is for connections that are idle or sending a request's head, and a quarter for
 * bodies that are arriving and answers that stay unread. Clients decide how long those are held, so
 * there the oldest gives way. Three eighths are for requests in progress, and a quarter for making
 * their answers. Those end by themselves, so there the newest is refused with a 429. No stage waits
 * for room in a share of which it holds some, so a flood slows requests down but cannot stop them
 * all.
 */
public final class HttpBudget {
  private static final long RESERVE_PATIENCE_MS = 1000;
  private static final int KIB = 1024;

  final HeldBytes connections;
  final HeldBytes transfers;
  private final long totalBytes;
  private final long callBytes;

  /** The KiB that are free for making answers. Calls get them in turn. */
  private final Semaphore reservable;

  private final Map<HttpRoute, Long> admittedByRoute = new HashMap<>();
  private long admittedBytes;

  public HttpBudget(long totalBytes) {
    this.totalBytes = totalBytes;
    this.connections = new HeldBytes(totalBytes / 8);
    this.transfers = new HeldBytes(totalBytes / 4);
    this.callBytes = totalBytes * 3 / 8;
    this.reservable = new Semaphore(kibibytes(totalBytes / 4), true);
  }

  /** The budget of a node with this much memory, of which the heap is a quarter. */
  public static HttpBudget forNode(long memoryBytes) {
    return new HttpBudget(Math.min(memoryBytes / 4, Runtime.getRuntime().maxMemory()) / 4);
  }

  /**
   * Lets a call start, or refuses it.
   *
   * <p>One route cannot take the whole share, and a little is kept for the routes that need no
   * token, such as health. A call that costs more than a route may take is let in when that route
   * has nothing else in progress. It is counted as less than it costs, but two such never fit.
   */
  synchronized Lease admit(HttpRoute route, long costBytes) {
    if (costBytes > totalBytes) {
      throw new HttpFailure(
          413, "this body needs more memory than the node has for requests: send it in parts");
    }
    long routeBytes = callBytes * 3 / 4;
    long bytes = Math.min(costBytes, routeBytes);
    long limitBytes = route.role() == null ? callBytes : callBytes * 15 / 16;
    long inRouteBytes = admittedByRoute.getOrDefault(route, 0L);
    if ((inRouteBytes > 0 && inRouteBytes + bytes > HeapGauge.bound(routeBytes))
        || admittedBytes + bytes > limitBytes) {
      throw busy();
    }
    count(route, bytes);
    return new Lease(route, bytes);
  }

  static HttpFailure busy() {
    return new HttpFailure(429, "the node's memory for requests is in use: try again shortly");
  }

  private synchronized void count(HttpRoute route, long bytes) {
    admittedByRoute.merge(route, bytes, Long::sum);
    admittedBytes += bytes;
  }

  private static int kibibytes(long bytes) {
    return Math.toIntExact(Math.ceilDiv(bytes, KIB));
  }

  /** One call's memory. Its handler uses it, and then its connection, never both at once. */
  final class Lease {
    private final HttpRoute route;
    private long admitted;
    private int reservedKib;

    private Lease(HttpRoute route, long admitted) {
      this.route = route;
      this.admitted = admitted;
    }

    long maxReservableBytes() {
      return totalBytes / 8;
    }

    void reserve(long bytes) {
      int kib = Math.min(kibibytes(bytes), kibibytes(maxReservableBytes()) - reservedKib);
      try {
        if (kib > 0 && !reservable.tryAcquire(kib, RESERVE_PATIENCE_MS, MILLISECONDS)) {
          throw busy();
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw busy();
      }
      reservedKib += kib;
    }

    /** Whether an answer of this size is counted, or is the largest that could be. */
    boolean covers(long bytes) {
      return Math.min(bytes, maxReservableBytes()) <= admitted + (long) reservedKib * KIB;
    }

    /** Gives back what is reserved beyond this much. */
    void keepReserved(long bytes) {
      int spareKib = Math.max(0, reservedKib - kibibytes(bytes));
      reservable.release(spareKib);
      reservedKib -= spareKib;
    }

    void end() {
      keepReserved(0);
      count(route, -admitted);
      admitted = 0;
    }
  }
}
