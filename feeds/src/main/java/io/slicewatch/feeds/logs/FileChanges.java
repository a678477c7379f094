package io.slicewatch.feeds.logs;

import static java.util.Objects.requireNonNull;

import io.slicewatch.feeds.PinnedFile.Writers;
import io.slicewatch.feeds.RareWarning;
import io.slicewatch.feeds.logs.FileMark.Times;
import io.slicewatch.feeds.logs.FileMark.Trait;
import io.slicewatch.feeds.logs.TailMarks.Forgotten;
import io.slicewatch.feeds.logs.WatchedFiles.Sighting;
import io.slicewatch.wire.Protocol;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the marks into line with the files that are there. It compares the two and remembers
 * nothing else, so a restart is no special case.
 */
final class FileChanges {
  private static final Logger LOG = LoggerFactory.getLogger(FileChanges.class);

  /** So many former files are kept, and two more for each file that is open. */
  private static final int LEAST_FORMER = 32;

  private final WatchedFiles watched;
  private final List<LogFile> files;
  private final List<LogFile> former;
  private final RepeatedLines repeats;
  private final Archives archives;
  private final RareWarning waiting = new RareWarning(LOG);
  private @Nullable Forgotten forgotten;

  FileChanges(
      WatchedFiles watched,
      List<LogFile> files,
      List<LogFile> former,
      @Nullable Forgotten forgotten,
      RepeatedLines repeats,
      Archives archives) {
    this.watched = watched;
    this.files = files;
    this.former = former;
    this.forgotten = forgotten;
    this.repeats = repeats;
    this.archives = archives;
  }

  /**
   * Follows the last look. The cluster must have taken all that has been read.
   *
   * @param listedNs new files have no lines from before this time of the cluster's
   * @param promisedNs the cluster has been told that it has all lines up to this time
   */
  void follow(long nowNs, long nowNanos, long listedNs, long promisedNs) throws IOException {
    Map<String, WatchedFile> inUse = new HashMap<>();
    watched.all().stream()
        .filter(each -> !each.isRotated)
        .forEach(each -> inUse.put(each.place(), each));
    findUnmarked();
    List<LogFile> sources = new ArrayList<>(files);
    List<LogFile> ended = new ArrayList<>();
    for (LogFile file : sources) {
      if (file.is(Trait.UNSURVEYED) && file.times == null) {
        file.times = new Times(Long.MIN_VALUE, nowNs);
      }
      if (watched.released.has(file.id)) {
        followReleased(file, nowNs);
      } else if (attach(file) && follow(file, requireNonNull(file.watched), inUse, nowNanos)) {
        ended.add(file);
      }
    }
    sources.addAll(adopt(inUse, listedNs, promisedNs));
    archives.account(watched.archives(), sources, watched::lose);
    for (LogFile file : ended) {
      if (watched.release(requireNonNull(file.watched))) {
        followReleased(file, nowNs);
      }
    }
    long open = watched.all().stream().filter(WatchedFile::isHeld).count();
    List<LogFile> oldest =
        former.subList(0, (int) Math.max(0, former.size() - LEAST_FORMER - 2 * open));
    for (LogFile file : oldest) {
      forgotten = Forgotten.join(forgotten, file, nowNs + Protocol.MAX_AHEAD_NS);
    }
    oldest.clear();
  }

  @Nullable Forgotten forgotten() {
    return forgotten;
  }

  /** Its mark stays while a process has it open, so that a successor knows of that process. */
  private void followReleased(LogFile file, long nowNs) {
    if (watched.released.isOpen(file.id)) {
      file.watched = null;
      file.completeNs = nowNs;
      file.set(Trait.FINISHED, false);
      file.set(Trait.ORPHANED, true);
    } else {
      retire(file);
    }
  }

  private void findUnmarked() {
    List<Sighting> unmarked = watched.unmarked();
    if (unmarked.isEmpty()) {
      return;
    }
    Set<FileId> marked = new HashSet<>();
    files.forEach(file -> marked.add(file.id));
    former.forEach(file -> marked.add(file.id));
    for (Sighting seen : unmarked) {
      try {
        if (marked.contains(seen.id())) {
          continue;
        }
        WatchedFile found = watched.find(seen, List.of());
        found = found != null ? found : watched.findDeleted(seen, List.of());
        if (found == null) {
          watched.lose(seen.place() + " has vanished before it was read");
        } else {
          found.firstFamily = seen.family();
        }
      } catch (IOException e) {
        watched.lose(seen.place() + " went out of reach before it was read: " + e);
      }
    }
  }

  /**
   * Finds a mark's file, and tells whether it is there. One that may yet be found holds the rules.
   */
  private boolean attach(LogFile file) {
    try {
      file.watched =
          file.is(Trait.FINISHED)
              ? watched.get(file.id)
              : watched.find(new Sighting(file.id, file.place), file.proof());
    } catch (IOException e) {
      file.watched = null;
      waiting.warn("rules wait, since " + file.path() + " cannot be found: " + e);
      return false;
    }
    if (file.watched == null && !file.is(Trait.FINISHED) && !file.wasSoughtInProcesses) {
      seekInProcesses(file);
    }
    if (file.watched != null) {
      return true;
    } else if (file.is(Trait.ORPHANED) && !hasSuccessor(file)) {
      waiting.warn(
          ("rules wait, since %s was deleted, and a process that this agent cannot inspect may still"
                  + " write to it. Have that process reopen its log, or write a line to that path")
              .formatted(file.path()));
      return false;
    } else if (!file.is(Trait.FINISHED)) {
      noteVanished(file);
    }
    retire(file);
    return false;
  }

  /**
   * Reads on in a deleted file if its writer can be found. One that may be hidden is waited for if
   * it was seen before, or if the file that was made for it has stayed empty.
   */
  private void seekInProcesses(LogFile file) {
    file.wasSoughtInProcesses = true;
    file.watched = watched.findDeleted(new Sighting(file.id, file.place), file.proof());
    if (file.watched != null) {
      return;
    } else if (!watched.mayBeOpenUnseen(file.id)) {
      file.set(Trait.ORPHANED, false);
    } else if (!file.is(Trait.ORPHANED)
        && successorsOf(file).mapToLong(each -> each.size).max().orElse(-1) == 0) {
      file.set(Trait.ORPHANED, true);
      noteVanished(file);
    }
  }

  private void noteVanished(LogFile file) {
    watched.lose(file.path() + " has vanished, perhaps with lines that were not read");
    repeats.doubt(file, Trait.DISPLACED);
  }

  /** Whether a deleted file's writer has gone on in another. */
  private boolean hasSuccessor(LogFile file) {
    return successorsOf(file).anyMatch(each -> each.size > 0 && each.modifiedNs >= file.modifiedNs);
  }

  private Stream<WatchedFile> successorsOf(LogFile file) {
    return watched.all().stream().filter(each -> takesOver(each, file));
  }

  /** A number in a name may be another writer's, as with {@code worker.2.log}. */
  private static boolean takesOver(WatchedFile other, LogFile file) {
    return other.place().equals(file.place)
        || file.families.contains(LogNames.isDated(other.place()) ? other.family() : other.place());
  }

  /** Tells whether the file is of no more use. */
  private boolean follow(
      LogFile file, WatchedFile now, Map<String, WatchedFile> inUse, long nowNanos)
      throws IOException {
    file.families.add(now.family());
    noteIfDisplaced(file, now, inUse);
    file.id = now.id;
    file.place = now.place();
    file.set(
        Trait.ORPHANED,
        now.writers == Writers.SOME
            || (now.writers == Writers.UNKNOWN && now.hasGrownDeleted && !now.isIdle(nowNanos)));
    file.isAtEnd = now.size == file.offset;
    file.set(Trait.FINISHED, file.is(Trait.FINISHED) && file.isAtEnd && now.hasEnded(nowNanos));
    if (file.is(Trait.FINISHED) && !now.isDeleted) {
      now.close();
    }
    return file.is(Trait.FINISHED) && now.isDeleted;
  }

  /** The successor of a file that was not rotated may have been made from it, as by sed -i. */
  private void noteIfDisplaced(LogFile file, WatchedFile now, Map<String, WatchedFile> inUse) {
    boolean isReplaced =
        now.isDeleted
            && (now.place().equals(now.family())
                || (!now.wasRenamed && inUse.containsKey(now.place())));
    boolean isRenamed =
        !LogNames.differOnlyInNumbers(now.firstFamily, now.place())
            || !LogNames.differOnlyInNumbers(file.place, now.place());
    if ((isReplaced || isRenamed) && !file.is(Trait.DISPLACED)) {
      repeats.doubt(file, Trait.DISPLACED);
    }
  }

  /** Starts on the files that have no marks, and gives them. */
  private List<LogFile> adopt(Map<String, WatchedFile> inUse, long listedNs, long promisedNs)
      throws IOException {
    Map<WatchedFile, LogFile> marked = new HashMap<>();
    files.stream()
        .filter(file -> file.watched != null)
        .forEach(file -> marked.put(file.watched, file));
    List<LogFile> fresh = new ArrayList<>();
    for (WatchedFile each : List.copyOf(watched.all())) {
      if (marked.containsKey(each)) {
        continue;
      }
      LogFile file = new LogFile(each);
      file.completeNs = listedNs;
      fresh.add(file);
      WatchedFile log = inUse.get(each.family());
      noteIfDisplaced(file, each, inUse);
      if (forgotten != null && forgotten.mayHave(each)) {
        file.oldUntilNs = forgotten.eventNs();
      }
      if (archives.unpackTo(each.place()) && !each.isDeleted) {
        file.oldUntilNs = promisedNs;
      } else if (log != null && each.isRotated) {
        LogFile known = marked.get(log);
        // A file that was renamed is older than the log that follows it.
        boolean mayBeCopy =
            known == null ? each.id.isYoungerThan(log.id) : !log.id.isYoungerThan(each.id);
        // Once an event of the log has been read, the new file's first one tells.
        if (mayBeCopy && (known == null || known.last == null)) {
          repeats.doubt(file, Trait.DERIVED);
          if (known == null || known.modifiedNs != log.modifiedNs) {
            watched.lose(
                log.path() + " has been copied, and nothing shows that it was not truncated");
          }
        }
      }
    }
    files.addAll(fresh);
    return fresh;
  }

  /** Keeps a file's mark only to know its lines by. */
  void retire(LogFile file) {
    files.remove(file);
    file.watched = null;
    if (file.first != null || file.times != null) {
      former.add(file);
    }
  }
}
