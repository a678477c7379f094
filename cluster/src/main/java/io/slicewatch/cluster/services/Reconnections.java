package io.slicewatch.cluster.services;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells all of a node's lanes that sources are still on their way to one of them.
 *
 * <p>The lanes share the node's port, and a sender's queue for it. So while a crowd connects to one
 * lane, a live source of any other may be stuck behind it. Any thread may use this.
 */
public final class Reconnections {
  private final AtomicLong untilNs = new AtomicLong(Long.MIN_VALUE);

  /** More sources may be queueing until this cluster time. */
  public void expectUntil(long timeNs) {
    untilNs.accumulateAndGet(timeNs, Math::max);
  }

  public boolean areExpected(long timeNs) {
    return timeNs < untilNs.get();
  }
}
