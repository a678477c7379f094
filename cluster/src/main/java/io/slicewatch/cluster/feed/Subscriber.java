package io.slicewatch.cluster.feed;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.feed.FeedMessage.Share;
import io.slicewatch.cluster.feed.FeedMessage.Subscription;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.engine.PositionRange;
import java.util.ArrayDeque;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A feed's side of one session with one copy. Its batches are routed, then wait for room in its
 * window, and then are in flight until it acknowledges them.
 */
final class Subscriber {
  /** What a delivery counts for beside its batch, so that empty ones fill a window too. */
  private static final int DELIVERY_BYTES = 256;

  /** A stretch of the log that was routed together. */
  record Span(LanePlace from, LanePlace to, long entryBytes, @Nullable LaneFrontier frontier) {}

  record Routed(Span span, Share share) {
    int bytes() {
      byte[] batch = share.batch();
      return DELIVERY_BYTES + (batch == null ? 0 : batch.length);
    }
  }

  private record Sent(LanePlace to, int bytes) {}

  final long copy;
  final long session;
  final int change;
  final PositionRange range;

  /** The dispatcher of the copy's node. */
  final Address address;

  /** The sources that this session's batches have named. */
  final BitSet told = new BitSet();

  private final ArrayDeque<Routed> queued = new ArrayDeque<>();
  private final ArrayDeque<Sent> unacked = new ArrayDeque<>();
  private long queuedBytes;
  private long unackedBytes;
  private long windowBytes;

  /** The end of what has been routed for it. */
  LanePlace next;

  long takenNs;
  long heardNs;
  long sentNs;

  /** The log could not give its next entry, and is not asked again before this time. */
  long retryNs;

  Subscriber(Address address, Subscription subscription, LanePlace next, long nowNs) {
    this.address = address;
    this.copy = subscription.copy();
    this.session = subscription.session();
    this.change = subscription.change();
    this.range = new PositionRange(subscription.firstPosition(), subscription.lastPosition());
    this.next = next;
    this.sentNs = nowNs;
    this.retryNs = nowNs;
  }

  void heard(Subscription subscription, LanePlace acked, long nowNs) {
    heardNs = nowNs;
    takenNs = subscription.takenNs();
    windowBytes = subscription.windowBytes();
    while (!unacked.isEmpty() && unacked.getFirst().to.compareTo(acked) <= 0) {
      unackedBytes -= unacked.removeFirst().bytes;
    }
  }

  void queue(Span span, byte @Nullable [] batch) {
    queued.add(new Routed(span, new Share(copy, session, batch)));
    queuedBytes += queued.getLast().bytes();
    next = span.to;
  }

  boolean canSend() {
    return !queued.isEmpty() && unackedBytes < windowBytes;
  }

  /** Takes the next batch to send. */
  Routed send(long nowNs) {
    Routed first = queued.removeFirst();
    queuedBytes -= first.bytes();
    unacked.add(new Sent(first.span.to, first.bytes()));
    unackedBytes += first.bytes();
    sentNs = nowNs;
    return first;
  }

  /** The first entry that has not been routed for it in full. */
  long nextOffset() {
    return next.offset();
  }

  /** The end of what has been sent to it. */
  LanePlace unsent() {
    return queued.isEmpty() ? next : queued.getFirst().span.from;
  }

  long unsentOffset() {
    return unsent().offset();
  }

  long queuedBytes() {
    return queuedBytes;
  }

  long unackedBytes() {
    return unackedBytes;
  }
}
