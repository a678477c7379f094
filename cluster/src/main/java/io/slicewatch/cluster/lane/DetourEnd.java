package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import java.util.function.Consumer;

/**
 * One end of a detour, which is an emitter's connection that another node passes on to the lane's
 * primary. It numbers the {@link DetourFrame}s that it sends, and notices if one that it should
 * receive is missing.
 */
final class DetourEnd {
  final Address peer;

  private final Context context;
  private final long connection;
  private long sent;
  private long received;
  private boolean ended;

  DetourEnd(Context context, Address peer, long connection) {
    this.context = context;
    this.peer = peer;
    this.connection = connection;
  }

  void send(byte[] payload) {
    if (!ended) {
      context.send(peer, new DetourFrame(connection, sent++, payload));
    }
  }

  /** Passes on a frame's payload, and tells whether the connection goes on. */
  boolean receive(DetourFrame frame, Consumer<byte[]> taker) {
    byte[] payload = frame.payload();
    if (ended || payload == null || frame.number() != received++) {
      return false;
    }
    if (payload.length > 0) {
      taker.accept(payload);
    }
    return true;
  }

  void end() {
    if (!ended) {
      ended = true;
      context.send(peer, new DetourFrame(connection, sent, null));
    }
  }
}
