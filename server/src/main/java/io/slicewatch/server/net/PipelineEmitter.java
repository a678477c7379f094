package io.slicewatch.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.slicewatch.server.security.AccessToken;
import org.jspecify.annotations.Nullable;

/**
 * An emitter's connection through Netty's pipeline: where there is no epoll, or TLS without
 * BoringSSL.
 */
final class PipelineEmitter extends EmitterConnection {
  private static final WriteBufferWaterMark UNCOUNTED_BYTES = new WriteBufferWaterMark(1, 16 << 10);

  private final Channel channel;

  PipelineEmitter(Channel channel, Listening listening, @Nullable AccessToken token) {
    super(listening, token);
    this.channel = channel;
    channel.config().setWriteBufferWaterMark(UNCOUNTED_BYTES);
  }

  /** The handler for the end of the pipeline. Adding it opens the connection. */
  ChannelHandler newHandler() {
    return new FramePipe(this) {
      @Override
      public void handlerAdded(ChannelHandlerContext context) {
        open();
      }

      @Override
      public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
          setUnreadBytes(0);
        }
      }
    };
  }

  @Override
  void write(byte[] payload) {
    if (channel.isActive()) {
      ByteBuf frame = channel.alloc().directBuffer(Integer.BYTES + payload.length);
      Sockets.write(channel, frame.writeInt(payload.length).writeBytes(payload));
      loop.flushSoon(channel);
      if (!channel.isWritable()) {
        setUnreadBytes(channel.bytesBeforeWritable());
      }
    }
  }

  @Override
  void closeOnceWritten() {
    Sockets.writeLast(channel, Unpooled.EMPTY_BUFFER);
  }

  @Override
  public void abort() {
    stopReading();
    Sockets.abort(channel);
  }
}
