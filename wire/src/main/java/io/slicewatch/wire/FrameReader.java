package io.slicewatch.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/** Reads the payload of a control message, and throws {@link WireException} at anything amiss. */
final class FrameReader {
  private final byte[] bytes;
  private final int end;
  private int offset;

  FrameReader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.offset = offset;
    this.end = Checksums.verify(new CRC32C(), bytes, offset, length);
  }

  long int64() {
    return BigEndian.getLong(bytes, take(end - offset >= Long.BYTES ? Long.BYTES : -1));
  }

  /** Reads a number from 0 to {@code max}. */
  long varint(long max) {
    long value = Varints.read(bytes, take(Varints.validate(bytes, offset, end)));
    if (value < 0 || value > max) {
      throw new WireException("a number in a frame is over its limit of " + max);
    }
    return value;
  }

  long count() {
    return varint(Long.MAX_VALUE);
  }

  int index() {
    return (int) varint(Integer.MAX_VALUE);
  }

  boolean flag() {
    return varint(1) == 1;
  }

  <E extends Enum<E>> E choice(E[] choices) {
    return choices[(int) varint(choices.length - 1)];
  }

  String text() {
    return Values.readText(bytes, take(Values.validate(FieldType.TEXT, bytes, offset, end)));
  }

  String name() {
    int start = offset;
    String name = text();
    if (Varints.read(bytes, start) > Protocol.MAX_NAME_BYTES) {
      throw new WireException("a name is over " + Protocol.MAX_NAME_BYTES + " bytes");
    }
    return name;
  }

  <T> List<T> list(int maxSize, Supplier<T> reader) {
    List<T> items = new ArrayList<>();
    for (long left = varint(maxSize); left > 0; left--) {
      items.add(reader.get());
    }
    return List.copyOf(items);
  }

  boolean hasMore() {
    return offset < end;
  }

  /** Returns the message that was read, once sure that nothing follows it. */
  <T> T finish(T message) {
    if (offset != end) {
      throw new WireException("a frame has bytes after its last field");
    }
    return message;
  }

  private int take(int length) {
    if (length < 0) {
      throw new WireException("a field of a frame is cut short or malformed");
    }
    offset += length;
    return offset - length;
  }
}
