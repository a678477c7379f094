package io.slicewatch.cluster.runtime;

import io.slicewatch.engine.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Collects the bytes of a message as a list of arrays, so that large ones need not be copied. */
final class PartsWriter {
  private static final int MOST_COPIED_BYTES = 1 << 10;

  private final List<byte[]> parts = new ArrayList<>();
  private final ByteWriter fields = new ByteWriter(128);

  /** Where small values go. */
  ByteWriter fields() {
    return fields;
  }

  /** Adds an array, which must not change afterwards, with no length before it. */
  void writeRaw(byte[] bytes) {
    if (bytes.length <= MOST_COPIED_BYTES) {
      fields.writeRaw(bytes, 0, bytes.length);
    } else {
      endFields();
      parts.add(bytes);
    }
  }

  List<byte[]> parts() {
    endFields();
    return parts;
  }

  byte[] joined() {
    ByteWriter all = new ByteWriter(parts().stream().mapToInt(part -> part.length).sum());
    parts.forEach(part -> all.writeRaw(part, 0, part.length));
    return all.array();
  }

  private void endFields() {
    if (fields.size() > 0) {
      parts.add(fields.toArray());
      fields.clear();
    }
  }
}
