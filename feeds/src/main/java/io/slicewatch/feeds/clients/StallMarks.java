package io.slicewatch.feeds.clients;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells each emitter when the cluster has stopped taking its batches. That the agent has the time
 * does not show it, since one node is enough for that.
 */
final class StallMarks {
  private static final long PATIENCE_NS = Duration.ofSeconds(4).toNanos();

  private record State(long takenNs, boolean isMarked) {}

  private final Set<Path> taken = ConcurrentHashMap.newKeySet();
  private final Map<Path, State> states = new HashMap<>();

  /** The cluster has answered a batch of this folder. Any thread. */
  void taken(Path folder) {
    taken.add(folder);
  }

  /** Brings the marks of all folders up to date. */
  void mark(Set<Path> folders, long nowNs) {
    states.keySet().retainAll(folders);
    taken.retainAll(folders);
    for (Path path : folders) {
      ClientFolder folder = new ClientFolder(path);
      State state = states.computeIfAbsent(path, _ -> new State(nowNs, folder.isStalled()));
      long takenNs = taken.remove(path) ? nowNs : state.takenNs();
      boolean isStalled =
          nowNs - takenNs > PATIENCE_NS || (state.isMarked() && takenNs == state.takenNs());
      try {
        if (isStalled != state.isMarked()) {
          folder.markStalled(isStalled);
        }
        states.put(path, new State(takenNs, isStalled));
      } catch (IOException unusable) {
        // The folder has just been deleted, or its relay reports the same trouble.
      }
    }
  }
}
