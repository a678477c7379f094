package io.slicewatch.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts a connection's bytes into frames, each a 32-bit big-endian length and a payload.
 *
 * <p>A whole frame is handed over from the loop's scratch array. So a connection owns memory only
 * while a frame is half read, and then about as much as has arrived, whatever length was claimed.
 */
abstract class FrameHandler extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(FrameHandler.class);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final byte[] NONE = new byte[0];
  private static final int TRUSTED_BUFFER_BYTES = 1 << 20;

  final Channel channel;
  final IoLoop loop;
  private final int maxFrameBytes;
  private final boolean trusted;
  private byte[] partial = NONE;
  private int partialBytes;
  private boolean ended;

  /**
   * A trusted connection keeps its buffer between frames, and is not among the loop's held bytes.
   */
  FrameHandler(Channel channel, int maxFrameBytes, boolean trusted) {
    this.channel = channel;
    this.loop = IoLoop.of(channel);
    this.maxFrameBytes = maxFrameBytes;
    this.trusted = trusted;
  }

  /** Takes one payload, which is valid only during the call. */
  abstract void frame(byte[] bytes, int offset, int length);

  /** Hands over no more frames. */
  final void stopReading() {
    ended = true;
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf in = (ByteBuf) message;
    try {
      while (in.isReadable() && !ended) {
        if (partialBytes > 0) {
          continueFrame(in);
        } else {
          readFrames(in);
        }
      }
    } finally {
      in.release();
    }
  }

  private void readFrames(ByteBuf in) {
    byte[] bytes = loop.scratch();
    int end = Math.min(in.readableBytes(), bytes.length);
    in.readBytes(bytes, 0, end);
    int at = 0;
    while (end - at >= Integer.BYTES && !ended) {
      int length = lengthAt(bytes, at);
      if (length > end - at - Integer.BYTES) {
        break;
      }
      if (!ended) {
        frame(bytes, at + Integer.BYTES, length);
      }
      at += Integer.BYTES + length;
    }
    if (at < end && !ended) {
      makeRoom(end - at);
      System.arraycopy(bytes, at, partial, 0, end - at);
      partialBytes = end - at;
    }
  }

  private void continueFrame(ByteBuf in) {
    int wanted = Integer.BYTES + (partialBytes < Integer.BYTES ? 0 : lengthAt(partial, 0));
    int count = Math.min(wanted - partialBytes, in.readableBytes());
    makeRoom(partialBytes + count);
    in.readBytes(partial, partialBytes, count);
    partialBytes += count;
    if (partialBytes >= Integer.BYTES
        && partialBytes == Integer.BYTES + lengthAt(partial, 0)
        && !ended) {
      frame(partial, Integer.BYTES, partialBytes - Integer.BYTES);
      partialBytes = 0;
      if (!trusted || partial.length > 2 * TRUSTED_BUFFER_BYTES) {
        partial = NONE;
        loop.held().release(channel);
      }
    }
  }

  private int lengthAt(byte[] bytes, int offset) {
    int length = (int) INT.get(bytes, offset);
    if (length <= 0 || length > maxFrameBytes) {
      stopReading();
      Sockets.abort(channel);
      return 0;
    }
    return length;
  }

  private void makeRoom(int bytes) {
    if (bytes > partial.length) {
      partial =
          Arrays.copyOf(
              partial, Math.max(bytes, Math.min(2 * bytes, maxFrameBytes + Integer.BYTES)));
      if (!trusted) {
        loop.held().hold(channel, partial.length);
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    stopReading();
    loop.held().release(channel);
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
      LOG.warn("Closing the connection from {}", channel.remoteAddress(), cause);
    }
    stopReading();
    Sockets.abort(channel);
  }
}
