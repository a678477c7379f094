package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.program.RuleVersion;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reports a gap for a rule as a whole. Every engine that does so gives the same verdict. */
final class GapReports {
  private static final int REMEMBERED_REPORTS = 1 << 16;

  /** A gap of dropped events that has been reported for a rule. */
  private record Told(int rule, long gapId) {}

  private final EngineCore engine;
  private final VerdictSink sink;
  private final Set<Told> told = new HashSet<>();

  GapReports(EngineCore engine, VerdictSink sink) {
    this.engine = engine;
    this.sink = sink;
  }

  /** Reports the gap that a lost or late event belongs to, unless that has been done lately. */
  void reportDrop(RuleVersion rule, Stretch drop, long placeNs) {
    if (told.size() == REMEMBERED_REPORTS) {
      told.clear();
    }
    Told report = new Told(rule.index(), drop.gapId());
    if (!told.contains(report) && !hasHandedOver(rule, drop)) {
      told.add(report);
      Stretch second = Drops.wholeSecond(drop, List.of());
      report(rule, second, Math.max(second.untilNs(), placeNs));
    }
  }

  /** Whether a newer version of a rule reports a gap, so that this one need not. */
  boolean hasHandedOver(RuleVersion rule, Stretch stretch) {
    return engine.program().rulesNamed(rule.name()).stream()
        .anyMatch(newer ->
            newer.index() > rule.index()
                && newer.fromNs() <= stretch.gap().fromNs()
                && newer.eventNames().containsAll(rule.eventNames())
                && !stretch.gap().seenBy(newer, stretch.atNs()).types().isEmpty());
  }

  void report(RuleVersion rule, Stretch stretch, long decidedNs) {
    boolean isForgotten = stretch.gap().reason() == Gap.Reason.FORGOTTEN;
    long timeNs = Math.max(isForgotten ? stretch.untilNs() : stretch.gap().fromNs(), rule.fromNs());
    if (timeNs > rule.untilNs()) {
      return;
    }
    List<Stretch> gaps = List.of(stretch);
    sink.accept(
        new Verdict(
            Verdicts.id(Binding.EMPTY, rule, timeNs, stretch.gapId()),
            Verdict.Kind.INCONCLUSIVE,
            Verdicts.rule(engine.program(), rule, timeNs),
            Map.of(),
            timeNs,
            Math.max(timeNs, decidedNs),
            stretch.isMassLoss()
                ? "mass loss of " + stretch.lostEvents() + " events"
                : "events may be missing",
            List.of(),
            Explanations.reason(gaps) + (stretch.isMassLoss() ? Explanations.MASS_LOSS : ""),
            Explanations.describe(gaps),
            false,
            null,
            stretch.lostEvents()));
  }
}
