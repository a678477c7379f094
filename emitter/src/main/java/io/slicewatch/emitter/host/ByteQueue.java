package io.slicewatch.emitter.host;

import java.nio.ByteBuffer;

/** Bytes waiting their turn. It makes no garbage at a steady rate, and shrinks after a burst. */
final class ByteQueue {
  private static final int KEPT_BYTES = 4 << 10;
  private static final int ROUNDS_BEFORE_SHRINKING = 16;

  private ByteBuffer bytes = ByteBuffer.allocate(0);
  private int roomyRounds;

  /** Returns the waiting bytes. Moving the buffer's position takes them from the queue. */
  ByteBuffer waiting() {
    return bytes;
  }

  int size() {
    return bytes.remaining();
  }

  void addInt(int value) {
    int at = extend(Integer.BYTES);
    bytes.putInt(at, value);
  }

  void add(byte[] source, int offset, int length) {
    int at = extend(length);
    bytes.put(at, source, offset, length);
  }

  /** Moves all that remains in a heap buffer to the queue. */
  void add(ByteBuffer source) {
    add(source.array(), source.arrayOffset() + source.position(), source.remaining());
    source.position(source.limit());
  }

  /** Starts again from the buffer's beginning if nothing waits. */
  void trim() {
    if (!bytes.hasRemaining() && bytes.limit() > 0) {
      boolean roomy = bytes.capacity() > KEPT_BYTES && bytes.limit() < bytes.capacity() / 16;
      roomyRounds = roomy ? roomyRounds + 1 : 0;
      bytes = roomyRounds == ROUNDS_BEFORE_SHRINKING ? ByteBuffer.allocate(0) : bytes.limit(0);
    }
  }

  private int extend(int more) {
    if (bytes.capacity() - bytes.limit() < more) {
      int needed = size() + more;
      bytes =
          needed <= bytes.capacity() / 2
              ? bytes.compact().flip()
              : ByteBuffer.allocate(2 * needed).put(bytes).flip();
    }
    int at = bytes.limit();
    bytes.limit(at + more);
    return at;
  }
}
