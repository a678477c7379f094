package io.slicewatch.bench;

import java.time.Duration;
import java.util.List;

/**
 * Dates one player's events in the untagged profile, and makes its sources' promises. The times
 * rise strictly, so the stamped order is the true one, though the cluster cannot know that.
 */
final class ProducerClock {
  static final Duration ERROR = Duration.ofMillis(50);

  /** Events this far apart do not race, even once their bounds are rounded up. */
  static final long ORDERED_NS = 5 * ERROR.toNanos() / 2;

  private final List<EmitterSource> sources;
  private long lastNs;

  ProducerClock(List<LoadSource> sources) {
    this.sources = sources.stream().map(EmitterSource::of).toList();
  }

  /** Emits an event at the time now, and tells whether it was kept. */
  synchronized boolean emit(LoadSource event) {
    EmitterSource.of(event).at(tick());
    return event.emit(0);
  }

  /** Has every source promise the time now. Any thread. */
  void promise() {
    if (sources.getFirst().newest().emitter.isWatched()) {
      long nowNs = tick();
      sources.forEach(source -> source.newest().emitter.promise(nowNs));
    }
  }

  private synchronized long tick() {
    lastNs = Math.max(lastNs + 1, sources.getFirst().clusterTimeNs());
    return lastNs;
  }
}
