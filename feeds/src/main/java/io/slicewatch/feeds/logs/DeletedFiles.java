package io.slicewatch.feeds.logs;

import io.slicewatch.feeds.PathText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The deleted files that processes still have open. Nothing else leads to such a file.
 *
 * @param descriptors paths in /proc, by their files' inodes
 * @param isWhole whether every process of the host was inspected, so that no other has a writer
 */
record DeletedFiles(Map<String, List<Path>> descriptors, boolean isWhole) {
  private static final Path PROC = Path.of("/proc");
  private static final String SUFFIX = "%20(deleted)";

  /** Linux gives this number to the namespace that has every process. */
  private static final Path HOSTS_NAMESPACE = Path.of("pid:[4026531836]");

  static DeletedFiles ofTheHost() {
    try {
      List<Path> processes =
          FilePatterns.entriesOf(PROC).stream()
              .filter(entry -> entry.getFileName().toString().matches("\\d+"))
              .toList();
      // A mount with hidepid lists only the user's own.
      return of(
          processes,
          processes.contains(PROC.resolve("1"))
              && Files.readSymbolicLink(PROC.resolve("self/ns/pid")).equals(HOSTS_NAMESPACE));
    } catch (IOException hidden) {
      return of(List.of(), false);
    }
  }

  static DeletedFiles of(List<Path> processes, boolean areAll) {
    Map<String, List<Path>> descriptors = new HashMap<>();
    boolean isWhole = areAll;
    for (Path process : processes) {
      try {
        for (Path descriptor : FilePatterns.entriesOf(process.resolve("fd"))) {
          add(descriptor, descriptors);
        }
      } catch (IOException forbidden) {
        isWhole &= Files.notExists(process);
      }
    }
    return new DeletedFiles(descriptors, isWhole);
  }

  /** The name is read first, since asking a file itself may hang on another's dead mount. */
  private static void add(Path descriptor, Map<String, List<Path>> descriptors) throws IOException {
    try {
      Path location = Files.readSymbolicLink(descriptor);
      if (location.isAbsolute() && PathText.of(location).endsWith(SUFFIX)) {
        String inode = String.valueOf(Files.getAttribute(descriptor, "fileKey"));
        descriptors.computeIfAbsent(inode, _ -> new ArrayList<>()).add(descriptor);
      }
    } catch (NoSuchFileException closed) {
      // It holds nothing now.
    }
  }

  /** The path that a file has, or had when it was deleted, from the one that /proc gives. */
  static Path formerPath(Path location) {
    String text = PathText.of(location);
    return text.endsWith(SUFFIX)
        ? PathText.toPath(text.substring(0, text.length() - SUFFIX.length()))
        : location;
  }
}
