package io.slicewatch.feeds.logs;

import io.slicewatch.traces.TraceOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which files to follow, and what the operator has stated about them.
 *
 * @param name that of the one source which stands for all the files
 * @param patterns absolute paths, in which each name may be a glob
 * @param layout its source column is {@link #FILE_MEMBER} if each file has one producer
 * @param types the event types whose rules wait for the files, or null for all
 * @param delay the longest that a line takes from its time to its file
 * @param isFresh whether the lines from before the first start do not matter
 */
public record TailSettings(
    String name,
    List<String> patterns,
    Path stateFolder,
    TraceOptions layout,
    @Nullable List<String> types,
    Duration delay,
    Duration timeError,
    boolean hasWholeSeconds,
    boolean isFresh) {

  /** The member in which a line is given its file's name, to be its source. */
  public static final String FILE_MEMBER = "@file";
}
