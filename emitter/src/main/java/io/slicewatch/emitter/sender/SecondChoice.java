package io.slicewatch.emitter.sender;

import io.slicewatch.emitter.spool.Spool;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a new source another lane if the first is slow to hear it. Lanes leave a newcomer only 0.3
 * s, and one behind a slow link goes on judging meanwhile.
 *
 * <p>The source then moves as any other does, by an {@link OtherVisit}, but need not wait for its
 * first lane, which has had none of its records. One that has no events yet is in no hurry. Nor is
 * one with old events, so the crowd that follows an outage makes no more connections.
 */
final class SecondChoice {
  private static final long LOOK_EVERY_NS = 30_000_000;

  /** A lane tells the time at once, where a welcome waits for its disks. */
  private static final long PATIENCE_NS = 2 * LOOK_EVERY_NS;

  private static final long OLDEST_EVENT_NS = 500_000_000;
  private static final int MOST_LOOKS = 100;

  private final Sender sender;
  private final LaneSession session;
  private final Outbox outbox;
  private final IntConsumer moveTo;
  private @Nullable Long askedNs;
  private int looks;

  SecondChoice(Sender sender, LaneSession session, Outbox outbox, IntConsumer moveTo) {
    this.sender = sender;
    this.session = session;
    this.outbox = outbox;
    this.moveTo = moveTo;
  }

  /** Call this once the source has a lane. One that is welcomed promptly asks nothing more. */
  void lookSoon() {
    sender.schedule(LOOK_EVERY_NS, this::look);
  }

  private void look() {
    LaneConnection lane = session.connection;
    if (lane == null || session.welcomed().isDone() || ++looks > MOST_LOOKS) {
      return;
    }
    if (outbox.hasUnsent()) {
      if (sender.clusterTime().nowNs() - outbox.promiseNs() > OLDEST_EVENT_NS) {
        return;
      } else if (askedNs == null || lane.isComputing()) {
        askedNs = sender.nowNs();
        lane.askTime();
      } else if (lane.hasAnsweredSince(askedNs)) {
        return;
      } else if (sender.nowNs() - askedNs >= PATIENCE_NS) {
        int other = sender.laneOnAnotherNode(session.spool().lane());
        if (other != Spool.NO_LANE) {
          moveTo.accept(other);
        }
        return;
      }
    }
    lookSoon();
  }
}
