package io.slicewatch.engine.order;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * {@link Cohort}s that all have a backlog, and so share their passes whatever their frontiers. A
 * pass for each would read the same input again, which a shard that is behind has no time for.
 *
 * @param members the cohorts that have no pass of their own in this round
 * @param pass takes the hindmost of them up to the next, which waits
 * @param rules those in that pass
 */
record Convoy(List<Cohort> members, Cohort pass, BitSet rules) {
  /** With less input than this, a cohort is about to stop for its frontier. */
  private static final long LEAST_BACKLOG_NS = 250_000_000;

  /** A cohort waits only if it is this far behind, and then for no more than its own backlog. */
  private static final long LEAST_BACKLOG_TO_WAIT_NS = 1_000_000_000;

  private static final long LONGEST_WAIT_NS = 5_000_000_000L;

  /**
   * Finds the convoy of the foremost cohort with a backlog, if any other is near it.
   *
   * @param cohorts the leaders first
   * @param keepsPace false for a rule that must fall behind alone
   */
  static @Nullable Convoy among(Map<Cohort, BitSet> cohorts, IntPredicate keepsPace) {
    if (cohorts.size() < 2) {
      return null;
    }
    List<Cohort> members = new ArrayList<>();
    cohorts.forEach((cohort, rules) -> {
      if (cohort.reached() == null
          && cohort.cutNs() >= 0
          && cohort.frontierNs() - cohort.cutNs() >= LEAST_BACKLOG_NS
          && members.stream().allMatch(ahead -> waitsFor(ahead, cohort))
          && rules.stream().allMatch(keepsPace)) {
        members.add(cohort);
      }
    });
    if (members.size() < 2) {
      return null;
    }
    long cutNs = members.getLast().cutNs();
    long stopNs = Long.MAX_VALUE;
    long frontierNs = Long.MAX_VALUE;
    BitSet rules = new BitSet();
    for (Cohort member : members) {
      if (member.cutNs() == cutNs) {
        stopNs = Math.min(stopNs, member.stopNs());
        frontierNs = Math.min(frontierNs, member.frontierNs());
        rules.or(cohorts.get(member));
      } else {
        stopNs = Math.min(stopNs, member.cutNs());
      }
    }
    return new Convoy(members, new Cohort(cutNs, stopNs, frontierNs, null), rules);
  }

  private static boolean waitsFor(Cohort ahead, Cohort behind) {
    long backlogNs = ahead.frontierNs() - ahead.cutNs();
    long leadNs = ahead.cutNs() - behind.cutNs();
    return leadNs == 0
        || (backlogNs >= LEAST_BACKLOG_TO_WAIT_NS
            && leadNs <= Math.min(backlogNs, LONGEST_WAIT_NS)
            && behind.frontierNs() - behind.stopNs() >= LEAST_BACKLOG_NS);
  }
}
