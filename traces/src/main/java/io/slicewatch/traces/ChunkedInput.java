package io.slicewatch.traces;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** A stream whose bytes are made one chunk at a time, as they are read. */
abstract class ChunkedInput extends InputStream {
  private ByteArrayInputStream ready = new ByteArrayInputStream(new byte[0]);

  /** Returns at least one byte, or null at the end. */
  abstract byte @Nullable [] nextChunk() throws IOException;

  @Override
  public final int read() throws IOException {
    return refill().read();
  }

  @Override
  public final int read(byte[] target, int offset, int length) throws IOException {
    return refill().read(target, offset, length);
  }

  private ByteArrayInputStream refill() throws IOException {
    byte[] chunk = ready.available() > 0 ? null : nextChunk();
    if (chunk != null) {
      ready = new ByteArrayInputStream(chunk);
    }
    return ready;
  }
}
