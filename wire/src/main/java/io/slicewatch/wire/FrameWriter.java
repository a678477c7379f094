package io.slicewatch.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Builds the payload of a control message. {@link FrameReader} is its inverse. */
final class FrameWriter {
  private byte[] bytes = new byte[80];
  private int end;

  FrameWriter(int type) {
    bytes[end++] = (byte) type;
  }

  FrameWriter int64(long value) {
    reserve(Long.BYTES);
    BigEndian.putLong(bytes, end, value);
    end += Long.BYTES;
    return this;
  }

  FrameWriter varint(long value) {
    reserve(Varints.MAX_BYTES);
    end = Varints.write(value, bytes, end);
    return this;
  }

  FrameWriter flag(boolean value) {
    return varint(value ? 1 : 0);
  }

  FrameWriter choice(Enum<?> value) {
    return varint(value.ordinal());
  }

  FrameWriter text(String value) {
    byte[] utf8 = value.getBytes(UTF_8);
    varint(utf8.length);
    reserve(utf8.length);
    System.arraycopy(utf8, 0, bytes, end, utf8.length);
    end += utf8.length;
    return this;
  }

  <T> FrameWriter list(List<T> items, Consumer<T> writer) {
    varint(items.size());
    items.forEach(writer);
    return this;
  }

  byte[] finish() {
    byte[] payload = Arrays.copyOf(bytes, end + Checksums.BYTES);
    Checksums.append(new CRC32C(), payload, 0, end);
    return payload;
  }

  private void reserve(int more) {
    if (bytes.length - end < more) {
      bytes = Arrays.copyOf(bytes, 2 * (end + more));
    }
  }
}
