package io.slicewatch.emitter.spool;

import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.SourceInfo;

/**
 * How large a spool is. Memory is paid for only as chunks are first used, so the room for drops
 * costs nothing until there are drops.
 *
 * @param eventChunks how many chunks may be in use before events are dropped
 * @param totalChunks those, and enough for {@code knownDrops} drops with the longest keys
 * @param knownDrops how many drops in a row are sure to keep their keys
 */
public record SpoolLayout(int chunkBytes, int eventChunks, int totalChunks, int knownDrops) {
  public static final int MAX_BUFFER_BYTES = 1 << 30;

  static final int MIN_CHUNK_BYTES = 16 << 10;
  private static final int MAX_CHUNKS_BYTES = Integer.MAX_VALUE - (4 << 20);

  /** What a chunk needs besides the values of its one event. */
  private static final int CHUNK_OVERHEAD_BYTES = 128;

  public static SpoolLayout of(
      SourceInfo source, int bufferBytes, int maxEventBytes, int knownDrops) {
    int chunkBytes = MIN_CHUNK_BYTES;
    while (chunkBytes < maxEventBytes + CHUNK_OVERHEAD_BYTES) {
      chunkBytes *= 2;
    }
    long mostKeys =
        source.schemas().stream()
            .mapToLong(s -> s.fields().stream().filter(f -> f.type() == FieldType.KEY).count())
            .max()
            .orElse(0);
    int keyBytes = (int) Math.min(mostKeys * Keys.MAX_PACKED_BYTES, maxEventBytes);
    int dropsInChunk =
        (chunkBytes - CHUNK_OVERHEAD_BYTES / 2)
            / Records.align(Records.HEADER_BYTES + Long.BYTES + keyBytes);
    int eventChunks = Math.max(2, bufferBytes / chunkBytes);
    long wanted = (long) eventChunks + knownDrops / dropsInChunk + 2;
    int totalChunks = (int) Math.min(wanted, MAX_CHUNKS_BYTES / chunkBytes);
    return new SpoolLayout(chunkBytes, eventChunks, totalChunks, knownDrops);
  }

  /** Returns the memory that the spool is likely to need once its buffer has overflowed. */
  public long likelyPeakBytes() {
    return (long) eventChunks * chunkBytes + 96L * knownDrops;
  }
}
