package io.slicewatch.feeds.logs;

import io.slicewatch.feeds.logs.WatchedFiles.Sighting;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is saved, so that a successor goes on from the same lines.
 *
 * @param former the latest files that were truncated or have gone, to know their copies by
 * @param archives the compressed files that are accounted for. Null in marks of release 0.4.0
 * @param doubtedUntilNs see {@link RepeatedLines}
 */
record TailMarks(
    List<FileMark> files,
    List<FileMark> former,
    @Nullable List<Sighting> archives,
    Map<String, Long> doubtedUntilNs) {

  /** The part that changes as lines are read. */
  TailMarks active() {
    return new TailMarks(filesThatAreFinished(false), List.of(), null, doubtedUntilNs);
  }

  /** The rest, which changes only with a rotation, and may be far larger. */
  TailMarks atRest() {
    return new TailMarks(filesThatAreFinished(true), former, archives, Map.of());
  }

  /** Joins this active part to the rest. */
  TailMarks with(TailMarks rest) {
    return new TailMarks(
        Stream.concat(files.stream(), rest.files.stream()).toList(),
        rest.former,
        rest.archives,
        doubtedUntilNs);
  }

  private List<FileMark> filesThatAreFinished(boolean are) {
    return files.stream()
        .filter(mark -> mark.traits().contains(FileMark.Trait.FINISHED) == are)
        .toList();
  }
}
