package io.slicewatch.cluster.log;

import io.slicewatch.cluster.runtime.Message;

/**
 * What one node knows about its part in one log: the reply to a {@link Query}.
 *
 * @param epoch the newest segment that the node knows of
 * @param waitingFor the absent node while {@link Role#WAITING}, and otherwise -1. An operator ends
 *     the wait with {@code LogCommand.Vouch}
 * @param committedEnd the offset after the last entry that this node knows to be committed
 * @param storedBytes the size of the log's files on this node
 * @param repairedEntries entries that were damaged or missing here, and came from another copy
 * @param catchingUp whether this node is still checking or fetching sealed entries that it should
 *     hold
 * @param unreadable whether this node needs entries that no copy can give now
 * @param awaitsRoom whether it has stopped fetching entries, because its disk has no room for them
 */
public record LogStatus(
    int log,
    int node,
    Role role,
    long epoch,
    int waitingFor,
    long committedEnd,
    long uncommittedBytes,
    long storedBytes,
    long repairedEntries,
    boolean catchingUp,
    boolean unreadable,
    boolean awaitsRoom)
    implements Message {
  /** Asks a log actor for its status. */
  public record Query() implements Message {}

  /** A node's part in the open segment. */
  public enum Role {
    PRIMARY,
    BACKUP,
    /** Has no part in it, though it may hold sealed segments. */
    SPARE,
    /** Is sealing it and opening the next. */
    FAILING_OVER,
    /** Has restarted, and cannot say how long the segment is until the other copy answers. */
    WAITING,
    /** Should hold it and does not, and the other copy does not either. */
    LOST
  }
}
