package io.slicewatch.feeds.kafka;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How far one producer's heartbeats show that it has written.
 *
 * <p>Kafka orders nothing across partitions, so a heartbeat can overtake an earlier record, and the
 * producer can die in between. A heartbeat therefore counts only once later ones have followed it,
 * without a break, for as long as a record can take. See journal/kafka-progress.md.
 */
final class ProducerProgress {
  private static final int MOST_WAITING = 10_000;

  private record Beat(long timeNs, long arrivedNs) {}

  private final long delayNs;
  private final boolean repeatsAfterRestart;
  private final Deque<Beat> waiting = new ArrayDeque<>();
  private Beat last = new Beat(Long.MAX_VALUE, 0);
  private long lastSentNs;
  private volatile long writtenUntilNs;
  private volatile long comingNs;

  /**
   * Starts with no heartbeat heard.
   *
   * @param repeatsAfterRestart whether the producer, once restarted, first sends again all that
   *     followed a record which it had not written, as Debezium does. A break after which its
   *     heartbeats go on in time was then no restart
   */
  ProducerProgress(long delayNs, boolean repeatsAfterRestart) {
    this.repeatsAfterRestart = repeatsAfterRestart;
    this.delayNs = delayNs;
  }

  /**
   * Takes a heartbeat's own time, the moment of its arrival on the monotonic clock, and when its
   * producer says that it sent it.
   */
  void heard(long timeNs, long arrivedNs, long sentNs) {
    // If they were not sent that far apart too, it was their reader that paused.
    boolean wasBusy = repeatsAfterRestart && timeNs > last.timeNs && sentNs - lastSentNs >= delayNs;
    lastSentNs = sentNs;
    boolean isBreak = arrivedNs - last.arrivedNs > delayNs && !wasBusy;
    // A producer that goes back in time has restarted.
    boolean follows = timeNs >= last.timeNs && !isBreak;
    if (!follows) {
      waiting.clear();
    }
    if (follows || last.timeNs == Long.MAX_VALUE) {
      comingNs = timeNs;
    }
    last = new Beat(timeNs, arrivedNs);
    if (waiting.isEmpty() || arrivedNs - waiting.getLast().arrivedNs > delayNs / MOST_WAITING) {
      waiting.add(last);
    }
    while (!waiting.isEmpty() && arrivedNs - waiting.getFirst().arrivedNs >= delayNs) {
      writtenUntilNs = Math.max(writtenUntilNs(), waiting.removeFirst().timeNs - 1);
    }
  }

  /**
   * Takes a heartbeat from before this command started. It proves nothing, but is a sign of life.
   */
  void recalled(long timeNs) {
    comingNs = timeNs;
  }

  /** The time up to which all its records are in their partitions, or 0. For any thread. */
  long writtenUntilNs() {
    return writtenUntilNs;
  }

  /** The time of the last heartbeat that may come to count, or 0. For any thread. */
  long comingNs() {
    return comingNs;
  }
}
