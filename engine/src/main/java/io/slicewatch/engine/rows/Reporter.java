package io.slicewatch.engine.rows;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.gaps.LateNews;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns failed steps into verdicts, and hands them to the sink or to the reasoning about gaps. */
final class Reporter {
  private static final String OVERFLOW_MESSAGE = "a step's arithmetic overflowed";
  private static final String OVERFLOW_REASON =
      Verdicts.OVERFLOW
          + ": a result did not fit its type, so the step had no effect and this instance takes no"
          + " more";

  private final RowEngine engine;
  private final RowInspector inspector;
  private final WatchedRules watchedRules;
  private final VerdictSink sink;

  /** The engine's own sink, which lies behind the reasoning about races. */
  private final VerdictSink outlet;

  private @Nullable LastVerdict last;
  private EventBlock block = new EventBlock(0);
  private int event;

  Reporter(
      RowEngine engine,
      RowInspector inspector,
      WatchedRules watchedRules,
      VerdictSink sink,
      VerdictSink outlet) {
    this.engine = engine;
    this.inspector = inspector;
    this.watchedRules = watchedRules;
    this.sink = sink;
    this.outlet = outlet;
  }

  /** Names the event of the steps that follow. */
  void setEvent(EventBlock currentBlock, int currentEvent) {
    block = currentBlock;
    event = currentEvent;
  }

  boolean watchesTimer(RuleRun run, int state) {
    return watchedRules.interest(run.index).inTimer(state);
  }

  /** See {@link io.slicewatch.engine.GapHooks#untraced}. */
  void untraced(RuleRun run, Route route, int state, boolean ends, long openedNs, int hash) {
    if (watchedRules.interest(run.index).inUntraced(route.trigger(), state, openedNs, hash)) {
      watchedRules.hooks.untraced(route, block, event, state, ends);
      watchedRules.ask(run.index);
    }
  }

  void beforeTimer(Table table, int ref, long openedNs, int hash) {
    int rule = table.run.index;
    if (!watchedRules.interest(rule).untouched().has(openedNs, hash)) {
      watchedRules.tell(rule, hooks -> hooks.beforeTimer(inspector.instance(table, ref)));
    }
  }

  /** Reports a {@code fail}. The row is as it was before the step; a timer has no route. */
  void violation(
      Table table,
      BoundKeys keys,
      Row row,
      @Nullable Route route,
      long timeNs,
      Line line,
      Frame frame) {
    Map<String, String> shown = frame.shownBefore(line, table.run.rule.variables(), row.state == 0);
    report(
        table,
        keys,
        row,
        route,
        timeNs,
        new Outcome(Verdict.Kind.VIOLATION, line.target(), frame.message(), shown));
  }

  /** Reports a {@code resolve}, in the same way. */
  void resolution(
      Table table, BoundKeys keys, Row row, @Nullable Route route, long timeNs, Line line) {
    if (isOwned(table, keys, route)) {
      String message = Verdicts.resolvedBy(route);
      Outcome outcome = new Outcome(Verdict.Kind.RESOLUTION, line.target(), message, Map.of());
      Binding binding = keys.toBinding(table.mask);
      outlet.resolved(verdict(table, binding, row, route, timeNs, timeNs, outcome));
    }
  }

  void overflow(Table table, BoundKeys keys, Row row, @Nullable Route route, long timeNs) {
    Outcome outcome = new Outcome(Verdict.Kind.INCONCLUSIVE, Line.STAY, OVERFLOW_MESSAGE, Map.of());
    report(table, keys, row, route, timeNs, outcome);
  }

  /** Tells the races of a step with large numbers. The row is as it was before the step. */
  void largeNumbers(Binding binding, Route route) {
    VerdictId step =
        Verdicts.id(Verdict.Kind.VIOLATION, binding, route, engine.sources(), block, event);
    engine.races().weighLargeStep(route.rule().index(), binding, step, block.timeNs(event));
  }

  /** Tells a rule's look-ups of the variables that a step has set. A timer has no route. */
  void variablesSet(RuleRun run, @Nullable Route route, Frame frame) {
    engine.lookups().weighVariables(run.index, frame, route == null ? null : block, event);
  }

  private record Outcome(
      Verdict.Kind kind, int target, String message, Map<String, String> shown) {}

  private void report(
      Table table, BoundKeys keys, Row row, @Nullable Route route, long timeNs, Outcome outcome) {
    RuleVersion rule = table.run.rule;
    boolean owned = isOwned(table, keys, route);
    boolean watched = !watchedRules.interest(rule.index()).isIdle();
    if (!owned && !watched) {
      return;
    }
    Binding binding = keys.toBinding(table.mask);
    long latestNs = latestNs(rule, binding, row, route, timeNs);
    watchedRules.hooks.mayBeLater(rule, timeNs, latestNs);
    Verdict verdict = verdict(table, binding, row, route, timeNs, latestNs, outcome);
    if (watched) {
      watchedRules.tell(
          rule.index(),
          hooks -> hooks.raised(rule.index(), binding, verdict, owned, route, block, event));
    } else {
      sink.accept(verdict);
    }
  }

  private boolean isOwned(Table table, BoundKeys keys, @Nullable Route route) {
    return (route != null && route.isReader())
        || engine.range().contains(table.firstPosition(keys));
  }

  private Verdict verdict(
      Table table,
      Binding binding,
      Row row,
      @Nullable Route route,
      long timeNs,
      long latestNs,
      Outcome outcome) {
    RuleVersion rule = table.run.rule;
    table.run.stepsInTurn += Interruptions.STEPS_PER_VERDICT;
    table.run.hasMetOverflow = outlet.isOverflowing();
    List<Evidence> evidence = inspector.evidence(table, row);
    if (last == null || !last.rule.equals(rule)) {
      last = new LastVerdict(engine, rule);
    }
    LastVerdict.Step step = last.step(route, block, event, timeNs, row.state, outcome.target());
    evidence.add(step.evidence().withVariables(outcome.shown()));
    VerdictId id =
        route == null
            ? Verdicts.id(outcome.kind(), binding, rule, timeNs)
            : Verdicts.id(outcome.kind(), binding, route, engine.sources(), block, event);
    return new Verdict(
        outcome.kind() == Verdict.Kind.RESOLUTION ? Verdicts.resolutionId(id) : id,
        outcome.kind(),
        step.rule(),
        last.keysOf(binding),
        timeNs,
        timeNs,
        outcome.message(),
        List.copyOf(evidence),
        outcome.kind() == Verdict.Kind.INCONCLUSIVE ? OVERFLOW_REASON : "",
        List.of(),
        false,
        null,
        0,
        null,
        route == null || outcome.kind() == Verdict.Kind.INCONCLUSIVE
            ? null
            : Verdicts.sequence(route, engine.sources(), block, event),
        outcome.kind() == Verdict.Kind.VIOLATION ? latestNs - timeNs : Verdict.NO_BOUND);
  }

  /** How late a failing step may truly have come, or an earlier event whose amount it met. */
  private long latestNs(
      RuleVersion rule, Binding binding, Row row, @Nullable Route route, long timeNs) {
    if (route != null) {
      long writtenNs = engine.races().facts(rule.index()).writtenByNs(binding, timeNs);
      return Math.max(block.latestNs(event), writtenNs);
    }
    // A stored time may be from a step that the row no longer remembers.
    boolean isStored = rule.timer(row.state).isComputed() && !engine.races().isIdle();
    long storedNs = isStored ? LateNews.OTHERS_ERROR_NS : 0;
    return Times.plus(timeNs, Math.max(storedNs, RowInspector.worstErrorNs(row)));
  }
}
