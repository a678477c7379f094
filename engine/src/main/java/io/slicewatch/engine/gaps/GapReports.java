package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.program.RuleVersion;
import java.util.List;
import java.util.Map;

/** Reports a gap for a rule as a whole. Every engine that does so gives the same verdict. */
record GapReports(EngineCore engine, VerdictSink sink) {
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
