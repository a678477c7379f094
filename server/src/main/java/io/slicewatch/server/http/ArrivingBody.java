package io.slicewatch.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.ArrayList;

/**
 * A request's body, in the pieces in which it arrives. One array that doubled would be given whole
 * regions of the heap, and take up to twice its size.
 */
final class ArrivingBody {
  private static final int BYTES_PER_PIECE = 32;

  private final ArrayList<byte[]> pieces = new ArrayList<>();
  private int length;

  void add(ByteBuf piece) {
    length += piece.readableBytes();
    pieces.add(ByteBufUtil.getBytes(piece));
  }

  long heldBytes() {
    return length + (long) BYTES_PER_PIECE * pieces.size();
  }

  byte[] toBytes() {
    ByteBuffer whole = ByteBuffer.allocate(length);
    pieces.forEach(whole::put);
    return whole.array();
  }

  void clear() {
    pieces.clear();
    pieces.trimToSize();
    length = 0;
  }
}
