package io.slicewatch.server.api;

import io.slicewatch.cluster.verdicts.VerdictMessage;
import java.time.Duration;
import java.util.function.Predicate;

/** Searches the verdict log from its end, so that an ID which was just read is soon found. */
final class NewestFirst {
  private static final int PAGE_BYTES = 4 << 20;

  /** How many entries of the log are searched first. Each further stretch is twice as long. */
  private static final long FIRST_STRETCH = 64;

  private NewestFirst() {}

  /** Tells whether a batch passes a test in time. The test may see a batch twice. */
  static boolean search(VerdictLog log, Duration patience, Predicate<byte[]> test) {
    long startNs = System.nanoTime();
    for (long end = log.end(), stretch = FIRST_STRETCH; end > 0; stretch *= 2) {
      long from = Math.max(0, end - stretch);
      for (long cursor = from; cursor < end; ) {
        VerdictMessage.Page page = log.read(VerdictMessage.Read.inOrder(cursor, PAGE_BYTES, 0));
        if (page.batches().stream().anyMatch(test)) {
          return true;
        } else if (page.from() >= end || System.nanoTime() - startNs > patience.toNanos()) {
          return false;
        }
        cursor = Math.max(cursor, page.next());
      }
      end = from;
    }
    return false;
  }
}
