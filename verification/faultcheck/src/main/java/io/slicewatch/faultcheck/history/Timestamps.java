package io.slicewatch.faultcheck.history;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Times in nanoseconds since 1970, and their RFC 3339 form. */
public final class Timestamps {
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1_000_000_000;

  private Timestamps() {}

  public static long parse(String text) {
    return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.parse(text));
  }

  public static String format(long timeNs) {
    return Instant.EPOCH.plusNanos(timeNs).toString();
  }
}
