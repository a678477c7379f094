package io.slicewatch.emitter.sender;

import io.slicewatch.wire.Reply;
import io.slicewatch.wire.Request;
import io.slicewatch.wire.WireException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A spare connection towards a lane, which carries no events and only asks for the time. It can be
 * handed over to replace the connection that the lane's sources use.
 */
final class SideConnection implements Platform.Listener {
  final boolean isDetour;

  private final Platform platform;
  private final Platform.Connection socket;
  private final BiConsumer<SideConnection, Reply> heard;
  private Platform.@Nullable Listener successor;
  private Runnable onEnd = () -> {};

  /** Connects, and asks for the time. */
  SideConnection(
      Platform platform, String address, int lane, BiConsumer<SideConnection, Reply> heard) {
    this.isDetour = lane < 0;
    this.platform = platform;
    this.heard = heard;
    this.socket = platform.connect(address, lane, this);
    askTime();
  }

  void onEnd(Runnable task) {
    onEnd = task;
  }

  /** Whether the node has taken the connection, or this process is still preparing it. */
  boolean isTaken() {
    return socket.isEstablished() || socket.isComputing();
  }

  void askTime() {
    socket.send(new Request.AskTime(platform.monotonicNs()).encode());
  }

  /** Gives the connection to a listener, which hears all that follows. */
  Platform.Connection handTo(Platform.Listener listener) {
    successor = listener;
    return socket;
  }

  void close() {
    socket.close();
  }

  @Override
  public void frame(byte[] bytes, int offset, int length) {
    if (successor != null) {
      successor.frame(bytes, offset, length);
      return;
    }
    try {
      heard.accept(this, Reply.decode(bytes, offset, length));
    } catch (WireException damaged) {
      close();
      closed(String.valueOf(damaged.getMessage()));
    }
  }

  @Override
  public void drained() {
    if (successor != null) {
      successor.drained();
    }
  }

  @Override
  public void closed(String reason) {
    if (successor != null) {
      successor.closed(reason);
    } else {
      onEnd.run();
    }
  }
}
