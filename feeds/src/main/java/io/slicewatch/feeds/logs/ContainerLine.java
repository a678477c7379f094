package io.slicewatch.feeds.logs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.traces.ExactJson;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * A line of a container's output, as its runtime wraps it: in the format of CRI, or of Docker's
 * {@code json-file}.
 *
 * @param timeNs when the runtime got it
 * @param isWhole false if the next line of its stream goes on with it
 */
record ContainerLine(long timeNs, String stream, boolean isWhole, byte[] content) {
  private static final byte[] DOCKER = "{\"log\":\"".getBytes(UTF_8);
  private static final Pattern CRI =
      Pattern.compile("(\\d{4}-\\S+) (stdout|stderr) ([FP])\\S*(?: |$)");
  private static final int LONGEST_PREFIX = 64;

  /** Null if the line is in neither format. */
  static @Nullable ContainerLine parse(byte[] bytes, int from, int to) {
    try {
      if (isOfDocker(bytes, from, to)) {
        return ofDocker(ExactJson.MAPPER.readTree(bytes, from, to - from));
      }
      return to > from && bytes[from] == '2' ? ofCri(bytes, from, to) : null;
    } catch (JacksonException | DateTimeException other) {
      return null;
    }
  }

  private static boolean isOfDocker(byte[] bytes, int from, int to) {
    return Arrays.equals(bytes, from, Math.min(to, from + DOCKER.length), DOCKER, 0, DOCKER.length);
  }

  private static @Nullable ContainerLine ofDocker(JsonNode line) {
    String stream = line.path("stream").asString("");
    if (!stream.equals("stdout") && !stream.equals("stderr")) {
      return null;
    }
    String text = line.path("log").asString("");
    return new ContainerLine(
        timeNs(line.path("time").asString("")), stream, text.endsWith("\n"), text.getBytes(UTF_8));
  }

  private static @Nullable ContainerLine ofCri(byte[] bytes, int from, int to) {
    Matcher prefix =
        CRI.matcher(new String(bytes, from, Math.min(to - from, LONGEST_PREFIX), ISO_8859_1));
    return prefix.lookingAt()
        ? new ContainerLine(
            timeNs(prefix.group(1)),
            prefix.group(2),
            prefix.group(3).equals("F"),
            Arrays.copyOfRange(bytes, from + prefix.end(), to))
        : null;
  }

  private static long timeNs(String text) {
    Instant time = OffsetDateTime.parse(text).toInstant();
    return TimeUnit.SECONDS.toNanos(time.getEpochSecond()) + time.getNano();
  }
}
