package io.slicewatch.server.disk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the descriptors that a disk's open files hold, however many the actors have open. The file
 * that has gone unused for longest gives up its own, and takes them again when it is next used.
 */
final class OpenFiles {
  private final int most;
  private final SequencedSet<OpenFile> holders = new LinkedHashSet<>();
  private final Map<String, List<OpenFile>> byName = new HashMap<>();

  OpenFiles(int most) {
    this.most = most;
  }

  synchronized void add(OpenFile file) {
    byName.computeIfAbsent(file.name, _ -> new ArrayList<>(1)).add(file);
  }

  synchronized void remove(OpenFile file) {
    holders.remove(file);
    byName.computeIfPresent(
        file.name, (_, files) -> files.remove(file) && files.isEmpty() ? null : files);
  }

  synchronized List<OpenFile> named(String name) {
    return List.copyOf(byName.getOrDefault(name, List.of()));
  }

  /** Notes that a file holds descriptors, and returns the one that must give way to it, if any. */
  synchronized @Nullable OpenFile use(OpenFile file) {
    holders.addLast(file);
    return holders.size() > most ? holders.removeFirst() : null;
  }
}
