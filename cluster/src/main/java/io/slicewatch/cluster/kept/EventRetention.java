package io.slicewatch.cluster.kept;

import io.slicewatch.cluster.map.Settings;
import java.util.concurrent.TimeUnit;

/**
 * How many accepted events an operator wants kept.
 *
 * @param ageNs 0 if none are kept
 * @param maxBytes the most that they take on one node
 */
public record EventRetention(long ageNs, long maxBytes) {
  /** Keys among the values of the cluster's settings. */
  public static final String AGE_KEY = "events/age-ns";

  public static final String SIZE_KEY = "events/max-bytes";
  public static final long LEAST_BYTES = 64L << 20;

  private static final long DEFAULT_BYTES = 10L << 30;

  /** Four times what a lane needs free to accept events. */
  private static final long RESERVE_BYTES = 1L << 30;

  public static EventRetention of(Settings settings) {
    return new EventRetention(
        settings.number(AGE_KEY, 0), settings.number(SIZE_KEY, DEFAULT_BYTES));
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
}
