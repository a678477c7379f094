package io.slicewatch.engine.races;

import static io.slicewatch.engine.races.UncertainTrace.time;

import io.slicewatch.engine.judge.Range;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.ast.Lookup;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Look-ups as a stage before slicing: gives each event of a slice the fields of every match that it
 * may have had. All of a slice's events have the same {@code by} keys.
 */
final class PossibleMatches {
  /** The values of a field that may be anything, and of one that a look-up did not find. */
  enum NoValue {
    UNKNOWN,
    MISSING
  }

  /** Fields that an event may have had, and whether only if some event was dropped or hidden. */
  record Fields(Map<String, Object> values, boolean isLost) {}

  private final UncertainTrace trace;
  private final List<Stamped> events;

  PossibleMatches(UncertainTrace trace) {
    this.trace = trace;
    this.events = trace.events();
  }

  Set<Fields> of(int index) {
    Stamped event = events.get(index);
    Map<String, Object> own = new HashMap<>(event.event().fields());
    if (trace.dropped().contains(event)) {
      trace.rules().event(event.event().type()).fields().stream()
          .filter(field -> field.type() != FieldType.KEY)
          .forEach(field -> own.put(field.name(), NoValue.UNKNOWN));
    }
    Set<Fields> all = Set.of(new Fields(own, trace.dropped().contains(event)));
    for (Lookup lookup : trace.rule().lookups()) {
      if (lookup.event().equals(event.event().type())) {
        Set<Fields> longer = new LinkedHashSet<>();
        for (Fields match : matches(index, lookup)) {
          all.forEach(before -> longer.add(joined(before, lookup, match)));
        }
        all = longer;
      }
    }
    return all;
  }

  private static Fields joined(Fields before, Lookup lookup, Fields match) {
    Map<String, Object> values = new HashMap<>(before.values);
    lookup.taken().forEach(taken -> values.put(taken.as().name(), match.values.get(taken.from())));
    return new Fields(values, before.isLost || match.isLost);
  }

  private List<Fields> matches(int asker, Lookup lookup) {
    Range asked = time(events.get(asker));
    List<Fields> matches = new ArrayList<>();
    long sinceNs = asked.low() - lookup.durationNs();
    boolean mayMiss = true;
    for (int i = 0; i < events.size(); i++) {
      Range time = time(events.get(i));
      if (mayBeOrigin(i, lookup)
          && !precedes(asker, i)
          && time.high() >= asked.low() - lookup.durationNs()
          && !isReplaced(i, asker, lookup)) {
        matches.addAll(of(i));
      }
      if (isSureOrigin(i, lookup) && precedes(i, asker)) {
        sinceNs = Math.max(sinceNs, time.low());
        mayMiss &= time.low() < asked.high() - lookup.durationNs();
      }
    }
    Range hiding = new Range(sinceNs, asked.high());
    if (trace.gaps().stream()
        .anyMatch(gap -> gap.types().contains(lookup.origin()) && hiding.meets(time(gap)))) {
      matches.add(allOf(NoValue.UNKNOWN, lookup));
    }
    if (mayMiss) {
      matches.add(allOf(NoValue.MISSING, lookup));
    }
    return matches;
  }

  private static Fields allOf(NoValue value, Lookup lookup) {
    Map<String, Object> values = new HashMap<>();
    lookup.taken().forEach(taken -> values.put(taken.from(), value));
    return new Fields(values, value == NoValue.UNKNOWN);
  }

  private boolean isReplaced(int origin, int asker, Lookup lookup) {
    for (int i = origin + 1; i < asker; i++) {
      if (isSureOrigin(i, lookup) && precedes(origin, i) && precedes(i, asker)) {
        return true;
      }
    }
    return false;
  }

  private boolean mayBeOrigin(int index, Lookup lookup) {
    TraceEvent event = events.get(index).event();
    return event.type().equals(lookup.origin())
        && (trace.dropped().contains(events.get(index))
            || !Interpreter.failsItsCondition(trace.rules(), event));
  }

  private boolean isSureOrigin(int index, Lookup lookup) {
    return mayBeOrigin(index, lookup)
        && !(trace.dropped().contains(events.get(index))
            && trace.rule().conditions().containsKey(lookup.origin()));
  }

  private boolean precedes(int one, int other) {
    Stamped first = events.get(one);
    Stamped second = events.get(other);
    return one < other
        && (time(first).high() <= time(second).low() || first.isProvedBefore(second));
  }
}
