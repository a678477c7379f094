package io.slicewatch.server.api;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The cluster's present rules, and which event types each one uses. */
public final class RulesInForce {
  private final RuleSet ruleSet;
  private final Map<String, List<String>> rulesByType = new HashMap<>();

  RulesInForce(RuleSet ruleSet) {
    this.ruleSet = ruleSet;
    for (Rule rule : ruleSet.rules()) {
      typesOf(rule)
          .forEach(
              type -> rulesByType.computeIfAbsent(type, _ -> new ArrayList<>()).add(rule.name()));
    }
  }

  /** The rules that a node knows, which are none until it has a map. */
  static RulesInForce of(OperatorReply.NodeView view) {
    return new RulesInForce(ruleSetOf(view));
  }

  public static RuleSet ruleSetOf(OperatorReply.NodeView view) {
    return programOf(view).latest();
  }

  public static Program programOf(OperatorReply.NodeView view) {
    ClusterMap map = view.map();
    NodeServices services = view.services();
    return map == null || services == null
        ? Program.of(RuleSet.EMPTY)
        : services.programs().of(map, map.inForce().number());
  }

  static List<String> typesOf(Rule rule) {
    return rule.eventNames();
  }

  RuleSet ruleSet() {
    return ruleSet;
  }

  List<String> using(List<String> types) {
    return types.stream()
        .flatMap(type -> rulesByType.getOrDefault(type, List.of()).stream())
        .distinct()
        .toList();
  }
}
