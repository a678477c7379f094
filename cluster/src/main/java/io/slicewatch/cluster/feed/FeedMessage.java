package io.slicewatch.cluster.feed;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.map.Loss;
import io.slicewatch.cluster.runtime.Message;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a lane's feed and the nodes say to each other.
 *
 * <p>Subscriptions are state, not requests: a node repeats them for as long as they hold. So the
 * same message opens one, acknowledges on it, and renews it after a loss or at a new primary.
 */
public interface FeedMessage extends Message {
  /**
   * One copy's interest in one lane.
   *
   * @param session random, and new each time that the copy wants the feed to go back to {@code
   *     nextOffset}
   * @param change the number of the change whose program routes for it
   * @param nextOffset the first entry that it lacks
   * @param ackedOffset what it has received below this no longer counts against the window
   * @param windowBytes how much may be on its way to the copy; 0 while it is out of memory
   * @param takenNs the lane's frontier as far as the copy has kept up with it
   * @param judgedNs the latest cut of any of its rules
   */
  record Subscription(
      long copy,
      long session,
      long firstPosition,
      long lastPosition,
      int change,
      long nextOffset,
      long ackedOffset,
      long windowBytes,
      long takenNs,
      long judgedNs) {}

  /** All the subscriptions of one node. */
  interface Subscribing extends FeedMessage {
    List<Subscription> subscriptions();

    /**
     * False if the backup feeds the node, and this only tells the primary how far its copies are.
     */
    boolean wantsEntries();

    /** Where the first thing is that a subscription's copy lacks. */
    default LanePlace next(Subscription of) {
      return LanePlace.before(of.nextOffset());
    }

    /** What the copy has received before this no longer counts against its window. */
    default LanePlace acked(Subscription of) {
      return LanePlace.before(of.ackedOffset());
    }
  }

  /** Subscriptions whose places all lie between entries. */
  record Subscribe(List<Subscription> subscriptions, boolean wantsEntries) implements Subscribing {}

  /** How far into their entries a subscription's two offsets are. See {@link LanePlace#record}. */
  record Inside(int nextRecord, int ackedRecord) {
    public static final Inside NEITHER = new Inside(0, 0);
  }

  /** Subscriptions of which some have had a {@link Piece} of an entry. */
  record SubscribeInside(
      List<Subscription> subscriptions, boolean wantsEntries, Map<Long, Inside> byCopy)
      implements Subscribing {
    @Override
    public LanePlace next(Subscription of) {
      return new LanePlace(
          of.nextOffset(), byCopy.getOrDefault(of.copy(), Inside.NEITHER).nextRecord);
    }

    @Override
    public LanePlace acked(Subscription of) {
      return new LanePlace(
          of.ackedOffset(), byCopy.getOrDefault(of.copy(), Inside.NEITHER).ackedRecord);
    }
  }

  /**
   * From a node with shards to a lane's backup, and back, so that a failover finds the links open.
   */
  record OpenLink() implements FeedMessage {}

  /** From the primary's feed to the backup's: see {@link Delivery#reliefNs}. */
  record Relief(long reliefNs) implements FeedMessage {}

  /**
   * The entries from {@code fromOffset} up to {@code toOffset}, for those of a node's copies that
   * lack them. With no entries it is a sign of life, which also shows a copy that it missed some.
   *
   * @param endOffset the end of the lane's log
   * @param entryBytes the size of the entries in the log
   * @param frontier that of the last entry, or null if there is none
   * @param reliefNs the place of the lane's latest notice that may end doubt, or 0. It is told here
   *     because a copy that is out of memory takes no entries
   * @param loss the loss that these offsets lie in, if any
   */
  record Delivery(
      int lane,
      long fromOffset,
      long toOffset,
      long endOffset,
      long entryBytes,
      @Nullable LaneFrontier frontier,
      long reliefNs,
      @Nullable Loss loss,
      List<Share> shares)
      implements FeedMessage {
    /** The same delivery for one copy. */
    public Delivery only(Share share) {
      return new Delivery(
          lane,
          fromOffset,
          toOffset,
          endOffset,
          entryBytes,
          frontier,
          reliefNs,
          loss,
          List.of(share));
    }
  }

  /**
   * A delivery that starts or ends inside an entry, because shards and declarations multiply the
   * entry to more than a feed may hold at once. It is sent from the second level on.
   *
   * @param delivery if it ends inside an entry, its frontier is that entry's, and is not reached
   *     yet
   * @param fromRecord see {@link LanePlace#record}
   */
  record Piece(Delivery delivery, int fromRecord, int toRecord) implements FeedMessage {
    /** A delivery of whole entries. */
    public static Piece of(Delivery whole) {
      return new Piece(whole, 0, 0);
    }

    public LanePlace from() {
      return new LanePlace(delivery.fromOffset(), fromRecord);
    }

    public LanePlace to() {
      return new LanePlace(delivery.toOffset(), toRecord);
    }
  }

  /** What a delivery holds for one copy: a batch for its inbox, or null. */
  record Share(long copy, long session, byte @Nullable [] batch) {}

  /** Asks a lane's primary for its {@link Status}. */
  record Query() implements FeedMessage {}

  /**
   * What a feed has seen since its node became the lane's primary.
   *
   * @param catchingUp the subscribers that are behind the end of the log
   * @param undeclaredEvents ignored events, by the name of a type that no rule file declares
   * @param undeclaredFields events with an ignored field, by {@code type.field}
   * @param malformedEvents events that became gaps, by what is wrong with them
   */
  record Status(
      int lane,
      int subscribers,
      int catchingUp,
      Map<String, Long> undeclaredEvents,
      Map<String, Long> undeclaredFields,
      Map<String, Long> malformedEvents)
      implements FeedMessage {}
}
