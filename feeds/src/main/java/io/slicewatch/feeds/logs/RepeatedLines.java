package io.slicewatch.feeds.logs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.slicewatch.feeds.logs.FileMark.Trait;
import io.slicewatch.feeds.logs.LogLines.Kind;
import io.slicewatch.feeds.logs.LogLines.Line;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps a line that is in two files from being relayed twice. A line that may be a repeat is left
 * out and lies in a gap, so a gap never has to allow for repeats.
 *
 * <p>Files with one first event are <em>kin</em>. Whichever gets to a place first relays it, and
 * the other passes over what it is proved to share.
 *
 * <p>Where nothing can be proved, as after a file is rewritten, its family is <em>doubted</em> up
 * to that time. A repeat keeps its time, whatever else is edited. So a line of that family is left
 * out if a file that it may have come from, or gone to, has relayed events both no earlier and no
 * later.
 */
final class RepeatedLines {
  /** A doubt has no end until the cluster has told a time that is later than its cause. */
  private static final long UNDATED = Long.MAX_VALUE;

  /** So much of a copy that cannot be proved is read line by line. More would hold up the rules. */
  private static final long MOST_SIFTED_BYTES = 4 << 20;

  /** So much of a log is searched for the first event of what may be a copy of its end. */
  private static final long MOST_SEARCHED_BYTES = 128 << 20;

  private final List<LogFile> files;
  private final List<LogFile> former;
  private final Map<String, Long> doubtedUntilNs;
  private final LogSurvey survey;
  private final Consumer<String> lose;

  /** No line is older by more than this than one before it in its file. */
  private final long disorderNs;

  RepeatedLines(
      List<LogFile> files,
      List<LogFile> former,
      Map<String, Long> doubtedUntilNs,
      long disorderNs,
      LogSurvey survey,
      Consumer<String> lose) {
    this.files = files;
    this.former = former;
    this.doubtedUntilNs = new HashMap<>(doubtedUntilNs);
    this.disorderNs = disorderNs;
    this.survey = survey;
    this.lose = lose;
  }

  private Stream<LogFile> all() {
    return Stream.concat(files.stream(), former.stream());
  }

  Map<String, Long> doubtedUntilNs() {
    return Map.copyOf(doubtedUntilNs);
  }

  /** Notes that a file is {@link Trait#DISPLACED} or {@link Trait#DERIVED}. */
  void doubt(LogFile file, Trait why) {
    file.set(why, true);
    file.families.forEach(family -> doubtedUntilNs.put(family, UNDATED));
  }

  /** Ends the doubts so far at a time that no line which has been written is later than. */
  void date(long latestNs) {
    if (!doubtedUntilNs.isEmpty()) {
      Set<String> families = new HashSet<>();
      all().forEach(file -> families.addAll(file.families));
      doubtedUntilNs.keySet().retainAll(families);
      doubtedUntilNs.replaceAll((_, untilNs) -> untilNs == UNDATED ? latestNs : untilNs);
    }
  }

  /**
   * Notes a file's first event, if it is among these lines.
   *
   * @param promisedNs the cluster has been told that it has all lines up to this time
   */
  void noteFirst(LogFile file, WatchedFile watched, LogLines read, long promisedNs)
      throws IOException {
    file.first = read.firstEvent();
    if (file.first == null) {
      return;
    }
    for (LogFile other : all().toList()) {
      if (other.is(Trait.WITHOUT_FIRST_EVENT)
          && other.first != null
          && watched.has(List.of(other.first))) {
        file.first = other.first;
        file.set(Trait.WITHOUT_FIRST_EVENT, true);
        return;
      }
    }
    if (all().noneMatch(other -> !other.equals(file) && isKin(file, other))) {
      byte[] event = watched.bytesAt(file.first.from(), file.first.length());
      long timeNs = read.placedEvents().getFirst().timeNs();
      boolean isOld = timeNs <= promisedNs;
      for (LogFile other : files) {
        if (!other.equals(file) && mayHaveHad(other, file, event, isOld, timeNs)) {
          file.families.addAll(other.families);
          other.families.addAll(file.families);
          doubt(file, Trait.DERIVED);
        }
      }
    }
  }

  /**
   * Whether a file may have had a new one's first event, though its mark does not show that. It may
   * have been rewritten and then copied, or have given its last lines to another.
   */
  private boolean mayHaveHad(
      LogFile other, LogFile fresh, byte[] event, boolean isOld, long timeNs) {
    WatchedFile watched = other.watched;
    if (watched == null || !watched.isHeld()) {
      return false;
    }
    try {
      if (watched.has(List.of(requireNonNull(fresh.first)))) {
        return true;
      } else if (!fresh.isRelatedTo(other)) {
        return false;
      }
      if (looksCopiedFrom(fresh, other)) {
        // If it is no copy, its lines are new ones.
        return (isOld && (other.times == null || !other.times.has(timeNs)))
            || mayHave(watched, event, timeNs, isOld)
            || !watched.has(other.proof());
      }
      return looksCopiedFrom(other, fresh)
          ? mayHave(watched, event, timeNs, false)
          : hasJustBefore(watched, watched.writtenBytes(), event);
    } catch (IOException unreadable) {
      // When it can be read, it is compared in its turn.
      return false;
    }
  }

  /** A file that was renamed is older than the log that follows it. */
  private static boolean looksCopiedFrom(LogFile file, LogFile log) {
    return requireNonNull(file.watched).isRotated && !log.id.isYoungerThan(file.id);
  }

  /** Notes if these lines of a rotated file show that a related one was appended to it. */
  void noteAppended(LogFile file, LogLines read) {
    List<HashedBytes> starts =
        all().filter(file::isRelatedTo).map(other -> other.first).filter(Objects::nonNull).toList();
    if (read.hasAnyAfterFirst(starts, file.first)) {
      doubt(file, Trait.DERIVED);
    }
  }

  /**
   * Searches a file backwards for an event, as far as one that is too old to come after it.
   *
   * @param mayBeEdited whether any event of the same time will do
   */
  private boolean mayHave(WatchedFile file, byte[] event, long timeNs, boolean mayBeEdited)
      throws IOException {
    long size = file.writtenBytes();
    for (long end = size; end > 0; end -= LogLines.MAX_LINE_BYTES) {
      if (size - end > MOST_SEARCHED_BYTES || hasJustBefore(file, end, event)) {
        return true;
      }
      long from = Math.max(0, end - LogLines.MAX_LINE_BYTES);
      List<Long> first = timesIn(file, from, Math.min(end, from + LogSurvey.WINDOW_BYTES));
      if (mayBeEdited
          && (first.isEmpty() || first.getFirst() - disorderNs <= timeNs)
          && timesIn(file, from, Math.min(size, end + LogLines.MAX_LINE_BYTES)).contains(timeNs)) {
        return true;
      } else if (first.stream().anyMatch(earlyNs -> earlyNs < timeNs - disorderNs)) {
        break;
      }
    }
    return false;
  }

  private List<Long> timesIn(WatchedFile file, long from, long to) throws IOException {
    return survey.linesOf(file, from, to).lines.stream()
        .filter(line -> line.kind() == Kind.EVENT)
        .map(Line::timeNs)
        .toList();
  }

  private static boolean hasJustBefore(WatchedFile file, long end, byte[] event)
      throws IOException {
    long from = Math.max(0, end - LogLines.MAX_LINE_BYTES - event.length);
    return new String(file.bytesAt(from, (int) (end - from)), ISO_8859_1)
        .contains(new String(event, ISO_8859_1));
  }

  private static boolean isKin(LogFile file, LogFile other) {
    return file.first != null && file.first.equals(other.first);
  }

  /**
   * Moves a file past what its kin have read, and tells whether it has moved.
   *
   * @param promisedNs the cluster has been told that it has all lines up to this time
   */
  boolean passKin(LogFile file, WatchedFile watched, long promisedNs) throws IOException {
    List<LogFile> ahead =
        all().filter(other -> other.offset > file.offset && isKin(file, other)).toList();
    if (ahead.isEmpty()) {
      return false;
    }
    ahead.forEach(other -> file.families.addAll(other.families));
    ahead.forEach(other -> other.families.addAll(file.families));
    file.set(Trait.DERIVED, true);
    long end = LogSurvey.endOfLines(watched, watched.writtenBytes());
    for (LogFile other : ahead) {
      if (passShared(file, watched, other, end)) {
        // Two writers may log the same lines at the same times.
        if (!isCopy(file, other) && other.times != null && other.times.newestNs() > promisedNs) {
          lose.accept(file.path() + " has the lines of " + other.path() + ", and they count once");
        }
        return true;
      }
    }
    if (!file.is(Trait.DIVERGED)) {
      file.set(Trait.DIVERGED, true);
      doubt(file, Trait.DERIVED);
    }
    if (end - file.offset > MOST_SIFTED_BYTES
        && ahead.stream().anyMatch(other -> other.watched == null && other.offset >= end)) {
      lose.accept(file.path() + " may be the start of a file that was read, and is passed over");
      var _ = survey.passTo(file, watched, end);
      return true;
    }
    return false;
  }

  private boolean passShared(LogFile file, WatchedFile watched, LogFile other, long end)
      throws IOException {
    if (watched.has(other.proof())) {
      file.goTo(other);
      // Only one of them may end those lines.
      (other.watched == null ? other : file).pieces = List.of();
      file.source = other.watched == null ? other.source : file.source;
      return true;
    } else if (other.watched == null || end >= other.offset || end <= file.offset) {
      return false;
    }
    LogFile passed = new LogFile(file.mark());
    var _ = survey.passTo(passed, watched, end);
    if (!other.watched.has(passed.proof())) {
      return false;
    }
    file.goTo(passed);
    return true;
  }

  /** Whether two kin are one file, or the younger has the name that rotation gives a copy. */
  private static boolean isCopy(LogFile one, LogFile other) {
    WatchedFile younger = other.id.isYoungerThan(one.id) ? other.watched : one.watched;
    return (one.id.mayBe(other.id) && !other.is(Trait.DISPLACED))
        || (younger != null
            && younger.isRotated
            && LogNames.familyOf(one.place).equals(LogNames.familyOf(other.place)));
  }

  private static boolean mayShareLines(LogFile one, LogFile other) {
    return one.isRelatedTo(other) && (mayComeFrom(one, other) || mayComeFrom(other, one));
  }

  private static boolean mayComeFrom(LogFile file, LogFile source) {
    return file.is(Trait.DERIVED)
        || (source.is(Trait.DISPLACED) && !source.id.isYoungerThan(file.id));
  }

  /** Tells which of a file's next lines may be relayed, and makes a gap for others that matter. */
  Predicate<Line> sieve(LogFile file, long promisedNs) {
    long untilNs =
        file.families.stream()
            .mapToLong(family -> doubtedUntilNs.getOrDefault(family, Long.MIN_VALUE))
            .max()
            .orElseThrow();
    List<LogFile> related =
        untilNs == Long.MIN_VALUE
            ? List.of()
            : all().filter(other -> mayShareLines(file, other)).toList();
    return line -> {
      long timeNs = line.timeNs();
      if (line.kind() != Kind.EVENT) {
        return true;
      } else if ((file.oldUntilNs == null || timeNs > file.oldUntilNs)
          && (timeNs > untilNs
              || related.stream()
                  .noneMatch(other -> other.times != null && other.times.has(timeNs)))) {
        return true;
      } else if (timeNs > promisedNs) {
        lose.accept(file.path() + " has lines that may have been read before, and are passed over");
      }
      return false;
    };
  }
}
