package io.slicewatch.cluster.verdicts;

import io.slicewatch.cluster.verdicts.VerdictMessage.Put;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * Turns the log's offsets into readers' cursors, and back.
 *
 * <p>A log that goes on from a restored disk uses offsets again, and readers may have passed them.
 * So its first new entry is a leap, after which cursors are further ahead of offsets than any lost
 * entry can have been. The cursors that were leapt over all lead to the entry after the leap.
 */
final class Cursors {
  /** Holds the offset of each leap, in order. */
  private static final String KEY = "verdicts/leaps";

  /** After 9,000 leaps, a cursor is still exact in a JSON reader's double. */
  private static final long LEAP = 1_000_000_000_000L;

  private final StoredValues values;

  Cursors(StoredValues values) {
    this.values = values;
  }

  /** The entry that makes a leap, if it is appended at this offset. */
  byte[] leapAt(long offset) {
    ByteBuffer old = leaps();
    ByteBuffer all = ByteBuffer.allocate(old.remaining() + Long.BYTES).put(old).putLong(offset);
    return StoredValues.entryFor(new Put(KEY, all.array()));
  }

  long cursorOf(long offset) {
    long cursor = offset;
    for (ByteBuffer leaps = leaps(); leaps.hasRemaining() && leaps.getLong() < offset; ) {
      cursor += LEAP;
    }
    return cursor;
  }

  /** The first offset whose cursor is this one or later. */
  long offsetOf(long cursor) {
    long offset = cursor;
    for (ByteBuffer leaps = leaps(); leaps.hasRemaining(); ) {
      long leap = leaps.getLong();
      offset = offset > leap ? Math.max(leap + 1, offset - LEAP) : offset;
    }
    return offset;
  }

  private ByteBuffer leaps() {
    return ByteBuffer.wrap(Objects.requireNonNullElse(values.all().get(KEY), new byte[0]));
  }
}
