package io.slicewatch.server.delivery;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For how many reminders an alert fires. One that ends before Alertmanager next notifies of its
 * group pages nobody. So it outlasts the longest {@code group_wait} and {@code group_interval} of
 * any route, as Alertmanager's status page tells them.
 */
final class AlertLifetime {
  /** Ten minutes, which is twice Alertmanager's default {@code group_interval}. */
  static final int LEAST_REMINDERS = 60;

  private static final Logger LOG = LoggerFactory.getLogger(AlertLifetime.class);
  private static final int SECONDS_A_REMINDER = 10;
  private static final int SPARE_REMINDERS = 6;
  private static final long DAY_SECONDS = 86_400;
  private static final long DEFAULT_WAIT_SECONDS = 30;
  private static final long DEFAULT_INTERVAL_SECONDS = 300;
  private static final Pattern WAIT = Pattern.compile("group_(?:wait|interval): (\\w+)");
  private static final Pattern PART = Pattern.compile("(\\d{1,9})(ms|[smhdwy])");
  private static final Map<String, Long> SECONDS_BY_UNIT =
      Map.of(
          "s",
          1L,
          "m",
          60L,
          "h",
          3600L,
          "d",
          DAY_SECONDS,
          "w",
          7 * DAY_SECONDS,
          "y",
          365 * DAY_SECONDS);

  private final JsonPoster poster;
  private final List<URI> statusUrls;
  private volatile long longestWaitSeconds = DEFAULT_INTERVAL_SECONDS;
  private int remindersUntilAsking;
  private volatile boolean hasWarned;

  /** It is complete when the last question has had its answers. */
  CompletableFuture<?> asking = CompletableFuture.completedFuture(true);

  AlertLifetime(JsonPoster poster, List<URI> statusUrls) {
    this.poster = poster;
    this.statusUrls = statusUrls;
  }

  int reminders() {
    return Math.max(LEAST_REMINDERS, remindersOfWait() + SPARE_REMINDERS);
  }

  /**
   * The age at which an alert may end, and none while an answer is awaited. Its first reminder may
   * have come just after it fired.
   */
  int remindersUntilNotified() {
    ask();
    return asking.isDone() ? remindersOfWait() + 2 : Integer.MAX_VALUE;
  }

  private int remindersOfWait() {
    return Math.clamp(longestWaitSeconds / SECONDS_A_REMINDER, 0, Integer.MAX_VALUE / 2);
  }

  /** Hears of a reminder. It asks only while some alert is old enough for the answer to matter. */
  void reminded(int oldestAge) {
    remindersUntilAsking = Math.max(0, remindersUntilAsking - 1);
    if (oldestAge >= LEAST_REMINDERS - SPARE_REMINDERS) {
      ask();
    }
  }

  /** It does not wait, since a page that hangs must hold up no alert. */
  private void ask() {
    if (remindersUntilAsking > 0) {
      return;
    }
    remindersUntilAsking = SPARE_REMINDERS;
    // Replicas have the same routes, so any answer will do.
    List<CompletableFuture<Boolean>> answers =
        statusUrls.stream().map(url -> poster.get(url).thenApply(this::read)).toList();
    asking =
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
            .thenRun(() -> {
              if (answers.stream().noneMatch(CompletableFuture::join) && !hasWarned) {
                hasWarned = true;
                LOG.warn(
                    "Cannot read {}. Keep its group_wait and group_interval under ten minutes",
                    Destination.shown(statusUrls.getFirst()));
              }
            });
  }

  private boolean read(String page) {
    if (!page.isEmpty()) {
      longestWaitSeconds = longestWaitSeconds(page);
    }
    return !page.isEmpty();
  }

  /** The page leaves out what the top route has by default. That route's lines have two spaces. */
  private static long longestWaitSeconds(String status) {
    long byDefault =
        Math.max(
            status.contains("\\n  group_wait: ") ? 0 : DEFAULT_WAIT_SECONDS,
            status.contains("\\n  group_interval: ") ? 0 : DEFAULT_INTERVAL_SECONDS);
    return WAIT.matcher(status)
        .results()
        .mapToLong(wait -> secondsOf(wait.group(1)))
        .reduce(byDefault, Math::max);
  }

  private static long secondsOf(String duration) {
    return PART.matcher(duration)
        .results()
        .mapToLong(
            part -> Long.parseLong(part.group(1)) * SECONDS_BY_UNIT.getOrDefault(part.group(2), 0L))
        .sum();
  }
}
