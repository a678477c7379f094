package io.slicewatch.simulator.oracle;

/**
 * Finds the events of one rule whose match in a look-up a race or a loss could have changed. It may
 * find too many, which only asks less of the cluster.
 */
final class UnsureMatches {
  private final Rule rule;
  private final List<TrueEvent> events;
  private final BitSet unsure = new BitSet();

  /** Takes events in their true order, with the fields that they truly looked up. */
  UnsureMatches(Rule rule, List<TrueEvent> events) {
    this.rule = rule;
    this.events = events;
    for (Lookup lookup : rule.lookups()) {
      int[] origins = ofType(lookup.origin()).toArray();
      ofType(lookup.event()).filter(asked -> isUnsure(lookup, asked, origins)).forEach(unsure::set);
    }
  }

  /** The earliest time of such an event whose own keys agree with a binding. */
  long firstNs(Map<String, String> binding) {
    return unsure.stream().mapToObj(events::get)
        .filter(event -> rule.triggers().stream().anyMatch(trigger -> mayReach(event, trigger, binding)))
        .mapToLong(TrueEvent::earliestNs).min().orElse(Long.MAX_VALUE);
  }

  private boolean mayReach(TrueEvent event, Trigger trigger, Map<String, String> binding) {
    return trigger.event().equals(event.emission().type())
        && trigger.fieldByParameter().entrySet().stream().allMatch(bound ->
            isLookedUp(trigger.event(), bound.getValue()) || !binding.containsKey(bound.getKey())
                || Objects.equals(binding.get(bound.getKey()), event.emission().fields().get(bound.getValue())));
  }

  private boolean isLookedUp(String type, String field) {
    return rule.lookups().stream().anyMatch(lookup -> lookup.event().equals(type) && !lookup.takingOnly(List.of(field)).taken().isEmpty());
  }

  private IntStream ofType(String type) {
    return IntStream.range(0, events.size()).filter(i -> events.get(i).emission().type().equals(type));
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
    return unsure.get(last) || !match.isAccepted() || !match.plainlyPrecedes(asked)
        || match.earliestNs() < asked.latestNs() - lookup.durationNs()
        || earlier.stream().anyMatch(other -> !events.get(other).plainlyPrecedes(match));
  }

  private static boolean haveTheSameKeys(Lookup lookup, TrueEvent one, TrueEvent other) {
    return lookup.by().stream().allMatch(key -> Objects.equals(one.emission().fields().get(key), other.emission().fields().get(key)));
  }
}
