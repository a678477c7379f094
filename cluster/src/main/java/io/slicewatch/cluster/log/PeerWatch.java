package io.slicewatch.cluster.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides whether the other copy is gone, or can no longer hear this one.
 *
 * <p>It counts ticks and not time. A process that was paused, or starved of CPU, has run no ticks
 * meanwhile, and so reads its waiting messages before it blames anyone.
 */
final class PeerWatch {
  static final long TICK_NS = MILLISECONDS.toNanos(100);

  private static final int DEAF_TICKS = 4;
  private static final int SUSPECT_TICKS = 7;

  private int silentTicks;
  private int troubledTicks;
  private boolean peerHears = true;

  void heard() {
    silentTicks = 0;
    if (peerHears) {
      troubledTicks = 0;
    }
  }

  void heard(boolean peerHearsUs) {
    peerHears = peerHearsUs;
    heard();
  }

  void tick() {
    silentTicks++;
    troubledTicks++;
  }

  boolean hearsPeer() {
    return silentTicks < DEAF_TICKS;
  }

  /** A cold process stalls while it loads classes, so its peers get twice as long at first. */
  boolean suspects(boolean cold) {
    return troubledTicks > (cold ? 2 * SUSPECT_TICKS : SUSPECT_TICKS);
  }
}
