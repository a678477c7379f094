package io.slicewatch.cli;

import io.slicewatch.server.NodeSettings;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Reads the sizes and durations that options take. */
final class Units {
  private static final Pattern SIZE = Pattern.compile("(?i)([1-9][0-9]{0,6})([mg])i?b?");
  private static final Pattern DURATION = Pattern.compile("([1-9][0-9]{0,4})(ms|s|m|h|d)?");

  private Units() {}

  /** Reads a size such as {@code 512m} or {@code 16g}, or gives 0 if the text is none. */
  static long bytesIn(String text) {
    Matcher size = SIZE.matcher(text);
    return size.matches()
        ? Long.parseLong(size.group(1)) << (size.group(2).equalsIgnoreCase("g") ? 30 : 20)
        : 0;
  }

  /** Reads a duration such as {@code 30s}, or gives null if the text is none. */
  static @Nullable Duration durationIn(String text) {
    Matcher duration = DURATION.matcher(text);
    if (!duration.matches()) {
      return null;
    }
    long count = Long.parseLong(duration.group(1));
    return switch (Objects.requireNonNullElse(duration.group(2), "s")) {
      case "ms" -> Duration.ofMillis(count);
      case "m" -> Duration.ofMinutes(count);
      case "h" -> Duration.ofHours(count);
      case "d" -> Duration.ofDays(count);
      default -> Duration.ofSeconds(count);
    };
  }

  /** Writes a duration that was read, so that it can be read again. */
  static String textOf(Duration duration) {
    long millis = duration.toMillis();
    for (String unit : List.of("d", "h", "m", "s")) {
      long unitMs = Objects.requireNonNull(durationIn("1" + unit)).toMillis();
      if (millis % unitMs == 0) {
        return millis / unitMs + unit;
      }
    }
    return millis + "ms";
  }

  /** A memory size such as {@code 512m} or {@code 16g}, in bytes. */
  static final class Memory implements CommandLine.ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      long bytes = bytesIn(text);
      if (bytes < NodeSettings.LEAST_MEMORY_BYTES) {
        throw new CommandLine.TypeConversionException("give a size of at least 256m, such as 16g");
      }
      return bytes;
    }
  }

  /** A duration that must show its unit, for an option where the wrong unit would drop data. */
  static final class Age implements CommandLine.ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      if (text.matches("[0-9]+")) {
        throw new CommandLine.TypeConversionException("give a unit too, such as " + text + "d");
      }
      return new Time().convert(text);
    }
  }

  /** A time in RFC 3339, or an age such as {@code 2h}. */
  static final class Moment implements CommandLine.ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      Duration age = text.matches("[0-9]+") ? null : durationIn(text);
      try {
        return age == null ? OffsetDateTime.parse(text).toInstant() : Instant.now().minus(age);
      } catch (DateTimeException e) {
        throw new CommandLine.TypeConversionException(
            "give an age such as 2h, or a time such as 2027-01-04T10:00:00Z");
      }
    }
  }

  /** A duration as rules write it, such as {@code 30s}. A bare number is seconds. */
  static final class Time implements CommandLine.ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      Duration duration = durationIn(text);
      if (duration == null) {
        throw new CommandLine.TypeConversionException(
            "give a whole number and ms, s, m, h or d, such as 30s");
      }
      return duration;
    }
  }
}
