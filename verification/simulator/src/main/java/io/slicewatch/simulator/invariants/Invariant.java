package io.slicewatch.simulator.invariants;

import java.util.function.Supplier;

/** What every run is checked for. */
public enum Invariant {
  /** An entry is synced on two machines before it is committed, and again after any damage. */
  SYNCED_ON_TWO_DISKS,
  /** Each rule sees its events once and in the trace's order: verdicts equal the reference's. */
  TRACE_ORDER,
  /** Every copy and replay gives a step one verdict and one ID, which is stored once. */
  SAME_VERDICT_EVERYWHERE,
  /** A lane is trimmed only below what every live copy of a shard has checkpointed. */
  TRIMMED_BELOW_CHECKPOINTS,
  /**
   * Neither a log nor the controller goes back on a decision, whatever disk a node returns with.
   */
  RESTARTED_NODE_VOUCHES_FOR_NOTHING,
  /** Once the faults are over, logs are trimmed and what is no longer needed is deleted. */
  BOUNDED,
  /** During an overload and the recovery from it, an event takes little more work than on time. */
  BEING_BEHIND_MAKES_NO_WORK,
  /** A backlog suspends no rule and makes no gap, and it is worked off with no operator. */
  BEING_BEHIND_COSTS_ONLY_TIME,
  /** After an overload, the cluster catches up under its usual load. */
  RECOVERS_FROM_OVERLOAD,
  /** No event is applied twice, and none is lost unless a fault of its source excuses that. */
  EXACTLY_ONCE,
  /** Each violation has a failure of its own in the true trace, at its step or one that races. */
  NO_FALSE_VIOLATION,
  /** Under a gap, each failure of a complete slice is still reported, and so is each loss. */
  NO_SILENT_MISS,
  /** Once gaps have proved empty or been dismissed, what they held back is a violation. */
  HELD_BACK_IS_RELEASED,
  /** Only a fault of a source makes a gap, and only a gap or a race makes a suspect. */
  NO_NEEDLESS_DOUBT,
  /**
   * What a withdrawal blames did happen: at that time, to those types, and to any keys it names.
   */
  WITHDRAWALS_HAVE_EVIDENCE,
  /** Cluster time neither gains nor loses on the true time, unless a gap says that it may have. */
  KEEPS_TRUE_TIME,
  /** Once the faults are over, every event is accepted and all has two copies again. */
  PROGRESS,
  /** Kept events are whole unless disks failed, and a backtest satisfies the oracle too. */
  BACKTEST_AGREES,
  /** A list of instances, in pages, has each one that a look-up finds, once and in order. */
  LISTS_ARE_WHOLE,
  /** No actor throws. */
  NO_CRASH,
  /** No copy calls inconclusive a step that a scout has called a violation. */
  SCOUT_AGREES;

  /** A run has broken an invariant. */
  public static final class Broken extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Invariant invariant;

    private Broken(Invariant invariant, String detail) {
      super(detail);
      this.invariant = invariant;
    }

    public Invariant invariant() {
      return invariant;
    }
  }

  /** Throws if it does not hold, unless the run has an {@link Excuse} for this invariant. */
  public void require(boolean holds, Supplier<String> otherwise) {
    if (!holds) {
      Broken breach = new Broken(this, otherwise.get());
      if (!Excuse.accepts(breach)) {
        throw breach;
      }
    }
  }
}
