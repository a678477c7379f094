package io.slicewatch.cluster.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The header that stands before each entry, and each head, on disk.
 *
 * <pre>
 * 0 magic and version   4 length   8 offset   16 committed   24 entry's CRC32C   28 header's CRC32C
 * </pre>
 *
 * <p>The header's checksum also covers the epoch, so bytes from another segment never pass. {@code
 * committed} is an offset that the writer knew the log to be committed up to. It tells damage,
 * which another copy must repair, from a write that was torn before anyone relied on it.
 */
public final class RecordFormat {
  public static final int HEADER_BYTES = 32;

  private static final int MAGIC = 0x534c_4701;
  private static final int CHECKED_BYTES = 28;

  /** A valid header, and where it starts in the array that it was read from. */
  public record Header(int at, int length, long offset, long committed, int checksum) {
    /** Where the next header starts. */
    int end() {
      return at + HEADER_BYTES + length;
    }

    public Header movedTo(int otherAt) {
      return new Header(otherAt, length, offset, committed, checksum);
    }

    /** The entry, or null if it is cut short or damaged. */
    public byte @Nullable [] entryIn(byte[] bytes) {
      int start = at + HEADER_BYTES;
      return length <= bytes.length - start && crc(bytes, start, length) == checksum
          ? Arrays.copyOfRange(bytes, start, end())
          : null;
    }
  }

  private final long epoch;

  public RecordFormat(long epoch) {
    this.epoch = epoch;
  }

  public byte[] header(long offset, long committed, byte[] entry) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(MAGIC).putInt(entry.length).putLong(offset).putLong(committed);
    header.putInt(crc(entry, 0, entry.length));
    return header.putInt(headerChecksum(header.array(), 0)).array();
  }

  /** A header and its entry in one array. */
  byte[] whole(long offset, long committed, byte[] entry) {
    byte[] whole = Arrays.copyOf(header(offset, committed, entry), HEADER_BYTES + entry.length);
    System.arraycopy(entry, 0, whole, HEADER_BYTES, entry.length);
    return whole;
  }

  /** The header at this place, or null if there is no valid one. */
  public @Nullable Header headerAt(byte[] bytes, int at) {
    if (at > bytes.length - HEADER_BYTES || bytes[at] != (byte) (MAGIC >>> 24)) {
      return null;
    }
    ByteBuffer in = ByteBuffer.wrap(bytes, at, HEADER_BYTES);
    if (in.getInt() != MAGIC || in.getInt(at + CHECKED_BYTES) != headerChecksum(bytes, at)) {
      return null;
    }
    return new Header(at, in.getInt(), in.getLong(), in.getLong(), in.getInt());
  }

  /** Every valid header in a file, also those that follow damage. */
  public List<Header> salvage(byte[] file) {
    List<Header> headers = new ArrayList<>();
    for (int at = 0; at < file.length; ) {
      Header header = headerAt(file, at);
      if (header != null) {
        headers.add(header);
      }
      at = header == null ? at + 1 : header.end();
    }
    return headers;
  }

  private int headerChecksum(byte[] bytes, int at) {
    return crc(bytes, at, CHECKED_BYTES) ^ Long.hashCode(epoch);
  }

  private static int crc(byte[] bytes, int at, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, at, length);
    return (int) crc.getValue();
  }
}
