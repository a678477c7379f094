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

  // The last search, which counts until the next look, since it may read many megabytes.
  private long searchedLength;
  private long foundEnd;

  WrittenPart(WatchedFile file) {
    this.file = file;
  }

  /** Where the zeros at the file's end start, given its length. */
  long endIn(long length) throws IOException {
    if (length == fullLength || length <= 0 || withoutLastZeros(length - 1, new byte[1], 1) > 0) {
      fullLength = length;
      return length;
    }
    if (length != searchedLength) {
      foundEnd = search(length);
      searchedLength = length;
    }
    return foundEnd;
  }

  private long search(long length) throws IOException {
    byte[] window = new byte[WINDOW_BYTES];
    for (long to = Math.min(length, file.endOfData()); to > 0; to -= WINDOW_BYTES) {
      long from = Math.max(0, to - WINDOW_BYTES);
      int written = withoutLastZeros(from, window, (int) (to - from));
      if (written > 0) {
        return from + written;
      }
    }
    return 0;
  }

  /** Has the zeros searched again. */
  void expire() {
    searchedLength = 0;
  }

  /** For a file that has been rewritten. */
  void forget() {
    fullLength = 0;
    expire();
  }

  private int withoutLastZeros(long from, byte[] bytes, int most) throws IOException {
    int read = file.read(from, bytes, most);
    int count = Arrays.equals(bytes, 0, read, ZEROS, 0, read) ? 0 : read;
    while (count > 0 && bytes[count - 1] == 0) {
      count--;
    }
    return count;
  }
}
