package io.slicewatch.simulator.oracle;

import io.slicewatch.reference.LookupValues;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.simulator.load.Emission;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * An event of the true trace.
 *
 * @param fields those of the emission, and any that it truly looked up
 * @param timeNs when it happened, on the scale on which its tenant is judged
 * @param earliestNs the least that its bounds may allow, on that scale
 * @param latestNs the most that they may allow
 * @param stampNs its effective time in the cluster, or {@link #NOT_ACCEPTED}
 */
record TrueEvent(
    Emission emission,
    long timeNs,
    long earliestNs,
    long latestNs,
    long stampNs,
    Map<String, Object> fields) {
  static final long NOT_ACCEPTED = Long.MIN_VALUE;

  TrueEvent(Emission emission, long timeNs, long earliestNs, long latestNs, long stampNs) {
    this(emission, timeNs, earliestNs, latestNs, stampNs, emission.fields());
  }

  /** Gives events that are in their true order the fields that they look up. */
  static List<TrueEvent> joined(List<TrueEvent> events, RuleSet file) {
    Iterator<TraceEvent> joined =
        LookupValues.addTo(events.stream().map(event -> event.at(event.timeNs)).toList(), file)
            .iterator();
    return events.stream()
        .map(e ->
            new TrueEvent(
                e.emission, e.timeNs, e.earliestNs, e.latestNs, e.stampNs, joined.next().fields()))
        .toList();
  }

  /** Whether it has every key that a trigger binds. */
  boolean reaches(Trigger trigger) {
    return trigger.event().equals(emission.type())
        && trigger.fieldByParameter().values().stream()
            .noneMatch(key -> LookupValues.lacks(at(0), key));
  }

  boolean isAccepted() {
    return stampNs != NOT_ACCEPTED;
  }

  TrueEvent stampedAt(long effectiveNs) {
    return new TrueEvent(emission, timeNs, earliestNs, latestNs, effectiveNs, fields);
  }

  long widthNs() {
    return latestNs - earliestNs;
  }

  TraceEvent at(long atNs) {
    return TraceEvent.of(emission.type(), emission.source(), atNs, fields);
  }

  /** Whether the clocks or their source show that this came before an event later in the trace. */
  boolean plainlyPrecedes(TrueEvent later) {
    return latestNs <= later.earliestNs || hasSourceOf(later.emission);
  }

  /** A tag covers its cause, and the earlier events of that one's source. */
  boolean isCoveredByTagOf(TrueEvent later) {
    Emission.Tag tag = later.emission.tag();
    Emission cause = tag.cause();
    return cause != null
        && tag.isProof()
        && hasSourceOf(cause)
        && cause.serial() >= emission.serial();
  }

  private boolean hasSourceOf(Emission other) {
    return emission.source().equals(other.source());
  }

  @Override
  public String toString() {
    return "%s %s %s at %d (%+d..%+d us), %s%s"
        .formatted(
            emission.source(),
            emission.type(),
            fields,
            timeNs,
            (earliestNs - timeNs) / 1000,
            (latestNs - timeNs) / 1000,
            isAccepted() ? "stamped " + stampNs : "not accepted",
            emission.tag().timeNs() == 0 ? "" : ", after " + emission.tag().timeNs());
  }
}
