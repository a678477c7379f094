package io.slicewatch.feeds.logs;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A regular file as a listing saw it.
 *
 * @param path has no links in it
 * @param isMatched whether a pattern names it, and it is not only a rotated file of one that does
 * @param linkOwners the users whose links lead to it. See {@link LogLinks}
 */
record FoundFile(
    FileId id, Path path, long size, long modifiedNs, boolean isMatched, Set<Integer> linkOwners) {
  /** Null if nothing is there, or no regular file. */
  static @Nullable FoundFile at(Path path, boolean isMatched, Set<Integer> linkOwners)
      throws IOException {
    try {
      BasicFileAttributes file =
          Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
      if (!file.isRegularFile()) {
        return null;
      }
      boolean keepsBirths =
          showsBirth(file)
              || showsBirth(
                  Files.readAttributes(
                      requireNonNull(path.getParent()), BasicFileAttributes.class));
      FileId id =
          new FileId(
              String.valueOf(file.fileKey()),
              keepsBirths ? file.creationTime().to(NANOSECONDS) : null);
      return new FoundFile(
          id, path, file.size(), file.lastModifiedTime().to(NANOSECONDS), isMatched, linkOwners);
    } catch (NoSuchFileException gone) {
      return null;
    }
  }

  /** Where a file system keeps no time of birth, Java gives that of the last change. */
  private static boolean showsBirth(BasicFileAttributes file) {
    return !file.creationTime().equals(file.lastModifiedTime());
  }
}
