package io.slicewatch.cluster.verdicts;

import io.slicewatch.cluster.runtime.Message;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Requests to the verdict log's primary, and its replies. A request that gets no reply within two
 * seconds is sent again to the primary that the newest map names.
 *
 * <p>A cursor is a {@linkplain Cursors place} in the log, and means the same on every node for
 * ever. To list every verdict, ask {@link FindEnd}, and {@link Read} from 0 until {@link Page#next}
 * reaches that end.
 */
public interface VerdictMessage extends Message {
  /** Answered with {@link End}, and only by a primary that proves that it still leads. */
  record FindEnd() implements VerdictMessage {}

  /**
   * The bounds of the log.
   *
   * @param first the oldest cursor that is still kept
   * @param end past every verdict that was stored before the question was asked
   */
  record End(long first, long end) implements VerdictMessage {}

  /**
   * Asks where the verdicts are whose times are this or later, and that {@link ReadRange} gives.
   * Answered like {@link FindEnd}.
   */
  record FindSince(long number, long timeNs) implements VerdictMessage {}

  /**
   * The same for {@link Read}, but answered at once, so perhaps by a primary that has been deposed.
   */
  record PeekSince(long timeNs) implements VerdictMessage {}

  /** The answer to the {@link FindSince} with this number: all are between these cursors. */
  record Span(long number, long first, long end) implements VerdictMessage {}

  /**
   * Asks for a {@link Page} of about {@code maxBytes}. A cursor older than what is kept reads from
   * the oldest. At the end of the log the reply waits up to {@code waitNs} for a new verdict, and
   * none comes from a primary that has lost touch with its backup, since it may have been deposed.
   *
   * @param ahead null to read in log order. Otherwise small batches may pass a storm, and this is
   *     the last {@link Page#ahead}, or at first 0: the reader has had all small ones before it
   */
  record Read(long cursor, int maxBytes, long waitNs, @Nullable Long ahead)
      implements VerdictMessage {
    public static Read inOrder(long cursor, int maxBytes, long waitNs) {
      return new Read(cursor, maxBytes, waitNs, null);
    }

    /** Asks for a page with no verdicts, only to learn whether the log goes beyond a cursor. */
    public static Read peek(long cursor, long waitNs) {
      return inOrder(cursor, 0, waitNs);
    }
  }

  /**
   * Like a {@link Read} in order, but the page may leave out any batch that has no violation or
   * suspect whose binding reaches into these positions. It also gives the verdicts that have
   * expired and are still on disk. It needs level 3.
   *
   * @param change the newest change of rules that the reader knows
   */
  record ReadRange(long cursor, int maxBytes, long firstPosition, long lastPosition, int change)
      implements VerdictMessage {}

  /**
   * The same, but the page may also leave out the batches of other rules, and those from before a
   * time. It needs level 4.
   */
  record ReadRules(ReadRange range, Set<String> rules, long sinceNs) implements VerdictMessage {}

  /**
   * Stored verdicts in log order, and then any that were let pass.
   *
   * @param from where the page starts: later than the request's cursor if verdicts have expired
   * @param next the cursor to go on from
   * @param end the end of the log as this primary knows it. Only {@link End} is never stale
   * @param batches each to be read with {@link VerdictBatch}
   * @param offsets the cursor of each batch
   * @param ahead for the next {@link Read#ahead}
   * @param expiredEnd the cursor after the last verdict that has left the log with all before it
   * @param expiredEnds the same for each rule that has had to make room since, and has lost
   *     verdicts from the request's cursor on
   * @param lostEnd the cursor after the last verdict that may have been lost with its disks
   */
  record Page(
      long from,
      long next,
      long end,
      List<byte[]> batches,
      List<Long> offsets,
      long ahead,
      long expiredEnd,
      Map<String, Long> expiredEnds,
      long lostEnd)
      implements VerdictMessage {
    /** Whether a reader that asked for this cursor misses verdicts, in this page or later. */
    public boolean skipsVerdictsFrom(long cursor) {
      return cursor < completeFrom(null);
    }

    /** The cursor from which the log lacks no verdict of a rule, or with null of any. */
    public long completeFrom(@Nullable String rule) {
      return Math.max(lostEnd, unexpiredFrom(rule));
    }

    /** The cursor from which retention has dropped no verdict of a rule, or with null of any. */
    public long unexpiredFrom(@Nullable String rule) {
      return rule == null
          ? expiredEnds.values().stream().reduce(expiredEnd, Math::max)
          : expiredEnds.getOrDefault(rule, expiredEnd);
    }
  }

  /** Answered with {@link Summary} at once, so perhaps by a primary that has been deposed. */
  record Query() implements VerdictMessage {}

  /**
   * What the log holds.
   *
   * @param diskLimitBytes the most that it may take of its disks
   * @param cutByDiskNs when it last dropped verdicts for want of disk, or 0
   * @param values all that {@link Put} has stored
   */
  record Summary(
      long verdicts, long bytes, long diskLimitBytes, long cutByDiskNs, Map<String, byte[]> values)
      implements VerdictMessage {}

  /** Stores a small value, or removes it. Answered with {@link Value} once it is on two disks. */
  record Put(String key, byte @Nullable [] value) implements VerdictMessage {}

  /** Answered with {@link Value}, and only by a primary that proves that it still leads. */
  record Get(String key) implements VerdictMessage {}

  /** A key's current value. */
  record Value(String key, byte @Nullable [] value) implements VerdictMessage {}

  /** The answer to a {@link Put} that is over a limit. */
  record Refused(String reason) implements VerdictMessage {}

  /** From a shard to its own node's {@link VerdictRelay}, which answers with {@link Published}. */
  record Relay(long number, String rule, byte[] batch) implements VerdictMessage {}

  /** From a {@link VerdictRelay}: a batch to store, less the IDs that are there already. */
  record Publish(long number, byte[] batch) implements VerdictMessage {
    public boolean isSmall() {
      return VerdictBatch.isSmall(batch);
    }
  }

  /** Every verdict of that batch is on two disks. */
  record Published(long number) implements VerdictMessage {}
}
