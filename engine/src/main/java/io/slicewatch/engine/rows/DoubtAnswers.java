package io.slicewatch.engine.rows;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.IndirectDoubt;
import io.slicewatch.engine.OtherDoubts;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.RaceFacts;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.lookups.Lookups;
import io.slicewatch.engine.races.Races;
import io.slicewatch.engine.windows.Windows;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.List;

/** Answers the questions of {@code gaps} about one engine's races, windows and look-ups. */
record DoubtAnswers(Sources sources, Races races, Windows windows, Lookups lookups)
    implements OtherDoubts {
  @Override
  public RaceFacts races(int rule) {
    return races.facts(rule);
  }

  @Override
  public int worstErrorNs(long oldestNs) {
    return races.worstErrorNs(oldestNs);
  }

  @Override
  public boolean raceBearsOnLastSuspect(VerdictId id) {
    return races.bearsOnLastSuspect(id);
  }

  @Override
  public IndirectDoubt ofEvent(
      Binding binding, Route route, EventBlock block, int event, long latestNs) {
    RuleVersion rule = route.rule();
    VerdictId id = Verdicts.id(Verdict.Kind.VIOLATION, binding, route, sources, block, event);
    boolean mayBeAnothers = races(rule.index()).matchedByNs(id) != Long.MIN_VALUE;
    IndirectDoubt doubt =
        rule.hasWindows()
            ? windows.doubt(
                rule.index(),
                binding,
                Windows.stepOf(block, event, route),
                block.timeNs(event),
                latestNs,
                mayBeAnothers ? null : block.source(event))
            : IndirectDoubt.NONE;
    return rule.hasLookups()
        ? doubt.and(lookups.doubt(rule.index(), binding, block, event, latestNs))
        : doubt;
  }

  @Override
  public IndirectDoubt ofDeadline(
      Binding binding, RuleVersion rule, long deadlineNs, long latestNs) {
    IndirectDoubt doubt =
        rule.hasWindows()
            ? windows.doubt(rule.index(), binding, null, deadlineNs, latestNs, null)
            : IndirectDoubt.NONE;
    return rule.hasLookups()
        ? doubt.and(lookups.doubt(rule.index(), binding, deadlineNs, latestNs))
        : doubt;
  }

  @Override
  public List<Verdict.Gap> gapsDoubting(int rule, Binding binding) {
    List<Verdict.Gap> gaps = windows.gapsDoubting(rule, binding);
    return gaps.isEmpty() ? lookups.gapsDoubting(rule, binding) : gaps;
  }

  @Override
  public boolean isSavedElsewhere(int rule, PositionRange snapshot) {
    return lookups.isSavedElsewhere(rule, snapshot);
  }
}
