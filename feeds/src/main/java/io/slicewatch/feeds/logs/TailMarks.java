package io.slicewatch.feeds.logs;

import static java.util.Objects.requireNonNullElse;

import io.slicewatch.feeds.logs.WatchedFiles.Sighting;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is saved, so that a successor goes on from the same lines.
 *
 * @param former the latest files that were truncated or have gone, to know their copies by
 * @param forgotten what is known of those that went before them. Null if there are none
 * @param archives the compressed files that are accounted for. Null in marks of release 0.4.0
 * @param doubtedUntilNs see {@link RepeatedLines}
 */
record TailMarks(
    List<FileMark> files,
    List<FileMark> former,
    @Nullable Forgotten forgotten,
    @Nullable List<Sighting> archives,
    Map<String, Long> doubtedUntilNs) {

  /**
   * Stands for the former files whose marks have been dropped.
   *
   * @param changedNs none was made or written after this time of its file system's
   * @param eventNs none had a later event
   */
  record Forgotten(long changedNs, long eventNs) {
    /** Adds a file. No event that counts is later than {@code latestNs}. */
    static Forgotten join(@Nullable Forgotten some, LogFile file, long latestNs) {
      long changedNs = Math.max(file.modifiedNs, requireNonNullElse(file.id.bornNs(), 0L));
      long eventNs = file.times == null ? 0 : Math.min(file.times.newestNs(), latestNs);
      return some == null
          ? new Forgotten(changedNs, eventNs)
          : new Forgotten(Math.max(some.changedNs, changedNs), Math.max(some.eventNs, eventNs));
    }

    /** Whether a file that has appeared is old enough to be one of them. */
    boolean mayHave(WatchedFile file) {
      return file.modifiedNs <= changedNs
          || requireNonNullElse(file.id.bornNs(), Long.MAX_VALUE) <= changedNs;
    }
  }

  /** The part that changes as lines are read. */
  TailMarks active() {
    return new TailMarks(filesThatAreFinished(false), List.of(), null, null, doubtedUntilNs);
  }

  /** The rest, which changes only with a rotation, and may be far larger. */
  TailMarks atRest() {
    return new TailMarks(filesThatAreFinished(true), former, forgotten, archives, Map.of());
  }

  /** Joins this active part to the rest. */
  TailMarks with(TailMarks rest) {
    return new TailMarks(
        Stream.concat(files.stream(), rest.files.stream()).toList(),
        rest.former,
        rest.forgotten,
        rest.archives,
        doubtedUntilNs);
  }

  private List<FileMark> filesThatAreFinished(boolean are) {
    return files.stream()
        .filter(mark -> mark.traits().contains(FileMark.Trait.FINISHED) == are)
        .toList();
  }
}
