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
  private final Deque<Beat> waiting = new ArrayDeque<>();
  private Beat last = new Beat(Long.MAX_VALUE, 0);
  private volatile long writtenUntilNs;
  private volatile long comingNs;

  ProducerProgress(long delayNs) {
    this.delayNs = delayNs;
  }

  /** Takes a heartbeat's own time, and the moment of its arrival on the monotonic clock. */
  void heard(long timeNs, long arrivedNs) {
    // A producer that goes back in time has restarted.
    if (timeNs < last.timeNs || arrivedNs - last.arrivedNs > delayNs) {
      waiting.clear();
    } else {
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

  /** The time up to which all its records are in their partitions, or 0. For any thread. */
  long writtenUntilNs() {
    return writtenUntilNs;
  }

  /** The time of the last heartbeat that followed another without a break, or 0. For any thread. */
  long comingNs() {
    return comingNs;
  }
}
