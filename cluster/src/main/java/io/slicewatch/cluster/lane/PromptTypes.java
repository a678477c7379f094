package io.slicewatch.cluster.lane;

import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.Program;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The event types of the rules that say {@code prompt}. While there are any, a lane's common
 * frontier waits only for their sources, which it asks to send more often, and for a shorter time
 * for newcomers. Every other type is held back to where the common frontier would have been.
 *
 * @param others the other types that rules use, or none if no rule is prompt
 */
record PromptTypes(Set<String> names, List<String> others) {
  /** How often their sources send, and how far their frontier stays behind the clock. */
  static final long PERIOD_NS = 100_000_000;

  static PromptTypes of(Program program) {
    Set<String> names =
        program.latest().rules().stream()
            .filter(rule -> rule.info().prompt())
            .map(Rule::name)
            .flatMap(name -> program.rulesNamed(name).stream())
            .flatMap(version -> version.arrivals().stream())
            .map(route -> route.type().name())
            .collect(Collectors.toSet());
    List<String> others =
        program.latest().events().keySet().stream()
            .filter(name -> !names.isEmpty() && !names.contains(name))
            .toList();
    return new PromptTypes(names, others);
  }

  boolean exist() {
    return !names.isEmpty();
  }

  boolean areSentBy(Source source) {
    return exist() && !Collections.disjoint(names, source.awaitedTypes());
  }
}
