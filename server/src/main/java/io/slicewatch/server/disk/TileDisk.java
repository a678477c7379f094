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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tiles of all of a node's copies: their open files, and the threads that write and read them.
 *
 * <p>Reads are plain positional ones, so they need no io_uring. Their caller does them itself while
 * the page cache answers. Once two have had to wait for the disk, other threads share the rest.
 */
final class TileDisk implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TileDisk.class);
  private static final String SUFFIX = ".tile";

  /** The tiles that stay open are at most this part of the process's limit. */
  private static final int OPEN_FILE_PARTS = 8;

  private static final int MOST_OPEN_FILES = 2048;
  private static final int READERS = 16;
  private static final long CACHED_READ_NS = 30_000;

  /** One slow read may only mean that its thread lost the core. */
  private static final int SLOW_READS_BEFORE_SHARING = 2;

  /** Waking a thread costs CPU, and waiting for a second read does not. */
  private static final int LEAST_READS_A_THREAD = 2;

  private final FileDisk disk;
  private final Path root;
  private final FileOperations operations;
  private final int mostOpen =
      Math.clamp(Machine.openFileLimit() / OPEN_FILE_PARTS, 8, MOST_OPEN_FILES);
  private final SequencedMap<String, FileChannel> open = new LinkedHashMap<>(16, 0.75f, true);
  private final ExecutorService readers =
      Executors.newFixedThreadPool(READERS, Threads.named("tile-read"));
  private final ExecutorService writers =
      Executors.newFixedThreadPool(
          Math.max(2, Runtime.getRuntime().availableProcessors() / 2), Threads.named("tile-write"));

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
    readers.close();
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
      if (!disk.space.take(path, length) || !reserve(name, position + length)) {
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
      int[] next = {0};
      int[] slow = {0};
      while (next[0] < reads.size() && slow[0] < SLOW_READS_BEFORE_SHARING) {
        long name = reads.get(next[0]).name();
        Use whileCached =
            channel -> {
              long startNs = System.nanoTime();
              while (next[0] < reads.size()
                  && reads.get(next[0]).name() == name
                  && slow[0] < SLOW_READS_BEFORE_SHARING) {
                fill(channel, reads.get(next[0]));
                next[0]++;
                long endNs = System.nanoTime();
                slow[0] += endNs - startNs < CACHED_READ_NS ? 0 : 1;
                startNs = endNs;
              }
            };
        if (!useIfPresent(name, whileCached)) {
          next[0]++;
        }
      }
      if (next[0] < reads.size()) {
        share(reads, next[0]);
      }
    }

    private void share(List<Read> reads, int next) {
      AtomicInteger turn = new AtomicInteger(next);
      Runnable share =
          () -> {
            for (int i; (i = turn.getAndIncrement()) < reads.size(); ) {
              Read read = reads.get(i);
              useIfPresent(read.name(), channel -> fill(channel, read));
            }
          };
      List<CompletableFuture<Void>> helpers =
          IntStream.range(0, Math.min(READERS, (reads.size() - next) / LEAST_READS_A_THREAD))
              .mapToObj(_ -> CompletableFuture.runAsync(share, readers))
              .toList();
      share.run();
      try {
        helpers.forEach(CompletableFuture::join);
      } catch (CompletionException e) {
        throw e.getCause() instanceof UncheckedIOException failed ? failed : e;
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
