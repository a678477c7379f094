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

  /** Entries that were routed together. */
  record Span(long fromOffset, long toOffset, long entryBytes, @Nullable LaneFrontier frontier) {}

  record Routed(Span span, Share share) {
    int bytes() {
      byte[] batch = share.batch();
      return DELIVERY_BYTES + (batch == null ? 0 : batch.length);
    }
  }

  private record Sent(long toOffset, int bytes) {}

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

  /** The first entry that has not been routed for it. */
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

  void queue(Span span, byte @Nullable [] batch) {
    queued.add(new Routed(span, new Share(copy, session, batch)));
    queuedBytes += queued.getLast().bytes();
    nextOffset = span.toOffset;
  }

  boolean canSend() {
    return !queued.isEmpty() && unackedBytes < windowBytes;
  }

  /** Takes the next batch to send. */
  Routed send(long nowNs) {
    Routed next = queued.removeFirst();
    queuedBytes -= next.bytes();
    unacked.add(new Sent(next.span.toOffset, next.bytes()));
    unackedBytes += next.bytes();
    sentNs = nowNs;
    return next;
  }

  /** The first entry that has not been sent to it. */
  long unsentOffset() {
    return queued.isEmpty() ? nextOffset : queued.getFirst().span.fromOffset;
  }

  long queuedBytes() {
    return queuedBytes;
  }

  long unackedBytes() {
    return unackedBytes;
  }
}
