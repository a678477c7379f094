package io.slicewatch.bench;

import static io.slicewatch.bench.Workload.SECOND_NS;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What the hosts that a run loses can account for. Times count from the start of the run. */
final class HostLosses {
  /** A lost source's gap starts at its last promise that the cluster has logged. */
  private static final long OLDEST_PROMISE_NS = 5 * SECOND_NS;

  private static final long FRESH_AFTER_NS = 10 * SECOND_NS;

  private final List<Long> plannedNs;

  /** The {@code name=value} of each key of this part's events that may not have been accepted. */
  private final Set<String> keys = new HashSet<>();

  private long events;

  HostLosses(List<Long> plannedNs) {
    this.plannedNs = plannedNs;
  }

  void add(long lostEvents, List<String> theirKeys) {
    events += lostEvents;
    keys.addAll(theirKeys);
  }

  long events() {
    return events;
  }

  /** Whether a lost host's gap may have begun by a time. */
  boolean mayHaveBegunBy(long atNs) {
    return !plannedNs.isEmpty() && atNs >= plannedNs.getFirst() - OLDEST_PROMISE_NS;
  }

  /** Whether an event of a binding's slice may have been lost. */
  boolean mayHaveTouched(String binding) {
    return !keys.isEmpty() && Arrays.stream(binding.split(",")).anyMatch(keys::contains);
  }

  /** Whether a story began well after a host's death, and ended before the next. */
  boolean isFresh(long fromNs, long untilNs) {
    return !plannedNs.isEmpty()
        && fromNs >= plannedNs.getFirst()
        && plannedNs.stream()
            .noneMatch(lossNs -> fromNs < lossNs + FRESH_AFTER_NS && untilNs >= lossNs - SECOND_NS);
  }
}
