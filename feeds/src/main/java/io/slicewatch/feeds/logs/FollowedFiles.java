package io.slicewatch.feeds.logs;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.slicewatch.feeds.RareWarning;
import io.slicewatch.feeds.logs.FileMark.Times;
import io.slicewatch.feeds.logs.FileMark.Trait;
import io.slicewatch.feeds.logs.LogLines.Kind;
import io.slicewatch.feeds.logs.LogLines.Line;
import io.slicewatch.feeds.logs.LogLines.Piece;
import io.slicewatch.traces.Declarations;
import io.slicewatch.wire.Protocol;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the watched files on from their marks.
 *
 * <p>No line is given twice. One that is not given lies in a {@linkplain WatchedFiles#lose gap},
 * and no line that has yet to be given was written before {@link #completeNs}. A file is read on
 * only while it has its mark's {@linkplain LogFile#proof proof}. See journal/log-files.md.
 */
final class FollowedFiles {
  private static final Logger LOG = LoggerFactory.getLogger(FollowedFiles.class);
  private static final int CHUNK_BYTES = 128 << 10;

  /** Two changes to a file within this may have one time, on some file systems. */
  private static final long FILE_CLOCK_STEP_NS = SECONDS.toNanos(2);

  /** How a turn at a file has ended. */
  private enum Turn {
    DONE,
    HAS_MORE,
    /** Its first line may go on from the end of a file that has yet to be read. */
    WAITS
  }

  private final WatchedFiles watched;
  private final Declarations noTypes;
  private final long delayNs;
  private final long unendedNs;
  private final long errorNs;

  /** How much later than its time a line may have happened, if times are cut to seconds. */
  private final long cutNs;

  private final LongSupplier nanoTime;
  private final List<LogFile> files = new ArrayList<>();
  private final List<LogFile> former = new ArrayList<>();
  private final LogSurvey survey;
  private final RepeatedLines repeats;
  private final Archives archives;
  private final FileChanges changes;
  private final byte[] buffer = new byte[LogLines.MAX_LINE_BYTES];
  private final RareWarning unreadable = new RareWarning(LOG);

  /** Each file that existed at this time of the cluster's is among {@link #files}. */
  private long listedNs;

  /** The promise of the last batch, or an earlier one. */
  private long promisedNs;

  private long leftBytes;
  private boolean hasBacklog;

  /** Starts from marks that every line from before a time of the cluster's lies before. */
  FollowedFiles(
      WatchedFiles watched,
      TailSettings settings,
      TailMarks marks,
      long completeNs,
      LongSupplier nanoTime) {
    this.watched = watched;
    this.noTypes = new Declarations(List.of(), settings.layout());
    this.delayNs = settings.delay().toNanos();
    this.unendedNs = Math.max(delayNs, SECONDS.toNanos(1));
    this.errorNs = settings.timeError().toNanos();
    this.cutNs = settings.hasWholeSeconds() ? SECONDS.toNanos(1) : 0;
    this.nanoTime = nanoTime;
    this.listedNs = completeNs;
    marks.files().forEach(mark -> files.add(new LogFile(mark)));
    marks.former().forEach(mark -> former.add(new LogFile(mark)));
    files.forEach(file -> file.completeNs = completeNs);
    this.survey = new LogSurvey(noTypes);
    this.repeats =
        new RepeatedLines(
            files, former, marks.doubtedUntilNs(), delayNs + 2 * errorNs, survey, watched::lose);
    this.archives = new Archives(marks.archives());
    this.changes = new FileChanges(watched, files, former, marks.forgotten(), repeats, archives);
  }

  /**
   * Looks at the files, and reads about so many bytes of lines. The files that are furthest behind
   * go first, so that a backlog is read roughly in order of time. The cluster must have taken all
   * that was read before.
   *
   * @param nowNs a time of the cluster's from before this call, and after the last
   */
  void read(LogRecords batch, long budgetBytes, long nowNs) throws IOException {
    promisedNs = completeNs() - delayNs;
    repeats.date(nowNs + errorNs + Protocol.MAX_AHEAD_NS);
    watched.look();
    changes.follow(nowNs, nanoTime.getAsLong(), listedNs, promisedNs);
    listedNs = watched.isWhole() ? nowNs : listedNs;

    PriorityQueue<LogFile> behind =
        new PriorityQueue<>(Comparator.comparingLong(file -> file.completeNs));
    for (LogFile file : files) {
      if (file.watched != null && isUnchanged(file, file.watched)) {
        reached(file, file.watched, nowNs);
      } else if (file.watched != null) {
        behind.add(file);
      }
    }
    List<LogFile> waiting = new ArrayList<>();
    for (leftBytes = budgetBytes; leftBytes > 0 && !behind.isEmpty(); ) {
      LogFile file = behind.remove();
      switch (turn(file, batch, nowNs, behind)) {
        case HAS_MORE -> behind.add(file);
        case WAITS -> waiting.add(file);
        case DONE -> {
          behind.addAll(waiting);
          waiting.clear();
        }
      }
    }
    hasBacklog = !behind.isEmpty();
  }

  private boolean isUnchanged(LogFile file, WatchedFile now) {
    return now.size == file.offset
        && now.modifiedNs == file.modifiedNs
        && file.pieces.isEmpty()
        && (now.size == 0 || nanoTime.getAsLong() - now.changedNanos > FILE_CLOCK_STEP_NS);
  }

  /** Notes that all that a file had at some time has been read. */
  private void reached(LogFile file, WatchedFile now, long timeNs) {
    file.completeNs = Math.max(file.completeNs, timeNs);
    file.set(Trait.FINISHED, now.size == file.offset && now.hasEnded(nanoTime.getAsLong()));
  }

  private Turn turn(LogFile file, LogRecords batch, long nowNs, PriorityQueue<LogFile> behind)
      throws IOException {
    WatchedFile now = requireNonNull(file.watched);
    try {
      return readChunk(file, now, batch, nowNs);
    } catch (Rewritten _) {
      behind.add(startAgain(file, now));
    } catch (IOException e) {
      if (now.isListed) {
        unreadable.warn("rules wait, since " + file.path() + " cannot be read: " + e);
      } else {
        watched.lose(file.path() + " has gone before it could be read: " + e);
        watched.forget(now);
        changes.retire(file);
      }
    }
    return Turn.DONE;
  }

  /** A file no longer has what was read of it. */
  private static final class Rewritten extends IOException {
    private static final long serialVersionUID = 1;
  }

  /** What was written between the last reading and the truncation is in no file, or in a copy. */
  private LogFile startAgain(LogFile file, WatchedFile now) {
    if (!file.is(Trait.FINISHED)) {
      watched.lose(file.path() + " has been truncated or rewritten");
    }
    repeats.doubt(file, Trait.DISPLACED);
    changes.retire(file);
    now.wasRewritten(nanoTime.getAsLong());
    LogFile again = new LogFile(now);
    again.families.addAll(file.families);
    again.completeNs = file.completeNs;
    again.set(Trait.EMPTIED, true);
    again.set(Trait.DERIVED, true);
    files.add(again);
    // A file that is rewritten without end must not hold up the batch.
    leftBytes -= LogFile.EDGE_BYTES;
    return again;
  }

  private Turn readChunk(LogFile file, WatchedFile now, LogRecords batch, long nowNs)
      throws IOException {
    if (file.is(Trait.UNSURVEYED)) {
      prove(now, file.proof());
      survey.complete(file, now);
      // Such a mark may have only a bound of the file's time.
      file.modifiedNs = Math.min(file.modifiedNs, now.modifiedNs);
    }
    int most = (int) Math.min(leftBytes, CHUNK_BYTES);
    long unread = Math.max(0, now.writtenBytes() - file.offset);
    int length = now.read(file.offset, buffer, (int) Math.min(most, unread));
    while (length == most && most < buffer.length && !hasEndOfLine(length)) {
      most = Math.min(2 * most, buffer.length);
      length = now.read(file.offset, buffer, (int) Math.min(most, unread));
    }
    boolean isAtEnd = length < most;
    // An empty file has no lines to tell a truncation by, so any change to it may hide one.
    if (file.offset == 0
        && file.modifiedNs != now.modifiedNs
        && (length == 0 || file.is(Trait.EMPTIED))) {
      watched.lose(file.path() + " was empty, and may have been written and truncated since");
    }
    file.modifiedNs = now.modifiedNs;

    LogLines read = new LogLines(noTypes, buffer, length, file.offset, file.pieces);
    if (file.offset == 0 && read.firstWrittenNs != null) {
      if (!takeOverPieces(file, now)) {
        file.completeNs = Math.max(file.completeNs, Math.min(nowNs, read.firstWrittenNs - errorNs));
        return Turn.WAITS;
      } else if (!file.pieces.isEmpty()) {
        read = new LogLines(noTypes, buffer, length, 0, file.pieces);
      }
    }
    takeUnended(file, read, isAtEnd);

    // The proof is checked last, so that it also holds for all that has just been read.
    LogFile after = new LogFile(file.mark());
    List<HashedBytes> proof = new ArrayList<>(file.proof());
    HashedBytes tail = read.tail();
    if (tail != null) {
      after.moveTo(read.end(), now);
      proof.add(tail);
    }
    prove(now, proof);
    if (file.first == null) {
      repeats.noteFirst(file, now, read, promisedNs - cutNs);
    }
    if (tail != null && repeats.passKin(file, now, promisedNs - cutNs)) {
      return Turn.HAS_MORE;
    }
    if (now.isRotated && tail != null) {
      repeats.noteAppended(file, read);
    }
    leftBytes -= after.offset - file.offset;
    HashedBytes last = read.lastEvent();
    after.last = last != null ? last : file.last;
    after.pieces = read.pieces();
    file.goTo(after);
    relay(file, read, batch);
    file.isAtEnd = isAtEnd;
    notePromise(file, now, read, nowNs);
    return isAtEnd ? Turn.DONE : Turn.HAS_MORE;
  }

  private static void prove(WatchedFile file, List<HashedBytes> proof) throws IOException {
    if (!file.has(proof)) {
      throw new Rewritten();
    }
  }

  private boolean hasEndOfLine(int length) {
    int at = length - 1;
    while (at >= 0 && buffer[at] != '\n') {
      at--;
    }
    return at >= 0;
  }

  /**
   * A container's runtime may rotate its file between two pieces of a line. Gives a new file those
   * that the rotated ones end with, or returns false if they have yet to be read.
   */
  private boolean takeOverPieces(LogFile file, WatchedFile now) {
    List<LogFile> earlier =
        files.stream()
            .filter(other ->
                file.isRelatedTo(other)
                    && other.watched != null
                    && other.watched.isRotated
                    && (!now.isRotated || other.watched.modifiedNs < now.modifiedNs))
            .toList();
    if (!earlier.stream().allMatch(other -> other.isAtEnd)) {
      return false;
    }
    for (LogFile other : earlier) {
      if (file.pieces.isEmpty() && !other.pieces.isEmpty()) {
        file.pieces =
            other.pieces.stream()
                .map(piece -> new Piece(piece.stream(), 0, piece.writtenNs(), piece.text()))
                .toList();
        other.pieces = List.of();
        file.completeNs = Math.min(file.completeNs, other.completeNs);
      }
    }
    return true;
  }

  /** An event must be in its file within the delay, so no line is waited for any longer. */
  private void takeUnended(LogFile file, LogLines read, boolean isAtEnd) {
    long nowNanos = nanoTime.getAsLong();
    if (!isAtEnd && read.end() == file.offset) {
      read.takeRest();
    } else if (isAtEnd
        && file.unendedFrom >= 0
        && read.unendedFrom() == file.unendedFrom
        && nowNanos - file.unendedNanos > unendedNs) {
      read.takeUnended(file.unendedFrom);
    }
    for (Piece piece : read.pieces()) {
      if (!isAtEnd && read.reachedNs() - piece.writtenNs() > unendedNs) {
        read.takeUnended(piece.from());
      }
    }
    if (read.unendedFrom() != file.unendedFrom || !isAtEnd) {
      file.unendedFrom = read.unendedFrom();
      file.unendedNanos = nowNanos;
    }
  }

  private void relay(LogFile file, LogLines read, LogRecords batch) {
    batch.ignored += read.ignored;
    batch.ignoredObjects += read.ignoredObjects;
    Predicate<Line> isNew =
        read.lines.isEmpty() ? _ -> true : repeats.sieve(file, promisedNs - cutNs);
    for (Line line : read.lines) {
      if (isNew.test(line)) {
        batch.add(file, line);
      }
      if (line.kind() == Kind.EVENT) {
        file.times = Times.join(file.times, line.timeNs());
      }
    }
  }

  /** Only an unended line that may be an event holds the promise. */
  private void notePromise(LogFile file, WatchedFile now, LogLines read, long nowNs) {
    long timeNs =
        file.isAtEnd && !read.restMayBeEvent()
            ? nowNs
            : Math.min(nowNs, read.reachedNs() - errorNs);
    for (Piece piece : file.pieces) {
      timeNs = piece.mayBeEvent() ? Math.min(timeNs, piece.writtenNs() - errorNs) : timeNs;
    }
    reached(file, now, timeNs);
    if (!file.pieces.isEmpty()) {
      file.set(Trait.FINISHED, false);
    }
  }

  /** Notes that the cluster has taken the marks. */
  void taken() {
    files.stream()
        .filter(file -> file.watched != null)
        .forEach(file -> requireNonNull(file.watched).isMarked = true);
  }

  TailMarks marks() {
    return new TailMarks(
        files.stream().map(LogFile::mark).toList(),
        former.stream().map(LogFile::mark).toList(),
        changes.forgotten(),
        archives.known(),
        repeats.doubtedUntilNs());
  }

  /** A time of the cluster's, or 0. */
  long completeNs() {
    return files.stream().mapToLong(file -> file.completeNs).reduce(listedNs, Math::min);
  }

  /** Whether the last reading left lines for want of room. */
  boolean hasBacklog() {
    return hasBacklog;
  }

  int count() {
    return files.size();
  }
}
