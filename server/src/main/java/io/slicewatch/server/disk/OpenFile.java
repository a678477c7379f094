package io.slicewatch.server.disk;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.runtime.DiskFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An open file. The actor calls the {@link DiskFile} methods, and only the path's queue touches the
 * channel.
 *
 * <p>A long run of writes is flushed as it goes. Left to one sync at its end, a checkpoint would
 * put all of its bytes into the device's queue at once, ahead of the next log sync.
 */
final class OpenFile implements DiskFile {
  private static final int MAX_UNFLUSHED_BYTES = 8 << 20;

  private final String name;
  private final Path path;
  private final AtomicLong size;
  private final FileDisk disk;
  private final FileOperations operations;
  private final Executor turns;
  private boolean closed;

  private @Nullable FileChannel channel;
  private boolean nameIsDurable;
  private long unflushedBytes;

  OpenFile(
      String name,
      Path path,
      AtomicLong size,
      FileDisk disk,
      FileOperations operations,
      Executor turns) {
    this.name = name;
    this.path = path;
    this.size = size;
    this.disk = disk;
    this.operations = operations;
    this.turns = turns;
    ask(_ -> channel = operations.open(path));
  }

  @Override
  public long size() {
    return size.get();
  }

  @Override
  public void write(long position, byte[] bytes, int offset, int length) {
    size.accumulateAndGet(position + length, Math::max);
    ask(queue -> {
      for (int done = 0; done < length; ) {
        if (unflushedBytes >= MAX_UNFLUSHED_BYTES) {
          queue.syncLater(this);
          queue.finishSync();
        }
        int written =
            operations.writeSome(channel(), position + done, bytes, offset + done, length - done);
        done += written;
        unflushedBytes += written;
      }
    });
  }

  @Override
  public void sync(Runnable done) {
    ask(queue -> {
      queue.syncLater(this);
      queue.callBack(() -> turns.execute(done));
    });
  }

  @Override
  public void read(long position, int length, Consumer<byte[]> done) {
    ask(queue -> {
      byte[] bytes = FileOperations.read(channel(), position, length);
      queue.callBack(() -> turns.execute(() -> done.accept(bytes)));
    });
  }

  @Override
  public void truncate(long newSize) {
    size.accumulateAndGet(newSize, Math::min);
    ask(queue -> {
      queue.finishSync();
      channel().truncate(newSize);
    });
  }

  @Override
  public void close() {
    if (!closed) {
      ask(queue -> {
        queue.finishSync();
        channel().close();
      });
      closed = true;
    }
  }

  void syncNow() throws IOException {
    channel().force(false);
    unflushedBytes = 0;
    if (!nameIsDurable) {
      operations.syncName(path);
      nameIsDurable = true;
    }
  }

  private FileChannel channel() {
    return requireNonNull(channel);
  }

  private void ask(PathQueue.Operation operation) {
    if (closed) {
      throw new IllegalStateException(name + " is closed");
    }
    disk.enqueue(name, operation);
  }
}
