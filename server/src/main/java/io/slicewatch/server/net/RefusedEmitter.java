package io.slicewatch.server.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.slicewatch.server.security.AccessToken;
import org.jspecify.annotations.Nullable;

/**
 * An emitter's connection for which the node has no room. Its listener is shown the first frame, so
 * that a lane learns of a new source and waits for it, and the connection is then closed.
 */
final class RefusedEmitter extends SimpleChannelInboundHandler<ByteBuf> {
  /** Enough for a hello with several hundred event types. */
  private static final int MAX_FRAME_BYTES = 64 << 10;

  private static final long PATIENCE_SECONDS = 2;

  private final Listening listening;
  private final @Nullable AccessToken token;

  private RefusedEmitter(Listening listening, @Nullable AccessToken token) {
    this.listening = listening;
    this.token = token;
  }

  static void install(Channel channel, Listening listening, @Nullable AccessToken token) {
    channel
        .pipeline()
        .addLast(
            new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
            new RefusedEmitter(listening, token));
    var _ = channel.eventLoop().schedule(() -> Sockets.abort(channel), PATIENCE_SECONDS, SECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf message) {
    byte[] frame = ByteBufUtil.getBytes(message);
    if (context.channel().isOpen()
        && EmitterConnection.objection(listening, token, frame, 0, frame.length) == null) {
      listening.tell(listener -> listener.turnedAway(frame));
    }
    Sockets.abort(context.channel());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Sockets.abort(context.channel());
  }
}
