package io.slicewatch.engine;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An engine's state at one moment, read a chunk at a time on the engine's thread. The engine may go
 * on working between chunks. Each chunk has a version and a checksum.
 */
public interface Snapshot extends AutoCloseable {
  /** Returns the next chunk, usually about 256 KiB and 0.2 ms of work, or null after the last. */
  byte @Nullable [] nextChunk();

  /** The files that it names or sends. They are kept only until its last chunk. */
  List<Long> tiles();

  /** Gives up on the rest. After the last chunk this does nothing. */
  @Override
  void close();
}
