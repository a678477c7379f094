package io.slicewatch.server.net;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Cuts a connection's bytes into frames, each a 32-bit big-endian length and a payload.
 *
 * <p>A whole frame is handed over from the loop's scratch array. So a connection owns memory only
 * while a frame is half read, and then about as much as has arrived, whatever length was claimed.
 */
abstract class FrameSplitter implements HeldBytes.Holder {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final byte[] NONE = new byte[0];

  final IoLoop loop;
  private final int maxFrameBytes;
  private final HeldBytes held;
  private byte[] partial = NONE;
  private int partialBytes;
  private boolean stopped;

  /** Makes a splitter whose half-read frames count among {@code held}. */
  FrameSplitter(IoLoop loop, int maxFrameBytes, HeldBytes held) {
    this.loop = loop;
    this.maxFrameBytes = maxFrameBytes;
    this.held = held;
  }

  /** Takes one payload, which is valid only during the call. */
  abstract void frame(byte[] bytes, int offset, int length);

  /** The largest buffer that is kept between frames, which saves making the next. */
  long maxKeptBytes() {
    return 0;
  }

  /** Hands over no more frames, and lets go of a half-read one at once. */
  final void stopReading() {
    stopped = true;
    partial = NONE;
  }

  /** The connection has ended. */
  void ended() {
    stopReading();
    held.release(this);
  }

  /** Takes all of the buffer's bytes, and keeps no reference to it. */
  final void read(ByteBuf in) {
    while (in.isReadable() && !stopped) {
      if (partialBytes > 0) {
        continueFrame(in);
      } else {
        readFrames(in);
      }
    }
  }

  private void readFrames(ByteBuf in) {
    byte[] bytes = loop.scratch();
    int end = Math.min(in.readableBytes(), bytes.length);
    in.readBytes(bytes, 0, end);
    int at = 0;
    while (end - at >= Integer.BYTES) {
      int length = lengthAt(bytes, at);
      if (stopped || length > end - at - Integer.BYTES) {
        break;
      }
      frame(bytes, at + Integer.BYTES, length);
      at += Integer.BYTES + length;
    }
    if (at < end && makeRoom(end - at)) {
      System.arraycopy(bytes, at, partial, 0, end - at);
      partialBytes = end - at;
    }
  }

  private void continueFrame(ByteBuf in) {
    int count = Math.min(wantedBytes() - partialBytes, in.readableBytes());
    if (!makeRoom(partialBytes + count)) {
      return;
    }
    in.readBytes(partial, partialBytes, count);
    partialBytes += count;
    if (partialBytes == wantedBytes() && !stopped) {
      frame(partial, Integer.BYTES, partialBytes - Integer.BYTES);
      partialBytes = 0;
      held.release(this);
      if (partial.length > maxKeptBytes()) {
        partial = NONE;
      }
    }
  }

  /** How much more must arrive, at least, before a half-read frame is whole. */
  final int missingBytes() {
    return stopped || partialBytes == 0 ? 0 : wantedBytes() - partialBytes;
  }

  /** The size of the half-read frame with its length, as far as that is known. */
  private int wantedBytes() {
    return Integer.BYTES + (partialBytes < Integer.BYTES ? 0 : lengthAt(partial, 0));
  }

  private int lengthAt(byte[] bytes, int offset) {
    int length = (int) INT.get(bytes, offset);
    if (length <= 0 || length > maxFrameBytes) {
      stopReading();
      abort();
      return 0;
    }
    return length;
  }

  /** Says whether the connection is still being read, since it may be the one to give way. */
  private boolean makeRoom(int bytes) {
    if (bytes > partial.length && !stopped) {
      // Room to spare is of use only in a buffer that is kept for the next frame.
      long usefulBytes = Math.max(wantedBytes(), maxKeptBytes());
      partial = Arrays.copyOf(partial, (int) Math.max(bytes, Math.min(2L * bytes, usefulBytes)));
      held.hold(this, loop, partial.length);
    }
    return !stopped;
  }
}
