package io.slicewatch.server.net;

import io.slicewatch.cluster.runtime.ClientListener;
import io.slicewatch.server.security.AccessToken;
import io.slicewatch.server.security.Guard;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Request;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Finds the actor that takes an emitter's connection. */
public final class Listeners {
  /** Decides whether a token that is limited to some types lets an emitter in. */
  @FunctionalInterface
  public interface TypeGate {
    /** Gives the reason to keep it out, or null. It is called on a lane's loop. */
    @Nullable String objectionTo(AccessToken token, int lane, Request.Hello hello);
  }

  private volatile TypeGate gate = (_, _, _) -> "this node is starting";
  private final Map<Integer, Listening> byLane = new ConcurrentHashMap<>();
  final WaitingClients waiting = new WaitingClients();

  volatile IntSupplier standbyRoom = () -> 0;

  /**
   * How many more standby connections the node has room for. While many clients wait for a
   * handshake it has none, since a standby connection can wait and a new source cannot.
   */
  public int standbyRoom() {
    return waiting.areMany() ? 0 : standbyRoom.getAsInt();
  }

  /** Whether a client has waited long for its turn to say whom it wants. */
  public boolean keepClientsWaiting() {
    return waiting.anyWaitsLong(System.nanoTime());
  }

  public void setGate(TypeGate gate) {
    this.gate = gate;
  }

  /** Starts to take a lane's connections. The listener runs on {@code loop}. */
  public Listening listen(int lane, ClientListener listener, IoLoop loop) {
    Listening listening =
        new Listening(
            listener,
            loop,
            (token, hello) -> gate.objectionTo(token, Protocol.laneOf(lane), hello),
            stopped -> byLane.remove(lane, stopped));
    byLane.put(lane, listening);
    return listening;
  }

  /** Closes the connections whose token has been revoked. */
  public void closeRevoked(Guard guard) {
    for (Listening listening : byLane.values()) {
      listening.loop.execute(() -> listening.closeIf(guard::isRevoked));
    }
  }

  /** Whether the lane that a standby connection names is served here. */
  boolean hasPromoted(int standbyNumber) {
    return byLane.containsKey(standbyNumber - Protocol.standbyFor(0));
  }

  /** Has each of some lanes close one of the standby connections that wait here. */
  void makeRoom(IntPredicate givesWay) {
    byLane.forEach((lane, listening) -> {
      if (Protocol.isStandby(lane) && givesWay.test(lane)) {
        listening.tell(ClientListener::makeRoom);
      }
    });
  }

  @Nullable Listening find(int lane) {
    Listening listening = byLane.get(lane);
    return listening != null ? listening : byLane.get(ClientListener.DIRECTORY);
  }
}
