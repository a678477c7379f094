package io.slicewatch.emitter.spool;

import java.nio.ByteBuffer;

/** The bytes of one spool, which outlive the process that writes them. */
public interface SpoolMemory {
  /** Returns a direct buffer, aligned to 8 bytes and all zeros when new. */
  ByteBuffer buffer();

  /** Returns about how many more bytes can be touched, by this spool and all beside it. */
  default long spareBytes() {
    return Long.MAX_VALUE;
  }

  /**
   * Takes memory for a range that holds only zeros, and returns whether there was any. Touching a
   * page for which there is none would instead throw an error in whichever thread did it.
   */
  default boolean reserve(int offset, int bytes) {
    return true;
  }

  /** Forgets the spool, once its source is closed. The buffer must stay usable. */
  void delete();

  /** Returns memory that no other process will ever see. */
  static SpoolMemory unshared(int bytes) {
    ByteBuffer buffer = ByteBuffer.allocateDirect(bytes);
    return new SpoolMemory() {
      @Override
      public ByteBuffer buffer() {
        return buffer;
      }

      @Override
      public void delete() {}
    };
  }
}
