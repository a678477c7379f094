package io.slicewatch.feeds;

import java.time.Duration;
import org.slf4j.Logger;

/** One kind of warning, which is logged at most once a minute. */
public final class RareWarning {
  private static final long PAUSE_NS = Duration.ofMinutes(1).toNanos();

  private final Logger log;
  private long quietUntilNs = System.nanoTime();

  public RareWarning(Logger log) {
    this.log = log;
  }

  /** Logs a text, which may quote a record and so has its control characters replaced. */
  public synchronized void warn(String text) {
    if (System.nanoTime() - quietUntilNs >= 0) {
      quietUntilNs = System.nanoTime() + PAUSE_NS;
      log.warn(text.replaceAll("\\p{Cc}+", " "));
    }
  }
}
