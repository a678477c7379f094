package io.slicewatch.cluster.verdicts;

import io.slicewatch.cluster.runtime.Codec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/**
 * An entry with copies of the batches between two offsets that the {@link VerdictCompactor} saves
 * from being trimmed. It replaces whatever was between those offsets, earlier bundles too.
 *
 * @param wholeFrom what {@link VerdictRuns#wholeFrom} was before it
 * @param expiredEnds for each rule that it leaves verdicts out of, the offset after the last
 */
public record Bundle(
    long firstOffset,
    long end,
    long wholeFrom,
    List<Spared> batches,
    Map<String, Long> expiredEnds) {
  private static final byte FORMAT = 4;

  /** A batch, with the offset and the time at which it was first stored. */
  public record Spared(long offset, long storedNs, byte[] batch) {}

  static boolean isBundle(byte[] entry) {
    return entry[0] == FORMAT;
  }

  static Bundle of(byte[] entry) {
    return Codec.decode(entry, 1, entry.length - 1, Bundle.class);
  }

  byte[] toEntry() {
    byte[] encoded = Codec.encode(this);
    return ByteBuffer.allocate(1 + encoded.length).put(FORMAT).put(encoded).array();
  }
}
