package io.slicewatch.engine;

import java.util.function.Consumer;

/**
 * What the reasoning about gaps may know of one rule's races, in the stretch that is being applied.
 * An event or a deadline is named by the ID that its violation would have.
 */
public interface RaceFacts {
  /** Picks some of the events that race with one. */
  interface Racers {
    Racers ALL = (_, _, _) -> true;

    boolean include(int trigger, long timeNs, long earliestNs);
  }

  /** The stretch starts after this time. */
  long cutNs();

  /** Every step of the stretch has truly happened by this time, or none has an error bound. */
  long horizonNs();

  /** Whether any binding may be in a race. */
  boolean hasAny();

  /** Returns false only if the whole binding with this hash is in no race. */
  boolean mayConcern(int keysHash);

  /** Visits at least the bindings that contain a parent's event, and that are in a race. */
  void forEachContaining(Binding event, Consumer<Binding> visitor);

  /** Whether an event that can change a binding may have come on the other side of this one. */
  boolean hasRacer(Binding binding, VerdictId event, long timeNs, Racers racers);

  /** The same for an event that can change it too, where the two are not sums that commute. */
  boolean hasRival(Binding binding, VerdictId event, long timeNs, Racers racers);

  /** Whether the events of some triggers only add to totals, and come to the same in any order. */
  boolean areSums(int[] triggers);

  /**
   * Whether the rule only keeps totals, which unknown events can bring to every value that another
   * order of the known ones could.
   */
  boolean hasOnlyOpenSums();

  /** Whether a later event that can change a binding may have come before an exact deadline. */
  boolean mayBeOvertaken(Binding binding, long deadlineNs);

  /** Whether a failing step or a dropped event meets another instance in some other order. */
  boolean meetsOthers(VerdictId step);

  /** Whether some other order avoids a step's failure, so that it is a suspect with no gap too. */
  boolean isAvoidable(VerdictId step);

  /**
   * How late another order may have the failure that stands for a step's. It is the beginning of
   * time if that is always the step's own.
   */
  long matchedByNs(VerdictId step);

  /** How late the events that can change a binding, up to a time in the trace, may have come. */
  long writtenByNs(Binding binding, long timeNs);

  /** How far to the other side of a time the events that can change a binding may have come. */
  long overhangNs(Binding binding, long timeNs);

  /** The time of the next settlement of a race, or the end of time. */
  long nextSettlementNs();

  /** Takes that settlement, and returns its binding. */
  Binding takeSettlement();

  /** Whether a race bears on a violation that a gap holds back, so that it stays a suspect. */
  boolean bearsOnHeldBack(Verdict violation);
}
