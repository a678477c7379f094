package io.slicewatch.feeds.logs;

import static java.nio.file.StandardOpenOption.READ;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One open file and the place in it. It stays readable when it is renamed or deleted. */
final class LogFile implements AutoCloseable {
  private static final int LONGEST_SOURCE_CHARS = 100;

  /** The part of a buffer that has what follows the offset. */
  record Chunk(byte[] bytes, int start, int end) {
    int length() {
      return end - start;
    }
  }

  /** Where it was last seen, or null once it has been deleted or moved to another folder. */
  @Nullable FoundFile found;

  /** Every line that has not been read was written after this time of the cluster's. */
  long completeNs;

  /** When it was opened, or last had anything to read, on the monotonic clock. */
  long activeNanos;

  /** Where the unfinished line that follows the offset ended when it was last seen. */
  long unfinishedEnd;

  final String id;
  private final FileChannel channel;
  private Path lastPath;
  private String source = "";
  private long offset;
  private byte[] head = {};
  private long tailHash;

  private LogFile(FoundFile found, FileChannel channel, long nowNanos) {
    this.id = found.id();
    this.found = found;
    this.lastPath = found.path();
    this.channel = channel;
    this.activeNanos = nowNanos;
  }

  /** Opens a file at its start, or gives null if it is no longer where it was found. */
  static @Nullable LogFile open(FoundFile found, long nowNanos) throws IOException {
    LogFile file;
    try {
      file = new LogFile(found, FileChannel.open(found.path(), READ), nowNanos);
    } catch (NoSuchFileException moved) {
      return null;
    }
    try {
      if (FoundFile.withId(found.path(), found.id()) != null) {
        file.restart();
        return file;
      }
    } catch (IOException e) {
      file.close();
      throw e;
    }
    file.close();
    return null;
  }

  void seen(@Nullable FoundFile now) {
    found = now;
    lastPath = now == null ? lastPath : now.path();
  }

  Path path() {
    return lastPath;
  }

  String source() {
    return source;
  }

  long offset() {
    return offset;
  }

  long size() throws IOException {
    return channel.size();
  }

  FileMark mark(boolean isFinished) {
    return new FileMark(id, lastPath.toString(), source, offset, head, tailHash, isFinished);
  }

  /** Goes on from a mark. Whether that fits the file shows when it is read. */
  void resume(FileMark mark) {
    source = mark.source();
    offset = mark.offset();
    head = mark.head();
    tailHash = mark.tailHash();
  }

  /** Starts at the top, as a new source. */
  void restart() throws IOException {
    String name = lastPath.toString();
    int generation = (id + System.nanoTime()).hashCode() & 0xFFFFFF;
    source =
        "%s#%06x"
            .formatted(
                name.substring(Math.max(0, name.length() - LONGEST_SOURCE_CHARS)), generation);
    moveTo(0);
  }

  /** Passes over all its whole lines. */
  void skipToEnd() throws IOException {
    long size = size();
    long from = Math.max(0, size - LogLines.MAX_LINE_BYTES);
    byte[] last = bytesAt(from, (int) (size - from));
    int end = last.length;
    while (end > 0 && last[end - 1] != '\n') {
      end--;
    }
    moveTo(from + end);
  }

  void moveTo(long place) throws IOException {
    offset = place;
    head = bytesAt(0, (int) Math.min(place, FileMark.HEAD_BYTES));
    tailHash = hashBefore(place);
  }

  /** Whether it has what a mark says came before its offset. */
  boolean fits(FileMark mark) throws IOException {
    return hashBefore(mark.offset()) == mark.tailHash()
        && Arrays.equals(bytesAt(0, mark.head().length), mark.head());
  }

  long hashBefore(long place) throws IOException {
    int length = (int) Math.min(place, FileMark.TAIL_BYTES);
    byte[] tail = bytesAt(place - length, length);
    return hash(tail, 0, tail.length);
  }

  /** It is shorter if the file is. */
  byte[] bytesAt(long place, int length) throws IOException {
    byte[] bytes = new byte[length];
    return Arrays.copyOf(bytes, read(place, bytes, length));
  }

  /**
   * Reads the bytes after the offset, and in the same call those before it, so that a file which
   * was emptied and has grown again is never read from its middle.
   *
   * @return where they lie in the buffer, or null if the file no longer has what was read before
   */
  @Nullable Chunk readOn(byte[] buffer, int most) throws IOException {
    int before = (int) Math.min(offset, FileMark.TAIL_BYTES);
    int end = read(offset - before, buffer, before + most);
    return end >= before && hash(buffer, 0, before) == tailHash
        ? new Chunk(buffer, before, end)
        : null;
  }

  /** Moves the offset past some bytes from {@link #readOn}, up to a place in that buffer. */
  void pass(Chunk read, int end) {
    int count = end - read.start();
    if (offset < FileMark.HEAD_BYTES) {
      head = Arrays.copyOf(read.bytes(), Math.min(end, FileMark.HEAD_BYTES));
    }
    offset += count;
    int before = Math.min(end, FileMark.TAIL_BYTES);
    tailHash = hash(read.bytes(), end - before, before);
  }

  private int read(long place, byte[] buffer, int length) throws IOException {
    ByteBuffer into = ByteBuffer.wrap(buffer, 0, length);
    while (into.hasRemaining() && channel.read(into, place + into.position()) > 0) {}
    return into.position();
  }

  private static long hash(byte[] bytes, int from, int length) {
    return Hashing.komihash5_0().hashBytesToLong(bytes, from, length);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
