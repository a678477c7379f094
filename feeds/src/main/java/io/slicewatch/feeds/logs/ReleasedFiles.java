package io.slicewatch.feeds.logs;

import io.slicewatch.feeds.FileWatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Deleted files that have been let go, though the kernel would not say that they have no writer.
 * They can no longer be read, so each write is a gap, until the last process has closed them.
 */
final class ReleasedFiles implements AutoCloseable {
  private final FileWatch watch = new FileWatch();
  private final Consumer<String> lose;

  /** Their numbers in the watch. */
  private final Map<FileId, Integer> numbers = new HashMap<>();

  /** Those that some process still has open, by their numbers. */
  private final Map<Integer, Path> open = new HashMap<>();

  /** Those whose ends the batch that is on its way accounts for. */
  private List<FileId> sentEnds = List.of();

  ReleasedFiles(Consumer<String> lose) {
    this.lose = lose;
  }

  /** Closes a file that has been read to its end, unless it cannot be watched. */
  void add(WatchedFile file) throws IOException {
    int number = file.addTo(watch);
    open.put(number, file.path());
    if (file.hasGrownSinceTheLook()) {
      noteWritten(number);
    }
    numbers.put(file.id, number);
    file.close();
  }

  void look() throws IOException {
    if (!open.isEmpty()) {
      watch.poll(this::noteWritten, open::remove);
    }
  }

  private void noteWritten(int number) {
    Path path = open.get(number);
    lose.accept(
        (path == null ? "a log" : path)
            + " was deleted, and is still written. Have its service reopen it");
  }

  boolean has(FileId id) {
    return numbers.containsKey(id);
  }

  /** Whether it is one of them, and some process still had it open at the last look. */
  boolean isOpen(FileId id) {
    return open.containsKey(numbers.get(id));
  }

  void send() {
    sentEnds = numbers.keySet().stream().filter(id -> !isOpen(id)).toList();
  }

  void taken() {
    sentEnds.forEach(numbers::remove);
    sentEnds = List.of();
  }

  @Override
  public void close() throws IOException {
    watch.close();
  }
}
