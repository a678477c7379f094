package io.slicewatch.feeds.logs;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * When a folder last changed, and a hash of the logs that it then had. If only the time moves, one
 * may have come and gone, and left no other trace. Only a log's own change excuses a new time,
 * since rotation must make no gap.
 */
record FolderStamp(long modifiedNs, long entries) {
  /** Gives the last one again if the folder has not changed, and null if it cannot be read now. */
  static @Nullable FolderStamp of(
      Path folder, Predicate<String> isLog, @Nullable FolderStamp last) {
    try {
      if (last != null && last.modifiedNs == modifiedNsOf(folder)) {
        return last;
      }
      long entries = 0;
      for (Path entry : FilePatterns.entriesOf(folder)) {
        if (isLog.test(entry.getFileName().toString())) {
          var file = Files.readAttributes(entry, BasicFileAttributes.class, NOFOLLOW_LINKS);
          int hash = (entry + " " + file.fileKey() + file.creationTime()).hashCode();
          entries = file.isRegularFile() ? 31 * entries + hash : entries;
        }
      }
      // It is taken last, so that it covers every change that the entries show.
      return new FolderStamp(modifiedNsOf(folder), entries);
    } catch (IOException changing) {
      return null;
    }
  }

  boolean hasLogs() {
    return entries != 0;
  }

  boolean showsAVisitSince(FolderStamp last) {
    return modifiedNs != last.modifiedNs && entries == last.entries;
  }

  private static long modifiedNsOf(Path folder) throws IOException {
    return Files.getLastModifiedTime(folder).to(NANOSECONDS);
  }
}
