package io.slicewatch.engine;

import io.slicewatch.wire.Varints;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Reads what a {@link ByteWriter} wrote, and throws IllegalArgumentException past the end. */
public final class ByteReader {
  private final byte[] bytes;
  private final int end;
  private int position;

  public ByteReader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = offset;
    this.end = offset + length;
  }

  /** Reads one byte, as 0 to 255. */
  public int readByte() {
    return bytes[skip(1)] & 0xFF;
  }

  public long readLong() {
    return Bytes.getLong(bytes, skip(Long.BYTES));
  }

  public long readVarint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
  }

  /** Reads a varint that is a count, a length or an index. */
  public int readCount() {
    long count = readVarint();
    if (count < 0 || count > Integer.MAX_VALUE) {
      throw new IllegalArgumentException("a count of " + count + " is out of range");
    }
    return (int) count;
  }

  public long readSigned() {
    return Varints.unzigzag(readVarint());
  }

  public String readString() {
    int length = readCount();
    return new String(bytes, skip(length), length, StandardCharsets.UTF_8);
  }

  public byte[] readBytes() {
    int length = readCount();
    int start = skip(length);
    return Arrays.copyOfRange(bytes, start, start + length);
  }

  /** Moves past some bytes, and returns where they start in {@link #array}. */
  public int skip(int length) {
    if (length > end - position) {
      throw new IllegalArgumentException("the data ends in the middle of a value");
    }
    position += length;
    return position - length;
  }

  public byte[] array() {
    return bytes;
  }

  public int position() {
    return position;
  }

  public boolean hasMore() {
    return position < end;
  }

  /** Reads what {@link ByteWriter#writeAll} wrote. */
  public <T> List<T> readAll(Function<ByteReader, T> reader) {
    List<T> items = new ArrayList<>();
    for (int left = readCount(); left > 0; left--) {
      items.add(reader.apply(this));
    }
    return items;
  }
}
