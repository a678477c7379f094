package io.slicewatch.emitter.spool;

import java.nio.ByteBuffer;

/** The bytes of one spool, which outlive the process that writes them. */
public interface SpoolMemory {
  /** Returns a direct buffer, aligned to 8 bytes and all zeros when new. */
  ByteBuffer buffer();

  /** Forgets the spool, once its source is closed. The buffer must stay usable. */
  void delete();
}
