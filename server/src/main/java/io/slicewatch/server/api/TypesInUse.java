package io.slicewatch.server.api;

import io.slicewatch.cluster.map.PastTypes;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Tells which event types are known to have no source. */
final class TypesInUse {
  private TypesInUse() {}

  /**
   * Returns whether every lane has said that no source declares a type, and that none has sent it.
   * Posts declare nothing, and a lane's counts of them start again with each primary, so only its
   * log can tell.
   */
  static Predicate<String> hasNoSource(Survey survey, RulesInForce rules) {
    if (!survey.hasEveryLane() || survey.pasts().size() < survey.lanes().size()) {
      return _ -> false;
    }
    Map<String, Long> firstUseNs = new HashMap<>();
    survey
        .pasts()
        .forEach(
            past -> past.firstUseNs().forEach((type, ns) -> firstUseNs.merge(type, ns, Math::min)));
    Set<String> inUse = RuleView.declaredTypes(survey);
    inUse.addAll(PastTypes.of(firstUseNs, RulesInForce.programOf(survey.view()), rules.ruleSet()));
    return type -> !inUse.contains(type);
  }
}
