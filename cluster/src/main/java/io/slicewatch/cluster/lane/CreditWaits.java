package io.slicewatch.cluster.lane;

import io.slicewatch.wire.Reply;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The connections that have run out of credit since it was last unlimited. A backlog comes in
 * rounds, each of which ends with its slowest source. So a large rise is sent at once to all that
 * can use it, and not as the answer to each one's next frame, which may be seconds away on a busy
 * host.
 */
final class CreditWaits {
  /** A smaller rise is not worth a write and a frame for every source. */
  static final long LEAST_RISE_NS = TimeUnit.SECONDS.toNanos(1);

  private final Set<EmitterSession> waiting = new LinkedHashSet<>();

  void add(EmitterSession session) {
    waiting.add(session);
  }

  void remove(EmitterSession session) {
    waiting.remove(session);
  }

  /** Call this every tick, with the lane's credit. */
  void offer(long creditNs) {
    List.copyOf(waiting).forEach(session -> session.offerCredit(creditNs));
    if (creditNs == Reply.Credit.UNLIMITED) {
      waiting.clear();
    }
  }
}
