package io.slicewatch.server.net;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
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
  private long totalBytes;

  /** A holder that is alone may exceed the limit, so that the largest message can always pass. */
  public HeldBytes(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Records what a connection holds now. It keeps its place in line until it is released.
   *
   * @param loop the thread on which it is to be evicted
   */
  public void hold(Holder holder, EventExecutor loop, long bytes) {
    for (Map.Entry<Holder, Holding> evicted : record(holder, new Holding(loop, bytes))) {
      if (evicted.getValue().loop().inEventLoop()) {
        evicted.getKey().abort();
      } else if (!evicted.getValue().loop().isShuttingDown()) {
        evicted.getValue().loop().execute(evicted.getKey()::abort);
      }
    }
  }

  public synchronized void release(Holder holder) {
    Holding before = holders.remove(holder);
    totalBytes -= before == null ? 0 : before.bytes();
  }

  /** Returns those that must go to make room. */
  private synchronized List<Map.Entry<Holder, Holding>> record(Holder holder, Holding holding) {
    Holding before = holders.put(holder, holding);
    totalBytes += holding.bytes() - (before == null ? 0 : before.bytes());
    List<Map.Entry<Holder, Holding>> evicted = new ArrayList<>();
    while (totalBytes > limitBytes && holders.size() > 1) {
      evicted.add(holders.firstEntry());
      release(evicted.getLast().getKey());
    }
    return evicted;
  }
}
