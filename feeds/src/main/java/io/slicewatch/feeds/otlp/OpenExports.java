package io.slicewatch.feeds.otlp;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * When each request that is still being read or relayed arrived. The receiver promises from the
 * oldest, so that its own delay makes no record late. Any thread may use it.
 *
 * <p>After a stall, requests wait in its sockets, and senders hold what it did not take. They get
 * as long again to deliver that, and it counts as having arrived before the stall.
 */
final class OpenExports {
  /** The receiver asks more often than this, unless it is paused or the cluster is away. */
  private static final long STALL_NS = Duration.ofMillis(600).toNanos();

  /** The longest pause between an SDK's retries, and a second for the request. */
  private static final long LONGEST_GRACE_NS = Duration.ofSeconds(6).toNanos();

  private final LongSupplier monotonic;
  private final LongSupplier clock;
  private final SequencedMap<Object, Long> arrivalsNs = new LinkedHashMap<>();

  // On the monotonic clock.
  private long lookedNs;
  private long graceFromNs;
  private long graceUntilNs;

  /** What has reached the receiver before this time has been seen. */
  private long seenUntilNs;

  /** The cluster's time at the last look. */
  private long lookedAtNs;

  OpenExports(LongSupplier clock, LongSupplier monotonic) {
    this.clock = clock;
    this.monotonic = monotonic;
    seenUntilNs = clock.getAsLong();
    lookedAtNs = seenUntilNs;
    lookedNs = monotonic.getAsLong();
    graceUntilNs = lookedNs;
  }

  /** Senders have been turned away since an earlier receiver stopped. */
  synchronized void followPredecessor() {
    seenUntilNs = 0;
    graceFromNs = monotonic.getAsLong();
    graceUntilNs = graceFromNs + LONGEST_GRACE_NS;
  }

  synchronized boolean isInGrace() {
    return lookedNs < graceUntilNs;
  }

  synchronized void add(Object request) {
    arrivalsNs.put(request, seenUntilNs);
  }

  /** Forgets a request that the cluster has accepted, or that has been refused. */
  synchronized void remove(Object request) {
    arrivalsNs.remove(request);
  }

  /** Every request that arrived before this time has been dealt with. */
  synchronized long settledUntilNs() {
    long timeNs = clock.getAsLong();
    long nowNs = monotonic.getAsLong();
    // Only the cluster's clock shows a suspension of this host.
    long passedNs = Math.max(nowNs - lookedNs, timeNs - lookedAtNs);
    if (passedNs > STALL_NS) {
      // A receiver that is always slow must still move on, so stalls extend one grace only so far.
      boolean isSpent = lookedNs - graceFromNs > LONGEST_GRACE_NS;
      if (!isInGrace() || isSpent) {
        graceFromNs = nowNs;
        seenUntilNs = timeNs - passedNs;
      }
      graceUntilNs = Math.max(graceUntilNs, nowNs + Math.min(passedNs, LONGEST_GRACE_NS));
    }
    lookedNs = nowNs;
    lookedAtNs = timeNs;
    seenUntilNs = isInGrace() ? seenUntilNs : timeNs;
    return arrivalsNs.isEmpty() ? seenUntilNs : arrivalsNs.firstEntry().getValue();
  }
}
