package io.slicewatch.emitter.sender;

import io.slicewatch.wire.Reply;
import io.slicewatch.wire.Request;
import io.slicewatch.wire.WireException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tries another way to a lane's primary, beside the one in use, by asking it for the time. So a
 * lane that is slow or down loses no connection to a way that is no better.
 */
final class RouteTrial implements Platform.Listener {
  final boolean isDetour;

  private final Platform.Connection socket;
  private final Consumer<RouteTrial> answered;
  private Platform.@Nullable Listener heir;

  RouteTrial(Platform platform, String address, int lane, Consumer<RouteTrial> answered) {
    this.isDetour = lane < 0;
    this.answered = answered;
    this.socket = platform.connect(address, lane, this);
    socket.send(new Request.AskTime(platform.monotonicNs()).encode());
  }

  /** Gives the connection to a listener, which hears all that follows. */
  Platform.Connection handTo(Platform.Listener listener) {
    heir = listener;
    return socket;
  }

  void close() {
    socket.close();
  }

  @Override
  public void frame(byte[] bytes, int offset, int length) {
    if (heir != null) {
      heir.frame(bytes, offset, length);
      return;
    }
    try {
      if (Reply.decode(bytes, offset, length) instanceof Reply.Time) {
        answered.accept(this);
      }
    } catch (WireException damaged) {
      close();
    }
  }

  @Override
  public void drained() {
    if (heir != null) {
      heir.drained();
    }
  }

  @Override
  public void closed(String reason) {
    if (heir != null) {
      heir.closed(reason);
    }
  }
}
