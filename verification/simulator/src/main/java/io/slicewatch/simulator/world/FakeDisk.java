package io.slicewatch.simulator.world;

import io.slicewatch.cluster.runtime.Disk;
import io.slicewatch.cluster.runtime.DiskFile;
import io.slicewatch.engine.memory.TileFiles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A host's disk, in memory. It can be slow, fill up, lose power, flip bits and go back in time. */
public final class FakeDisk {
  /** The synced contents of a disk at one moment, by path. */
  public record Image(Map<String, byte[]> files) {
    public static final Image EMPTY = new Image(Map.of());
  }

  private static final long FULL_RETRY_NS = 100_000_000;
  private static final long JOB_NS = 100_000;

  /** The queue of background jobs, which is no file's. */
  private static final String JOBS = "";

  private static final String TILE_JOBS = "/";

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final NavigableMap<String, StoredFile> files = new TreeMap<>();
  private final Map<String, StoredFile> deletedSinceSync = new TreeMap<>();
  private final Map<String, Queue> queues = new HashMap<>();
  private long syncNs = 1_000_000;
  private long spilledBytes;
  private int longestRead;
  private long tileReserveBytes;
  private boolean hasFlipped;
  private Predicate<String> spoiled = _ -> false;
  private long capacityBytes = 100L << 30;

  FakeDisk(SimulatedWorld world, RandomGenerator random) {
    this.world = world;
    this.random = random;
  }

  /** Sets about how long a sync takes. Reads and writes take a tenth of that. */
  public void setSyncTime(Duration time) {
    syncNs = time.toNanos();
  }

  /** Whether it still has operations from a time when it was slower. They take as long as then. */
  public boolean hasSlowOperations() {
    return queues.values().stream()
        .flatMap(queue -> queue.operations.stream())
        .anyMatch(operation -> operation.syncNs > syncNs);
  }

  /** Sets the disk's size. Below {@link #usedBytes}, it is full. */
  public void setCapacity(long bytes) {
    capacityBytes = bytes;
  }

  /** Sets how much of the disk tiles leave free. */
  public void setTileReserve(long bytes) {
    tileReserveBytes = bytes;
  }

  /** From now on, each write to one of the files that are chosen has a bit flipped. */
  public void spoilWrites(Predicate<String> chosen) {
    spoiled = chosen;
  }

  private byte[] asWritten(String path, byte[] bytes, int offset, int length) {
    spilledBytes += path.contains("/spill-") ? length : 0;
    byte[] written = Arrays.copyOfRange(bytes, offset, offset + length);
    if (length > 0 && spoiled.test(path)) {
      written[random.nextInt(length)] ^= 1;
    }
    return written;
  }

  /** All the input that shards have ever spilled here. */
  public long spilledBytes() {
    return spilledBytes;
  }

  /** The most bytes that one read of part of a file has put on the heap since this was asked. */
  public int takeLongestRead() {
    int bytes = longestRead;
    longestRead = 0;
    return bytes;
  }

  public long usedBytes() {
    return files.values().stream().mapToLong(StoredFile::size).sum();
  }

  /** How much of the JVM's heap its files take, which a real disk's would not. */
  public long heapBytes() {
    return files.values().stream().mapToLong(StoredFile::heapBytes).sum();
  }

  public Set<String> paths() {
    return files.keySet();
  }

  /** What a loss of power now is sure to leave of a file, or null if nothing. */
  public byte @Nullable [] durableBytes(String path) {
    StoredFile file = files.get(path);
    return file == null ? null : file.durableBytes();
  }

  public Image image() {
    Map<String, byte[]> image = new TreeMap<>();
    files.forEach((path, file) ->
        Optional.ofNullable(file.durableBytes()).ifPresent(bytes -> image.put(path, bytes)));
    return new Image(image);
  }

  /** Swaps in an old or empty disk. The host must be down. */
  public void restore(Image image) {
    files.clear();
    deletedSinceSync.clear();
    image.files().forEach((path, bytes) -> files.put(path, StoredFile.synced(bytes)));
  }

  /** Flips one bit in a random file among those chosen, and returns its path if there was one. */
  public Optional<String> flipBit(Predicate<String> chosen) {
    List<Map.Entry<String, StoredFile>> candidates =
        files.entrySet().stream()
            .filter(file -> file.getValue().size() > 0 && chosen.test(file.getKey()))
            .toList();
    if (candidates.isEmpty()) {
      return Optional.empty();
    }
    Map.Entry<String, StoredFile> file = candidates.get(random.nextInt(candidates.size()));
    file.getValue().flipBit(random);
    hasFlipped = true;
    return Optional.of(file.getKey());
  }

  void abandonQueuedOperations() {
    queues.values().forEach(queue -> queue.operations.clear());
    queues.clear();
    files.values().forEach(file -> file.expectedSize = file.size());
  }

  void losePower() {
    deletedSinceSync.forEach((path, file) -> {
      if (random.nextBoolean()) {
        files.putIfAbsent(path, file);
      }
    });
    deletedSinceSync.clear();
    Map<String, StoredFile> before = new TreeMap<>(files);
    files.clear();
    before.forEach((path, file) ->
        Optional.ofNullable(file.afterPowerLoss(random)).ifPresent(left -> files.put(path, left)));
  }

  /** The disk as one actor uses it, with callbacks that go through that actor's turn. */
  Disk viewFor(Consumer<Runnable> turns) {
    return new View(turns);
  }

  private void enqueue(String path, long typicalNs, boolean needsRoom, Runnable effect) {
    Queue queue = queues.computeIfAbsent(path, Queue::new);
    queue.operations.add(new Operation(typicalNs, syncNs, needsRoom, effect));
    if (queue.operations.size() == 1) {
      queue.startNext();
    }
  }

  private record Operation(long typicalNs, long syncNs, boolean needsRoom, Runnable effect) {}

  /** The operations on one path, which run one after another. */
  private final class Queue {
    final String path;
    final ArrayDeque<Operation> operations = new ArrayDeque<>();

    Queue(String path) {
      this.path = path;
    }

    void startNext() {
      long typicalNs = operations.element().typicalNs;
      world.schedule(typicalNs / 2 + random.nextLong(typicalNs + 1), this::finish);
    }

    void finish() {
      Operation operation = operations.peek();
      if (operation == null) {
        return;
      }
      if (operation.needsRoom && capacityBytes < 1L << 34 && usedBytes() >= capacityBytes) {
        world.schedule(FULL_RETRY_NS, this::finish);
        return;
      }
      operations.remove().effect.run();
      if (operations.isEmpty()) {
        queues.remove(path);
      } else {
        startNext();
      }
    }
  }

  private final class View implements Disk {
    private final Consumer<Runnable> turns;

    View(Consumer<Runnable> turns) {
      this.turns = turns;
    }

    @Override
    public DiskFile open(String path) {
      return new OpenFile(path, files.computeIfAbsent(path, _ -> new StoredFile()), turns);
    }

    @Override
    public List<String> list(String folder) {
      String prefix = folder.isEmpty() || folder.endsWith("/") ? folder : folder + "/";
      return under(prefix).keySet().stream()
          .map(path -> path.substring(prefix.length()).replaceFirst("/.*", ""))
          .distinct()
          .sorted()
          .toList();
    }

    @Override
    public void delete(String path) {
      Map<String, StoredFile> inside = under(path.endsWith("/") ? path : path + "/");
      deletedSinceSync.putAll(inside);
      inside.clear();
      Optional.ofNullable(files.remove(path)).ifPresent(file -> deletedSinceSync.put(path, file));
    }

    @Override
    public void replace(String path, byte[] content, Runnable done) {
      enqueue(
          path,
          2 * syncNs,
          true,
          () -> {
            files.put(path, StoredFile.synced(content));
            deletedSinceSync.clear();
            turns.accept(done);
          });
    }

    @Override
    public void readAll(String path, Consumer<byte @Nullable []> done) {
      enqueue(
          path,
          syncNs / 10,
          false,
          () -> {
            StoredFile file = files.get(path);
            byte[] content = file == null ? null : file.read(0, file.size());
            turns.accept(() -> done.accept(content));
          });
    }

    @Override
    public void inBackground(Runnable job, Runnable done) {
      enqueue(
          JOBS,
          JOB_NS,
          false,
          () -> {
            job.run();
            turns.accept(done);
          });
    }

    @Override
    public TileFiles tiles(String folder, LongPredicate hasRoom) {
      return new Tiles(this, folder, hasRoom);
    }

    @Override
    public long freeBytes() {
      return Math.max(0, capacityBytes - usedBytes());
    }

    private Map<String, StoredFile> under(String prefix) {
      return files.subMap(prefix, prefix + Character.MAX_VALUE);
    }
  }

  /** Tiles answer at once. Their jobs wait for a while, and die with the process. */
  private final class Tiles implements TileFiles {
    private final View view;
    private final String folder;
    private final LongPredicate hasRoom;
    private boolean closed;

    Tiles(View view, String folder, LongPredicate hasRoom) {
      this.hasRoom = hasRoom;
      this.view = view;
      this.folder = folder;
    }

    private String path(long name) {
      return "%s/%016x.tile".formatted(folder, name);
    }

    @Override
    public List<Long> names() {
      return view.list(folder).stream().map(name -> Long.parseLong(name, 0, 16, 16)).toList();
    }

    @Override
    public long size(long name) {
      StoredFile file = files.get(path(name));
      return file == null ? 0 : file.size();
    }

    @Override
    public boolean hasRoom(long bytes) {
      return hasRoom.test(bytes) && view.freeBytes() - bytes >= tileReserveBytes;
    }

    @Override
    public boolean write(long name, long position, byte[] bytes, int offset, int length) {
      if (closed || view.freeBytes() < position + length - size(name)) {
        return false;
      }
      StoredFile file = files.computeIfAbsent(path(name), _ -> new StoredFile());
      file.write(position, asWritten(path(name), bytes, offset, length));
      file.expectedSize = file.size();
      return true;
    }

    @Override
    public boolean sync(long name) {
      StoredFile file = files.get(path(name));
      if (file != null) {
        file.sync();
        deletedSinceSync.clear();
      }
      return file != null;
    }

    @Override
    public void read(List<Read> reads) {
      for (Read read : reads) {
        StoredFile file = files.get(path(read.name()));
        byte[] bytes = file == null ? new byte[0] : file.read(read.position(), read.length());
        System.arraycopy(bytes, 0, read.into(), read.at(), bytes.length);
      }
    }

    @Override
    public void delete(long name) {
      view.delete(path(name));
    }

    @Override
    public void inBackground(Runnable job) {
      enqueue(TILE_JOBS, 10 * syncNs, false, job);
    }

    @Override
    public void warn(String problem) {
      if (!(hasFlipped && problem.endsWith("now mended")) && !spoiled.test(path(0))) {
        throw new IllegalStateException(problem);
      }
    }

    @Override
    public void close() {
      closed = true;
    }
  }

  private final class OpenFile implements DiskFile {
    private final String path;
    private final StoredFile file;
    private final Consumer<Runnable> turns;
    private boolean closed;

    OpenFile(String path, StoredFile file, Consumer<Runnable> turns) {
      this.path = path;
      this.file = file;
      this.turns = turns;
    }

    @Override
    public long size() {
      return file.expectedSize;
    }

    @Override
    public void write(long position, byte[] bytes, int offset, int length) {
      boolean grows = position + length > file.expectedSize;
      file.expectedSize = Math.max(file.expectedSize, position + length);
      ask(syncNs / 10, grows, () -> file.write(position, asWritten(path, bytes, offset, length)));
    }

    @Override
    public void sync(Runnable done) {
      ask(
          syncNs,
          false,
          () -> {
            file.sync();
            deletedSinceSync.clear();
            turns.accept(done);
          });
    }

    @Override
    public void read(long position, int length, Consumer<byte[]> done) {
      ask(
          syncNs / 10,
          false,
          () -> {
            byte[] bytes = file.read(position, length);
            longestRead = Math.max(longestRead, bytes.length);
            turns.accept(() -> done.accept(bytes));
          });
    }

    @Override
    public void truncate(long size) {
      file.expectedSize = Math.min(file.expectedSize, size);
      ask(syncNs / 10, false, () -> file.truncate(size));
    }

    @Override
    public void close() {
      closed = true;
    }

    private void ask(long typicalNs, boolean needsRoom, Runnable effect) {
      if (closed) {
        throw new IllegalStateException(path + " is closed");
      }
      enqueue(path, typicalNs, needsRoom, effect);
    }
  }
}
