package io.slicewatch.cluster.runtime;

import io.slicewatch.engine.memory.TileFiles;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A node's data folder. Paths are relative and use {@code /}; folders appear as needed.
 *
 * <p>No call reports an error. A failed read, write or sync stops the node, and a write to a full
 * disk waits for room. To all but the controller it is full a little early. Bytes that come back
 * may still be torn, flipped or old: checksum them.
 */
public interface Disk {
  /** Opens a file, creating it if needed. Its name is durable after its first sync. */
  DiskFile open(String path);

  /**
   * Opens a file that is never synced, and is soon read back and deleted. Its bytes stay in the
   * system's cache if that has room, and so take none of the device's time from the logs.
   */
  default DiskFile openScratch(String path) {
    return open(path);
  }

  /** The sorted names in a folder, or none if it does not exist. */
  List<String> list(String folder);

  /** Removes a file, or a folder and all in it. Not durable: it may be back after a crash. */
  void delete(String path);

  /** Replaces a small file whole, atomically and durably. Calls for one path finish in order. */
  void replace(String path, byte[] content, Runnable done);

  /** Reads a small file whole, or gives null if there is none. */
  void readAll(String path, Consumer<byte @Nullable []> done);

  /**
   * Returns the tiles in a folder. Unlike the rest of the disk they answer at once, and so may make
   * the actor wait.
   *
   * @param hasRoom answers {@link TileFiles#hasRoom}, on any thread
   */
  TileFiles tiles(String folder, LongPredicate hasRoom);

  /**
   * Runs a job on another thread, and then calls back. The job may touch nothing that the actor
   * uses meanwhile, and must not throw.
   */
  void inBackground(Runnable job, Runnable done);

  /** Roughly how much can still be written. Cheap to call. */
  long freeBytes();
}
