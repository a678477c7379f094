package io.slicewatch.emitter.sender;

import static java.util.Objects.requireNonNull;

import io.slicewatch.emitter.spool.Spool;
import io.slicewatch.emitter.spool.Visits;
import io.slicewatch.wire.Reply;
import io.slicewatch.wire.Request;

/**
 * A source's presence on a lane that takes none of its records, during a move.
 *
 * <p>First it <em>arrives</em>: the new lane opens the source, and so holds its frontier. Once the
 * old lane has acknowledged every record that was ever sent to it, and the rest are later than that
 * frontier, the two lanes swap in the spool, in one write. Then it <em>parts</em> from the old
 * lane, by closing the source there. So some lane always waits for the source, and no record is
 * sent to two. Whoever finds the spool after a crash sends to one lane and parts from the other,
 * without needing to know how far the move had come.
 */
final class OtherVisit extends HandleOwner {
  /** A source does not keep records back for a lane that has not answered for longer. */
  private static final long WELCOME_LASTS_NS = 1_000_000_000;

  private final Sender sender;
  private final LaneSession session;
  private final Spool spool;
  private final Outbox outbox;
  private boolean arriving;
  private long floorNs = Long.MAX_VALUE;
  private long welcomedNs;

  OtherVisit(Sender sender, LaneSession session, Outbox outbox, boolean arriving) {
    this.sender = sender;
    this.session = session;
    this.spool = session.spool();
    this.outbox = outbox;
    this.arriving = arriving;
  }

  boolean isArriving() {
    return arriving;
  }

  /** Returns whether the records from the next one on can go to this lane, and so must wait. */
  boolean takesTheRest() {
    return arriving
        && sender.nowNs() - welcomedNs < WELCOME_LASTS_NS
        && !outbox.isResending()
        && outbox.promiseNs() >= floorNs;
  }

  /** Gives this lane to the session and takes its old one, if the time has come. */
  boolean swapIfDue() {
    if (state != State.OPEN
        || (session.state != State.OPEN && session.welcomed().isDone())
        || !takesTheRest()
        || outbox.acknowledgedSequence() < outbox.nextSequence()) {
      return false;
    }

    spool.setVisits(spool.visits().swapped());
    LaneConnection old = requireNonNull(session.connection);
    int oldHandle = session.handle;
    State oldState = session.state;
    session.attach(requireNonNull(connection), handle);
    attach(old, oldHandle);
    state = oldState;
    part();
    return true;
  }

  void part() {
    arriving = false;
    send(false);
  }

  @Override
  void send(boolean tick) {
    LaneConnection lane = connection;
    if (lane == null || !lane.isOpen()) {
      return;
    }

    // While it arrives, a repeated hello is its promise and its sign of life.
    if (state == State.APART || (state == State.OPEN && arriving && tick)) {
      Visits visits = spool.visits();
      lane.ask(
          outbox.hello(
              sender.nowNs(), handle, visits.otherNumber(), outbox.acknowledgedSequence()));
      state = State.GREETING;
    } else if (state == State.OPEN && !arriving) {
      // A spool that has lost its records may also be wrong about which lane took the last ones.
      Request.Ending ending =
          outbox.hasLostRecords() ? Request.Ending.UNKNOWN_TAIL : Request.Ending.CLEAN;
      lane.ask(new Request.Close(sender.nowNs(), handle, 0, ending));
      state = State.CLOSING;
    }
  }

  @Override
  void receive(Reply.ToSource reply) {
    if (reply instanceof Reply.Welcome welcome && state == State.GREETING) {
      state = State.OPEN;
      floorNs = welcome.floorNs();
      welcomedNs = sender.nowNs();
      if (arriving) {
        session.moveOn(true);
      } else {
        send(false);
      }
    } else if (reply instanceof Reply.Rejected rejected && state == State.GREETING) {
      if (rejected.reason() == Reply.Rejection.BUSY) {
        // The connection is full, so the next tick tries again.
        state = State.APART;
        arriving = false;
      } else {
        end();
      }
    } else if (reply instanceof Reply.Closed && state == State.CLOSING) {
      end();
    }
  }

  @Override
  void disconnected(String reason) {
    super.disconnected(reason);
    floorNs = Long.MAX_VALUE;
  }

  private void end() {
    spool.setVisits(spool.visits().withoutOther());
    detach();
    session.parted();
  }
}
