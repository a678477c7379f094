package io.slicewatch.feeds.otlp;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * When each request that is still being read or relayed arrived. The receiver promises from the
 * oldest, so that its own delay makes no record late. Any thread may use it.
 */
final class OpenExports {
  private final LongSupplier clock;
  private final SequencedMap<Object, Long> arrivalsNs = new LinkedHashMap<>();

  OpenExports(LongSupplier clock) {
    this.clock = clock;
  }

  synchronized void add(Object request) {
    arrivalsNs.put(request, clock.getAsLong());
  }

  /** Forgets a request that the cluster has accepted, or that has been refused. */
  synchronized void remove(Object request) {
    arrivalsNs.remove(request);
  }

  /** Every request that arrived before this time has been dealt with. */
  synchronized long settledUntilNs() {
    return arrivalsNs.isEmpty() ? clock.getAsLong() : arrivalsNs.firstEntry().getValue();
  }
}
