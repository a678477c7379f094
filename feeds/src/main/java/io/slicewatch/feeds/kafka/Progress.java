package io.slicewatch.feeds.kafka;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Works out up to what time a partition has been read, from looks at where it ends.
 *
 * <p>Every record that had reached the partition when it was looked at lies before that end. So a
 * reader that has got there has had them all, whether the partition is busy, idle or far ahead. The
 * end includes open transactions, which a reader cannot pass, so they are waited for.
 */
final class Progress {
  /** A longer time without an answer may have kept producers out too. */
  private static final long OUTAGE_NS = Duration.ofSeconds(1).toNanos();

  private static final long LONGEST_GRACE_NS = Duration.ofSeconds(5).toNanos();
  private static final int MOST_LOOKS = 1000;

  private record Look(long timeNs, long end) {}

  private final Deque<Look> unreached = new ArrayDeque<>();
  private long reachedNs;
  private long latestNs;
  private long answeredNs;
  private long graceUntilNs;

  /**
   * Takes the end of the partition. After an outage, producers get as long again to send what they
   * were holding, and looks in that time say nothing.
   *
   * @param askedNs the cluster's time before the end was asked for, and {@code nowNs} after
   */
  void ended(long end, long askedNs, long nowNs) {
    long silenceNs = answeredNs == 0 ? 0 : nowNs - answeredNs;
    answeredNs = nowNs;
    if (silenceNs > OUTAGE_NS) {
      graceUntilNs = Math.max(graceUntilNs, nowNs + Math.min(silenceNs, LONGEST_GRACE_NS));
    }
    if (askedNs >= graceUntilNs) {
      if (unreached.size() == MOST_LOOKS) {
        unreached.removeLast();
      }
      unreached.add(new Look(askedNs, end));
      latestNs = askedNs;
    }
  }

  /** The time by which every record that had arrived is before an offset, or 0. */
  long readUntilNs(long offset) {
    while (!unreached.isEmpty() && unreached.getFirst().end <= offset) {
      reachedNs = unreached.removeFirst().timeNs;
    }
    return reachedNs;
  }

  /** The last time at which producers are known to have been able to write, or 0. */
  long writableNs() {
    return latestNs;
  }
}
