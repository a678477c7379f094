package io.slicewatch.emitter.host;

import io.slicewatch.emitter.spool.SpoolMemory;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** A sparse file mapped into memory. It holds no file descriptor. */
record SpoolFile(Path folder, Path path, ByteBuffer buffer) implements SpoolMemory {
  static final String SUFFIX = ".spool";

  private static final byte[] ZEROS = new byte[8 << 10];

  /** Maps a file of this process's own, first growing it to a size if it is smaller. */
  static SpoolFile map(Path path, int leastBytes) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      if (file.length() < leastBytes) {
        file.setLength(leastBytes);
      }
      long bytes = Math.min(file.length(), Integer.MAX_VALUE);
      return new SpoolFile(
          Objects.requireNonNull(path.getParent()),
          path,
          file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, bytes));
    }
  }

  /** Maps a file that another process has left. */
  static SpoolFile mapLeft(Path path) throws IOException {
    UntrustedFolder folder = folderOf(path);
    try (FileChannel file = folder.open(String.valueOf(path.getFileName()))) {
      long bytes = Math.min(file.size(), Integer.MAX_VALUE);
      return new SpoolFile(folder.path(), path, file.map(FileChannel.MapMode.READ_WRITE, 0, bytes));
    }
  }

  static UntrustedFolder folderOf(Path path) {
    return new UntrustedFolder(Objects.requireNonNull(path.getParent()));
  }

  @Override
  public long spareBytes() {
    return SpoolFiles.spareBytes(folder);
  }

  /** Writes zeros, which fails cleanly. A channel would not do: an interrupt closes it. */
  @Override
  public boolean reserve(int offset, int bytes) {
    if (!Files.exists(path)) {
      // The mapping has outlived its file, so it can only be tried.
      return true;
    }
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      for (int left = bytes; left > 0; left -= ZEROS.length) {
        file.write(ZEROS, 0, Math.min(left, ZEROS.length));
      }
      return true;
    } catch (IOException full) {
      return false;
    }
  }

  @Override
  public void delete() {
    try {
      folderOf(path).delete(String.valueOf(path.getFileName()));
    } catch (IOException e) {
      WarningLog.warn("could not delete " + path, e);
    }
  }
}
