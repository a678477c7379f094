package io.slicewatch.feeds.logs;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.slicewatch.feeds.RareWarning;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that are being followed, by inode and not by name.
 *
 * <p>Each line is given once, or else {@link #takeLoss} says that some may be missing. No line that
 * has yet to be given was written before {@link #completeNs}. See journal/log-files.md.
 */
final class FollowedFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FollowedFiles.class);
  private static final int CHUNK_BYTES = 128 << 10;

  /** A writer that has not noticed a rotation or a deletion is given this long to write again. */
  private static final long STRAGGLING_NS = MINUTES.toNanos(5);

  /** With a longer pause between two looks, a file may have come and gone unseen. */
  private static final long UNWATCHED_NS = SECONDS.toNanos(2);

  /** A copy that has not grown for this long is finished. */
  private static final long COPYING_MS = SECONDS.toMillis(5);

  /** Two changes to a file within this may have one time. */
  private static final long FILE_CLOCK_STEP_MS = 50;

  /** For each file, so many that were emptied or have vanished are kept to know their copies by. */
  private static final int MOST_FORMER = 4;

  /** What is saved, so that a successor goes on from the same lines. */
  record Marks(List<FileMark> files, List<FileMark> former, Map<String, Long> quietSinceMs) {}

  private final FilePatterns patterns;
  private final long unfinishedNs;
  private final long errorNs;
  private final LongSupplier nanoTime;
  private final Map<String, LogFile> files = new LinkedHashMap<>();
  private final List<FileMark> former = new ArrayList<>();
  private final List<String> losses = new ArrayList<>();
  private final byte[] buffer = new byte[FileMark.TAIL_BYTES + LogLines.MAX_LINE_BYTES];
  private final RareWarning unreadable = new RareWarning(LOG);

  /** Each file that existed at this time of the cluster's is among {@link #files}. */
  private long listedNs;

  /** When the last listing began, or null before the first. */
  private @Nullable Long lookedNanos;

  private boolean hasBacklog;

  /** By ID, when each file was last changed of which nothing has been read. */
  private Map<String, Long> quietSinceMs = Map.of();

  FollowedFiles(FilePatterns patterns, TailSettings settings, LongSupplier nanoTime) {
    this.patterns = patterns;
    this.unfinishedNs = Math.max(settings.delay().toNanos(), SECONDS.toNanos(1));
    this.errorNs = settings.timeError().toNanos();
    this.nanoTime = nanoTime;
  }

  /** Starts after all that the files have now, and tells whether that is anything. */
  boolean startAtEnds() throws IOException {
    for (FoundFile found : patterns.list().values()) {
      open(found).skipToEnd();
    }
    return files.values().stream().anyMatch(file -> file.offset() > 0);
  }

  /** Starts where a predecessor was. */
  void resume(Marks marks) throws IOException {
    former.addAll(marks.former);
    quietSinceMs = marks.quietSinceMs;
    Map<String, FoundFile> listed = patterns.list();
    for (FileMark mark : marks.files) {
      FoundFile found = locate(mark.id(), Path.of(mark.path()), listed, true);
      if (found != null) {
        open(found).resume(mark);
      } else if (!mark.isFinished()) {
        former.add(mark);
        losses.add(mark.path() + " has vanished, perhaps with lines that were not read");
      }
    }
  }

  private LogFile open(FoundFile found) throws IOException {
    LogFile file = LogFile.open(found, nanoTime.getAsLong());
    if (file == null) {
      throw new IOException(found.path() + " has just been moved");
    }
    files.put(file.id, file);
    return file;
  }

  /** Finds a file in a listing, or else under any name in the folder where it was. */
  private @Nullable FoundFile locate(
      String id, Path path, Map<String, FoundFile> listed, boolean wasUnwatched)
      throws IOException {
    if (listed.containsKey(id)) {
      return listed.get(id);
    }
    FoundFile same = FoundFile.withId(path, id);
    if (same != null) {
      return same;
    }
    for (Path entry : FilePatterns.entriesOf(Objects.requireNonNull(path.getParent()))) {
      FoundFile renamed = FoundFile.withId(entry, id);
      if (renamed != null) {
        if (wasUnwatched) {
          losses.add(
              "%s is now %s, which no pattern names, so other files may have been missed"
                  .formatted(path, entry.getFileName()));
        }
        return renamed;
      }
    }
    return null;
  }

  /**
   * Finds what has become of the files, and which are new.
   *
   * @param nowNs a time of the cluster's from before this call
   */
  void look(long nowNs) {
    long nowNanos = nanoTime.getAsLong();
    boolean wasUnwatched = lookedNanos == null || nowNanos - lookedNanos > UNWATCHED_NS;
    try {
      Map<String, FoundFile> listed = patterns.list();
      for (LogFile file : files.values()) {
        if (file.found != null) {
          follow(file, listed, wasUnwatched);
        }
      }
      lookedNanos = nowNanos;
      watchEmptied(listed);
      boolean hasAll = true;
      // A file comes before its copy.
      List<FoundFile> fresh =
          listed.values().stream()
              .filter(found -> found.size() > 0 && !files.containsKey(found.id()))
              .sorted(Comparator.comparingLong(FoundFile::size).reversed())
              .toList();
      for (FoundFile found : fresh) {
        hasAll &= adopt(found);
      }
      listedNs = hasAll ? nowNs : listedNs;
    } catch (IOException e) {
      unreadable.warn("rules wait, since the log files cannot be listed: " + e);
    }
  }

  private void follow(LogFile file, Map<String, FoundFile> listed, boolean wasUnwatched)
      throws IOException {
    boolean wasFinished = isFinished(file);
    file.seen(locate(file.id, file.path(), listed, wasUnwatched));
    if (file.found == null
        && wasUnwatched
        && !wasFinished
        && FoundFile.at(file.path(), false) != null) {
      losses.add(file.path() + " was rotated and deleted unwatched, and others may have been too");
    }
  }

  /** An empty file has no lines to tell a truncation by, so any change to it may hide one. */
  private void watchEmptied(Map<String, FoundFile> listed) throws IOException {
    while (former.size() > MOST_FORMER * Math.max(1, listed.size())) {
      former.removeFirst();
    }
    Set<String> emptied = former.stream().map(FileMark::id).collect(Collectors.toSet());
    Map<String, Long> nowQuiet = new HashMap<>();
    for (FoundFile found : listed.values()) {
      LogFile file = files.get(found.id());
      if (file != null && file.offset() > 0) {
        continue;
      }
      Long knownMs = quietSinceMs.get(found.id());
      boolean isQuiet = knownMs != null && knownMs == found.modifiedMs();
      // Of a file that is known to be rotated by truncation, even its first lines may be later
      // ones.
      boolean wasEmptied = file == null && emptied.contains(found.id());
      if (found.size() > 0
          ? wasEmptied || (!isQuiet && FilePatterns.hasBeenCopied(found.path(), knownMs != null))
          : !isQuiet && (wasEmptied || knownMs != null)) {
        losses.add(found.path() + " was empty, and may have been written and truncated since");
      }
      if (!wasEmptied || System.currentTimeMillis() - found.modifiedMs() > FILE_CLOCK_STEP_MS) {
        nowQuiet.put(found.id(), found.modifiedMs());
      }
    }
    quietSinceMs = nowQuiet;
  }

  /** Starts on a file that is new, and returns false if that must be tried again. */
  private boolean adopt(FoundFile found) {
    try {
      LogFile file = LogFile.open(found, nanoTime.getAsLong());
      if (file == null) {
        return false;
      }
      try {
        Origin origin = originOf(file);
        if (origin == Origin.COPY_OF_FOLLOWED) {
          if (System.currentTimeMillis() - found.modifiedMs() < COPYING_MS) {
            return true;
          }
          file.skipToEnd();
        } else if (origin == Origin.UNCLEAR) {
          return false;
        } else {
          placeAmongFormer(file);
          placeAfterItsCopies(file);
        }
        file.completeNs = listedNs;
        files.put(file.id, file);
        return true;
      } finally {
        if (!files.containsKey(file.id)) {
          file.close();
        }
      }
    } catch (IOException e) {
      unreadable.warn("rules wait, since a log file cannot be read: " + e);
      return false;
    }
  }

  /** What a new file is to those that are followed. */
  private enum Origin {
    NONE,
    /** All that it has is the start of one of them, whose lines must not count twice. */
    COPY_OF_FOLLOWED,
    /** It starts like one that has just been emptied, which the next reading will notice. */
    UNCLEAR
  }

  private Origin originOf(LogFile file) throws IOException {
    byte[] head = file.bytesAt(0, FileMark.HEAD_BYTES);
    long size = file.size();
    for (LogFile other : files.values()) {
      FileMark mark = other.mark(false);
      if (mark.startsLike(head) || mark.offset() == 0) {
        if (other.size() >= size && other.hashBefore(size) == file.hashBefore(size)) {
          return Origin.COPY_OF_FOLLOWED;
        } else if (!other.fits(mark)) {
          return Origin.UNCLEAR;
        }
      }
    }
    return Origin.NONE;
  }

  /** Has a file that is at its start pass over what it has of one that was followed before. */
  private void placeAmongFormer(LogFile file) throws IOException {
    byte[] head = file.bytesAt(0, FileMark.HEAD_BYTES);
    for (FileMark mark : former.reversed()) {
      if (mark.startsLike(head) && file.fits(mark)) {
        file.resume(mark);
        return;
      } else if (mark.startsLike(head) && file.size() < mark.offset()) {
        file.skipToEnd();
        losses.add(file.path() + " may be the start of " + mark.path() + ", and is passed over");
        return;
      }
    }
  }

  /** Has a new file pass over its start, if a copy of that is followed already. */
  private void placeAfterItsCopies(LogFile file) throws IOException {
    for (LogFile other : files.values()) {
      long size = other.size();
      if (size > file.offset()
          && size < file.size()
          && Arrays.equals(other.bytesAt(size - 1, 1), new byte[] {'\n'})
          && other.hashBefore(size) == file.hashBefore(size)) {
        file.moveTo(size);
      }
    }
  }

  /**
   * Reads about so many bytes of lines. The files that are furthest behind go first, so that a
   * backlog is read roughly in order of time.
   *
   * @param nowNs a time of the cluster's from before this call
   */
  void read(LogLines lines, long budgetBytes, long nowNs) {
    PriorityQueue<LogFile> behind =
        new PriorityQueue<>(Comparator.comparingLong(file -> file.completeNs));
    behind.addAll(files.values());
    for (long left = budgetBytes; left > 0 && !behind.isEmpty(); ) {
      LogFile file = behind.remove();
      long before = file.offset();
      try {
        if (readChunk(file, lines, (int) Math.min(left, CHUNK_BYTES), nowNs)) {
          behind.add(files.getOrDefault(file.id, file));
        }
      } catch (IOException e) {
        unreadable.warn("rules wait, since " + file.path() + " cannot be read: " + e);
      }
      left -= Math.max(0, file.offset() - before);
    }
    hasBacklog = !behind.isEmpty();
  }

  /** Returns whether the file has more. */
  private boolean readChunk(LogFile file, LogLines lines, int most, long nowNs) throws IOException {
    LogFile.Chunk read = file.readOn(buffer, most);
    if (read == null) {
      dropEmptied(file);
      FoundFile now = FoundFile.withId(file.path(), file.id);
      return now != null && now.size() > 0 && adopt(now) && files.containsKey(file.id);
    }
    long nowNanos = nanoTime.getAsLong();
    long seenEnd = file.offset() + read.length();
    boolean isAtEnd = read.length() < most;
    if (read.length() > 0 && seenEnd != file.unfinishedEnd) {
      file.activeNanos = nowNanos;
    }
    // Its writer has died in the middle of a line, or does not end its last one.
    boolean isAbandoned = isAtEnd && nowNanos - file.activeNanos > unfinishedNs;
    int end = lines.take(file, read, isAbandoned);
    if (end == read.start() && !isAtEnd) {
      if (most < LogLines.MAX_LINE_BYTES) {
        return readChunk(file, lines, Math.min(2 * most, LogLines.MAX_LINE_BYTES), nowNs);
      }
      end = lines.take(file, read, true);
    }
    file.pass(read, end);
    file.unfinishedEnd = seenEnd;
    boolean isWhole = isAtEnd && end == read.end();
    file.completeNs =
        Math.max(file.completeNs, isWhole ? nowNs : Math.min(nowNs, lines.reachedNs() - errorNs));
    if (isWhole && file.found == null && nowNanos - file.activeNanos > STRAGGLING_NS) {
      files.remove(file.id);
      file.close();
    }
    return !isAtEnd;
  }

  /**
   * Whatever was written between the last reading and the truncation is in no file, or in a copy.
   */
  private void dropEmptied(LogFile file) throws IOException {
    losses.add(file.path() + " has been truncated or rewritten");
    former.add(file.mark(false));
    // What it has now may be a copy too, so it is taken as a new file.
    listedNs = Math.min(listedNs, file.completeNs);
    files.remove(file.id);
    file.close();
  }

  private boolean isFinished(LogFile file) {
    FoundFile found = file.found;
    return found == null
        ? file.unfinishedEnd == file.offset() && !hasBacklog
        : !found.isMatched()
            && found.size() == file.offset()
            && System.currentTimeMillis() - found.modifiedMs() > STRAGGLING_NS / 1_000_000;
  }

  Marks marks() {
    return new Marks(
        files.values().stream().map(file -> file.mark(isFinished(file))).toList(),
        List.copyOf(former),
        quietSinceMs);
  }

  /** A time of the cluster's, or 0. */
  long completeNs() {
    return files.values().stream().mapToLong(file -> file.completeNs).reduce(listedNs, Math::min);
  }

  /** Whether the last reading left lines for want of room. */
  boolean hasBacklog() {
    return hasBacklog;
  }

  int count() {
    return files.size();
  }

  /** Why lines may have been missed since the last call, if they may. */
  List<String> takeLoss() {
    List<String> reasons = List.copyOf(losses);
    losses.clear();
    return reasons;
  }

  @Override
  public void close() throws IOException {
    for (LogFile file : files.values()) {
      file.close();
    }
  }
}
