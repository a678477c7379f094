package io.slicewatch.emitter.sender;

import io.slicewatch.emitter.spool.Spool;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a new bridge's first hello while its host has the spool of an earlier one that may
 * never have reached the cluster. No lane waits for that, so the new bridge's promises would make
 * its events late.
 */
final class UnheardPredecessor {
  /** Adoption takes about a second. A spool that stays may be a live process's, or not ours. */
  private static final long LONGEST_WAIT_NS = 8_000_000_000L;

  private final Platform platform;
  private final String name;
  private boolean isOver;
  private @Nullable Long sinceNs;

  UnheardPredecessor(Platform platform, Spool spool, boolean isAdopted) {
    this.platform = platform;
    this.name = spool.source().name();
    this.isOver = isAdopted || !spool.kind().isBridge();
  }

  /** The wait starts at the first call, which is for when the cluster has answered. */
  boolean isAwaited() {
    if (!isOver) {
      sinceNs = sinceNs == null ? platform.monotonicNs() : sinceNs;
      isOver =
          platform.monotonicNs() - sinceNs > LONGEST_WAIT_NS || !platform.hasLeftSpool(this::isOne);
    }
    return !isOver;
  }

  private boolean isOne(Spool left) {
    return left.kind().isBridge() && left.source().name().equals(name) && !left.hasBeenHeard();
  }
}
