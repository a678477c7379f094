package io.slicewatch.feeds.otlp;

import com.dynatrace.hash4j.hashing.HashValue128;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Tells the records that an exporter sends again, because it got no answer, from new ones. */
final class SeenRecords {
  /** Whether a record has been relayed before. */
  enum Seen {
    NO,
    YES,
    PERHAPS
  }

  private final int capacity;
  private final SequencedMap<HashValue128, Long> timesById = new LinkedHashMap<>();

  /** No record that was relayed and is not remembered is later than this. */
  private long forgottenUntilNs;

  private long latestNs;

  /** Starts after a receiver whose {@link #latestNs} was as given. */
  SeenRecords(int capacity, long latestNs) {
    this.capacity = capacity;
    this.forgottenUntilNs = latestNs;
    this.latestNs = latestNs;
  }

  Seen add(HashValue128 id, long timeNs) {
    if (timesById.putIfAbsent(id, timeNs) != null) {
      return Seen.YES;
    }
    Seen seen = timeNs <= forgottenUntilNs ? Seen.PERHAPS : Seen.NO;
    latestNs = Math.max(latestNs, timeNs);
    if (timesById.size() > capacity) {
      forgottenUntilNs = Math.max(forgottenUntilNs, timesById.pollFirstEntry().getValue());
    }
    return seen;
  }

  /** Forgets a record that did not count, so that a repeat of it does not pass for accepted. */
  void remove(HashValue128 id) {
    timesById.remove(id);
  }

  long forgottenUntilNs() {
    return forgottenUntilNs;
  }

  /** The latest time of any record so far. */
  long latestNs() {
    return latestNs;
  }
}
