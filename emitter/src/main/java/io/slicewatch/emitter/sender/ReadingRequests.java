package io.slicewatch.emitter.sender;

import io.slicewatch.wire.ClockReading;
import io.slicewatch.wire.Protocol;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * The sessions whose records wait for a reading of the cluster's clock. Any reading serves them
 * all, so a process with thousands of sources asks for few more than a process with one.
 */
final class ReadingRequests {
  private static final long RETRY_NS = 10_000_000;
  private static final long UNSURE_NS = ClockHistory.SHORTEST_STOP_NS / 2;
  private static final int MOST_RETRIES_AT_ONCE = 4;

  private record Waiter(LaneSession session, long monotonicNs) {}

  private final Platform platform;
  private final ClockHistory history;
  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::monotonicNs));
  private long askedNs = Long.MIN_VALUE;
  private boolean retryIsDue;
  private long retryAfterNs = RETRY_NS;

  ReadingRequests(Platform platform, ClockHistory history) {
    this.platform = platform;
    this.history = history;
  }

  /** Calls {@link LaneSession#confirmed} once a reading confirms a moment. */
  void await(LaneSession session, long monotonicNs) {
    waiters.add(new Waiter(session, monotonicNs));
    if (askedNs < monotonicNs && session.askTime()) {
      askedNs = platform.monotonicNs();
    } else {
      retrySoon();
    }
  }

  /**
   * Call this after every reading, even one that was of no use. A node that is itself unsure of the
   * time, as all are for seconds after a long stall, would answer a quick retry no better.
   */
  void heard(ClockReading reading) {
    if (!reading.equals(ClockReading.NONE)) {
      boolean isUnsure = reading.errorNs() > UNSURE_NS && !history.confirms(reading.stampNs());
      retryAfterNs = isUnsure ? Protocol.PERIOD_NS : RETRY_NS;
    }
    while (!waiters.isEmpty() && history.confirms(waiters.element().monotonicNs())) {
      waiters.remove().session().confirmed();
    }
    retrySoon();
  }

  /** Forgets the sessions and the timer. */
  void startOver() {
    waiters.clear();
    retryIsDue = false;
  }

  private void retrySoon() {
    if (!retryIsDue && !waiters.isEmpty()) {
      retryIsDue = true;
      platform.schedule(retryAfterNs, this::retry);
    }
  }

  /** The question that these sessions relied on may have gone to a node that is cut off. */
  private void retry() {
    retryIsDue = false;
    long overdueNs = platform.monotonicNs() - RETRY_NS;
    int asked = 0;
    for (Waiter waiter : waiters) {
      if (waiter.monotonicNs() > overdueNs) {
        retrySoon();
      } else if (waiter.session().askTime() && ++asked == MOST_RETRIES_AT_ONCE) {
        retrySoon();
        return;
      }
    }
  }
}
