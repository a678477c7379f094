package io.slicewatch.engine.races;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.VerdictId;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the reasoning about gaps may know of one rule's races, in the stretch that is being applied.
 * An event or a deadline is named by the ID that its violation would have.
 */
public final class RaceFacts {
  static final RaceFacts NONE = new RaceFacts(null, null);

  /** Picks some of the events that race with one. */
  public interface Racers {
    Racers ALL = (_, _, _) -> true;

    boolean include(int trigger, long timeNs, long earliestNs);
  }

  private final @Nullable RuleRaces races;
  private final @Nullable FailureJudge judge;

  RaceFacts(@Nullable RuleRaces races, @Nullable FailureJudge judge) {
    this.races = races;
    this.judge = judge;
  }

  /** The stretch starts after this time. */
  public long cutNs() {
    return judge == null ? Long.MIN_VALUE : judge.cutNs;
  }

  /** Every step of the stretch has truly happened by this time, or none has an error bound. */
  public long horizonNs() {
    return races == null ? Long.MIN_VALUE : races.horizonNs;
  }

  /** Whether any binding may be in a race. */
  public boolean hasAny() {
    return races != null && races.picked.size() > 0;
  }

  /** Returns false only if the whole binding with this hash is in no race. */
  public boolean mayConcern(int keysHash) {
    return races != null && races.picked.mayConcern(races.rule().fullMask(), keysHash);
  }

  /** Visits at least the bindings that contain a parent's event, and that are in a race. */
  public void forEachContaining(Binding event, Consumer<Binding> visitor) {
    if (races != null) {
      races.picked.forEachContaining(event, visitor);
    }
  }

  /** Whether an event that can change a binding may have come on the other side of this one. */
  public boolean hasRacer(Binding binding, VerdictId event, long timeNs, Racers racers) {
    return races != null
        && judge != null
        && judge.hasRacer(races, binding, event, timeNs, true, racers);
  }

  /** The same for an event that can change it too, where the two are not sums that commute. */
  public boolean hasRival(Binding binding, VerdictId event, long timeNs, Racers racers) {
    return races != null
        && judge != null
        && (binding.mask() != races.rule().fullMask() || races.picked.has(binding))
        && judge.hasRacer(races, binding, event, timeNs, false, racers);
  }

  /** Whether the events of some triggers only add to totals, and come to the same in any order. */
  public boolean areSums(int[] triggers) {
    return races != null && races.commutation().areSums(triggers);
  }

  /** Whether a later event that can change a binding may have come before an exact deadline. */
  public boolean mayBeOvertaken(Binding binding, long deadlineNs) {
    return races != null && judge != null && judge.mayBeOvertaken(races, binding, deadlineNs);
  }

  /** Whether a failing step or a dropped event meets another instance in some other order. */
  public boolean meetsOthers(VerdictId step) {
    return races != null && races.failures.meetsOthers(step);
  }

  /**
   * How late another order may have the failure that stands for a step's. It is the beginning of
   * time if that is always the step's own.
   */
  public long matchedByNs(VerdictId step) {
    return races == null ? Long.MIN_VALUE : races.failures.matchedByNs(step);
  }

  /** How late the events that can change a binding, up to a time in the trace, may have come. */
  public long writtenByNs(Binding binding, long timeNs) {
    return races == null || judge == null
        ? Long.MIN_VALUE
        : judge.writtenByNs(races, binding, timeNs);
  }

  /** The time of the next {@linkplain SliceReplay#settlementsNs settlement}, or the end of time. */
  public long nextSettlementNs() {
    return races == null ? Long.MAX_VALUE : races.settlements.firstNs();
  }

  /** Takes that settlement, and returns its binding. */
  public Binding takeSettlement() {
    return Objects.requireNonNull(races).settlements.takeFirst();
  }
}
