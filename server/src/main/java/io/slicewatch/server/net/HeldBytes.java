package io.slicewatch.server.net;

import io.netty.util.concurrent.EventExecutor;
import io.slicewatch.server.process.HeapGauge;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds memory whose release depends on the other end of a connection: what has been half sent,
 * and what has not yet been read. Past the bound it evicts whoever has held memory longest, so slow
 * clients harm only themselves. All of a process's loops may share one.
 */
public final class HeldBytes {
  /** A connection, or one direction of one. */
  public interface Holder {
    /** Lets go of the memory at once, usually by closing the connection. */
    void abort();
  }

  private record Holding(EventExecutor loop, long bytes) {}

  private final long limitBytes;
  private final LinkedHashMap<Holder, Holding> holders = new LinkedHashMap<>();
  private final Map<EventExecutor, List<Holder>> toEvict = new HashMap<>();
  private long totalBytes;

  /** A holder that is alone may exceed the limit, so that the largest message can always pass. */
  public HeldBytes(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Records what a connection holds now. It keeps its place in line until it is released.
   *
   * @param loop the calling thread, on which it is also evicted
   */
  public void hold(Holder holder, EventExecutor loop, long bytes) {
    for (EventExecutor other : record(holder, new Holding(loop, bytes))) {
      if (!other.inEventLoop() && !other.isShuttingDown()) {
        other.execute(() -> evictOn(other));
      }
    }
    // A loop that reads a flood may not get to its tasks for thousands of sockets.
    evictOn(loop);
  }

  public synchronized void release(Holder holder) {
    Holding before = holders.remove(holder);
    totalBytes -= before == null ? 0 : before.bytes();
  }

  /** Chooses who must go to make room, and returns the loops that have yet to hear of it. */
  private synchronized List<EventExecutor> record(Holder holder, Holding holding) {
    Holding before = holders.put(holder, holding);
    totalBytes += holding.bytes() - (before == null ? 0 : before.bytes());
    List<EventExecutor> toTell = new ArrayList<>();
    while (totalBytes > HeapGauge.bound(limitBytes) && holders.size() > 1) {
      Map.Entry<Holder, Holding> oldest = holders.firstEntry();
      release(oldest.getKey());
      if (!toEvict.containsKey(oldest.getValue().loop())) {
        toTell.add(oldest.getValue().loop());
      }
      toEvict
          .computeIfAbsent(oldest.getValue().loop(), _ -> new ArrayList<>())
          .add(oldest.getKey());
    }
    return toTell;
  }

  private void evictOn(EventExecutor loop) {
    List<Holder> evicted;
    synchronized (this) {
      evicted = toEvict.remove(loop);
    }
    if (evicted != null) {
      evicted.forEach(Holder::abort);
    }
  }
}
