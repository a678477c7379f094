package io.slicewatch.cluster.kept;

import io.slicewatch.cluster.entries.EntryArchive;
import io.slicewatch.cluster.log.LogArchive;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.DiskFile;
import io.slicewatch.cluster.services.NodeServices;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies the entries that one node applies of one lane into {@link KeptFile}s. The lane never waits
 * for it: while the disk is slow or nearly full, entries are left out.
 */
public final class KeptWriter implements EntryArchive, LogArchive {
  private static final long FLUSH_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long PAUSE_NS = TimeUnit.SECONDS.toNanos(5);
  private static final int FLUSH_BYTES = 1 << 20;
  private static final long LEAST_UNWRITTEN_BYTES = 8 << 20;

  /** Bytes that the disk has been handed, and who waits for them and for all earlier ones. */
  private static final class Flush {
    final Keeping.Run run;
    final long bytes;
    final List<Runnable> waiting = new ArrayList<>();
    boolean isSynced;

    Flush(Keeping.Run run, long bytes) {
      this.run = run;
      this.bytes = bytes;
    }
  }

  private final Context context;
  private final NodeServices services;
  private final int lane;
  private final Keeping keeping;
  private final List<byte[]> pieces = new ArrayList<>();
  private @Nullable KeptFile file;
  private @Nullable KeptFile lastFlushed;

  /** Oldest first. Two files may finish their syncs in either order. */
  private final Deque<Flush> unsynced = new ArrayDeque<>();

  /** It has taken every entry from this offset up to {@link #nextOffset}. */
  private long runOffset;

  private long nextOffset;
  private long flushedBytes;
  private long fileBytes;
  private long unwrittenBytes;
  private boolean isPaused;
  private boolean isInUse;
  private boolean isBusy;

  public KeptWriter(Context context, NodeServices services, int lane, Keeping keeping) {
    this.context = context;
    this.services = services;
    this.lane = lane;
    this.keeping = keeping;
  }

  @Override
  public void add(long offset, byte[] entry, long startNs, Supplier<byte[]> head) {
    if (offset < nextOffset) {
      return;
    }
    EventRetention wanted = keeping.retention();
    if (!wanted.isOn() || startNs == 0 || !canWrite(wanted)) {
      endFile();
      return;
    }
    if (file == null
        || offset != nextOffset
        || fileBytes >= wanted.fileBytes()
        || startNs - file.startNs() >= wanted.fileNs()) {
      endFile();
      file =
          new KeptFile(
              context.self().node(),
              lane,
              offset,
              startNs,
              context.random().nextInt(KeptFile.TAGS));
      append(offset, head.get());
    }
    append(offset, entry);
    runOffset = offset == nextOffset ? runOffset : offset;
    isInUse = true;
    report();
    nextOffset = offset + 1;
    if (fileBytes - flushedBytes >= FLUSH_BYTES) {
      flush();
    }
  }

  @Override
  public void release() {
    endFile();
  }

  @Override
  public void whenSynced(Runnable done) {
    flush();
    if (unsynced.isEmpty()) {
      done.run();
    } else {
      unsynced.getLast().waiting.add(done);
    }
  }

  @Override
  public boolean needs(long epoch) {
    return keeping.needsSegment(lane, epoch);
  }

  /** Its actor will hear of no more syncs. The keeper waits for them instead. */
  @Override
  public void stop() {
    endFile();
    if (isBusy) {
      keeping.leaveUnsynced(Objects.requireNonNull(lastFlushed));
    }
  }

  private void report() {
    if (isBusy != (isInUse || unwrittenBytes > 0)) {
      isBusy = !isBusy;
      keeping.countWriter(isBusy);
    }
  }

  /** Each new start costs a head, so trouble makes one long pause and not many short ones. */
  private boolean canWrite(EventRetention wanted) {
    long roomBytes = services.diskBudget().room(context.disk().freeBytes()).freeBytes();
    boolean isBehind =
        unwrittenBytes > Math.max(LEAST_UNWRITTEN_BYTES, services.memoryBytes() / 256);
    if (!isPaused && (isBehind || wanted.allowedBytes(roomBytes) == 0)) {
      isPaused = true;
      context.schedule(PAUSE_NS, () -> isPaused = false);
    }
    return !isPaused;
  }

  private void append(long offset, byte[] bytes) {
    if (pieces.isEmpty()) {
      context.schedule(FLUSH_NS, this::flush);
    }
    byte[] header = KeptFile.FORMAT.header(offset, offset, bytes);
    pieces.add(header);
    pieces.add(bytes);
    fileBytes += header.length + bytes.length;
  }

  /** Hands the disk what has been gathered. No file stays open, so nothing needs closing. */
  private void flush() {
    if (file == null || pieces.isEmpty()) {
      return;
    }
    DiskFile open = context.disk().open(file.path());
    if (open.size() == flushedBytes) {
      Flush flush = new Flush(new Keeping.Run(runOffset, nextOffset), fileBytes - flushedBytes);
      for (byte[] piece : pieces) {
        open.write(flushedBytes, piece, 0, piece.length);
        flushedBytes += piece.length;
      }
      unwrittenBytes += flush.bytes;
      unsynced.add(flush);
      lastFlushed = file;
      open.sync(() -> synced(flush));
    } else {
      // The keeper has deleted it to make room, and opening has made an empty one.
      context.disk().delete(file.path());
      file = null;
    }
    open.close();
    pieces.clear();
  }

  private void synced(Flush flush) {
    flush.isSynced = true;
    while (!unsynced.isEmpty() && unsynced.getFirst().isSynced) {
      Flush oldest = unsynced.remove();
      unwrittenBytes -= oldest.bytes;
      keeping.noteSynced(lane, oldest.run);
      oldest.waiting.forEach(Runnable::run);
    }
    report();
  }

  private void endFile() {
    flush();
    file = null;
    fileBytes = 0;
    flushedBytes = 0;
    isInUse = false;
    report();
  }
}
