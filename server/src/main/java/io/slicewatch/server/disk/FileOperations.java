package io.slicewatch.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blocking steps under one root folder. A step waits if the disk is full, or the process has no
 * file descriptor left.
 */
final class FileOperations {
  static final String DRAFT_SUFFIX = ".~draft";
  static final String NO_SPACE = "No space left";

  private static final Logger LOG = LoggerFactory.getLogger(FileOperations.class);
  private static final long FULL_RETRY_NS = 200_000_000;
  private static final long NEARLY_FULL_BYTES = 1 << 20;

  /** The JDK copies each call's bytes to a buffer that the thread keeps, so calls stay small. */
  static final int CHUNK_BYTES = 256 << 10;

  interface Step<T> {
    T run() throws IOException;
  }

  private final Path root;
  private final BiConsumer<String, Throwable> onFailure;

  FileOperations(Path root, BiConsumer<String, Throwable> onFailure) {
    this.root = root.toAbsolutePath().normalize();
    this.onFailure = onFailure;
  }

  void failed(String path, IOException cause) {
    onFailure.accept("the disk failed at " + root.resolve(path), cause);
  }

  FileChannel open(Path file) throws IOException {
    while (true) {
      try {
        return withRoom(() -> FileChannel.open(file, CREATE, READ, WRITE));
      } catch (NoSuchFileException noFolder) {
        if (!Files.isDirectory(root)) {
          throw noFolder;
        }
        createFolders(requireNonNull(file.getParent()));
      }
    }
  }

  /** Holds the lock so that {@link #delete} cannot remove a parent midway. */
  void createFolders(Path folder) throws IOException {
    withRoom(() -> {
      synchronized (this) {
        return Files.createDirectories(folder);
      }
    });
  }

  /** Writes the next bytes of a buffer, moves past them, and returns how many they were. */
  int writeSome(FileChannel channel, long position, ByteBuffer bytes, int mostBytes)
      throws IOException {
    ByteBuffer chunk = bytes.slice(bytes.position(), Math.min(bytes.remaining(), mostBytes));
    int written = withRoom(() -> channel.write(chunk, position));
    bytes.position(bytes.position() + written);
    return written;
  }

  static byte[] read(FileChannel channel, long position, int length) throws IOException {
    byte[] bytes = new byte[Math.clamp(channel.size() - position, 0, length)];
    for (int done = 0; done < bytes.length; ) {
      int chunk = Math.min(bytes.length - done, CHUNK_BYTES);
      int read = channel.read(ByteBuffer.wrap(bytes, done, chunk), position + done);
      if (read < 0) {
        return Arrays.copyOf(bytes, done);
      }
      done += read;
    }
    return bytes;
  }

  byte[] readAll(Path file) throws IOException {
    return withRoom(() -> Files.readAllBytes(file));
  }

  void replace(Path file, byte[] content) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + DRAFT_SUFFIX);
    try (FileChannel channel = open(draft)) {
      channel.truncate(0);
      for (ByteBuffer rest = ByteBuffer.wrap(content); rest.hasRemaining(); ) {
        writeSome(channel, rest.position(), rest, CHUNK_BYTES);
      }
      channel.force(false);
    }
    withRoom(() -> Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE));
    syncName(file);
  }

  /** Removes a file, and the folders that this leaves empty. */
  void delete(Path file) throws IOException {
    Files.deleteIfExists(file);
    synchronized (this) {
      Path folder = parentOf(file);
      while (!folder.equals(root) && folder.toFile().delete()) {
        folder = parentOf(folder);
      }
    }
  }

  /** Makes a file's name durable, with those of the folders above it. */
  void syncName(Path file) throws IOException {
    for (Path folder = parentOf(file); folder.startsWith(root); folder = parentOf(folder)) {
      Path each = folder;
      try (FileChannel channel = withRoom(() -> FileChannel.open(each, READ))) {
        channel.force(true);
      } catch (NoSuchFileException deletedMeanwhile) {
        return;
      }
      if (folder.equals(root)) {
        return;
      }
    }
  }

  static void syncFolder(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, READ)) {
      channel.force(true);
    }
  }

  private static Path parentOf(Path path) {
    return requireNonNull(path.toAbsolutePath().normalize().getParent());
  }

  <T> T withRoom(Step<T> step) throws IOException {
    for (boolean told = false; ; told = true) {
      try {
        return step.run();
      } catch (IOException e) {
        boolean lacksDescriptors = String.valueOf(e.getMessage()).contains("Too many open files");
        if (!lacksDescriptors && !isFull(e)) {
          throw e;
        }
        if (!told && lacksDescriptors) {
          LOG.warn("Too many files and connections are open. Waiting for one to close.");
        } else if (!told) {
          LOG.warn("The disk of {} is full. Waiting for room.", root);
        }
        LockSupport.parkNanos(FULL_RETRY_NS);
      }
    }
  }

  /** Java gives no error number, and the message depends on the locale, so look at both. */
  boolean isFull(IOException e) {
    String message = String.valueOf(e.getMessage());
    return message.contains(NO_SPACE)
        || message.contains("quota exceeded")
        || (!(e instanceof NoSuchFileException)
            && Files.isDirectory(root)
            && root.toFile().getUsableSpace() < NEARLY_FULL_BYTES);
  }
}
