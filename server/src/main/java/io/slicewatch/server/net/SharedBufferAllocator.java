package io.slicewatch.server.net;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/** Gives every read the same buffer, and leaves other requests to the usual allocator. */
final class SharedBufferAllocator extends AbstractByteBufAllocator {
  private final ByteBuf shared;

  SharedBufferAllocator(ByteBuf shared) {
    super(true);
    this.shared = shared;
  }

  @Override
  public ByteBuf ioBuffer(int initialCapacity) {
    return shared.clear();
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return ByteBufAllocator.DEFAULT.heapBuffer(initialCapacity, maxCapacity);
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return ByteBufAllocator.DEFAULT.directBuffer(initialCapacity, maxCapacity);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }
}
