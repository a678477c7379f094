package io.slicewatch.server.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The operations on one path, which run in order on one thread.
 *
 * <p>All that waited during one sync share the next. The sync runs at the end of the batch, and
 * every callback behind it is held until then, so they keep their order.
 */
final class PathQueue {
  /** Something to do on the queue's thread. */
  interface Operation {
    void run(PathQueue queue) throws IOException;
  }

  private static final int MAX_HELD_CALLBACKS = 64;

  private final String path;
  private final FileOperations operations;
  private final List<Runnable> heldCallbacks = new ArrayList<>();
  private List<Operation> waiting = new ArrayList<>();
  private @Nullable OpenFile unsynced;

  PathQueue(String path, FileOperations operations) {
    this.path = path;
    this.operations = operations;
  }

  /** Called under the disk's lock, as is {@link #takeWaiting}. */
  void add(Operation operation) {
    waiting.add(operation);
  }

  List<Operation> takeWaiting() {
    List<Operation> taken = waiting;
    waiting = new ArrayList<>();
    return taken;
  }

  /** Runs batches until there is none. After a failure nothing more runs or calls back. */
  void drain(Supplier<List<Operation>> batches) {
    try {
      for (List<Operation> batch = batches.get(); !batch.isEmpty(); batch = batches.get()) {
        for (Operation operation : batch) {
          operation.run(this);
        }
        finishSync();
      }
    } catch (IOException e) {
      operations.failed(path, e);
    }
  }

  void syncLater(OpenFile file) throws IOException {
    if (!file.equals(unsynced)) {
      finishSync();
    }
    unsynced = file;
  }

  void callBack(Runnable callback) throws IOException {
    heldCallbacks.add(callback);
    if (unsynced == null || heldCallbacks.size() >= MAX_HELD_CALLBACKS) {
      finishSync();
    }
  }

  void finishSync() throws IOException {
    if (unsynced != null) {
      unsynced.syncNow();
      unsynced = null;
    }
    heldCallbacks.forEach(Runnable::run);
    heldCallbacks.clear();
  }
}
