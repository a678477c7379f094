package io.slicewatch.engine.races;

import io.slicewatch.engine.judge.Range;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.UncertainSlice;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What one rule is told of a trace: events of any keys, of which some were dropped, and gaps.
 *
 * @param edits by time, the texts that adjust the rule
 * @param events in the trace's order
 */
record UncertainTrace(
    RuleSet rules,
    Rule rule,
    Map<Long, Rule> edits,
    List<Stamped> events,
    Set<Stamped> dropped,
    List<UncertainSlice.Gap> gaps,
    long endNs) {

  static UncertainTrace of(UncertainSlice slice) {
    List<Stamped> events = new ArrayList<>();
    Set<Stamped> dropped = new HashSet<>();
    for (UncertainSlice.Event event : slice.events()) {
      events.add(new Stamped(event.stamped(), event.boundNs(), event.boundNs(), Tags.NONE));
      if (event.isDropped()) {
        dropped.add(events.getLast());
      }
    }
    UncertainSlice.Edit edit = slice.edit();
    Map<Long, Rule> edits =
        edit == null ? Map.of() : Map.of(edit.atNs(), edit.rules().rules().getFirst());
    return new UncertainTrace(
        slice.rules(), slice.rule(), edits, events, dropped, slice.gaps(), UncertainSlice.END_NS);
  }

  static Range time(Stamped event) {
    return new Range(event.earliestNs(), event.latestNs());
  }

  static Range time(UncertainSlice.Gap gap) {
    return new Range(gap.fromNs(), gap.untilNs());
  }

  /** Stands for the rows of one binding and of those inside it. */
  Interpreter rows(Map<String, String> binding) {
    Interpreter rows = Interpreter.ofSlice(rule, binding);
    edits.forEach(rows::adjustFrom);
    return rows;
  }
}
