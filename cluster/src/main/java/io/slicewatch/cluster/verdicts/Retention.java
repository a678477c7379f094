package io.slicewatch.cluster.verdicts;

import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.services.DiskRoom;

/**
 * How much of the verdict log an operator wants kept. Whatever this says, the log also gives way
 * before it fills a disk.
 *
 * @param maxBytes {@link Long#MAX_VALUE} if only the disk limits it
 */
public record Retention(long ageNs, long maxBytes) {
  /** Keys among the values of the cluster's settings. The age overrides the one it began with. */
  public static final String AGE_KEY = "verdicts/age-ns";

  public static final String SIZE_KEY = "verdicts/max-bytes";

  /** The log is never trimmed below this for its size. Its files are this large too. */
  public static final long LEAST_BYTES = DiskRoom.LEAST_VERDICT_BYTES;

  public static Retention of(Settings settings) {
    return new Retention(
        settings.number(AGE_KEY, settings.verdictRetentionNs()),
        settings.number(SIZE_KEY, Long.MAX_VALUE));
  }
}
