package io.slicewatch.feeds.clients;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Tracks a host's new emitters, which the cluster does not wait for yet. The host's other emitters
 * hold back their promises meanwhile, so that a process's promise or end never passes the first
 * events of a process that it started.
 */
final class NewEmitters {
  /** One that the cluster will not take must not make the others silent, which takes 30 s. */
  private static final long PATIENCE_NS = Duration.ofSeconds(20).toNanos();

  /** A longer time in which the cluster takes no batch from this host uses up no patience. */
  private static final long OUTAGE_NS = Duration.ofSeconds(1).toNanos();

  private record Arrival(long afterNs, long servedNs) {}

  /** For how long a newcomer's first batch waits for a reading of the clock. */
  final Duration announceAfter;

  private final Map<Path, Arrival> waiting = new HashMap<>();
  private long scannedNs = Long.MIN_VALUE;
  private long takenNs;

  /** For how long in all the cluster has been taking this host's batches. */
  private long servedNs;

  /** A new source has 0.3 s to be heard of, and after a stall a good reading takes seconds. */
  NewEmitters() {
    this(Duration.ofMillis(75));
  }

  NewEmitters(Duration announceAfter) {
    this.announceAfter = announceAfter;
  }

  /** Takes the new folders of a scan that began at a moment. */
  synchronized void found(Collection<Path> folders, long scanNs) {
    folders.forEach(folder -> waiting.put(folder, new Arrival(scannedNs, servedNs)));
    waiting.values().removeIf(arrival -> servedNs - arrival.servedNs > PATIENCE_NS);
    scannedNs = scanNs;
  }

  /** The cluster has answered some emitter's batch. */
  synchronized void served(long nowNs) {
    long sinceNs = nowNs - takenNs;
    servedNs += sinceNs > 0 && sinceNs < OUTAGE_NS ? sinceNs : 0;
    takenNs = nowNs;
  }

  /** The cluster now waits for this one, or it cannot be relayed. */
  synchronized void remove(Path folder) {
    waiting.remove(folder);
  }

  /**
   * Returns a moment before which every event on this host is of a source that the cluster waits
   * for, or the least long if there is none.
   */
  synchronized long allWatchedUntilNs() {
    return waiting.values().stream().mapToLong(Arrival::afterNs).reduce(scannedNs, Math::min);
  }
}
