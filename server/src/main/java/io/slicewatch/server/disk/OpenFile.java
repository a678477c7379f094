package io.slicewatch.server.disk;

import io.slicewatch.cluster.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An open file. The actor calls the {@link DiskFile} methods, and only the path's queue touches the
 * channel.
 *
 * <p>Writes that follow each other in the file go to the queue together, with the next operation or
 * once they are a mebibyte. So an entry's header, its bytes and their sync wake one thread once.
 */
final class OpenFile implements DiskFile {
  private static final int MAX_UNFLUSHED_BYTES = 8 << 20;
  private static final int MOST_GATHERED_BYTES = 1 << 20;

  final String name;
  private final Path path;
  private final boolean isScratch;
  private final AtomicLong size;
  private final FileDisk disk;
  private final FileOperations operations;
  private final Executor turns;
  private List<ByteBuffer> gathered = new ArrayList<>();
  private long gatheredFrom;
  private long gatheredUntil;
  private boolean closed;

  private @Nullable FileChannel channel;
  private @Nullable FileChannel direct;
  private boolean triedDirect;
  private boolean isDirty;
  private boolean hasLostName;
  private boolean nameIsDurable;
  private long unflushedBytes;

  OpenFile(
      String name,
      Path path,
      boolean isScratch,
      AtomicLong size,
      FileDisk disk,
      FileOperations operations,
      Executor turns) {
    this.name = name;
    this.path = path;
    this.isScratch = isScratch;
    this.size = size;
    this.disk = disk;
    this.operations = operations;
    this.turns = turns;
    ask(_ -> {
      disk.openFiles.add(this);
      channel();
    });
  }

  @Override
  public long size() {
    return size.get();
  }

  @Override
  public void write(long position, byte[] bytes, int offset, int length) {
    requireOpen();
    size.accumulateAndGet(position + length, Math::max);
    if (position != gatheredUntil || gatheredUntil - gatheredFrom >= MOST_GATHERED_BYTES) {
      if (!gathered.isEmpty()) {
        disk.enqueue(name, takeGathered());
      }
      gatheredFrom = position;
    }
    gathered.add(ByteBuffer.wrap(bytes, offset, length));
    gatheredUntil = position + length;
  }

  /** Returns the operation that writes what has been gathered, which may be nothing. */
  private PathQueue.Operation takeGathered() {
    List<ByteBuffer> pieces = gathered;
    long position = gatheredFrom;
    long length = gatheredUntil - gatheredFrom;
    boolean isLarge = !isScratch && length >= DirectWrites.LEAST_BYTES;
    gathered = new ArrayList<>();
    gatheredFrom = gatheredUntil;
    return queue -> {
      disk.awaitRoom(name, length);
      isDirty |= !isScratch && !pieces.isEmpty();
      if (isLarge) {
        tryDirect();
      }
      if (isLarge && direct != null) {
        DirectWrites.write(operations, channel(), direct, position, pieces);
      } else {
        writeToCache(queue, position, pieces);
      }
    };
  }

  private void tryDirect() {
    if (!triedDirect && !hasLostName && disk.writesDirectly()) {
      triedDirect = true;
      direct = DirectWrites.open(path);
    }
  }

  /**
   * A long run of writes is flushed as it goes. Left to one sync at its end, it would put all of
   * its bytes into the device's queue at once, ahead of the next log sync.
   */
  private void writeToCache(PathQueue queue, long position, List<ByteBuffer> pieces)
      throws IOException {
    long at = position;
    for (ByteBuffer piece : pieces) {
      while (piece.hasRemaining()) {
        if (!isScratch && unflushedBytes >= MAX_UNFLUSHED_BYTES) {
          queue.syncLater(this);
          queue.finishSync();
        }
        int written = operations.writeSome(channel(), at, piece, FileOperations.CHUNK_BYTES);
        at += written;
        unflushedBytes += written;
      }
    }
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
  public void readOnce(long position, int length, Consumer<byte[]> done) {
    ask(queue -> {
      FileChannel cached = channel();
      if (!isScratch && length >= DirectWrites.LEAST_BYTES) {
        tryDirect();
      }
      byte[] bytes =
          direct == null
              ? FileOperations.read(cached, position, length)
              : DirectWrites.readBack(direct, position, length);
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
        disk.openFiles.remove(this);
        closeChannels();
      });
      closed = true;
    }
  }

  void syncNow() throws IOException {
    channel().force(false);
    unflushedBytes = 0;
    isDirty = false;
    if (!nameIsDurable) {
      operations.syncName(path);
      nameIsDurable = true;
    }
  }

  /** Hears that the path is about to be deleted or replaced, and so cannot be opened again. */
  void keepOpen() throws IOException {
    channel();
    hasLostName = true;
    disk.openFiles.remove(this);
  }

  private FileChannel channel() throws IOException {
    if (!hasLostName) {
      disk.use(this);
    }
    channel = channel != null ? channel : operations.open(path);
    return channel;
  }

  /** Syncs first, since the kernel may tell of a failed write only through this descriptor. */
  void giveWay() throws IOException {
    if (channel != null && !hasLostName) {
      if (isDirty) {
        channel.force(false);
      }
      closeChannels();
    }
  }

  private void closeChannels() throws IOException {
    try (FileChannel _ = channel;
        FileChannel _ = direct) {
      channel = null;
      direct = null;
      triedDirect = false;
      isDirty = false;
    }
  }

  private void ask(PathQueue.Operation operation) {
    requireOpen();
    PathQueue.Operation writes = takeGathered();
    disk.enqueue(
        name,
        queue -> {
          writes.run(queue);
          operation.run(queue);
        });
  }

  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException(name + " is closed");
    }
  }
}
