package io.slicewatch.emitter.sender;

import io.slicewatch.wire.Protocol;
import java.util.function.LongSupplier;

/**
 * Adds up how far a time daemon has sped up or slowed down the monotonic clock, beyond what the
 * error bounds already allow for its drift. It compares that clock with one that no daemon adjusts.
 * Nothing else would show a slew that is undone between two readings of the cluster's clock.
 */
final class Slews {
  private static final long SHORTEST_NS = 50_000_000;

  /** A look that takes longer was interrupted. */
  private static final long PROMPT_NS = 10_000;

  private final LongSupplier monotonicNs;
  private final LongSupplier unslewedNs;
  private boolean hasLooked;
  private long lookedNs;
  private long leadNs;
  private long totalNs;

  Slews(LongSupplier monotonicNs, LongSupplier unslewedNs) {
    this.monotonicNs = monotonicNs;
    this.unslewedNs = unslewedNs;
  }

  /** Returns the total so far. Call it several times a second. */
  long look() {
    long startNs = monotonicNs.getAsLong();
    if (hasLooked && startNs - lookedNs < SHORTEST_NS) {
      return totalNs;
    }
    long newLeadNs = startNs - unslewedNs.getAsLong();
    if (monotonicNs.getAsLong() - startNs <= PROMPT_NS) {
      long allowedNs = Protocol.driftNs(startNs - lookedNs) / 2 + PROMPT_NS;
      totalNs += hasLooked ? Math.max(0, Math.abs(newLeadNs - leadNs) - allowedNs) : 0;
      hasLooked = true;
      lookedNs = startNs;
      leadNs = newLeadNs;
    }
    return totalNs;
  }
}
