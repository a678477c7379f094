package io.slicewatch.feeds.logs;

import io.slicewatch.feeds.logs.WatchedFiles.Sighting;
import java.util.List;
import java.util.Map;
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
    Map<String, Long> doubtedUntilNs) {}
