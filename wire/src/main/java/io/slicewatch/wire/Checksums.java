package io.slicewatch.wire;

import java.util.zip.CRC32C;

/** The CRC32C that ends every payload. */
final class Checksums {
  static final int BYTES = Integer.BYTES;

  private Checksums() {}

  /** Appends the checksum of the bytes from {@code start} to {@code end}; returns the new end. */
  static int append(CRC32C crc, byte[] bytes, int start, int end) {
    BigEndian.putInt(bytes, end, of(crc, bytes, start, end));
    return end + BYTES;
  }

  /** Checks a payload and returns the offset at which its checksum starts. */
  static int verify(CRC32C crc, byte[] bytes, int offset, int length) {
    int end = offset + length - BYTES;
    if (length <= BYTES || BigEndian.getInt(bytes, end) != of(crc, bytes, offset, end)) {
      throw new WireException("a frame's checksum is wrong");
    }
    return end;
  }

  private static int of(CRC32C crc, byte[] bytes, int start, int end) {
    crc.reset();
    crc.update(bytes, start, end - start);
    return (int) crc.getValue();
  }
}
