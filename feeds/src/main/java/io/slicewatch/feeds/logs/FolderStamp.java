package io.slicewatch.feeds.logs;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;

/**
 * When a folder last changed, and a hash of what it then had. If only the time moves, something has
 * come and gone, and left no other trace.
 */
record FolderStamp(long modifiedNs, long entries) {
  /** Gives the last one again if the folder has not changed, and null if it cannot be read now. */
  static @Nullable FolderStamp of(Path folder, @Nullable FolderStamp last) {
    try {
      if (last != null && last.modifiedNs == modifiedNsOf(folder)) {
        return last;
      }
      long entries = 0;
      for (Path entry : FilePatterns.entriesOf(folder)) {
        var file = Files.readAttributes(entry, BasicFileAttributes.class, NOFOLLOW_LINKS);
        entries = 31 * entries + (entry + " " + file.fileKey() + file.creationTime()).hashCode();
      }
      // It is taken last, so that it covers every change that the entries show.
      return new FolderStamp(modifiedNsOf(folder), entries);
    } catch (IOException changing) {
      return null;
    }
  }

  boolean showsAVisitSince(FolderStamp last) {
    return modifiedNs != last.modifiedNs && entries == last.entries;
  }

  private static long modifiedNsOf(Path folder) throws IOException {
    return Files.getLastModifiedTime(folder).to(NANOSECONDS);
  }
}
