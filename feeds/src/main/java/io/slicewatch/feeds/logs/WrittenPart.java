package io.slicewatch.feeds.logs;

import java.io.IOException;
import java.util.Arrays;

/**
 * Finds how much of a file has been written. A logger that maps its file into memory extends it
 * with zeros, and fills those in, which changes neither its length nor its time. After a crash it
 * goes on beyond the zeros that it had left, so a line may appear anywhere among them.
 */
final class WrittenPart {
  private static final int WINDOW_BYTES = 64 << 10;
  private static final byte[] ZEROS = new byte[WINDOW_BYTES];

  private final WatchedFile file;

  /** A length at which the file was last found to end in no zero. */
  private long fullLength;

  WrittenPart(WatchedFile file) {
    this.file = file;
  }

  /** Where the zeros at the file's end start, given its length. */
  long endIn(long length) throws IOException {
    if (length == fullLength || length <= 0 || withoutLastZeros(length - 1, 1) > 0) {
      fullLength = length;
      return length;
    }
    for (long to = Math.min(length, file.endOfData()); to > 0; to -= WINDOW_BYTES) {
      long from = Math.max(0, to - WINDOW_BYTES);
      int written = withoutLastZeros(from, (int) (to - from));
      if (written > 0) {
        return from + written;
      }
    }
    return 0;
  }

  /** For a file that has been rewritten. */
  void forget() {
    fullLength = 0;
  }

  private int withoutLastZeros(long from, int most) throws IOException {
    byte[] bytes = file.bytesAt(from, most);
    int count = Arrays.equals(bytes, ZEROS) ? 0 : bytes.length;
    while (count > 0 && bytes[count - 1] == 0) {
      count--;
    }
    return count;
  }
}
