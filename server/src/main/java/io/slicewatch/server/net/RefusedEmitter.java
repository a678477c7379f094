package io.slicewatch.server.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.slicewatch.server.security.AccessToken;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.WireException;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * An emitter's connection for which the node has no room. Its listener is shown the first frame, so
 * that a lane learns of a new source and waits for it, and the connection is then closed.
 */
final class RefusedEmitter extends FrameSplitter {
  private static final long PATIENCE_SECONDS = 2;
  private static final int MOST_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 32, Protocol.MAX_FRAME_BYTES, 64 << 20);
  private static final HeldBytes HALF_READ = new HeldBytes(MOST_BYTES);

  /** Room for the frames that wait for a busy lane. An emitter that finds none comes again. */
  private static final Semaphore WAITING_BYTES = new Semaphore(MOST_BYTES);

  private final Channel channel;
  private final Listening listening;
  private final @Nullable AccessToken token;

  private RefusedEmitter(Channel channel, Listening listening, @Nullable AccessToken token) {
    super(IoLoop.of(channel), Protocol.MAX_FRAME_BYTES, HALF_READ);
    this.channel = channel;
    this.listening = listening;
    this.token = token;
  }

  static void install(Channel channel, Listening listening, @Nullable AccessToken token) {
    channel.pipeline().addLast(new FramePipe(new RefusedEmitter(channel, listening, token)));
    var _ = channel.eventLoop().schedule(() -> Sockets.abort(channel), PATIENCE_SECONDS, SECONDS);
  }

  @Override
  void frame(byte[] bytes, int offset, int length) {
    try {
      if (EmitterConnection.objection(listening, token, bytes, offset, length) == null
          && WAITING_BYTES.tryAcquire(length)) {
        byte[] frame = Arrays.copyOfRange(bytes, offset, offset + length);
        listening.tell(listener -> listener.turnedAway(frame));
        listening.loop.execute(() -> WAITING_BYTES.release(length));
      }
    } catch (WireException damaged) {
      // There is nothing to show.
    }
    abort();
  }

  @Override
  public void abort() {
    stopReading();
    Sockets.abort(channel);
  }
}
