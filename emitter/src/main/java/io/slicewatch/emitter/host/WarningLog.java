package io.slicewatch.emitter.host;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Logs to the {@code io.slicewatch.emitter} system logger, with no repeats and no floods. */
final class WarningLog {
  private static final System.Logger LOG = System.getLogger("io.slicewatch.emitter");
  private static final long PERIOD_NS = 60_000_000_000L;
  private static final int MOST_IN_A_PERIOD = 20;
  private static final Set<String> SAID = new HashSet<>();
  private static long periodStartNs = System.nanoTime();

  private WarningLog() {}

  /** Loads this class while there is memory: one that fails to load can never be used. */
  static void prepare() {}

  /** It survives a broken logger, since callers are in the middle of their work. */
  static void warn(String message, @Nullable Throwable cause) {
    if (isNews(message)) {
      try {
        LOG.log(System.Logger.Level.WARNING, "Slicewatch: " + message, cause);
      } catch (RuntimeException | LinkageError broken) {
        // There is nowhere left to say so.
      }
    }
  }

  private static synchronized boolean isNews(String message) {
    if (System.nanoTime() - periodStartNs > PERIOD_NS) {
      periodStartNs = System.nanoTime();
      SAID.clear();
    }
    return SAID.size() < MOST_IN_A_PERIOD && SAID.add(message);
  }
}
