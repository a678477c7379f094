package io.slicewatch.feeds;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.slicewatch.emitter.host.UnslewedClock;
import io.slicewatch.emitter.sender.ClockReadings;
import io.slicewatch.traces.relay.RelayBatch;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps reading the cluster's clock: twice a second, and sooner when someone waits for it. */
public final class ClusterTimes {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterTimes.class);
  private static final long IDLE_PAUSE_MS = 500;
  private static final long LEAST_PAUSE_MS = 25;
  private static final long POLL_MS = 5;
  private static final long WATCH_PAUSE_MS = 50;

  /** The first calls of a process are slow, and so say little. */
  private static final int FIRST_READINGS = 5;

  private final Nodes nodes;
  private final ClockReadings readings =
      new ClockReadings(UnslewedClock::nowNs, UnslewedClock::unseenSlewPpm);
  private final Semaphore wanted = new Semaphore(0);
  private final RareWarning unreachable = new RareWarning(LOG);

  private volatile long answeredNs = System.nanoTime();

  private ClusterTimes(Nodes nodes) {
    this.nodes = nodes;
  }

  /**
   * Waits until the cluster has answered, and goes on reading for as long as the process runs.
   *
   * @param earlier what an earlier process knew since this host's boot, if any did
   */
  public static ClusterTimes start(Nodes nodes, ClockReadings.@Nullable Summary earlier)
      throws InterruptedException {
    ClusterTimes times = new ClusterTimes(nodes);
    UnslewedClock.awaitLink();
    times.readings.startWatching(UnslewedClock.lead());
    Thread.ofPlatform().daemon().name("slews").start(times::keepWatching);
    ClockReadings first = new ClockReadings(UnslewedClock::nowNs, UnslewedClock::unseenSlewPpm);
    for (int taken = 0; taken < FIRST_READINGS; ) {
      if (times.read(first)) {
        taken++;
      } else {
        Thread.sleep(LEAST_PAUSE_MS);
      }
    }
    // Moments before any reading are placed by the first, so that must be the best of them all.
    ClockReadings.Summary best = first.summary();
    if (earlier == null) {
      times.readings.add(best);
    } else {
      times.readings.resume(earlier, best);
    }
    Thread.ofPlatform().daemon().name("cluster-clock").start(times::keepReading);
    return times;
  }

  public ClockReadings readings() {
    return readings;
  }

  /** Waits for a reading from after a moment, which bounds how late that moment was. */
  public void awaitReadingAfter(long monotonicNs) throws InterruptedException {
    boolean _ = hasReadingWithin(monotonicNs, Long.MAX_VALUE);
  }

  /** The same, but gives up so long after that moment. */
  public boolean hasReadingWithin(long monotonicNs, long patienceNs) throws InterruptedException {
    while (!readings.confirms(monotonicNs)) {
      if (System.nanoTime() - monotonicNs > patienceNs) {
        return false;
      }
      wanted.release();
      Thread.sleep(POLL_MS);
    }
    return true;
  }

  /** For how long no node has told the time. */
  public long unansweredForNs() {
    return System.nanoTime() - answeredNs;
  }

  private void keepReading() {
    try {
      while (true) {
        Thread.sleep(LEAST_PAUSE_MS);
        boolean _ = wanted.tryAcquire(IDLE_PAUSE_MS, MILLISECONDS);
        try {
          read(readings);
        } catch (RuntimeException refused) {
          unreachable.warn("the cluster does not tell its time: " + refused.getMessage());
        }
        wanted.drainPermits();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** A call for the time may hang for as long as the cluster is away. */
  private void keepWatching() {
    try {
      while (true) {
        readings.watchForSlews();
        Thread.sleep(WATCH_PAUSE_MS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean read(ClockReadings into) {
    long askedNs = System.nanoTime();
    try {
      RelayBatch.Time time = nodes.time();
      into.add(askedNs, System.nanoTime(), time.timeNs(), time.errorNs());
      answeredNs = System.nanoTime();
      return true;
    } catch (IOException e) {
      unreachable.warn("waiting for the cluster: " + e.getMessage());
      return false;
    }
  }
}
