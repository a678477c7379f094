package io.slicewatch.server.process;

import java.io.IOException;
import java.util.concurrent.locks.LockSupport;

/**
 * Waits out a node's earlier process. A killed one keeps its lock and its port until the kernel has
 * freed its memory, and a supervisor may start the next one sooner than that.
 */
public final class Predecessor {
  /** Tries to take what the earlier process held. */
  public interface Attempt {
    boolean succeeds() throws IOException;
  }

  private static final long PATIENCE_NS = 2_000_000_000L;
  private static final long RETRY_NS = 50_000_000;

  private Predecessor() {}

  /** Repeats an attempt for a short while, and says whether it succeeded. */
  public static boolean outwait(Attempt attempt) throws IOException {
    long giveUpNs = System.nanoTime() + PATIENCE_NS;
    while (!attempt.succeeds()) {
      if (System.nanoTime() - giveUpNs > 0) {
        return false;
      }
      LockSupport.parkNanos(RETRY_NS);
    }
    return true;
  }
}
