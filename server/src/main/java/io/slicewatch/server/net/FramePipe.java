package io.slicewatch.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds a {@link FrameSplitter} from the end of a channel's pipeline. */
class FramePipe extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(FramePipe.class);

  private final FrameSplitter frames;

  FramePipe(FrameSplitter frames) {
    this.frames = frames;
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf in = (ByteBuf) message;
    try {
      frames.read(in);
    } finally {
      in.release();
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    frames.ended();
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
      LOG.warn("Closing the connection from {}", context.channel().remoteAddress(), cause);
    }
    frames.stopReading();
    frames.abort();
  }
}
