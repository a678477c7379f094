package io.slicewatch.emitter.host;

import java.nio.ByteBuffer;

/** Bytes waiting their turn. It grows as needed and shrinks when empty, as thousands may exist. */
final class ByteQueue {
  private static final int KEPT_BYTES = 4 << 10;

  private ByteBuffer bytes = ByteBuffer.allocate(0);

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

  void trim() {
    if (!bytes.hasRemaining()) {
      bytes = bytes.capacity() > KEPT_BYTES ? ByteBuffer.allocate(0) : bytes.limit(0);
    }
  }

  private int extend(int more) {
    if (bytes.capacity() - bytes.limit() < more) {
      bytes = ByteBuffer.allocate(2 * size() + more + 64).put(bytes).flip();
    }
    int at = bytes.limit();
    bytes.limit(at + more);
    return at;
  }
}
