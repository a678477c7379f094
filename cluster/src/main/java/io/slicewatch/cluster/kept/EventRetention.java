package io.slicewatch.cluster.kept;

import io.slicewatch.cluster.lane.LaneReplay;
import io.slicewatch.cluster.map.Settings;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * How many accepted events an operator wants kept.
 *
 * @param ageNs 0 if none are kept
 * @param maxBytes the most that they take on one node
 * @param changedNs when either was last changed, or 0 if that is not known
 * @param earlierFileNs the longest that a file from before then may last
 */
public record EventRetention(long ageNs, long maxBytes, long changedNs, long earlierFileNs) {
  /** Keys among the values of the cluster's settings. */
  public static final String AGE_KEY = "events/age-ns";

  public static final String SIZE_KEY = "events/max-bytes";
  public static final String CHANGED_KEY = "events/changed-ns";
  private static final String EARLIER_FILE_KEY = "events/earlier-file-ns";
  public static final long LEAST_BYTES = 64L << 20;

  private static final long DEFAULT_BYTES = 10L << 30;

  /** Four times what a lane needs free to accept events. */
  private static final long RESERVE_BYTES = 1L << 30;

  public static EventRetention of(Settings settings) {
    return new EventRetention(
        settings.number(AGE_KEY, 0),
        settings.number(SIZE_KEY, DEFAULT_BYTES),
        settings.number(CHANGED_KEY, 0),
        settings.number(EARLIER_FILE_KEY, 0));
  }

  /** The settings that must be made before the age or the size is changed. */
  public Map<String, Long> beforeChangeAt(long nowNs) {
    boolean hasEarlierFiles = nowNs - changedNs <= ageNs + fileNs() + LaneReplay.REACH_NS;
    long longestNs = Math.max(fileNs(), hasEarlierFiles ? earlierFileNs : 0);
    return new TreeMap<>(Map.of(CHANGED_KEY, nowNs, EARLIER_FILE_KEY, longestNs));
  }

  public boolean isOn() {
    return ageNs > 0;
  }

  /** The most that may be kept now, on a disk whose logs have this much room left. */
  long allowedBytes(long roomBytes) {
    return isOn() ? Math.clamp((roomBytes - RESERVE_BYTES) / 2, 0, maxBytes) : 0;
  }

  /** Files are deleted whole, so each is a small part of the size and of the age. */
  long fileBytes() {
    return Math.clamp(maxBytes / 256, 4L << 20, 256L << 20);
  }

  long fileNs() {
    return Math.max(TimeUnit.SECONDS.toNanos(5), ageNs / 32);
  }

  /** A file from before the last change may be far longer, but its writer ended it then. */
  long latestEndNs(KeptFile file) {
    return Math.max(
        file.startNs() + fileNs(), Math.min(file.startNs() + earlierFileNs, changedNs + fileNs()));
  }

  /** Since when every lane should have been kept, by age alone, if these are all the files. */
  public long dueFromNs(Collection<KeptFile> files, long nowNs) {
    long onSinceNs =
        files.stream()
            .mapToLong(KeptFile::startNs)
            .reduce(changedNs == 0 ? nowNs : changedNs, Math::min);
    return Math.max(onSinceNs, nowNs - ageNs);
  }
}
