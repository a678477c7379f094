package io.slicewatch.feeds;

import java.time.Duration;
import org.slf4j.Logger;

/** One kind of warning, which is logged at most once in a while. */
public final class RareWarning {
  private final Logger log;
  private final long pauseNs;
  private long quietUntilNs = System.nanoTime();

  /** Makes one that is logged at most once a minute. */
  public RareWarning(Logger log) {
    this(log, Duration.ofMinutes(1));
  }

  RareWarning(Logger log, Duration pause) {
    this.log = log;
    this.pauseNs = pause.toNanos();
  }

  /** Logs a text, which may quote a record and so has its control characters replaced. */
  public synchronized void warn(String text) {
    if (System.nanoTime() - quietUntilNs >= 0) {
      quietUntilNs = System.nanoTime() + pauseNs;
      log.warn(text.replaceAll("\\p{Cc}+", " "));
    }
  }
}
