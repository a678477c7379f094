package io.slicewatch.feeds.kafka;

import java.util.function.BiPredicate;

/**
 * Finds which offsets that gave no record, when IDs were recalled, had records that were counted.
 */
final class RecalledHoles {
  private final PartitionIds ids;
  private final BiPredicate<Long, Long> hasAll;
  private long next;

  /** The last answer, which holds for the holes before this offset. */
  private long askedUntil;

  private boolean isWhole;

  /** Takes {@link Brokers#hasAll} for the partition. */
  RecalledHoles(PartitionIds ids, long from, BiPredicate<Long, Long> hasAll) {
    this.ids = ids;
    this.next = from;
    this.hasAll = hasAll;
  }

  /**
   * Notes that there was no record since the last one, until an offset.
   *
   * @param fetched how far the consumer has got. One question covers all that
   */
  void passTo(long offset, long fetched) {
    if (next < offset) {
      if (offset > askedUntil) {
        askedUntil = Math.min(fetched, ids.endOfStretch(offset));
        isWhole = hasAll.test(next, askedUntil);
      }
      if (!isWhole) {
        ids.missRecords(offset);
      }
    }
    next = offset + 1;
  }
}
