package io.slicewatch.server.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.slicewatch.cluster.runtime.Disk;
import io.slicewatch.cluster.runtime.DiskFile;
import io.slicewatch.engine.memory.TileFiles;
import io.slicewatch.server.process.Machine;
import io.slicewatch.server.process.Threads;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The actors' {@link Disk}, on the files under one folder.
 *
 * <p>An actor's thread never enters the file system, where even a create can wait for another
 * file's flush. Names and sizes come from an index in memory, and each path has a {@link PathQueue}
 * that borrows a thread while it has work. So a slow file delays no other.
 */
public final class FileDisk implements AutoCloseable {
  /**
   * Files with descriptors, of which each has two at most, are this part of the process's limit.
   */
  private static final int LIMIT_PARTS = 32;

  final OpenFiles openFiles;
  final FreeSpace space;
  private final Path root;
  private final FileOperations operations;
  private final TileDisk tiles;
  private final ExecutorService threads = Executors.newCachedThreadPool(Threads.named("disk"));
  private final NavigableMap<String, AtomicLong> sizes = new TreeMap<>();
  private final Map<String, PathQueue> queues = new HashMap<>();
  private final boolean writesDirectly;

  /**
   * Reads the names under {@code folder}, which may be a link. {@code onFailure} must not let the
   * node go on.
   */
  public FileDisk(Path folder, BiConsumer<String, Throwable> onFailure) throws IOException {
    this(
        folder,
        onFailure,
        Math.clamp(Machine.openFileLimit() / LIMIT_PARTS, 16, 256),
        File::getUsableSpace);
  }

  FileDisk(
      Path folder,
      BiConsumer<String, Throwable> onFailure,
      int mostOpenFiles,
      ToLongFunction<File> usableBytes)
      throws IOException {
    this.openFiles = new OpenFiles(mostOpenFiles);
    this.root = Files.exists(folder) ? folder.toRealPath() : folder;
    this.operations = new FileOperations(root, onFailure);
    operations.createFolders(root);
    this.writesDirectly = DirectWrites.suit(root);
    this.tiles = new TileDisk(this, root, operations);
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(path -> !Files.isDirectory(path, NOFOLLOW_LINKS)).toList()) {
        if (Files.isSymbolicLink(file)) {
          // What is behind it would be missed, and its disk's room would not be watched.
          throw new DataFolder.Unusable(
              file + " is a link. Put what it leads to in its place, and link all of " + folder);
        } else if (file.toString().endsWith(FileOperations.DRAFT_SUFFIX)) {
          Files.delete(file);
        } else {
          sizes.put(root.relativize(file).toString(), new AtomicLong(Files.size(file)));
        }
      }
    }
    this.space = new FreeSpace(() -> usableBytes.applyAsLong(root.toFile()));
    // Releases before 0.5.0 cached idle rows there.
    delete("cold");
  }

  /** The disk as one actor uses it, with callbacks that go through {@code turns}. */
  public Disk viewFor(Executor turns) {
    return new View(turns);
  }

  public long freeBytes() {
    return space.bytes(threads);
  }

  /** Waits until some bytes may be written to a file. */
  void awaitRoom(String path, long bytes) throws IOException {
    operations.withRoom(() -> {
      if (bytes > 0 && !space.take(path, bytes)) {
        throw new IOException(FileOperations.NO_SPACE);
      }
      return bytes;
    });
  }

  public synchronized long usedBytes() {
    return sizes.values().stream().mapToLong(AtomicLong::get).sum();
  }

  /** Finishes the operations asked so far. */
  @Override
  public void close() {
    tiles.close();
    threads.close();
  }

  boolean writesDirectly() {
    return writesDirectly;
  }

  /** Notes that a file is in use, which may take another's descriptors. */
  void use(OpenFile file) {
    OpenFile idlest = openFiles.use(file);
    if (idlest != null) {
      try {
        enqueue(idlest.name, _ -> idlest.giveWay());
      } catch (RejectedExecutionException closing) {
        // The disk only finishes what was asked before it was closed.
      }
    }
  }

  void enqueue(String path, PathQueue.Operation operation) {
    PathQueue queue;
    boolean isNew;
    synchronized (this) {
      isNew = !queues.containsKey(path);
      queue = queues.computeIfAbsent(path, _ -> new PathQueue(path, operations));
      queue.add(operation);
    }
    // A thread that was woken under the lock would go straight back to sleep, waiting for it.
    if (isNew) {
      threads.execute(() -> queue.drain(() -> takeWaiting(path, queue)));
    }
  }

  private synchronized List<PathQueue.Operation> takeWaiting(String path, PathQueue queue) {
    List<PathQueue.Operation> waiting = queue.takeWaiting();
    if (waiting.isEmpty()) {
      queues.remove(path);
    }
    return waiting;
  }

  private synchronized DiskFile open(String path, boolean isScratch, Executor turns) {
    AtomicLong size = sizes.computeIfAbsent(path, _ -> new AtomicLong());
    return new OpenFile(path, root.resolve(path), isScratch, size, this, operations, turns);
  }

  synchronized long size(String path) {
    AtomicLong size = sizes.get(path);
    return size == null ? 0 : size.get();
  }

  /** Lists a file that is written without a {@link DiskFile}, with at least a size. */
  synchronized void grow(String path, long size) {
    sizes.computeIfAbsent(path, _ -> new AtomicLong()).accumulateAndGet(size, Math::max);
  }

  synchronized List<String> list(String folder) {
    String prefix = folder.isEmpty() || folder.endsWith("/") ? folder : folder + "/";
    SortedSet<String> names = new TreeSet<>();
    for (String path : under(prefix).keySet()) {
      int slash = path.indexOf('/', prefix.length());
      names.add(path.substring(prefix.length(), slash < 0 ? path.length() : slash));
    }
    return List.copyOf(names);
  }

  synchronized void delete(String path) {
    List<String> doomed = new ArrayList<>(under(path.endsWith("/") ? path : path + "/").keySet());
    doomed.add(path);
    for (String file : doomed) {
      if (sizes.remove(file) != null) {
        enqueue(
            file,
            _ -> {
              keepOpen(file);
              operations.delete(root.resolve(file));
              tiles.forget(file);
            });
      }
    }
  }

  private synchronized void replace(String path, byte[] content, Runnable done) {
    sizes.put(path, new AtomicLong(content.length));
    enqueue(
        path,
        queue -> {
          keepOpen(path);
          awaitRoom(path, content.length);
          operations.replace(root.resolve(path), content);
          queue.callBack(done);
        });
  }

  /** Whoever has a file open keeps its content when its name goes. */
  private void keepOpen(String path) throws IOException {
    for (OpenFile file : openFiles.named(path)) {
      file.keepOpen();
    }
  }

  private Map<String, AtomicLong> under(String prefix) {
    return sizes.subMap(prefix, prefix + Character.MAX_VALUE);
  }

  private final class View implements Disk {
    private final Executor turns;

    View(Executor turns) {
      this.turns = turns;
    }

    @Override
    public DiskFile open(String path) {
      return FileDisk.this.open(path, /* isScratch= */ false, turns);
    }

    @Override
    public DiskFile openScratch(String path) {
      return FileDisk.this.open(path, /* isScratch= */ true, turns);
    }

    @Override
    public List<String> list(String folder) {
      return FileDisk.this.list(folder);
    }

    @Override
    public void delete(String path) {
      FileDisk.this.delete(path);
    }

    @Override
    public void replace(String path, byte[] content, Runnable done) {
      FileDisk.this.replace(path, content, () -> turns.execute(done));
    }

    @Override
    public void readAll(String path, Consumer<byte @Nullable []> done) {
      enqueue(
          path,
          queue -> {
            Path file = root.resolve(path);
            byte[] content = Files.exists(file) ? operations.readAll(file) : null;
            queue.callBack(() -> turns.execute(() -> done.accept(content)));
          });
    }

    @Override
    public void inBackground(Runnable job, Runnable done) {
      threads.execute(() -> {
        job.run();
        turns.execute(done);
      });
    }

    @Override
    public TileFiles tiles(String folder, LongPredicate hasRoom) {
      return tiles.folder(folder, hasRoom);
    }

    @Override
    public long freeBytes() {
      return FileDisk.this.freeBytes();
    }
  }
}
