package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.runtime.Codec;
import io.slicewatch.engine.Snapshot;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy's state at one moment, as chunks for a checkpoint or for another copy. The copy goes on
 * working between chunks.
 */
final class StateWriter {
  final StateHeader header;
  final long verdictBytes;
  private final ArrayDeque<byte[]> first = new ArrayDeque<>();
  private final Snapshot snapshot;

  StateWriter(StateHeader header, List<byte[]> verdictBatches, Snapshot snapshot) {
    this.header = header;
    this.verdictBytes = verdictBatches.stream().mapToLong(batch -> batch.length).sum();
    this.snapshot = snapshot;
    first.add(Codec.encode(header));
    first.addAll(verdictBatches);
  }

  /** The next chunk, which is not empty, or null after the last. */
  byte @Nullable [] next() {
    return first.isEmpty() ? snapshot.nextChunk() : first.removeFirst();
  }

  List<Long> tiles() {
    return snapshot.tiles();
  }

  void close() {
    snapshot.close();
  }
}
