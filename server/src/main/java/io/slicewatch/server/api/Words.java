package io.slicewatch.server.api;

import io.slicewatch.engine.VerdictJson;
import java.util.HexFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How values appear in answers. */
final class Words {
  private Words() {}

  static String of(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** RFC 3339, or null for the times that stand for "none yet" and "never". */
  static @Nullable String time(long epochNs) {
    return isTime(epochNs) ? VerdictJson.time(epochNs) : null;
  }

  /** How far a time is behind now, or null if it is not a time. */
  static @Nullable Long lagMs(long nowNs, long epochNs) {
    return isTime(epochNs) ? Long.valueOf(Math.max(0, nowNs - epochNs) / 1_000_000) : null;
  }

  static String hex(long value) {
    return HexFormat.of().toHexDigits(value);
  }

  private static boolean isTime(long epochNs) {
    return epochNs > 0 && epochNs < Long.MAX_VALUE - 1;
  }
}
