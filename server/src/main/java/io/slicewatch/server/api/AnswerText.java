package io.slicewatch.server.api;

import io.slicewatch.engine.VerdictJson;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.traces.TimeParser;
import io.slicewatch.traces.TraceOptions;
import java.time.DateTimeException;
import java.util.HexFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How values appear in answers. */
final class AnswerText {
  private AnswerText() {}

  static String of(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** RFC 3339, or null for the times that stand for "none yet" and "never". */
  static @Nullable String time(long epochNs) {
    return isTime(epochNs) ? VerdictJson.time(epochNs) : null;
  }

  /** Reads a parameter that is a time, if it is given. */
  static @Nullable Long timeOf(Call call, String name) {
    String text = call.parameter(name);
    if (text == null) {
      return null;
    }
    try {
      // An unescaped + in an offset arrives as a space.
      return new TimeParser(TraceOptions.DEFAULT)
          .parse(text.replaceFirst("(:\\d\\d(\\.\\d+)?) (\\d\\d:?\\d\\d)$", "$1+$3"));
    } catch (DateTimeException e) {
      throw HttpFailure.badRequest(name + " is '" + text + "', " + e.getMessage());
    }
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
