package io.slicewatch.emitter.sender;

import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Reply;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an idle connection to a lane's backup, which says on it when it has become the primary.
 *
 * <p>A failover then needs no search and no handshake. With thousands of sources, those take
 * several times as long as all the rest. If the backup has no room to spare, the connection is made
 * when the primary seems to fail, while the backup is still making sure of that.
 */
final class Standby {
  /** Firewalls forget an idle connection, some after only a minute. */
  private static final long KEEP_ALIVE_NS = 25_000_000_000L;

  private static final long URGENT_RETRY_NS = 1_000_000_000L;

  // A backup that has no room refuses, and each try costs it a handshake.
  private static final long FIRST_RETRY_NS = 5_000_000_000L;
  private static final long LONGEST_RETRY_NS = 320_000_000_000L;

  private enum State {
    NONE,
    DIALLING,
    PARKED,
    /** The backup has said that it is the primary. */
    PROMOTED
  }

  private final Sender sender;
  private final int lane;
  private final LaneConnection owner;
  private @Nullable SideConnection socket;
  private State state = State.NONE;
  private String address = "";
  private boolean isInvited;
  private boolean awaitsAnswer;
  private long answeredNs;
  private long dialledNs;
  private long retryNs;
  private long dueNs;

  Standby(Sender sender, int lane, LaneConnection owner) {
    this.sender = sender;
    this.lane = lane;
    this.owner = owner;
    this.dialledNs = sender.nowNs() - URGENT_RETRY_NS;
  }

  /** Returns the address of the backup that holds the connection, or an empty string. */
  String parkedAt() {
    return state == State.PARKED ? address : "";
  }

  /** Returns whether the backup has not answered since a moment either, and if so asks it. */
  boolean isSilentSince(long momentNs) {
    if (socket == null && !address.isEmpty() && dialledNs - momentNs < 0) {
      dial();
    }
    if (socket == null || (state != State.DIALLING && answeredNs - momentNs > 0)) {
      return false;
    }
    if (!awaitsAnswer) {
      socket.askTime();
      expectAnswer();
    }
    return true;
  }

  /** Returns whether a connection to this node is open or on its way. */
  boolean leadsTo(String node) {
    return socket != null && address.equals(node);
  }

  /** Takes the primary's word for where its backup is. */
  void follow(Reply.StandByAt backup) {
    if (socket == null || !backup.address().equals(address)) {
      end();
      address = backup.address();
      retryNs = FIRST_RETRY_NS;
      isInvited = backup.hasRoom();
      if (isInvited) {
        dial();
      }
    }
  }

  /** The primary seems to have failed. Returns whether the backup will tell if it takes over. */
  boolean awaitTakeOver() {
    if (socket == null && !address.isEmpty() && sender.nowNs() - dialledNs >= URGENT_RETRY_NS) {
      dial();
    }
    return socket != null
        && (state != State.DIALLING
            || socket.isTaken()
            || sender.nowNs() - dialledNs < Protocol.PERIOD_NS);
  }

  /** A call that was made in doubt, and still queues, is no longer worth its handshake. */
  void primaryCommits() {
    if (state == State.DIALLING && !isInvited && sender.nowNs() - dialledNs >= URGENT_RETRY_NS) {
      close();
    }
  }

  void tick() {
    if ((socket == null && !isInvited) || sender.nowNs() - dueNs < 0) {
      return;
    }
    if (socket == null) {
      dial();
    } else if (awaitsAnswer && state == State.PARKED && owner.wasClusterSilent()) {
      expectAnswer();
    } else if (awaitsAnswer) {
      retryLater();
    } else {
      socket.askTime();
      expectAnswer();
    }
  }

  /** Gives up the connection if it is to this node, and that has become the primary. */
  Platform.@Nullable Connection takeIfPromoted(String primary) {
    SideConnection promoted = socket;
    if (promoted == null || state != State.PROMOTED || !primary.equals(address)) {
      return null;
    }
    socket = null;
    end();
    return promoted.handTo(owner);
  }

  /** Closes the connection, and opens no other until it is told where. */
  void end() {
    close();
    address = "";
    isInvited = false;
  }

  private void dial() {
    socket = new SideConnection(sender.platform(), address, Protocol.standbyFor(lane), this::heard);
    socket.onEnd(this::retryLater);
    state = State.DIALLING;
    dialledNs = sender.nowNs();
    expectAnswer();
  }

  private void expectAnswer() {
    awaitsAnswer = true;
    dueNs = sender.nowNs() + KEEP_ALIVE_NS;
  }

  private void heard(SideConnection from, Reply reply) {
    if (reply instanceof Reply.Time) {
      awaitsAnswer = false;
      answeredNs = sender.nowNs();
      if (state == State.DIALLING) {
        state = State.PARKED;
        owner.reportStandby();
      }
    } else if (reply instanceof Reply.Move move) {
      state = State.PROMOTED;
      sender.directory().learn(address, move.directory());
      if (from.equals(socket)) {
        owner.takeStandby();
      }
      if (from.equals(socket)) {
        end();
      }
    } else {
      retryLater();
    }
  }

  private void retryLater() {
    boolean wasParked = state == State.PARKED;
    close();
    dueNs = sender.nowNs() + retryNs + sender.randomBelow(retryNs);
    retryNs = Math.min(4 * retryNs, LONGEST_RETRY_NS);
    if (wasParked) {
      // The backup may have needed the room. The primary says when it has some again.
      isInvited = false;
      owner.reportStandby();
    }
  }

  private void close() {
    state = State.NONE;
    if (socket != null) {
      socket.close();
      socket = null;
    }
  }
}
