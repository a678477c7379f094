package io.slicewatch.cluster.feed;

import io.slicewatch.cluster.feed.FeedMessage.Subscription;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.engine.PositionRange;
import java.util.ArrayDeque;
import java.util.BitSet;

/** A feed's side of one session with one copy. */
final class Subscriber {
  /** What a delivery counts for beside its batch, so that empty ones fill a window too. */
  private static final int DELIVERY_BYTES = 256;

  private record Sent(long toOffset, int bytes) {}

  final long copy;
  final long session;
  final int change;
  final PositionRange range;

  /** The dispatcher of the copy's node. */
  final Address address;

  /** The sources that this session's batches have named. */
  final BitSet told = new BitSet();

  private final ArrayDeque<Sent> unacked = new ArrayDeque<>();
  private long unackedBytes;
  private long windowBytes;
  long nextOffset;
  long takenNs;
  long heardNs;
  long sentNs;

  /** The log could not give its next entry, and is not asked again before this time. */
  long retryNs;

  Subscriber(Address address, Subscription subscription, long nowNs) {
    this.address = address;
    this.copy = subscription.copy();
    this.session = subscription.session();
    this.change = subscription.change();
    this.range = new PositionRange(subscription.firstPosition(), subscription.lastPosition());
    this.nextOffset = subscription.nextOffset();
    this.sentNs = nowNs;
    this.retryNs = nowNs;
  }

  void heard(Subscription subscription, long nowNs) {
    heardNs = nowNs;
    takenNs = subscription.takenNs();
    windowBytes = subscription.windowBytes();
    while (!unacked.isEmpty() && unacked.getFirst().toOffset <= subscription.ackedOffset()) {
      unackedBytes -= unacked.removeFirst().bytes;
    }
  }

  void sent(long toOffset, int batchBytes, long nowNs) {
    nextOffset = toOffset;
    sentNs = nowNs;
    unacked.add(new Sent(toOffset, batchBytes + DELIVERY_BYTES));
    unackedBytes += batchBytes + DELIVERY_BYTES;
  }

  long unackedBytes() {
    return unackedBytes;
  }

  boolean hasRoom() {
    return unackedBytes < windowBytes;
  }
}
