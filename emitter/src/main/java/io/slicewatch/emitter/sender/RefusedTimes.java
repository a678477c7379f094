package io.slicewatch.emitter.sender;

import io.slicewatch.emitter.spool.Records;
import io.slicewatch.emitter.spool.Ring;
import io.slicewatch.emitter.spool.SpoolReader;
import io.slicewatch.wire.DropReason;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells the lane of each time or tag that a source with its own times refused as too far ahead.
 *
 * <p>The source goes by its idea of the cluster's time, which is behind after a suspension. A good
 * time that it refuses would have lifted its next events, which now lie too early. Only the lane
 * can tell whether the time was good, and if so it makes a gap. Any thread may call this.
 */
public final class RefusedTimes {
  private static final long NONE = Long.MAX_VALUE;
  private static final int SHAPE = Records.shape(Records.KEYLESS, -1, DropReason.FUTURE);
  private static final byte[] NO_BODY = new byte[0];

  private final Ring ring;
  private final SourceClock clock;

  /** The least refused time that has no record yet. It is the likeliest to have been good. */
  private final AtomicLong unwrittenNs = new AtomicLong(NONE);

  RefusedTimes(Ring ring, SourceClock clock) {
    this.ring = ring;
    this.clock = clock;
  }

  /** Call this before writing the drop of the event that had the time. */
  public void add(long refusedNs) {
    unwrittenNs.accumulateAndGet(refusedNs, Math::min);
    write();
  }

  /** Writes the record that is owed, if any is, unless the ring is too full. */
  public void write() {
    if (unwrittenNs.get() == NONE || (ring.isBlind() && !ring.hasRoom())) {
      return;
    }
    long refusedNs = unwrittenNs.getAndSet(NONE);
    if (refusedNs != NONE
        && ring.append(SHAPE, clock.latestStamp(), 0, refusedNs, NO_BODY, 0, 0)
            == Ring.Outcome.BLIND) {
      unwrittenNs.accumulateAndGet(refusedNs, Math::min);
    }
  }

  /** Such a record stands for no event, and has the refused time as its cause. */
  static boolean isRecordOfOne(SpoolReader.Cursor record) {
    return record.kind() == Records.KEYLESS
        && record.schemaIndex() < 0
        && record.reason() == DropReason.FUTURE;
  }
}
