package io.slicewatch.feeds.otlp;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * When each request that is still being read or relayed arrived. The receiver promises from the
 * oldest, so that its own delay makes no record late. Any thread may use it.
 *
 * <p>After a stall, requests wait in its sockets. They get as long again to be read. Senders whose
 * requests have failed get until their next retry. All those count as having arrived before the
 * trouble.
 */
final class OpenExports {
  /** The receiver asks more often than this, unless it is paused or the cluster is away. */
  private static final long STALL_NS = Duration.ofMillis(600).toNanos();

  /** No usual sender gives up on a request sooner. */
  private static final long TIMEOUT_NS = Duration.ofSeconds(5).toNanos();

  // By default, the Collector pauses for 5 s before its first retry, and each time half as long
  // again, up to 30 s. It varies each pause by half, and gives up after 5 minutes. SDKs are
  // quicker.
  private static final long FIRST_PAUSE_NS = Duration.ofMillis(7500).toNanos();
  private static final long LONGEST_PAUSE_NS = Duration.ofSeconds(45).toNanos();
  private static final long RETRIES_NS = Duration.ofMinutes(5).toNanos();

  /** How long a retry may take to arrive. */
  private static final long REQUEST_NS = Duration.ofSeconds(1).toNanos();

  private final LongSupplier monotonic;
  private final LongSupplier clock;
  private final SequencedMap<Object, Long> arrivalsNs = new LinkedHashMap<>();

  // On the monotonic clock.
  private long lookedNs;
  private long graceUntilNs;

  /** Short stalls extend a grace until this, so that a receiver which is always slow moves on. */
  private long extendedUntilNs;

  /** When the first request failed, of those that the present grace is for. */
  private long troubleFromNs;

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

  /**
   * Senders may have been turned away since an earlier receiver had dealt with all up to a time.
   */
  synchronized void followPredecessor(long settledUntilNs) {
    long nowNs = monotonic.getAsLong();
    long awayNs = Math.clamp(clock.getAsLong() - settledUntilNs, 0, LONGEST_PAUSE_NS);
    beginGrace(nowNs, 0, awayNs);
    awaitRetries(nowNs);
  }

  /** Notes that a request has been told to come again. */
  synchronized void turnAway(Object request) {
    long nowNs = monotonic.getAsLong();
    if (!isInGrace() || nowNs - troubleFromNs > RETRIES_NS) {
      beginGrace(nowNs, lookedAtNs, 0);
    }
    seenUntilNs = Math.min(seenUntilNs, arrivalsNs.getOrDefault(request, seenUntilNs));
    awaitRetries(nowNs);
  }

  /** Holds the promise at a time, after trouble that has lasted this long. */
  private void beginGrace(long nowNs, long heldAtNs, long troubleNs) {
    seenUntilNs = heldAtNs;
    troubleFromNs = nowNs - troubleNs;
    extendedUntilNs = nowNs + TIMEOUT_NS + REQUEST_NS;
  }

  /** Pauses that were short by half can be followed by one that is long by half. */
  private void awaitRetries(long nowNs) {
    long pauseNs = Math.min(FIRST_PAUSE_NS + (nowNs - troubleFromNs) / 2 * 3, LONGEST_PAUSE_NS);
    graceUntilNs = Math.max(graceUntilNs, nowNs + pauseNs + REQUEST_NS);
    extendedUntilNs = Math.min(graceUntilNs, troubleFromNs + RETRIES_NS);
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
      if (!isInGrace() || lookedNs > extendedUntilNs) {
        beginGrace(nowNs, timeNs - passedNs, Math.min(passedNs, LONGEST_PAUSE_NS));
      }
      if (passedNs < TIMEOUT_NS) {
        graceUntilNs = Math.max(graceUntilNs, nowNs + passedNs);
      } else {
        awaitRetries(nowNs);
      }
    }
    lookedNs = nowNs;
    lookedAtNs = timeNs;
    seenUntilNs = isInGrace() ? seenUntilNs : timeNs;
    return arrivalsNs.isEmpty()
        ? seenUntilNs
        : Math.min(seenUntilNs, arrivalsNs.firstEntry().getValue());
  }
}
