package io.slicewatch.reference;

import static java.util.concurrent.TimeUnit.HOURS;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Lookup;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * An event that a rule does not see, because a look-up found no match for it.
 *
 * @param lookup the first of the rule's look-ups that gave the event no value
 */
public record LookupMiss(Lookup lookup, long timeNs) {
  /** Every miss of a rule in a trace that is in order. */
  public static List<LookupMiss> in(List<TraceEvent> trace, RuleSet file, Rule rule) {
    return LookupValues.addTo(trace, file).stream()
        .filter(
            event -> !Interpreter.failsItsCondition(file, event) && LookupValues.hides(event, rule))
        .map(event -> new LookupMiss(firstWithoutValue(event, rule), event.timeNs()))
        .toList();
  }

  /** The verdicts that report those, if no match is in doubt. */
  public static List<Finding> findings(List<TraceEvent> trace, RuleSet file, Rule rule) {
    List<LookupMiss> reported = new ArrayList<>();
    for (LookupMiss miss : in(trace, file, rule)) {
      if (reported.stream().noneMatch(earlier -> earlier.standsFor(miss))) {
        reported.add(miss);
      }
    }
    return reported.stream()
        .map(miss -> new Finding(false, rule.name(), Map.of(), miss.timeNs, ""))
        .toList();
  }

  /** Whether a report of this one covers another, or itself. */
  public boolean standsFor(LookupMiss other) {
    return lookup.equals(other.lookup)
        && timeNs <= other.timeNs
        && other.timeNs - timeNs < HOURS.toNanos(1);
  }

  /** Whether the message and the reason of a verdict are about a look-up. */
  public static boolean isNamed(Lookup lookup, String message, String reason) {
    return message.startsWith("a " + lookup.event() + " ")
        && reason.contains("`" + RuleText.lookup(lookup) + "`");
  }

  private static Lookup firstWithoutValue(TraceEvent event, Rule rule) {
    return rule.lookups().stream()
        .filter(lookup -> lookup.event().equals(event.type()))
        .filter(lookup ->
            lookup.taken().stream().anyMatch(taken -> LookupValues.lacks(event, taken.as().name())))
        .findFirst()
        .orElseThrow();
  }
}
