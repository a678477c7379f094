package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.runtime.Disk;
import io.slicewatch.cluster.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One checkpoint on disk: the chunks of a {@link StateWriter}, then an empty one.
 *
 * <p>A chunk is its length (4 bytes), a CRC32C (4) and its bytes. The CRC also covers the copy, the
 * checkpoint's number and the chunk's place, so a chunk that the disk misplaced does not pass. A
 * file is written once and in order, and one without its last chunk never counted.
 */
final class CheckpointFile {
  private static final String SUFFIX = ".checkpoint";
  private static final String NAME = "[0-7][0-9a-f]{15}\\" + SUFFIX;
  private static final int HEAD_BYTES = 8;

  /** A damaged length could ask for more than the heap, so a longer chunk is checked first. */
  private static final int TRUSTED_BYTES = 1 << 20;

  /** Reading back takes as many chunks at a time as fit in this, and at least one. */
  private static final int READ_BACK_BYTES = 3 << 19;

  /** Some chunks as the disk gave them back. Any thread may check them. */
  interface Stretch {
    /** Gives the chunks, or null if any is damaged. */
    @Nullable List<byte[]> chunks();
  }

  private final long copy;
  private final long number;
  private final DiskFile file;

  /** The lengths of the chunks that have been appended and not read back. */
  private final Queue<Integer> unreadLengths = new ArrayDeque<>();

  /** The head that follows the last chunk that was read. It is asked for before that chunk. */
  private byte[] nextHead = {};

  private long readBackBytes;
  private long position;
  private boolean closed;

  CheckpointFile(ShardSite site, long number) {
    this.copy = site.copy.id();
    this.number = number;
    this.file = site.context.disk().open(path(site, number));
  }

  private static String path(ShardSite site, long number) {
    return "%s/%016x%s".formatted(site.folder(), number, SUFFIX);
  }

  /** The numbers of a copy's checkpoint files, oldest first. */
  static List<Long> list(ShardSite site) {
    return site.context.disk().list(site.folder()).stream()
        .filter(name -> name.matches(NAME))
        .map(name -> Long.parseLong(name, 0, 16, 16))
        .toList();
  }

  /** The first chunk in the start of a file, or null if that is damaged or is no checkpoint. */
  static byte @Nullable [] firstChunk(String folderName, String fileName, byte[] start) {
    int length = start.length < HEAD_BYTES ? 0 : ByteBuffer.wrap(start).getInt();
    if (!folderName.matches("\\d{1,18}")
        || !fileName.matches(NAME)
        || length <= 0
        || length > start.length - HEAD_BYTES) {
      return null;
    }
    CRC32C crc = newChecksum(Long.parseLong(folderName), Long.parseLong(fileName, 0, 16, 16), 0);
    crc.update(start, HEAD_BYTES, length);
    return (int) crc.getValue() == ByteBuffer.wrap(start).getInt(Integer.BYTES)
        ? Arrays.copyOfRange(start, HEAD_BYTES, HEAD_BYTES + length)
        : null;
  }

  /** Removes the copy's other checkpoints. */
  void removeOthers(ShardSite site) {
    Disk disk = site.context.disk();
    list(site).stream().filter(other -> other != number).forEach(n -> disk.delete(path(site, n)));
  }

  /** Closes and removes one that will not be finished. */
  void discard(ShardSite site) {
    close();
    site.context.disk().delete(path(site, number));
  }

  void append(byte[] chunk) {
    unreadLengths.add(chunk.length);
    file.write(position, headOf(chunk, position), 0, HEAD_BYTES);
    file.write(position + HEAD_BYTES, chunk, 0, chunk.length);
    position += HEAD_BYTES + chunk.length;
  }

  void appendEnd() {
    append(new byte[0]);
  }

  boolean isReadBack() {
    return unreadLengths.isEmpty();
  }

  /** Reads the next few of the chunks that this object has appended. */
  void readBack(Consumer<Stretch> done) {
    long from = readBackBytes;
    List<Integer> lengths = new ArrayList<>();
    do {
      lengths.add(unreadLengths.remove());
      readBackBytes += HEAD_BYTES + lengths.getLast();
    } while (!isReadBack() && readBackBytes - from + unreadLengths.element() <= READ_BACK_BYTES);
    file.readOnce(
        from,
        (int) (readBackBytes - from),
        bytes -> done.accept(() -> split(from, bytes, lengths)));
  }

  private @Nullable List<byte[]> split(long from, byte[] bytes, List<Integer> lengths) {
    List<byte[]> chunks = new ArrayList<>();
    int at = 0;
    for (int length : lengths) {
      int start = at + HEAD_BYTES;
      if (length > bytes.length - start) {
        return null;
      }
      chunks.add(Arrays.copyOfRange(bytes, start, start + length));
      if (!Arrays.equals(bytes, at, start, headOf(chunks.getLast(), from + at), 0, HEAD_BYTES)) {
        return null;
      }
      at = start + length;
    }
    return chunks;
  }

  void sync(Runnable done) {
    file.sync(done);
  }

  /** Tells whether the file ends with the empty chunk. The others may still be damaged. */
  void checkEnd(Consumer<Boolean> done) {
    long at = Math.max(0, file.size() - HEAD_BYTES);
    file.read(at, HEAD_BYTES, last -> done.accept(Arrays.equals(last, headOf(new byte[0], at))));
  }

  /**
   * Reads the next chunk: an empty one at the end, or null if the file is damaged or cut short. It
   * never calls back at once.
   */
  void read(Consumer<byte @Nullable []> done) {
    if (fits(nextHead)) {
      readAfter(nextHead, done);
      return;
    }
    file.read(
        position,
        HEAD_BYTES,
        head -> {
          if (closed || !fits(head)) {
            done.accept(null);
          } else {
            readAfter(head, done);
          }
        });
  }

  private boolean fits(byte[] head) {
    int length = head.length < HEAD_BYTES ? -1 : ByteBuffer.wrap(head).getInt();
    return length >= 0 && length <= file.size() - position - HEAD_BYTES;
  }

  private void readAfter(byte[] head, Consumer<byte @Nullable []> done) {
    int length = ByteBuffer.wrap(head).getInt();
    Runnable readChunk =
        () -> {
          file.read(position + HEAD_BYTES + length, HEAD_BYTES, next -> nextHead = next);
          file.read(position + HEAD_BYTES, length, all -> done.accept(verify(head, all)));
        };
    if (length <= TRUSTED_BYTES) {
      readChunk.run();
      return;
    }
    int expected = ByteBuffer.wrap(head).getInt(Integer.BYTES);
    sum(
        newChecksum(),
        position + HEAD_BYTES,
        length,
        found -> {
          if (found == expected && !closed) {
            readChunk.run();
          } else {
            done.accept(null);
          }
        });
  }

  /** Adds a stretch of the file to a checksum, a block at a time. */
  private void sum(CRC32C crc, long at, int left, IntConsumer done) {
    int length = Math.min(left, TRUSTED_BYTES);
    file.read(
        at,
        length,
        block -> {
          crc.update(block);
          if (length == left || closed) {
            done.accept((int) crc.getValue());
          } else {
            sum(crc, at + length, left - length, done);
          }
        });
  }

  private byte @Nullable [] verify(byte[] head, byte[] chunk) {
    byte[] expected = headOf(chunk, position);
    position += HEAD_BYTES + chunk.length;
    return Arrays.equals(head, expected) ? chunk : null;
  }

  private byte[] headOf(byte[] chunk, long at) {
    CRC32C crc = newChecksum(copy, number, at);
    crc.update(chunk);
    return ByteBuffer.allocate(HEAD_BYTES)
        .putInt(chunk.length)
        .putInt((int) crc.getValue())
        .array();
  }

  private CRC32C newChecksum() {
    return newChecksum(copy, number, position);
  }

  private static CRC32C newChecksum(long copy, long number, long position) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(24).putLong(copy).putLong(number).putLong(position).array());
    return crc;
  }

  /** The length of the whole file. */
  long totalBytes() {
    return file.size();
  }

  /** How much has been written or read. */
  long sizeBytes() {
    return position;
  }

  void close() {
    closed = true;
    file.close();
  }
}
