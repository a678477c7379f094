package io.slicewatch.rules.program;

import io.slicewatch.rules.HandoverSteps;
import io.slicewatch.rules.LingeringStates;
import io.slicewatch.rules.ast.Rule;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A version's machine with its edits {@linkplain Splicer spliced in}. Each later edit of the rule
 * adds lines to it, so it can be fifty times the size of the written text.
 */
final class SplicedRule {
  final Rule rule;
  final Timer[] timers;
  final LongerTimers longerTimers;
  final NavigableMap<Long, HandoverSteps> handovers = new TreeMap<>();

  /** The times of the edits that change lines. */
  final NavigableSet<Long> editsNs;

  /** Splices in the edits before a time. */
  SplicedRule(VersionHistory history, long nextEditNs) {
    NavigableMap<Long, Rule> texts =
        history.texts.headMap(nextEditNs, nextEditNs == Long.MAX_VALUE);
    Rule joined = Splicer.join(texts);
    Rule last = texts.lastEntry().getValue();
    NavigableMap<Long, VersionHistory> successors = history.successors.headMap(nextEditNs, false);
    successors.forEach((timeNs, next) ->
        HandoverSteps.add(
            handovers,
            timeNs,
            last,
            next.texts.firstEntry().getValue(),
            !next.pastGapTypes.isEmpty()));
    Rule widened =
        handovers.values().stream().anyMatch(HandoverSteps::addsStates)
            ? LingeringStates.addTo(
                last, successors.firstEntry().getValue().texts.firstEntry().getValue())
            : last;
    Rule replaced = successors.isEmpty() ? joined : Splicer.replaced(joined, widened, handovers);
    int ownStates = joined.states().size();
    this.longerTimers = history.longerTimers.through(texts.lastKey());
    this.rule = longerTimers.addTo(replaced, ownStates);
    this.editsNs = new TreeSet<>(texts.tailMap(history.fromNs, false).keySet());
    if (!replaced.equals(joined)) {
      editsNs.addAll(successors.keySet());
    }
    this.timers = Timer.compile(rule, state -> longerTimers.lengthenedNs(state, ownStates));
  }
}
