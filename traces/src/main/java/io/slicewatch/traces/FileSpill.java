package io.slicewatch.traces;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.slicewatch.engine.order.Spill;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The disk behind the sort of a trace that does not fit in memory: one private file, made on first
 * use. On Unix it loses its name at once, so not even a killed process leaves it behind.
 */
public final class FileSpill implements Spill, AutoCloseable {
  private final Path directory;
  private @Nullable FileChannel file;
  private long size;

  public FileSpill(Path directory) {
    this.directory = directory;
  }

  /** Any thread may write. */
  @Override
  public synchronized long write(byte[] page) {
    long handle = size;
    try {
      for (ByteBuffer rest = ByteBuffer.wrap(page); rest.hasRemaining(); ) {
        size += file().write(rest, size);
      }
    } catch (IOException e) {
      throw failure(e);
    }
    return handle;
  }

  @Override
  public void read(long handle, int length, Consumer<byte[]> done) {
    done.accept(read(handle, length));
  }

  byte[] read(long handle, int length) {
    byte[] page = new byte[length];
    try {
      for (ByteBuffer rest = ByteBuffer.wrap(page); rest.hasRemaining(); ) {
        if (file().read(rest, handle + rest.position()) < 0) {
          throw new EOFException("the file was cut short");
        }
      }
    } catch (IOException e) {
      throw failure(e);
    }
    return page;
  }

  /** The file is short-lived, and gives back all its space when it is closed. */
  @Override
  public void free(long handle) {}

  private FileChannel file() throws IOException {
    if (file == null) {
      Path path = Files.createTempFile(directory, "slicewatch-", ".sort");
      file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    }
    return file;
  }

  private UncheckedIOException failure(IOException cause) {
    String message =
        "cannot sort the trace in %s (%s): choose another folder with --temp-dir"
            .formatted(directory, cause);
    return new UncheckedIOException(new IOException(message, cause));
  }

  @Override
  public void close() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }
}
