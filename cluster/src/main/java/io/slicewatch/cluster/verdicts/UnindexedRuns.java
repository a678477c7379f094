package io.slicewatch.cluster.verdicts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of the log whose verdicts the {@link IdIndex} lacks. A new primary starts with an empty
 * index, so that it can lead at once, and reads a part back only when a verdict comes whose time
 * the part spans.
 */
final class UnindexedRuns {
  /** Between two offsets, the verdicts between two times may be missing from the index. */
  record Part(long firstOffset, long end, long minTimeNs, long maxTimeNs) {}

  private List<Part> parts = new ArrayList<>();

  /** Notes that the index has lost the verdicts of these runs up to a time. */
  void add(List<VerdictRun> runs, long untilNs) {
    List<Part> wider = new ArrayList<>();
    for (VerdictRun run : runs) {
      long maxNs = untilNs;
      for (Part part : parts) {
        if (part.firstOffset < run.end() && run.firstOffset() < part.end) {
          maxNs = Math.max(maxNs, part.maxTimeNs);
        }
      }
      if (run.minTimeNs() <= maxNs) {
        maxNs = Math.min(maxNs, run.maxTimeNs());
        wider.add(new Part(run.firstOffset(), run.end(), run.minTimeNs(), maxNs));
      }
    }
    parts = wider;
  }

  /** A part that could hold one of a batch's verdicts, or null if none could. */
  @Nullable Part neededFor(byte[] batch, VerdictRun span) {
    long[] times = null;
    for (Part part : parts) {
      if (part.minTimeNs <= span.maxTimeNs() && span.minTimeNs() <= part.maxTimeNs) {
        times = times == null ? sortedTimes(batch) : times;
        int at = Arrays.binarySearch(times, part.minTimeNs);
        if (at >= 0 || times[-at - 1] <= part.maxTimeNs) {
          return part;
        }
      }
    }
    return null;
  }

  /** Notes that the entries between two offsets are in the index, or need not be. */
  void remove(long firstOffset, long end) {
    parts.removeIf(part -> part.firstOffset >= firstOffset && part.end <= end);
    parts.replaceAll(part ->
        part.firstOffset >= firstOffset && part.firstOffset < end
            ? new Part(end, part.end, part.minTimeNs, part.maxTimeNs)
            : part);
  }

  private static long[] sortedTimes(byte[] batch) {
    LongStream.Builder times = LongStream.builder();
    for (VerdictBatch verdict = VerdictBatch.withEndings(batch); verdict.next(); ) {
      times.add(verdict.timeNs());
    }
    return times.build().sorted().toArray();
  }
}
