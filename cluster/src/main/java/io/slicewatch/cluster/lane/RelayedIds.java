package io.slicewatch.cluster.lane;

import java.util.HashMap;
import java.util.Map;

/**
 * The IDs of the latest records of logs that may repeat one another, as OTLP's receivers do. Only a
 * primary's memory has them, so for each log it also knows up to what time it has forgotten some.
 */
final class RelayedIds {
  /** Two tables of this size take 8 MiB. */
  static final int SLOTS = 1 << 19;

  /** An open-addressed set of IDs, and by log the latest time of their records. */
  private record Generation(long[] slots, Map<Long, Long> latestNs) {
    Generation(int size) {
      this(new long[size], new HashMap<>());
    }

    /** Where an ID is, or would be put. */
    int slotOf(long id) {
      int slot = Math.floorMod(id >> 2, slots.length);
      while (slots[slot] != 0 && slots[slot] != id) {
        slot = (slot + 1) % slots.length;
      }
      return slot;
    }
  }

  private final Map<Long, Long> forgottenUntilNs = new HashMap<>();
  private Generation older;
  private Generation newer;
  private int count;

  RelayedIds(int slots) {
    older = new Generation(1);
    newer = new Generation(slots);
  }

  boolean has(long id) {
    return newer.slots[newer.slotOf(id)] != 0 || older.slots[older.slotOf(id)] != 0;
  }

  void add(long log, long id, long timeNs) {
    if (count++ > newer.slots.length / 4 * 3) {
      older.latestNs.forEach(this::forgetUntil);
      older = newer;
      newer = new Generation(older.slots.length);
      count = 1;
    }
    newer.slots[newer.slotOf(id)] = id;
    newer.latestNs.merge(log, timeNs, Math::max);
  }

  /** Notes that a log has had records up to this time whose IDs are not here. */
  void forgetUntil(long log, long timeNs) {
    forgottenUntilNs.merge(log, timeNs, Math::max);
  }

  /**
   * Up to what time a record with a new ID may still be a repeat.
   *
   * @param withOwn false if the log's relay knows that it has not sent the record before
   */
  long doubtfulUntilNs(long log, boolean withOwn) {
    return forgottenUntilNs.entrySet().stream()
        .filter(each -> withOwn || each.getKey() != log)
        .mapToLong(Map.Entry::getValue)
        .reduce(0, Math::max);
  }
}
