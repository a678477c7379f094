package io.slicewatch.feeds.logs;

import java.io.IOException;

/**
 * Finds how much of a file has been written. A logger that maps its file into memory extends it
 * with zeros, and fills those in from the front, which changes neither its length nor its time.
 */
final class WrittenPart {
  private static final int WINDOW_BYTES = 16 << 10;

  private final WatchedFile file;
  private long length;
  private long end;

  WrittenPart(WatchedFile file) {
    this.file = file;
  }

  /** Where the zeros at the file's end start, given its length. */
  long endIn(long newLength) throws IOException {
    if (newLength != length) {
      end = searchBackFrom(newLength);
      length = newLength;
    }
    for (int more = 1; more > 0 && end < length; end += more) {
      more = withoutLastZeros(end, (int) Math.min(length - end, WINDOW_BYTES));
    }
    return end;
  }

  /** For a file that has been rewritten. */
  void forget() {
    length = 0;
    end = 0;
  }

  private long searchBackFrom(long limit) throws IOException {
    long to = limit;
    for (int most = 1; to > 0; most = WINDOW_BYTES) {
      long from = Math.max(0, to - most);
      int written = withoutLastZeros(from, (int) (to - from));
      if (written > 0) {
        return from + written;
      }
      to = from;
    }
    return 0;
  }

  private int withoutLastZeros(long from, int most) throws IOException {
    byte[] bytes = file.bytesAt(from, most);
    int count = bytes.length;
    while (count > 0 && bytes[count - 1] == 0) {
      count--;
    }
    return count;
  }
}
