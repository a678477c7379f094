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
final class PartitionProgress {
  /** A longer time without an answer may have kept producers out too. */
  private static final long OUTAGE_NS = Duration.ofSeconds(1).toNanos();

  private static final long LONGEST_GRACE_NS = Duration.ofSeconds(5).toNanos();

  /**
   * A producer waits 30 s by default for a leader that has vanished, and only then asks who leads.
   */
  private static final long WAIT_FOR_LOST_LEADER_NS = Duration.ofSeconds(35).toNanos();

  /** One that was idle starts that wait with its next record, until its metadata is this old. */
  private static final long METADATA_AGE_NS = Duration.ofMinutes(5).toNanos();

  /**
   * A leader gives up on a follower after 30 s by default. What stays hidden longer is no record.
   */
  private static final long LONGEST_HIDDEN_NS = Duration.ofSeconds(45).toNanos();

  /** Brokers end a transaction that is older, by default. */
  private static final long LONGEST_TRANSACTION_NS = Duration.ofMinutes(15).toNanos();

  private static final int MOST_LOOKS = 1000;

  private record Look(long askedNs, long timeNs, long end) {}

  private final Deque<Look> unreached = new ArrayDeque<>();
  private final boolean isReplicated;
  private final boolean hadLostLeader;
  private long reachedNs;

  /** When the last look whose end has been reached was asked for. */
  private long caughtUpNs;

  private long latestNs;
  private long mostNs = Long.MAX_VALUE;
  private long answeredNs;
  private long graceUntilNs;
  private long lastEnd = -1;
  private long grewNs;
  private long shownNs;
  private long lostLeaderNs;
  private int epoch;

  /** The records from this offset on were written while looks were answered without a break. */
  private long watchedFrom = Long.MAX_VALUE;

  /** Starts with no look taken, from what an earlier relay knew. */
  PartitionProgress(boolean isReplicated, Bookmark kept) {
    this.isReplicated = isReplicated;
    this.epoch = kept.leaderEpoch();
    this.hadLostLeader = kept.hasLostLeader();
  }

  /** What a later relay must know, if it starts at a record of this epoch. */
  Bookmark bookmark(int recordEpoch) {
    return new Bookmark(
        recordEpoch, epoch, answeredNs == 0 ? hadLostLeader : heldForNs(answeredNs) > 0);
  }

  /** Has the next looks count as if they had been asked for no later than this. */
  void limitTo(long timeNs) {
    mostNs = timeNs;
  }

  /**
   * Takes the end of the partition. After an outage, producers get as long again to send what they
   * were holding, and looks in that time say nothing.
   *
   * @param askedNs the cluster's time before the end was asked for, and {@code nowNs} after
   */
  void ended(Brokers.End end, long askedNs, long nowNs) {
    boolean hasMoved = end.offset() != lastEnd;
    lastEnd = end.offset();
    grewNs = hasMoved ? nowNs : grewNs;
    shownNs = hasMoved || end.isWhole() ? nowNs : shownNs;
    boolean isWhole = end.isWhole() || nowNs - shownNs > LONGEST_HIDDEN_NS;
    if (!isWhole && !hasMoved) {
      return;
    }
    allowForOutage(epoch >= 0 && end.epoch() > epoch, nowNs);
    answeredNs = nowNs;
    epoch = end.epoch();
    if (askedNs < graceUntilNs) {
      return;
    }
    // The cluster gives up on a promise that stands still. A look takes far longer than this 1 ns.
    latestNs = Math.max(askedNs - heldForNs(askedNs), latestNs + 1);
    watchedFrom = Math.min(watchedFrom, end.offset());
    // What heartbeats cover has been replicated, so it is not among the records that are hidden.
    if (isWhole || mostNs != Long.MAX_VALUE) {
      if (unreached.size() == MOST_LOOKS) {
        unreached.removeLast();
      }
      unreached.add(new Look(askedNs, Math.min(latestNs, mostNs), end.offset()));
    }
  }

  private void allowForOutage(boolean hasNewLeader, long nowNs) {
    long silenceNs = nowNs - answeredNs;
    if (answeredNs == 0) {
      graceUntilNs = hasNewLeader ? nowNs + LONGEST_GRACE_NS : 0;
      // Nobody saw whether the old leader handed over.
      lostLeaderNs = hadLostLeader || (hasNewLeader && isReplicated) ? nowNs : 0;
    } else if (silenceNs > OUTAGE_NS) {
      watchedFrom = Long.MAX_VALUE;
      graceUntilNs = Math.max(graceUntilNs, nowNs + Math.min(silenceNs, LONGEST_GRACE_NS));
      lostLeaderNs = hasNewLeader && isReplicated ? nowNs : lostLeaderNs;
    }
  }

  /** How long a producer may now have been holding a record for a leader that is gone. */
  private long heldForNs(long nowNs) {
    boolean isRecent = nowNs - lostLeaderNs < METADATA_AGE_NS + WAIT_FOR_LOST_LEADER_NS;
    return lostLeaderNs != 0 && isRecent ? WAIT_FOR_LOST_LEADER_NS : 0;
  }

  /** The time by which every record that had arrived is before an offset, or 0. */
  long readUntilNs(long offset) {
    while (!unreached.isEmpty() && unreached.getFirst().end <= offset) {
      caughtUpNs = unreached.getFirst().askedNs;
      reachedNs = unreached.removeFirst().timeNs;
    }
    return reachedNs;
  }

  /** Whether only records that are still to be read, from an offset on, keep the promise back. */
  boolean hasBacklog(long offset) {
    return offset < lastEnd
        && (offset < watchedFrom
            || (unreached.isEmpty() ? Math.min(latestNs, mostNs) : unreached.getLast().timeNs)
                > reachedNs);
  }

  /**
   * Whether a reader that cannot pass an offset is behind a transaction that is worth waiting for:
   * records have been written behind it lately, or within the delay. A busy partition is also short
   * of its end, but only for a moment.
   */
  boolean awaitsTransaction(long offset, long delayNs) {
    return offset < lastEnd
        && !unreached.isEmpty()
        && answeredNs - grewNs < Math.max(delayNs, 2 * OUTAGE_NS)
        && answeredNs - unreached.getFirst().askedNs > 2 * OUTAGE_NS
        && answeredNs - unreached.getFirst().askedNs < LONGEST_TRANSACTION_NS;
  }

  /** Goes back to an earlier answer of {@link #readUntilNs}, since a batch was not taken. */
  void unread(long earlierNs) {
    reachedNs = earlierNs;
  }

  /** Whether records may have lain unread for longer than a look takes. */
  boolean isBehind(long nowNs) {
    return nowNs - caughtUpNs > 2 * OUTAGE_NS;
  }

  /**
   * The time up to which the records before an offset vouch for those after it, or 0. Producers
   * that were kept out write what they held one after another, so only watched records do.
   */
  long writableNs(long offset) {
    return offset >= watchedFrom ? Math.min(latestNs, mostNs) : 0;
  }
}
