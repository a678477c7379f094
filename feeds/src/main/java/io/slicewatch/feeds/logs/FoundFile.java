package io.slicewatch.feeds.logs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;

/**
 * A regular file as a listing saw it.
 *
 * @param id its device and inode
 * @param isMatched whether a pattern names it, and it is not only a rotated file of one that does
 */
record FoundFile(String id, Path path, long size, long modifiedMs, boolean isMatched) {
  /** Null if nothing is there, or no regular file. */
  static @Nullable FoundFile at(Path path, boolean isMatched) throws IOException {
    try {
      BasicFileAttributes file = Files.readAttributes(path, BasicFileAttributes.class);
      return file.isRegularFile()
          ? new FoundFile(
              String.valueOf(file.fileKey()),
              path,
              file.size(),
              file.lastModifiedTime().toMillis(),
              isMatched)
          : null;
    } catch (NoSuchFileException gone) {
      return null;
    }
  }

  /** Null unless that very file is there. */
  static @Nullable FoundFile withId(Path path, String id) throws IOException {
    FoundFile found = at(path, false);
    return found != null && found.id.equals(id) ? found : null;
  }
}
