package io.slicewatch.cluster.log;

import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.runtime.Message;
import java.util.List;

/** What the actors of one log say to each other. */
public sealed interface LogMessage extends Message {
  /** Passes between the two copies of an open segment, and so proves that it has been opened. */
  sealed interface InSegment extends LogMessage {
    long epoch();
  }

  /** Primary to backup: the next entry. */
  record Append(long epoch, long offset, long committed, byte[] entry) implements InSegment {}

  /** Primary to backup, on every tick. */
  record Beat(long epoch, long end, long committed, boolean hearsYou, boolean preparesMove)
      implements InSegment {}

  /** Primary to backup, with each beat: see {@link LogOwner#hasBacklog}. */
  record Backlog(long epoch) implements InSegment {}

  /** Primary to backup: a head to save. */
  record SaveHead(long epoch, Head head, long trimOffset) implements InSegment {}

  /** Backup to primary, after every sync and on every tick. */
  record Synced(
      long epoch, long end, int syncTicks, long freeBytes, int standbyRoom, boolean hearsYou)
      implements InSegment {}

  /** Backup to primary: the rest of its {@link io.slicewatch.cluster.services.DiskRoom}. */
  record Passing(long epoch, long bytes, long grownBytes) implements InSegment {}

  /** Backup to primary: the entries from this offset on were lost on the way. */
  record Resend(long epoch, long offset) implements InSegment {}

  /**
   * The sender takes no more entries in this segment, and its copy ends here.
   *
   * @param restarted if so, the sender's disk may be old, and the segment longer
   * @param restored whether an operator has said that it is
   * @param headless whether the sender has no head, as on an empty disk
   */
  record Fenced(long epoch, long end, boolean restarted, boolean restored, boolean headless)
      implements LogMessage {}

  /** Asks a node's agent whether the node runs. */
  record Knock() implements LogMessage {}

  /** The answer to {@link Knock}. */
  record AtHome() implements LogMessage {}

  /** Asks the other copy for its newest head. */
  record AskHead(long epoch) implements LogMessage {}

  /** The answer to {@link AskHead}. */
  record OtherHead(long epoch, Head head) implements LogMessage {}

  /**
   * Asks a candidate to show that it runs and that its disk syncs.
   *
   * @param releases a node whose map has fewer keeps quiet, here and for {@link Prepare}. It may be
   *     about to learn of a release that is already over, and delete its files
   */
  record Probe(long round, long releases) implements LogMessage {}

  /** The answer to {@link Probe}. */
  record Able(long round, long freeBytes) implements LogMessage {}

  /**
   * Asks one of a new pair to sync the start of the next segment. It is sent once only, so that a
   * node that remembers it has not restarted since the segment opened.
   */
  record Prepare(Segment segment, Opening.SegmentOrigin origin, Head head, List<byte[]> tail)
      implements LogMessage {}

  /** The answer to {@link Prepare}. */
  record Prepared(long epoch) implements LogMessage {}

  /** Asks a holder for committed entries from an offset on, and below {@code end}. */
  record Fetch(long request, long epoch, long offset, long end, int maxBytes)
      implements LogMessage {}

  /** The answer to {@link Fetch}: none if the holder cannot read the first. */
  record Fetched(long request, List<byte[]> entries) implements LogMessage {}
}
