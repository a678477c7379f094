package io.slicewatch.cluster.lane;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The connections that have used up their credit. A backlog comes in rounds, each of which ends
 * with its slowest source. So a large rise is sent to all at once, and not as the answer to each
 * one's next frame, which may be seconds away on a busy host.
 */
final class CreditWaits {
  /** A smaller rise is not worth a write and a frame for every source. */
  static final long LEAST_RISE_NS = TimeUnit.SECONDS.toNanos(1);

  private final Set<EmitterSession> waiting = new LinkedHashSet<>();

  /** None that waits has less credit than this. */
  private long leastNs = Long.MAX_VALUE;

  void add(EmitterSession session, long creditNs) {
    waiting.add(session);
    leastNs = Math.min(leastNs, creditNs);
  }

  void remove(EmitterSession session) {
    waiting.remove(session);
  }

  /** Call this every tick, with the lane's credit. */
  void offer(long creditNs) {
    if (creditNs - LEAST_RISE_NS >= leastNs) {
      List<EmitterSession> all = List.copyOf(waiting);
      waiting.clear();
      leastNs = Long.MAX_VALUE;
      all.forEach(session -> session.raiseCredit(creditNs));
    }
  }
}
