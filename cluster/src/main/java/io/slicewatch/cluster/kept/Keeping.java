package io.slicewatch.cluster.kept;

import io.slicewatch.cluster.map.Settings;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** What one node's keeper and writers share. Any of the node's threads may call this. */
public final class Keeping {
  private final AtomicInteger busyWriters = new AtomicInteger();
  private volatile EventRetention retention = new EventRetention(0, 0, 0, 0);
  private final Queue<KeptFile> unsynced = new ConcurrentLinkedQueue<>();
  private volatile boolean hasFiles = true;

  /** Writers learn of the retention here, since a lane's backup is given no maps. */
  public void follow(Settings settings) {
    retention = EventRetention.of(settings);
  }

  EventRetention retention() {
    return retention;
  }

  /** Whether some lane is still adding to a file, or has not synced all of it. */
  public boolean isWriting() {
    return busyWriters.get() > 0;
  }

  void countWriter(boolean isBusy) {
    busyWriters.addAndGet(isBusy ? 1 : -1);
  }

  /** Takes over the last file of a busy writer that has stopped. */
  void leaveUnsynced(KeptFile file) {
    unsynced.add(file);
  }

  /** Whoever takes one counts its writer as done, once it has synced it. */
  @Nullable KeptFile takeUnsynced() {
    return unsynced.poll();
  }

  /** Whether the node may have events that a drain must hand on. */
  public boolean holdsEvents() {
    return hasFiles || isWriting();
  }

  void setHasFiles(boolean any) {
    hasFiles = any;
  }
}
