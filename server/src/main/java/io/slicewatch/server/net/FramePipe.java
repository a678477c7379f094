package io.slicewatch.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds a {@link FrameSplitter} from the end of a channel's pipeline. */
class FramePipe extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(FramePipe.class);

  private static final ChannelOption<Integer> LEAST_READABLE =
      new IntegerUnixChannelOption("SO_RCVLOWAT", 1, 18);

  /** TLS may hold this much of a frame back, as part of a record. */
  private static final int MOST_UNDECRYPTED_BYTES = 32 << 10;

  private static final int MOST_AWAITED_BYTES = 512 << 10;

  private final FrameSplitter frames;
  private int awaitedBytes = 1;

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

  /** Has the kernel wake this thread once for most of a large frame, and not for every packet. */
  @Override
  public final void channelReadComplete(ChannelHandlerContext context) {
    int bytes =
        Math.clamp((long) frames.missingBytes() - MOST_UNDECRYPTED_BYTES, 1, MOST_AWAITED_BYTES);
    if (bytes != awaitedBytes && context.channel().isActive()) {
      awaitedBytes = bytes;
      context.channel().config().setOption(LEAST_READABLE, bytes);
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
