package io.slicewatch.cluster.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.slicewatch.cluster.log.LogMessage.Knock;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.services.LinkTrouble.Stumbled;

/**
 * Decides whether the other copy is gone, or can no longer hear this one.
 *
 * <p>It counts ticks and not time. A process that was paused, or starved of CPU, has run no ticks
 * meanwhile, and so reads its waiting messages before it blames anyone.
 *
 * <p>The other copy shares its thread with lanes, which thousands of sources can keep busy by
 * connecting at once. A failover would only make them connect again. So a quiet copy's agent, which
 * has a thread apart, is asked too, and while that answers the copy gets longer.
 */
final class PeerWatch {
  static final long TICK_NS = MILLISECONDS.toNanos(100);

  private static final int REFUSED_TICKS = 2;
  private static final int KNOCK_TICKS = 3;
  private static final int DEAF_TICKS = 5;
  private static final long SUSPECT_TICKS = 7;
  private static final long BUSY_TICKS = 30;

  /** The other copy speaks at least every other tick, so a longer pause is worth looking into. */
  private static final long STUMBLE_NS = MILLISECONDS.toNanos(290);

  /** How long the agent's word holds, that this node's own links are slow. */
  private static final int OWN_FAULT_TICKS = 3;

  private final LogSite site;
  private long silentTicks;
  private long troubledTicks;
  private long ticksSinceAgent = Integer.MAX_VALUE;
  private int ownFaultTicks;
  private long heardNs;
  private boolean peerHears = true;
  private boolean spokeLastTick;

  PeerWatch(LogSite site) {
    this.site = site;
    this.heardNs = site.context().monotonicNs();
  }

  void heard() {
    long nowNs = site.context().monotonicNs();
    if (nowNs - heardNs > STUMBLE_NS) {
      reportStumble();
    }
    heardNs = nowNs;
    silentTicks = 0;
    if (peerHears) {
      troubledTicks = 0;
    }
  }

  void heard(boolean peerHearsUs) {
    peerHears = peerHearsUs;
    heard();
  }

  void heardAgent(int node) {
    if (node == site.peer()) {
      ticksSinceAgent = 0;
    }
  }

  /** A node that is slow to all others would otherwise evict one sound partner after another. */
  void blameOwnNode() {
    ownFaultTicks = OWN_FAULT_TICKS;
  }

  boolean blamesOwnNode() {
    return ownFaultTicks > 0;
  }

  private void reportStumble() {
    site.context().send(Address.agent(site.node()), new Stumbled(site.peer()));
  }

  void tick() {
    ownFaultTicks = Math.max(0, ownFaultTicks - 1);
    if (troubledTicks >= KNOCK_TICKS) {
      reportStumble();
    }
    silentTicks++;
    ticksSinceAgent++;
    if (++troubledTicks > KNOCK_TICKS) {
      site.context().send(Address.agent(site.peer()), new Knock());
    }
  }

  /**
   * Whether to tell the other copy of this one now. While all is well that is every other tick, and
   * the same one for all logs of a machine, since waking is most of what it costs.
   */
  boolean isTimeToSpeak() {
    long tick = Math.floorDiv(site.context().monotonicNs() + TICK_NS / 2, TICK_NS);
    boolean speaks = tick % 2 == 0 || !spokeLastTick || troubledTicks > KNOCK_TICKS;
    spokeLastTick = speaks;
    return speaks;
  }

  boolean hearsPeer() {
    return silentTicks < DEAF_TICKS;
  }

  boolean suspects() {
    if (silentTicks >= REFUSED_TICKS && site.context().findsNoProcessAt(site.peer())) {
      return true;
    }
    return troubledTicks > (blamesOwnNode() ? BUSY_TICKS : SUSPECT_TICKS)
        && (troubledTicks > BUSY_TICKS * site.backoff().patienceWithLoad()
            || Math.min(troubledTicks, ticksSinceAgent)
                >= SUSPECT_TICKS * site.backoff().patienceWithSilence());
  }
}
