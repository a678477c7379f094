package io.slicewatch.server.delivery;

import java.time.Duration;

/** Allows a burst of calls, and then one in each interval. What is not used is saved up again. */
final class CallBudget {
  private final long intervalNs;
  private final long burstNs;

  /** When the budget would be whole again, if no more calls were made. */
  private long wholeAtNanos;

  CallBudget(int burst, Duration interval, long nowNanos) {
    this.intervalNs = interval.toNanos();
    this.burstNs = (burst - 1) * intervalNs;
    this.wholeAtNanos = nowNanos;
  }

  /** How long the next call must wait. */
  Duration waitAt(long nowNanos) {
    return Duration.ofNanos(Math.max(0, wholeAtNanos - nowNanos - burstNs));
  }

  void spend(long nowNanos) {
    wholeAtNanos = nowNanos + Math.max(0, wholeAtNanos - nowNanos) + intervalNs;
  }

  /** Waits until a call is allowed, and counts it. */
  void awaitTurn() throws InterruptedException {
    Thread.sleep(waitAt(System.nanoTime()));
    spend(System.nanoTime());
  }
}
