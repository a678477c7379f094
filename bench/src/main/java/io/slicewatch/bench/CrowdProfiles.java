package io.slicewatch.bench;

import static io.slicewatch.bench.Workload.SECOND_NS;

import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** Writes the profiles that are made of very many like events into a player's script. */
record CrowdProfiles(
    Workload workload, PlayerScript script, Payments payments, Expectations expectations) {
  private static final int FANOUT_HOLDS = 500_000;
  private static final int LEASES_PER_PLANTED = 10_000;

  /** The holds of an account that closes: 500,000, or fewer at a low rate. */
  static int fanoutHolds(Workload workload) {
    return (int)
        Math.min(FANOUT_HOLDS, Math.min((double) workload.rate(), 2.5 * workload.ratePerPlayer()));
  }

  /** Each close takes 30 s from its first hold to its last release. */
  void fanOut() {
    for (long fromNs = workload.warmupNs();
        fromNs + 30 * SECOND_NS <= workload.endNs();
        fromNs += 60 * SECOND_NS) {
      new FanOut(fromNs, fromNs == workload.warmupNs(), this).open();
    }
  }

  /** One account's many holds. No tag can follow them all, so the close keeps its distance. */
  private static final class FanOut {
    private final long fromNs;
    private final boolean violates;
    private final PlayerScript script;
    private final Payments payments;
    private final Story story;
    private final int holds;
    private final long firstHold;
    private long lastHoldNs;

    FanOut(long fromNs, boolean violates, CrowdProfiles crowds) {
      this.fromNs = fromNs;
      this.violates = violates;
      this.script = crowds.script;
      this.payments = crowds.payments;
      this.story = new Story(payments, crowds.expectations, payments.fresh(1), fromNs);
      this.holds = fanoutHolds(crowds.workload);
      this.firstHold = payments.fresh(holds);
    }

    void open() {
      script.repeat(
          fromNs,
          8 * SECOND_NS,
          holds,
          (i, _) -> story.aside(() -> lastHoldNs = story.hold(firstHold + i).latestNs()));
      script.once(fromNs + 10 * SECOND_NS, () -> payments.isWellPast(lastHoldNs), this::close);
    }

    private void close(long closeNs) {
      EffectiveTime deadline = story.close().plus(Team.CLOSING_NS);
      script.once(
          closeNs + (violates ? 13 : 1) * SECOND_NS,
          () -> !violates || payments.isWellPast(deadline.latestNs()),
          releaseNs ->
              script.repeat(
                  releaseNs, 6 * SECOND_NS, holds, (i, _) -> release(i, deadline, closeNs)));
    }

    /** Each violation is written down with its late release, so that no one step is long. */
    private void release(int index, EffectiveTime deadline, long closeNs) {
      LongConsumer release = violates ? story::releaseOverdue : story::release;
      story.aside(() -> release.accept(firstHold + index));
      if (violates) {
        story.expect(
            Alert.FANOUT,
            "holds_end_with_account",
            story.ofBoth(firstHold + index),
            Team.STILL_OPEN,
            deadline,
            closeNs + 10 * SECOND_NS);
      }
    }
  }

  /**
   * Leases begin over the first 45 s. A third run out from 60 s to 70 s, and the rest in an hour.
   */
  void leases(long clusterStartNs, RandomGenerator random) {
    int count = (int) (15 * workload.ratePerPlayer());
    long first = payments.fresh(count);
    script.repeat(
        0,
        45 * SECOND_NS,
        count,
        (i, _) -> {
          boolean soon = i % 3 == 0;
          long dueNs = (soon ? 60 : 3600) * SECOND_NS + random.nextLong(10 * SECOND_NS);
          boolean planted = soon && i / 3 % LEASES_PER_PLANTED == 0;
          long droppedBefore = payments.dropped();
          payments.lease(first + i, clusterStartNs + dueNs, planted);
          if (planted && payments.dropped() == droppedBefore) {
            String binding = "lease=" + payments.ids().uuid(first + i);
            expectations.expect(
                new Expectations.Identity(
                    "lease_runs_out" + Workload.SUFFIX, binding, "the lease ran out"),
                new EffectiveTime(clusterStartNs + dueNs, clusterStartNs + dueNs),
                Alert.DEADLINE,
                dueNs,
                dueNs);
          }
        });
  }
}
