package io.slicewatch.engine.memory;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Tiles on the heap. Background jobs run at once, unless the test holds them. */
public final class HeapTileFiles implements TileFiles {
  public final Map<Long, byte[]> contents = new TreeMap<>();
  public final List<String> warnings = new ArrayList<>();
  public boolean lacksRoom;
  public long roomBytes = Long.MAX_VALUE;
  public boolean isFull;
  public boolean spoilsWrites;
  public boolean holdsJobs;

  /** Stands for what another thread does while a job is writing. */
  public Runnable afterEachWrite = () -> {};

  public long bytesRead;
  public long bytesWritten;
  public int reads;
  public int batches;

  private final Map<Long, Integer> sizes = new HashMap<>();
  private final Deque<Runnable> jobs = new ArrayDeque<>();

  public TileFolder newFolder() {
    return new TileFolder(this, new SplittableRandom(bytesWritten));
  }

  /** Runs the jobs that wait, and those that they add. */
  public void runJobs() {
    runJobs(Integer.MAX_VALUE);
  }

  public void runJobs(int most) {
    for (int left = most; left > 0 && !jobs.isEmpty(); left--) {
      jobs.removeFirst().run();
    }
  }

  @Override
  public List<Long> names() {
    return List.copyOf(contents.keySet());
  }

  @Override
  public long size(long name) {
    return contents.containsKey(name) ? sizes.getOrDefault(name, 0) : 0;
  }

  @Override
  public boolean hasRoom(long bytes) {
    return !lacksRoom && bytes <= roomBytes;
  }

  @Override
  public boolean write(long name, long position, byte[] bytes, int offset, int length) {
    int end = (int) position + length;
    byte[] file = contents.getOrDefault(name, new byte[0]);
    file = end <= file.length ? file : Arrays.copyOf(file, Math.max(end, 2 * file.length));
    System.arraycopy(bytes, offset, file, (int) position, length);
    if (spoilsWrites && length > 0) {
      file[(int) position + length / 2] ^= 1;
    }
    contents.put(name, file);
    sizes.merge(name, end, Math::max);
    bytesWritten += length;
    afterEachWrite.run();
    return !isFull;
  }

  @Override
  public boolean sync(long name) {
    return true;
  }

  @Override
  public void read(List<Read> some) {
    batches++;
    for (Read read : some) {
      int length = Math.clamp(size(read.name()) - read.position(), 0, read.length());
      if (length > 0) {
        System.arraycopy(
            requireNonNull(contents.get(read.name())),
            (int) read.position(),
            read.into(),
            read.at(),
            length);
      }
      reads++;
      bytesRead += length;
    }
  }

  @Override
  public void delete(long name) {
    contents.remove(name);
    sizes.remove(name);
  }

  @Override
  public void inBackground(Runnable job) {
    if (holdsJobs) {
      jobs.add(job);
    } else {
      job.run();
    }
  }

  @Override
  public void warn(String problem) {
    warnings.add(problem);
  }

  @Override
  public void close() {}
}
