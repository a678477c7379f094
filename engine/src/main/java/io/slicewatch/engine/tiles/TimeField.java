package io.slicewatch.engine.tiles;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;

/** A time, of 8 bytes, that the rows of one kind have at an offset in their values. */
public record TimeField(long kind, int offset) {
  static TimeField read(ByteReader in) {
    return new TimeField(in.readLong(), in.readCount());
  }

  void write(ByteWriter out) {
    out.writeLong(kind);
    out.writeVarint(offset);
  }
}
