package io.slicewatch.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.runtime.Disk;
import io.slicewatch.cluster.runtime.DiskFile;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How a chunk reads a backlog that has waited for a minute. */
class ChunkTest implements DiskFile {
  private static final int ENTRIES = 5;

  private byte[] content = {};
  private long cachedBytes;
  private long uncachedBytes;

  @ParameterizedTest
  @CsvSource({"true, 1500000, false", "true, 20000, true", "false, 1500000, true"})
  void eachByteIsReadOnceAndLargeEntriesOfLanesAreNotCached(
      boolean isOfLane, int entryBytes, boolean isCached) {
    Chunk chunk = new Chunk(diskWithThisFile(), new RecordFormat(1), "chunk", 0, isOfLane);
    for (int offset = 0; offset < ENTRIES; offset++) {
      chunk.write(offset, 0, new byte[entryBytes]);
    }
    chunk.sync(() -> {});
    for (int second = 0; second < 60; second++) {
      chunk.sweep(false);
    }

    List<byte[]> read = new ArrayList<>();
    for (int offset = 0; offset < ENTRIES; offset++) {
      chunk.read(offset, offset + 1, 2 << 20, read::addAll);
    }

    assertThat(read).hasSize(ENTRIES).allMatch(entry -> entry.length == entryBytes);
    assertThat(isCached ? cachedBytes : uncachedBytes).isEqualTo(content.length);
    assertThat(isCached ? uncachedBytes : cachedBytes).isZero();
  }

  private Disk diskWithThisFile() {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, _, _) -> this);
  }

  @Override
  public long size() {
    return content.length;
  }

  @Override
  public void write(long position, byte[] bytes, int offset, int length) {
    content = Arrays.copyOf(content, (int) position + length);
    System.arraycopy(bytes, offset, content, (int) position, length);
  }

  @Override
  public void sync(Runnable done) {
    done.run();
  }

  @Override
  public void read(long position, int length, Consumer<byte[]> done) {
    cachedBytes += length;
    done.accept(Arrays.copyOfRange(content, (int) position, (int) position + length));
  }

  @Override
  public void readOnce(long position, int length, Consumer<byte[]> done) {
    uncachedBytes += length;
    done.accept(Arrays.copyOfRange(content, (int) position, (int) position + length));
  }

  @Override
  public void truncate(long size) {
    content = Arrays.copyOf(content, (int) size);
  }

  @Override
  public void close() {}
}
