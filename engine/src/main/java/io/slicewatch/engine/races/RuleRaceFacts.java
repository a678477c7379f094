package io.slicewatch.engine.races;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.RaceFacts;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads one rule's races for the reasoning about gaps. */
final class RuleRaceFacts implements RaceFacts {
  static final RuleRaceFacts NONE = new RuleRaceFacts(null, null);

  private final @Nullable RuleRaces races;
  private final @Nullable FailureJudge judge;

  RuleRaceFacts(@Nullable RuleRaces races, @Nullable FailureJudge judge) {
    this.races = races;
    this.judge = judge;
  }

  @Override
  public long cutNs() {
    return judge == null ? Long.MIN_VALUE : judge.cutNs;
  }

  @Override
  public long horizonNs() {
    return races == null ? Long.MIN_VALUE : races.horizonNs;
  }

  @Override
  public boolean hasAny() {
    return races != null && races.picked.size() > 0;
  }

  @Override
  public boolean mayConcern(int keysHash) {
    return races != null && races.picked.mayConcern(races.rule().fullMask(), keysHash);
  }

  @Override
  public void forEachContaining(Binding event, Consumer<Binding> visitor) {
    if (races != null) {
      races.picked.forEachContaining(event, visitor);
    }
  }

  @Override
  public boolean hasRacer(Binding binding, VerdictId event, long timeNs, Racers racers) {
    return races != null
        && judge != null
        && judge.hasRacer(races, binding, event, timeNs, true, racers);
  }

  @Override
  public boolean hasRival(Binding binding, VerdictId event, long timeNs, Racers racers) {
    return races != null
        && judge != null
        && (binding.mask() != races.rule().fullMask() || races.picked.has(binding))
        && judge.hasRacer(races, binding, event, timeNs, false, racers);
  }

  @Override
  public boolean areSums(int[] triggers) {
    return races != null && races.commutation().areSums(triggers);
  }

  @Override
  public boolean hasOnlyOpenSums() {
    return races != null && races.commutation().hasOnlyOpenSums();
  }

  @Override
  public boolean mayBeOvertaken(Binding binding, long deadlineNs) {
    return races != null && judge != null && judge.mayBeOvertaken(races, binding, deadlineNs);
  }

  @Override
  public boolean meetsOthers(VerdictId step) {
    return races != null && races.failures.meetsOthers(step);
  }

  @Override
  public boolean isAvoidable(VerdictId step) {
    return races != null && races.failures.isSuspect(step);
  }

  @Override
  public long matchedByNs(VerdictId step) {
    return races == null ? Long.MIN_VALUE : races.failures.matchedByNs(step);
  }

  @Override
  public long writtenByNs(Binding binding, long timeNs) {
    return races == null || judge == null
        ? Long.MIN_VALUE
        : judge.alikeRacers(races, binding).writtenByNs(timeNs);
  }

  @Override
  public long overhangNs(Binding binding, long timeNs) {
    return races == null || judge == null
        ? 0
        : judge.alikeRacers(races, binding).overhangNs(timeNs);
  }

  @Override
  public long nextSettlementNs() {
    return races == null ? Long.MAX_VALUE : races.settlements.firstNs();
  }

  @Override
  public Binding takeSettlement() {
    return Objects.requireNonNull(races).settlements.takeFirst();
  }

  @Override
  public boolean bearsOnHeldBack(Verdict violation) {
    return races != null && races.isHeldBack(violation);
  }
}
