package io.slicewatch.simulator.oracle;

import io.slicewatch.rules.ast.Lookup;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Trigger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Finds the events of one rule whose match in a look-up a race or a loss could have changed. It may
 * find too many, which only asks less of the cluster.
 */
final class UnsureMatches {
  private final Rule rule;
  private final List<TrueEvent> events;
  private final BitSet unsure = new BitSet();

  /** Takes events in their true order. A version looks up only those from its start on. */
  UnsureMatches(RuleHistory.Version version, List<TrueEvent> all) {
    this.rule = version.rule;
    this.events =
        TrueEvent.joined(
            all.stream().filter(event -> event.timeNs() >= version.fromNs).toList(), version.file);
    for (Lookup lookup : rule.lookups()) {
      int[] origins = ofType(lookup.origin()).toArray();
      ofType(lookup.event()).filter(asked -> isUnsure(lookup, asked, origins)).forEach(unsure::set);
    }
  }

  /** The earliest time of such an event whose own keys agree with a binding. */
  long firstNs(Map<String, String> binding) {
    return unsure.stream()
        .mapToObj(events::get)
        .filter(event ->
            rule.triggers().stream().anyMatch(trigger -> mayReach(event, trigger, binding)))
        .mapToLong(TrueEvent::earliestNs)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private boolean mayReach(TrueEvent event, Trigger trigger, Map<String, String> binding) {
    return trigger.event().equals(event.emission().type())
        && trigger.fieldByParameter().entrySet().stream()
            .allMatch(bound ->
                isLookedUp(trigger.event(), bound.getValue())
                    || !binding.containsKey(bound.getKey())
                    || Objects.equals(
                        binding.get(bound.getKey()), event.fields().get(bound.getValue())));
  }

  private boolean isLookedUp(String type, String field) {
    return rule.lookups().stream()
        .anyMatch(lookup ->
            lookup.event().equals(type) && !lookup.takingOnly(List.of(field)).taken().isEmpty());
  }

  private IntStream ofType(String type) {
    return IntStream.range(0, events.size())
        .filter(i -> events.get(i).emission().type().equals(type));
  }

  private boolean isUnsure(Lookup lookup, int index, int[] origins) {
    TrueEvent asked = events.get(index);
    boolean looksUpKeys = lookup.by().stream().anyMatch(key -> isLookedUp(lookup.origin(), key));
    List<Integer> earlier = new ArrayList<>();
    for (int other : origins) {
      TrueEvent origin = events.get(other);
      if (origin.latestNs() >= asked.earliestNs() - lookup.durationNs()
          && (other < index || !asked.plainlyPrecedes(origin))
          && ((looksUpKeys && unsure.get(other)) || haveTheSameKeys(lookup, origin, asked))) {
        if (other > index) {
          return true;
        }
        earlier.add(other);
      }
    }
    if (earlier.isEmpty()) {
      return false;
    }
    int last = earlier.removeLast();
    TrueEvent match = events.get(last);
    return unsure.get(last)
        || !match.isAccepted()
        || !match.plainlyPrecedes(asked)
        || match.earliestNs() < asked.latestNs() - lookup.durationNs()
        || earlier.stream().anyMatch(other -> !events.get(other).plainlyPrecedes(match));
  }

  private static boolean haveTheSameKeys(Lookup lookup, TrueEvent one, TrueEvent other) {
    return lookup.by().stream()
        .allMatch(key -> Objects.equals(one.fields().get(key), other.fields().get(key)));
  }
}
