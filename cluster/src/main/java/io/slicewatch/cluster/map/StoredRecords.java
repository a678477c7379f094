package io.slicewatch.cluster.map;

import io.slicewatch.cluster.runtime.Codec;
import io.slicewatch.engine.NewerFormatException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * How the controller's small records lie in a file: each is a length, a CRC32C of the rest, a byte
 * for the format, and CBOR.
 */
public final class StoredRecords {
  /** Older formats differ only in lacking components, such as {@link Change#adjusts}. */
  private static final byte FORMAT = 4;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private StoredRecords() {}

  public static byte[] frame(Record value) {
    byte[] body = Codec.encode(value);
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + 1 + body.length);
    frame.position(HEADER_BYTES).put(FORMAT).put(body);
    frame.putInt(0, 1 + body.length);
    frame.putInt(Integer.BYTES, checksum(frame.array(), HEADER_BYTES, 1 + body.length));
    return frame.array();
  }

  /** The records of a file, up to the first that is torn or damaged. */
  public static <T extends Record> List<T> read(byte @Nullable [] file, Class<T> type) {
    return stream(file, type).collect(Collectors.toCollection(ArrayList::new));
  }

  /** The same, decoded one at a time. */
  public static <T extends Record> Stream<T> stream(byte @Nullable [] file, Class<T> type) {
    return bodies(file).stream()
        .map(body ->
            Codec.decode(
                body.array(), body.arrayOffset() + body.position(), body.remaining(), type));
  }

  /** Throws if a newer release wrote this file. */
  public static void checkFormat(byte[] file) {
    bodies(file);
  }

  private static List<ByteBuffer> bodies(byte @Nullable [] file) {
    List<ByteBuffer> records = new ArrayList<>();
    ByteBuffer rest = ByteBuffer.wrap(file == null ? new byte[0] : file);
    while (rest.remaining() > HEADER_BYTES) {
      int length = rest.getInt();
      int expected = rest.getInt();
      int start = rest.position();
      if (length < 1
          || length > rest.remaining()
          || checksum(rest.array(), start, length) != expected) {
        break;
      }
      if (rest.get(start) < 1 || rest.get(start) > FORMAT) {
        throw new NewerFormatException("this data folder", rest.get(start));
      }
      records.add(ByteBuffer.wrap(rest.array(), start + 1, length - 1));
      rest.position(start + length);
    }
    return records;
  }

  private static int checksum(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }
}
