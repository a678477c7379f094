package io.slicewatch.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.slicewatch.cluster.runtime.ClientListener;
import io.slicewatch.server.process.Fatal;
import io.slicewatch.server.security.Token;
import io.slicewatch.wire.Protocol;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An emitter's connection. It lives on its lane's own thread, so a frame goes from the socket to
 * the lane with no queue and no allocation. An emitter that does not read its replies is closed.
 */
final class EmitterConnection extends FrameHandler implements ClientListener.Client {
  private static final int UNREAD_BYTES_ALLOWED_FREE = 16 << 10;
  private static final int MAX_UNREAD_BYTES = 4 << 20;

  private final Listening listening;
  private final @Nullable Token token;
  private ClientListener.@Nullable Connection accepted;
  private boolean closing;

  EmitterConnection(Channel channel, Listening listening, @Nullable Token token) {
    super(channel, Protocol.MAX_FRAME_BYTES, false);
    this.listening = listening;
    this.token = token;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    if (listening.isStopped()) {
      close();
      return;
    }
    channel
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(1, UNREAD_BYTES_ALLOWED_FREE));
    listening.add(this);
    try {
      accepted = listening.listener.accept(this);
    } catch (RuntimeException | Error e) {
      Fatal.stop("a listener failed to accept a connection", e);
    }
  }

  @Override
  void frame(byte[] bytes, int offset, int length) {
    loop.countFrame();
    try {
      if (accepted != null) {
        accepted.frame(bytes, offset, length);
      }
    } catch (RuntimeException | Error e) {
      Fatal.stop("a listener failed on a frame", e);
    }
  }

  @Override
  public void send(byte[] payload) {
    if (closing || !channel.isActive()) {
      return;
    }
    ByteBuf frame = ByteBufAllocator.DEFAULT.directBuffer(Integer.BYTES + payload.length);
    Sockets.write(channel, frame.writeInt(payload.length).writeBytes(payload));
    loop.flushSoon(channel);
    if (!channel.isWritable()) {
      long unreadBytes = channel.bytesBeforeWritable();
      loop.held().hold(channel, unreadBytes);
      if (unreadBytes > MAX_UNREAD_BYTES) {
        Sockets.abort(channel);
      }
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      loop.held().release(channel);
    }
  }

  @Override
  public void close() {
    if (!closing) {
      closing = true;
      stopReading();
      Sockets.writeLast(channel, Unpooled.EMPTY_BUFFER);
    }
  }

  void closeIf(Predicate<Token> revoked) {
    if (token != null && revoked.test(token)) {
      close();
    }
  }

  void forgetListener() {
    accepted = null;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    super.channelInactive(context);
    listening.remove(this);
    try {
      if (accepted != null) {
        accepted.closed();
      }
    } catch (RuntimeException | Error e) {
      Fatal.stop("a listener failed on a closed connection", e);
    }
  }
}
