package io.slicewatch.emitter.sender;

/**
 * Tells whether the host has been suspended. Its wall clock then gains on the monotonic one, but so
 * it does when it is set. Its uptime gains only in a suspension, and is dearer to read.
 */
final class SuspendWatch {
  private static final long GRAIN_NS = 10_000_000;

  private final Platform platform;
  private long wallLeadNs;
  private long uptimeLeadNs;
  private boolean hasLooked;

  SuspendWatch(Platform platform) {
    this.platform = platform;
  }

  /** Counts only suspensions from now on. */
  void startAgain() {
    if (!hasLooked || Math.abs(wallGainNs()) > GRAIN_NS) {
      hasLooked = true;
      wallLeadNs += wallGainNs();
      uptimeLeadNs += uptimeGainNs();
    }
  }

  boolean hasSlept() {
    return wallGainNs() > 2 * GRAIN_NS && uptimeGainNs() > 2 * GRAIN_NS;
  }

  private long wallGainNs() {
    return platform.wallNs() - platform.monotonicNs() - wallLeadNs;
  }

  private long uptimeGainNs() {
    return platform.uptimeNs() - platform.monotonicNs() - uptimeLeadNs;
  }
}
