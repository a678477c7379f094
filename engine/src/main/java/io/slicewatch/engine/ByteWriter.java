package io.slicewatch.engine;

import io.slicewatch.wire.Varints;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** A growing array for the engine's stored formats. {@link ByteReader} reads it back. */
public final class ByteWriter {
  private byte[] bytes;
  private int size;

  public ByteWriter(int capacity) {
    this(new byte[capacity]);
  }

  /** Writes over an array from its start. */
  public ByteWriter(byte[] room) {
    bytes = room;
  }

  public void writeByte(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
  }

  /** Writes all eight bytes. */
  public void writeLong(long value) {
    reserve(Long.BYTES);
    Bytes.putLong(bytes, size, value);
    size += Long.BYTES;
  }

  /** Writes an unsigned number in as few bytes as it needs. */
  public void writeVarint(long value) {
    reserve(Varints.MAX_BYTES);
    if (value >>> 56 != 0) {
      size = Varints.write(value, bytes, size);
      return;
    }
    // Lengths are too mixed to predict, so this spreads all the bits and writes a whole word.
    int length = Varints.size(value);
    long spread = (value & 0x0FFF_FFFFL) | (value & 0x00FF_FFFF_F000_0000L) << 4;
    spread = (spread & 0x0000_3FFF_0000_3FFFL) | (spread & 0x0FFF_C000_0FFF_C000L) << 2;
    spread = (spread & 0x007F_007F_007F_007FL) | (spread & 0x3F80_3F80_3F80_3F80L) << 1;
    Bytes.putLong(bytes, size, spread | 0x0080_8080_8080_8080L >>> (64 - 8 * length));
    size += length;
  }

  /** Writes a number that may be negative in as few bytes as it needs. */
  public void writeSigned(long value) {
    writeVarint(Varints.zigzag(value));
  }

  public void writeString(String value) {
    writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Writes the length and then the bytes. */
  public void writeBytes(byte[] value) {
    writeVarint(value.length);
    writeRaw(value, 0, value.length);
  }

  /** Writes bytes with no length before them. */
  public void writeRaw(byte[] value, int offset, int length) {
    reserve(length);
    System.arraycopy(value, offset, bytes, size, length);
    size += length;
  }

  /** Adds room for the caller to fill, and returns where it starts in {@link #array}. */
  public int skip(int length) {
    reserve(length);
    size += length;
    return size - length;
  }

  /** Takes back what was written or skipped after so many bytes. */
  public void truncate(int length) {
    size = length;
  }

  public int size() {
    return size;
  }

  /** Returns the array behind the writer, which is valid until the next write. */
  public byte[] array() {
    return bytes;
  }

  public void clear() {
    size = 0;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Writes how many items there are, and then each. */
  public <T> void writeAll(Collection<? extends T> items, BiConsumer<T, ByteWriter> writer) {
    writeVarint(items.size());
    items.forEach(item -> writer.accept(item, this));
  }

  private void reserve(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + more, bytes.length * 2));
    }
  }
}
