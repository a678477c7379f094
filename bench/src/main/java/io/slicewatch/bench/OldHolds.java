package io.slicewatch.bench;

import static io.slicewatch.bench.Workload.SECOND_NS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Plays events on one player's old holds. It draws evenly from all that are old enough, so no cache
 * can do better than its share of them. The holds' numbers are consecutive, so it keeps only
 * counts.
 */
final class OldHolds {
  private static final int OLD_AFTER_SECONDS = 30;
  private static final double VIOLATIONS_PER_SECOND = 20;

  /** One hold in this many is kept for violations, so that no other event can race with one. */
  private static final int HOLDS_PER_SPARED = 16;

  private final Payments payments;
  private final Expectations expectations;
  private final RandomGenerator random;
  private final double share;
  private final double violatingShare;
  private final long firstHold;

  /** The number of holds before each second of the run. */
  private final List<Long> countBySecond = new ArrayList<>();

  private final Set<Long> violated = new HashSet<>();
  private long count;

  OldHolds(
      Workload workload, Payments payments, Expectations expectations, RandomGenerator random) {
    this.payments = payments;
    this.expectations = expectations;
    this.random = random;
    this.share = workload.oldShare();
    this.violatingShare = Math.min(0.1, VIOLATIONS_PER_SECOND / (share * (double) workload.rate()));
    this.firstHold = payments.fresh(1L << 39);
  }

  /** Returns the number for a new ordinary hold. */
  long add(long slotNs) {
    while (countBySecond.size() <= slotNs / SECOND_NS) {
      countBySecond.add(count);
    }
    return firstHold + count++;
  }

  /** Fills a share of the slots, and tells whether it filled this one. */
  boolean playIfDrawn(long slotNs) {
    int second = (int) Math.min(slotNs / SECOND_NS - OLD_AFTER_SECONDS, countBySecond.size() - 1);
    long groups = second < 0 ? 0 : countBySecond.get(second) / HOLDS_PER_SPARED;
    if (groups == 0 || random.nextDouble() >= share) {
      return false;
    }
    long spared = firstHold + random.nextLong(groups) * HOLDS_PER_SPARED;
    if (random.nextDouble() < violatingShare && violated.add(spared)) {
      violate(spared, slotNs);
    } else {
      long hold = spared + random.nextInt(1, HOLDS_PER_SPARED);
      payments.review(hold, Payments.amountOf(hold));
    }
    return true;
  }

  private void violate(long hold, long slotNs) {
    boolean repeats = random.nextBoolean();
    EffectiveTime time =
        payments.timed(() ->
            repeats ? payments.imported(hold) : payments.review(hold, Payments.amountOf(hold) + 1));
    Expectations.Identity identity =
        new Expectations.Identity(
            (repeats ? "hold_is_unique" : "hold_is_reviewed") + Workload.SUFFIX,
            "hold=" + payments.ids().uuid(hold),
            repeats ? "the ID was in use" : "reviewed with another amount");
    expectations.expect(identity, time, Alert.OLD_KEY, slotNs, slotNs);
  }
}
