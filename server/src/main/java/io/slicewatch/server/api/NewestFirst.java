package io.slicewatch.server.api;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.slicewatch.cluster.verdicts.VerdictMessage;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/**
 * A search of the verdict log from its end, so that an ID which was just read is soon found. One
 * that runs out of time keeps its place.
 */
final class NewestFirst {
  /** How a try has ended. */
  enum Result {
    FOUND,
    ABSENT,
    UNFINISHED
  }

  private static final int PAGE_BYTES = 4 << 20;

  /** A page takes several times its size, and any number of requests may search at once. */
  private static final Semaphore PAGES = new Semaphore(2, true);

  /** How many entries of the log are searched first. Each further stretch is twice as long. */
  private static final long FIRST_STRETCH = 64;

  private final VerdictLog log;

  // The stretch that is being searched, and how far that has got.
  private long from;
  private long cursor;
  private long end;
  private long nextStretch = FIRST_STRETCH;

  NewestFirst(VerdictLog log) {
    this.log = log;
    this.end = log.end();
    this.from = end;
    this.cursor = end;
  }

  /** Looks for a batch that passes a test, which may see a batch twice. */
  Result search(Duration patience, Predicate<byte[]> test) {
    long startNanos = System.nanoTime();
    do {
      if (cursor >= end && from == 0) {
        return Result.ABSENT;
      } else if (cursor >= end) {
        end = from;
        from = Math.max(0, end - nextStretch);
        cursor = from;
        nextStretch *= 2;
      }
      if (!takeTurn(patience.toNanos() - (System.nanoTime() - startNanos))) {
        return Result.UNFINISHED;
      }
      try {
        VerdictMessage.Page page = log.read(VerdictMessage.Read.inOrder(cursor, PAGE_BYTES, 0));
        if (page.batches().stream().anyMatch(test)) {
          return Result.FOUND;
        }
        cursor = Math.max(cursor, page.next());
      } finally {
        PAGES.release();
      }
    } while (System.nanoTime() - startNanos < patience.toNanos());
    return Result.UNFINISHED;
  }

  private static boolean takeTurn(long patienceNs) {
    try {
      return PAGES.tryAcquire(patienceNs, NANOSECONDS);
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
