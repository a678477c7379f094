package io.slicewatch.reference;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Lookup;
import io.slicewatch.rules.ast.Rule;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Works out every declared look-up by going back through the whole trace, for every event. */
public final class LookupValues {
  /** The value of a field that a look-up found nothing for. */
  private enum Missing {
    VALUE
  }

  private LookupValues() {}

  /** Returns a trace that is in order, with the looked-up fields among each event's own. */
  public static List<TraceEvent> addTo(List<TraceEvent> trace, RuleSet rules) {
    List<TraceEvent> joined = new ArrayList<>();
    trace.forEach(event -> joined.add(join(event, joined, rules)));
    return joined;
  }

  /** Gives an event its looked-up fields, from some earlier events that have theirs. */
  static TraceEvent join(TraceEvent event, List<TraceEvent> earlier, RuleSet rules) {
    EventDeclaration declared = rules.declarations().get(event.type());
    List<Lookup> lookups = declared == null ? List.of() : declared.lookups();
    Map<String, Object> fields =
        lookups.isEmpty() ? event.fields() : new LinkedHashMap<>(event.fields());
    for (Lookup lookup : lookups) {
      TraceEvent match = match(lookup, fields, event.timeNs(), earlier, rules);
      for (Lookup.Taken taken : lookup.taken()) {
        Object value = match == null ? Missing.VALUE : match.fields().get(taken.from());
        if (!taken.as().isPresence()) {
          fields.compute(taken.as().name(), (_, _) -> value);
        }
      }
    }
    return new TraceEvent(event.type(), event.source(), event.timeNs(), event.tagNs(), fields);
  }

  /** Whether a look-up found nothing for one of an event's fields. */
  public static boolean lacks(TraceEvent event, String field) {
    return event.fields().get(field) instanceof Missing;
  }

  /**
   * Whether an event lacks a field that a rule's lines or windows use, so that it does not see it.
   */
  public static boolean hides(TraceEvent event, Rule rule) {
    return event.fields().containsValue(Missing.VALUE)
        && rule.withLookups(List.of(), rule.conditions()).fieldsUsed(event.type()).stream()
            .anyMatch(field -> lacks(event, field));
  }

  private static @Nullable TraceEvent match(
      Lookup lookup,
      Map<String, Object> fields,
      long timeNs,
      List<TraceEvent> earlier,
      RuleSet rules) {
    return earlier.reversed().stream()
        .takeWhile(other -> timeNs - other.timeNs() <= lookup.durationNs())
        .filter(other ->
            other.type().equals(lookup.origin()) && !Interpreter.failsItsCondition(rules, other))
        .filter(other ->
            lookup.by().stream()
                .allMatch(key -> !lacks(other, key) && other.field(key).equals(fields.get(key))))
        .findFirst()
        .orElse(null);
  }
}
