package io.slicewatch.server.api;

import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Verdicts as the log stores them. The commands ask for this form and write the JSON themselves,
 * which spares the node that work, and the network seven eighths of a storm's bytes.
 *
 * @param batches each to be read with {@link VerdictBatch}. Each is sent behind its length
 */
public record CompactPage(List<byte[]> batches) {
  public static final String MEDIA_TYPE = "application/vnd.slicewatch.verdicts.v2";

  /** What the commands of earlier releases ask for, which cannot read today's verdicts. */
  static final String OLD_MEDIA_TYPE = "application/vnd.slicewatch.verdicts.v1";

  /** About how much larger a verdict is in JSON than stored whole. */
  static final int JSON_BYTES_A_WHOLE_BYTE = 2;

  private static final int LARGE_BYTES = 128 << 10;

  /** Reads what {@link #toBytes} wrote. */
  public static CompactPage of(byte[] bytes) {
    List<byte[]> batches = new ArrayList<>();
    for (ByteReader in = new ByteReader(bytes, 0, bytes.length); in.hasMore(); ) {
      batches.add(in.readBytes());
    }
    return new CompactPage(batches);
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter(sizeBytes() + Long.BYTES * batches.size());
    batches.forEach(out::writeBytes);
    return out.toArray();
  }

  public boolean hasOnlyViolations() {
    for (byte[] bytes : batches) {
      for (VerdictBatch batch = VerdictBatch.withEndings(bytes); batch.next(); ) {
        if (!batch.model().isViolation()) {
          return false;
        }
      }
    }
    return true;
  }

  /** The verdicts in JSON, one a line. */
  public byte[] toLines() {
    List<ByteWriter> parts = linesByBatch().toList();
    ByteBuffer lines = ByteBuffer.allocate(parts.stream().mapToInt(ByteWriter::size).sum());
    parts.forEach(part -> lines.put(part.array(), 0, part.size()));
    return lines.array();
  }

  /** The same for each batch. Those of a large page are written side by side. */
  public Stream<ByteWriter> linesByBatch() {
    return (sizeBytes() > LARGE_BYTES ? batches.parallelStream() : batches.stream())
        .map(batch -> {
          ByteWriter lines =
              new ByteWriter(
                  Math.toIntExact(JSON_BYTES_A_WHOLE_BYTE * VerdictBatch.wholeBytes(batch)));
          VerdictBatch.writeJson(batch, lines);
          return lines;
        });
  }

  private int sizeBytes() {
    return batches.stream().mapToInt(batch -> batch.length).sum();
  }
}
