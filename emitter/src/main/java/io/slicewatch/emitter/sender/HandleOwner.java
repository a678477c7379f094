package io.slicewatch.emitter.sender;

import io.slicewatch.wire.Reply;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One source's end of a {@link LaneConnection}. A connection can carry many sources, and tells them
 * apart by a small number, the <em>handle</em>.
 */
abstract class HandleOwner {
  enum State {
    APART,
    GREETING,
    OPEN,
    CLOSING,
    CLOSED
  }

  State state = State.APART;
  @Nullable LaneConnection connection;
  int handle;
  private final CompletableFuture<@Nullable Void> turnedAway = new CompletableFuture<>();

  /** Completes when it is first told to try again later, as when its token lacks a type. */
  public CompletableFuture<@Nullable Void> turnedAway() {
    return turnedAway;
  }

  /** Sends what is due. On a tick that is at least a promise. */
  abstract void send(boolean tick);

  abstract void receive(Reply.ToSource reply);

  /** Does the upkeep that is due whether or not there is a connection. */
  void tend() {}

  /** It has come a step nearer to its lane, or waits only for its own process. */
  void progressed() {}

  void disconnected(String reason) {
    state = State.APART;
  }

  /** Takes a handle, in place of any owner that had it. */
  final void attach(LaneConnection newConnection, int newHandle) {
    connection = newConnection;
    handle = newHandle;
    state = State.APART;
    newConnection.seat(this);
  }

  /** Leaves its connection, in order to pick a lane again or because it has ended. */
  void detach() {
    if (connection != null) {
      connection.remove(handle);
      connection = null;
    }
  }
}
