package io.slicewatch.server.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes past the page cache. Logs and checkpoints are written once and seldom read, and caching
 * them costs the kernel more than all else that it does with them. See journal/direct-writes.md.
 *
 * <p>Only whole blocks can be written so. The ragged ends of a write go through the cache, so a
 * file has the same bytes and length either way, and a sync of either channel covers both.
 */
final class DirectWrites {
  /** A shorter write is not worth a request to the device of its own. */
  static final int LEAST_BYTES = 128 << 10;

  private static final int BLOCK_BYTES = 4096;
  private static final int STAGE_BYTES = 2 << 20;

  private static final ThreadLocal<ByteBuffer> STAGE =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocateDirect(STAGE_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES));

  private static final OpenOption DIRECT = directOption();

  private DirectWrites() {}

  /** The JDK exports this option, but its compiler warns of any code that names it. */
  private static OpenOption directOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JDK lacks the module jdk.unsupported", e);
    }
  }

  /** Whether the blocks of a folder's file system are small enough. */
  static boolean suit(Path folder) {
    try {
      return BLOCK_BYTES % Files.getFileStore(folder).getBlockSize() == 0;
    } catch (IOException | UnsupportedOperationException unknown) {
      return false;
    }
  }

  /** Opens an existing file a second time. Gives null if its file system cannot write so. */
  static @Nullable FileChannel open(Path file) {
    try {
      return FileChannel.open(file, READ, WRITE, DIRECT);
    } catch (IOException | UnsupportedOperationException unsupported) {
      return null;
    }
  }

  /** Reads up to so many bytes past the cache. The kernel first writes out any ragged ends. */
  static byte[] readBack(FileChannel direct, long position, int length) throws IOException {
    ByteBuffer stage = STAGE.get();
    byte[] bytes = new byte[Math.clamp(direct.size() - position, 0, length)];
    for (int done = 0; done < bytes.length; ) {
      int intoBlock = (int) ((position + done) % BLOCK_BYTES);
      int wanted = Math.min(bytes.length - done, STAGE_BYTES - intoBlock);
      stage.clear().limit(Math.ceilDiv(intoBlock + wanted, BLOCK_BYTES) * BLOCK_BYTES);
      int read = Math.min(wanted, direct.read(stage, position + done - intoBlock) - intoBlock);
      if (read <= 0) {
        return Arrays.copyOf(bytes, done);
      }
      stage.get(intoBlock, bytes, done, read);
      done += read;
    }
    return bytes;
  }

  /** Writes pieces one after another. */
  static void write(
      FileOperations operations,
      FileChannel cached,
      FileChannel direct,
      long position,
      List<ByteBuffer> pieces)
      throws IOException {
    ByteBuffer stage = STAGE.get();
    long at = position;
    for (int next = 0; next < pieces.size(); ) {
      // A byte has the same place in a block of memory as in its block of the file.
      int start = (int) (at % BLOCK_BYTES);
      stage.clear().position(start);
      while (next < pieces.size() && stage.hasRemaining()) {
        ByteBuffer piece = pieces.get(next);
        int length = Math.min(piece.remaining(), stage.remaining());
        stage.put(piece.slice(piece.position(), length));
        piece.position(piece.position() + length);
        next += piece.hasRemaining() ? 0 : 1;
      }
      stage.flip().position(start);
      while (stage.hasRemaining()) {
        int intoBlock = (int) (at % BLOCK_BYTES);
        int wholeBytes = stage.remaining() & -BLOCK_BYTES;
        at +=
            intoBlock == 0 && wholeBytes > 0
                ? operations.writeSome(direct, at, stage, wholeBytes)
                : operations.writeSome(cached, at, stage, BLOCK_BYTES - intoBlock);
      }
    }
  }
}
