package io.slicewatch.engine.tiles;

import io.slicewatch.engine.Bytes;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.memory.TileFiles;
import io.slicewatch.engine.memory.TileFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Times one set of tiles on one thread: TileCosts ROWS ROWS_IN_A_TILE. Files are not synced. */
public final class TileCosts implements TileFiles {
  private final Path folder = Files.createTempDirectory("tiles");
  private final Map<Long, FileChannel> open = new HashMap<>();
  private long written;
  private long reads;
  private long backgroundNs;

  private TileCosts() throws IOException {}

  public static void main(String[] arguments) throws IOException {
    long rows = Long.parseLong(arguments[0]);
    int perTile = Integer.parseInt(arguments[1]);
    TileCosts files = new TileCosts();
    SplittableRandom random = new SplittableRandom(1);
    MemoryBudget budget = new MemoryBudget(64L * 80 * perTile);
    TileSpace space = new TileSpace(new TileFolder(files, random), budget);
    TileSet set = new TileSet(space, _ -> 1);
    long ownNs = 0;
    long findNs = 0;
    long[] keys = new long[perTile];
    for (long done = 0; done < rows; done += perTile) {
      TileBatch batch = new TileBatch(budget, 90 * perTile);
      batch.listBy(new TimeField(1, 0));
      for (int i = 0; i < perTile; i++) {
        long timeNs = (done + i) * 20_000 + random.nextInt(1_000_000);
        int at = batch.add(random.nextLong() >>> 2, 1, timeNs + (1L << 50), new int[0], 60);
        Bytes.putLong(batch.array(), at, timeNs);
        keys[i] = random.nextLong() >>> 2;
      }
      long start = cpuNs();
      set.write(batch).finish(_ -> true);
      set.tidy();
      ownNs += cpuNs() - start;
      batch.recycle();
      long reads = files.reads;
      start = cpuNs();
      set.want().withHashes(keys, 0, perTile, 0).see(_ -> {});
      findNs += done >= rows / 2 ? cpuNs() - start : 0;
      if (done + perTile >= rows) {
        System.out.printf("reads for a new key %.2f%%, ", 100.0 * (files.reads - reads) / perTile);
      }
    }
    System.out.printf(
        "ns a row: own thread %d, writer %d; ns a key %d; bytes a row: written %d, memory %.2f%n",
        (ownNs - files.backgroundNs) / rows,
        files.backgroundNs / rows,
        2 * findNs / rows,
        files.written / rows,
        (double) (space.offHeapBytes() + space.heapBytes()) / rows);
    set.close();
  }

  private static long cpuNs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private interface Io<T> {
    T run() throws IOException;
  }

  private static <T> T io(Io<T> io) {
    try {
      return io.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private FileChannel file(long name) {
    return open.computeIfAbsent(
        name,
        _ ->
            io(() ->
                FileChannel.open(
                    folder.resolve("" + name),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE)));
  }

  public List<Long> names() {
    return List.copyOf(open.keySet());
  }

  public long size(long name) {
    return io(file(name)::size);
  }

  public boolean hasRoom(long bytes) {
    return true;
  }

  public boolean write(long name, long position, byte[] bytes, int offset, int length) {
    written += io(() -> file(name).write(ByteBuffer.wrap(bytes, offset, length), position));
    return true;
  }

  public boolean sync(long name) {
    return true;
  }

  public void read(List<Read> some) {
    for (Read each : some) {
      reads++;
      ByteBuffer into = ByteBuffer.wrap(each.into(), each.at(), each.length());
      io(() -> file(each.name()).read(into, each.position()));
    }
  }

  public void delete(long name) {
    io(() -> {
      file(name).close();
      return open.remove(name);
    });
  }

  private int depth;

  public void inBackground(Runnable job) {
    long start = cpuNs();
    depth++;
    job.run();
    backgroundNs += --depth == 0 ? cpuNs() - start : 0;
  }

  public void warn(String problem) {
    throw new IllegalStateException(problem);
  }

  public void close() {}
}
