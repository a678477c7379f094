package io.slicewatch.server.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.slicewatch.engine.memory.TileFiles;
import io.slicewatch.server.process.Machine;
import io.slicewatch.server.process.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tiles of all of a node's copies: their open files, and the threads that write them.
 *
 * <p>Reads are plain positional ones on their caller's thread, so they need no io_uring. Once two
 * have had to wait for the disk, the kernel is asked to fetch all the others side by side.
 */
final class TileDisk implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TileDisk.class);
  private static final String SUFFIX = ".tile";

  /** The tiles that stay open are at most this part of the process's limit. */
  private static final int OPEN_FILE_PARTS = 8;

  private static final int MOST_OPEN_FILES = 2048;

  /** A log's sync waits behind every tile that is being synced, so a large node has no more. */
  private static final int MOST_WRITERS = 4;

  private static final long CACHED_READ_NS = 30_000;

  /** One slow read may only mean that its thread lost the core. */
  private static final int SLOW_READS_BEFORE_FETCHING = 2;

  private final FileDisk disk;
  private final Path root;
  private final FileOperations operations;
  private final int mostOpen =
      Math.clamp(Machine.openFileLimit() / OPEN_FILE_PARTS, 8, MOST_OPEN_FILES);
  private final SequencedMap<String, FileChannel> open = new LinkedHashMap<>(16, 0.75f, true);
  private final ExecutorService writers =
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, MOST_WRITERS),
          Threads.named("tile-write"));

  TileDisk(FileDisk disk, Path root, FileOperations operations) {
    this.disk = disk;
    this.root = root;
    this.operations = operations;
  }

  TileFiles folder(String folder, LongPredicate hasRoom) {
    return new Folder(folder, hasRoom);
  }

  private interface Use {
    void run(FileChannel channel) throws IOException;
  }

  private interface ReadStep {
    void run(FileChannel channel, int index) throws IOException;
  }

  /** Another thread may close a channel to make way for its own, and it is then opened again. */
  private void use(String path, boolean creates, Use use) throws IOException {
    while (true) {
      FileChannel channel = channel(path, creates);
      try {
        use.run(channel);
        return;
      } catch (ClosedByInterruptException stopping) {
        throw stopping;
      } catch (ClosedChannelException madeWay) {
        forget(path, channel);
      }
    }
  }

  private FileChannel channel(String path, boolean creates) throws IOException {
    synchronized (this) {
      FileChannel known = open.get(path);
      if (known != null) {
        return known;
      }
    }
    Path file = root.resolve(path);
    FileChannel channel =
        creates
            ? operations.open(file)
            : operations.withRoom(() -> FileChannel.open(file, READ, WRITE));
    ReadAhead.turnOff(channel);
    FileChannel spare;
    synchronized (this) {
      spare = open.put(path, channel);
      spare = spare == null && open.size() > mostOpen ? open.pollFirstEntry().getValue() : spare;
    }
    if (spare != null) {
      spare.close();
    }
    return channel;
  }

  private synchronized void forget(String path, FileChannel closed) {
    open.remove(path, closed);
  }

  /** Closes a file that is being deleted. */
  void forget(String path) throws IOException {
    FileChannel channel;
    synchronized (this) {
      channel = open.remove(path);
    }
    if (channel != null) {
      channel.close();
    }
  }

  private UncheckedIOException failure(String path, IOException cause) {
    return new UncheckedIOException("the disk failed at " + root.resolve(path), cause);
  }

  @Override
  public void close() {
    writers.close();
    synchronized (this) {
      for (String path : List.copyOf(open.keySet())) {
        try {
          forget(path);
        } catch (IOException e) {
          throw failure(path, e);
        }
      }
    }
  }

  private final class Folder implements TileFiles {
    private final String folder;
    private final LongPredicate hasRoom;
    private boolean closed;

    Folder(String folder, LongPredicate hasRoom) {
      this.hasRoom = hasRoom;
      this.folder = folder;
    }

    private String path(long name) {
      return folder + "/" + HexFormat.of().toHexDigits(name) + SUFFIX;
    }

    @Override
    public List<Long> names() {
      return disk.list(folder).stream()
          .filter(name -> name.matches("[0-7][0-9a-f]{15}\\" + SUFFIX))
          .map(name -> HexFormat.fromHexDigitsToLong(name, 0, 16))
          .toList();
    }

    @Override
    public long size(long name) {
      return disk.size(path(name));
    }

    @Override
    public boolean hasRoom(long bytes) {
      return hasRoom.test(bytes);
    }

    @Override
    public boolean write(long name, long position, byte[] bytes, int offset, int length) {
      String path = path(name);
      // A mend only overwrites, and must be made on a full disk too.
      long addedBytes = position + length - disk.size(path);
      if ((addedBytes > 0 && !disk.space.take(path, addedBytes))
          || !reserve(name, position + length)) {
        return false;
      }
      try {
        use(
            path,
            true,
            channel -> {
              for (int done = 0; done < length; ) {
                int some = Math.min(length - done, FileOperations.CHUNK_BYTES);
                done += channel.write(ByteBuffer.wrap(bytes, offset + done, some), position + done);
              }
            });
        // It was deleted while this was opening it.
        if (disk.size(path) == 0) {
          operations.delete(root.resolve(path));
          forget(path);
        }
        return true;
      } catch (IOException e) {
        return falseIfFull(path, e);
      }
    }

    /** A file that is listed is deleted with its folder, and none is listed after the close. */
    private synchronized boolean reserve(long name, long size) {
      if (!closed) {
        disk.grow(path(name), size);
      }
      return !closed;
    }

    @Override
    public boolean sync(long name) {
      Path file = root.resolve(path(name));
      try (FileChannel channel = operations.withRoom(() -> FileChannel.open(file, WRITE))) {
        channel.force(false);
        operations.syncName(file);
        return true;
      } catch (NoSuchFileException deleted) {
        return false;
      } catch (IOException e) {
        return falseIfFull(path(name), e);
      }
    }

    private boolean falseIfFull(String path, IOException thrown) {
      if (!operations.isFull(thrown)) {
        throw failure(path, thrown);
      }
      return false;
    }

    @Override
    public void read(List<Read> reads) {
      int[] slow = {0};
      forEach(
          reads,
          0,
          (channel, index) -> {
            long startNs = System.nanoTime();
            fill(channel, reads.get(index));
            if (System.nanoTime() - startNs > CACHED_READ_NS
                && ++slow[0] == SLOW_READS_BEFORE_FETCHING) {
              fetch(reads, index + 1);
            }
          });
    }

    private void fetch(List<Read> reads, int from) {
      forEach(
          reads,
          from,
          (channel, index) ->
              ReadAhead.start(channel, reads.get(index).position(), reads.get(index).length()));
    }

    /** Reads that follow each other in one file share the search for its channel. */
    private void forEach(List<Read> reads, int from, ReadStep step) {
      for (int[] next = {from}; next[0] < reads.size(); ) {
        long name = reads.get(next[0]).name();
        Use ofOneFile =
            channel -> {
              for (; next[0] < reads.size() && reads.get(next[0]).name() == name; next[0]++) {
                step.run(channel, next[0]);
              }
            };
        if (!useIfPresent(name, ofOneFile)) {
          next[0]++;
        }
      }
    }

    private boolean useIfPresent(long name, Use use) {
      String path = path(name);
      try {
        use(path, false, use);
        return true;
      } catch (NoSuchFileException missing) {
        LOG.debug("{} is missing", path, missing);
        return false;
      } catch (IOException e) {
        throw failure(path, e);
      }
    }

    private static void fill(FileChannel channel, Read read) throws IOException {
      for (int done = 0, got = 0; done < read.length() && got >= 0; done += got) {
        int some = Math.min(read.length() - done, FileOperations.CHUNK_BYTES);
        got =
            channel.read(
                ByteBuffer.wrap(read.into(), read.at() + done, some), read.position() + done);
      }
    }

    @Override
    public void delete(long name) {
      disk.delete(path(name));
    }

    @Override
    public void inBackground(Runnable job) {
      try {
        writers.execute(job);
      } catch (RejectedExecutionException closing) {
        // The node is stopping, and nothing waits for the job.
      }
    }

    @Override
    public void warn(String problem) {
      LOG.error("In {}, {}", root.resolve(folder), problem);
    }

    @Override
    public synchronized void close() {
      closed = true;
    }
  }
}
