package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.feed.FeedMessage.Delivery;
import io.slicewatch.cluster.feed.FeedMessage.Inside;
import io.slicewatch.cluster.feed.FeedMessage.Subscription;
import io.slicewatch.cluster.runtime.Message;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What copies say to each other and to their node's dispatcher. */
public interface ShardMessage extends Message {
  /** What the lanes have sent for one copy, in the order in which it came. */
  record Input(List<Delivery> deliveries) implements ShardMessage {}

  /**
   * A copy's subscriptions, by lane.
   *
   * @param urgent whether a feed is waiting for them
   * @param inside for the lanes of which it has part of an entry
   */
  record Following(
      long copy, Map<Integer, Subscription> byLane, boolean urgent, Map<Integer, Inside> inside)
      implements ShardMessage {}

  /**
   * Asks a running copy for a page of its state in a range of positions. Page 0 starts a snapshot,
   * and only the next page or the last one again may be asked for.
   *
   * @param onlyIfCaughtUp the asker has an older state of its own, and wants only a better one
   */
  record FetchState(
      long transfer, long firstPosition, long lastPosition, int page, boolean onlyIfCaughtUp)
      implements ShardMessage {}

  /**
   * Some chunks of a {@link StateWriter}.
   *
   * @param snapshot tells that writer from others. A copy that has forgotten a transfer, as after a
   *     restart, starts another if it is asked for page 0 again
   */
  record StatePage(long transfer, long snapshot, int page, List<byte[]> chunks, boolean last)
      implements ShardMessage {}

  /**
   * The copy has no state to give now, or has forgotten this transfer.
   *
   * @param hasNone whether it has none on its disk either
   */
  record StateRefused(long transfer, boolean hasNone) implements ShardMessage {}

  /**
   * How a copy is getting on with a stall, for its twin. See {@link ScoutDuty}.
   *
   * @param cutNs the least cut of its rules
   * @param isCatchingUp whether it has a backlog that it can work on
   * @param isChosen whether it is the one that usually scouts
   */
  record Progress(long cutNs, boolean isCatchingUp, boolean isChosen, boolean isScouting)
      implements ShardMessage {}

  /**
   * How far a copy is, for the others that share its positions. See {@link Lead}.
   *
   * @param reachedNs the lanes' frontier as it has it, less what it has left to do
   * @param asks whether it wants to hear the same from them
   */
  record Standing(long reachedNs, boolean asks) implements ShardMessage {}

  /**
   * The digest of a range's state with every rule's cut at one time.
   *
   * @param lossNs if the state is in doubt because the cluster lost events or a state, since when
   * @param upgrade the sender's highest level, above the lowest {@link TwinDigests#UPGRADE_BITS}
   *     bits, which are as in {@link StateHeader}. It is negative, so that release 0.4.0, which has
   *     no level here, neither reports a difference nor takes the sender's state for one
   */
  record Digest(long cutNs, long digest, @Nullable Long lossNs, long upgrade)
      implements ShardMessage {}

  /**
   * The digest of some rules' state at a time, and of their steps in the period before it.
   *
   * @param scope a hash of which rules those are. Twins compare only digests of one scope
   */
  record PeriodDigest(long cutNs, long scope, long digest) implements ShardMessage {}
}
