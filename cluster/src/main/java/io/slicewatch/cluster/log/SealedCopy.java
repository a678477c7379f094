package io.slicewatch.cluster.log;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.runtime.Disk;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads this node's files of a segment that is no longer open, from outside the log's actor. They
 * may end with entries that were never committed.
 */
public final class SealedCopy {
  private final SegmentFiles files;

  public SealedCopy(Disk disk, int log, long epoch) {
    this.files = LogFolder.filesOf(disk, log, epoch);
  }

  /** The epochs of those on a disk, also if the chain has forgotten or never took the segment. */
  public static List<Long> epochsOn(Disk disk, LogChain chain) {
    int openGeneration = Segment.generation(chain.open().epoch());
    return LogFolder.epochsOn(disk, chain.id()).stream()
        .filter(epoch -> Segment.generation(epoch) < openGeneration)
        .toList();
  }

  /** Gives the head that was saved last, or null if there is none. */
  public void readHead(Consumer<@Nullable Head> done) {
    files.readHead(done);
  }

  /** Gives about {@code maxBytes} of entries below an end, and none if the first is not there. */
  public void read(long offset, long end, int maxBytes, Consumer<List<byte[]>> done) {
    files.read(offset, end, maxBytes, done);
  }

  public void close() {
    files.close();
  }
}
