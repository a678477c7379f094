package io.slicewatch.feeds;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.slicewatch.emitter.sender.ClockReadings;
import io.slicewatch.traces.relay.RelayBatch;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps reading the cluster's clock: twice a second, and sooner when someone waits for it. */
public final class ClusterTimes {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterTimes.class);
  private static final long IDLE_PAUSE_MS = 500;
  private static final long LEAST_PAUSE_MS = 25;
  private static final long POLL_MS = 5;

  /** The first calls of a process are slow, and so say little. */
  private static final int FIRST_READINGS = 5;

  private final Nodes nodes;
  private final ClockReadings readings = new ClockReadings();
  private final Semaphore wanted = new Semaphore(0);
  private final RareWarning unreachable = new RareWarning(LOG);

  private ClusterTimes(Nodes nodes) {
    this.nodes = nodes;
  }

  /** Waits until the cluster has answered, and goes on reading for as long as the process runs. */
  public static ClusterTimes start(Nodes nodes) throws InterruptedException {
    ClusterTimes times = new ClusterTimes(nodes);
    for (int taken = 0; taken < FIRST_READINGS; ) {
      if (times.read()) {
        taken++;
      } else {
        Thread.sleep(LEAST_PAUSE_MS);
      }
    }
    Thread.ofPlatform().daemon().name("cluster-clock").start(times::keepReading);
    return times;
  }

  public ClockReadings readings() {
    return readings;
  }

  /** Waits for a reading from after a moment, which bounds how late that moment was. */
  public void awaitReadingAfter(long monotonicNs) throws InterruptedException {
    while (!readings.confirms(monotonicNs)) {
      wanted.release();
      Thread.sleep(POLL_MS);
    }
  }

  private void keepReading() {
    try {
      while (true) {
        Thread.sleep(LEAST_PAUSE_MS);
        boolean _ = wanted.tryAcquire(IDLE_PAUSE_MS, MILLISECONDS);
        try {
          read();
        } catch (RuntimeException refused) {
          unreachable.warn("the cluster does not tell its time: " + refused.getMessage());
        }
        wanted.drainPermits();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean read() {
    long askedNs = System.nanoTime();
    try {
      RelayBatch.Time time = nodes.time();
      readings.add(askedNs, System.nanoTime(), time.timeNs(), time.errorNs());
      return true;
    } catch (IOException e) {
      unreachable.warn("waiting for the cluster: " + e.getMessage());
      return false;
    }
  }
}
