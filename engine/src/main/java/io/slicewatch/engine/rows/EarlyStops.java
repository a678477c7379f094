package io.slicewatch.engine.rows;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.wire.Protocol;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * Reports the gap of a rule that was {@linkplain RuleVersion#verdictsUntilNs stopped before its
 * removal}, and keeps back the rule's failures inside that gap. It also reports a suspension.
 *
 * <p>The gap starts a little before the stop. An engine that knows of the stop gets no later event,
 * and so cannot tell whether one races with a failure just before it.
 */
public final class EarlyStops implements VerdictSink {

  private final EngineCore engine;
  private final VerdictSink sink;

  public EarlyStops(EngineCore engine, VerdictSink sink) {
    this.engine = engine;
    this.sink = sink;
  }

  @Override
  public void accept(Verdict verdict) {
    for (RuleVersion rule : engine.program().stoppedEarly()) {
      if (rule.key() == verdict.rule().version()
          && gapFromNs(rule) <= verdict.timeNs()
          && verdict.timeNs() < rule.removedNs()) {
        return;
      }
    }
    sink.accept(verdict);
  }

  @Override
  public boolean isOverflowing() {
    return sink.isOverflowing();
  }

  /** Call this as a rule's cut moves on to a time. Every engine gives the gap the same ID. */
  public void beforeAdvance(RuleVersion rule, long timeNs) {
    long removedNs = rule.verdictsUntilNs();
    if (timeNs < removedNs || engine.cutNs(rule.index()) >= removedNs) {
      return;
    }
    Instant removed = Instant.EPOCH.plusNanos(removedNs);
    if (rule.untilNs() < removedNs) {
      String reason =
          ("this rule was %s at %s, when it had more work than the cluster could do. It was stopped"
                  + " at once, so failures from %s on may have no verdict.")
              .formatted(
                  rule.suspension() == null ? "removed" : "suspended",
                  removed,
                  Instant.EPOCH.plusNanos(gapFromNs(rule)));
      report(rule, gapFromNs(rule), removedNs - 1, "abandoned", reason);
    }
    if (rule.suspension() != null) {
      String reason =
          "this rule was suspended at %s, because %s. Until it is resumed, no failure has a verdict."
              .formatted(removed, rule.suspension());
      report(rule, removedNs, Verdict.Gap.OPEN, "suspended", reason);
    }
  }

  private void report(RuleVersion rule, long fromNs, long untilNs, String cause, String reason) {
    long removedNs = rule.verdictsUntilNs();
    VerdictId id = Verdicts.id(Binding.EMPTY, rule, fromNs, removedNs);
    Verdict.Gap gap =
        new Verdict.Gap(Gap.formatId(id.low() | 1), Gap.SEVERAL_SOURCES, fromNs, untilNs, cause);
    sink.accept(
        new Verdict(
            id,
            Verdict.Kind.INCONCLUSIVE,
            Verdicts.rule(engine.program(), rule, fromNs),
            Map.of(),
            fromNs,
            removedNs,
            "failures may be missing",
            List.of(),
            reason,
            List.of(gap)));
  }

  private static long gapFromNs(RuleVersion rule) {
    return Math.max(rule.fromNs(), rule.untilNs() - 2 * Protocol.MAX_ERROR_NS);
  }
}
