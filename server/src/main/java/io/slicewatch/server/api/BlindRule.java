package io.slicewatch.server.api;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A rule that uses the events of a source whose gap is open, or that an {@link OverdueNode} may
 * hold.
 *
 * @param until what ends that, in words that follow "blind until"
 * @param silentMs how long the longest silent of those sources has been so
 */
record BlindRule(String rule, String until, long silentMs) {
  private static final int SOURCES_NAMED = 3;

  static List<BlindRule> of(List<SourceView> sources, List<OverdueNode> nodes, RulesInForce rules) {
    Map<String, List<SourceView>> byRule = new LinkedHashMap<>();
    for (SourceView source : sources) {
      if (source.hasOpenGap()) {
        rules
            .using(source.types())
            .forEach(rule -> byRule.computeIfAbsent(rule, _ -> new ArrayList<>()).add(source));
      }
    }
    Map<String, BlindRule> blind = new LinkedHashMap<>();
    byRule.forEach((rule, silent) -> blind.put(rule, of(rule, silent)));
    for (OverdueNode node : nodes) {
      String until = node.name() + " is back or drained";
      rules
          .using(node.types())
          .forEach(rule ->
              blind.merge(rule, new BlindRule(rule, until, node.silentMs()), BlindRule::and));
    }
    return List.copyOf(blind.values());
  }

  private BlindRule and(BlindRule other) {
    return new BlindRule(rule, until + ", and " + other.until, Math.max(silentMs, other.silentMs));
  }

  private static BlindRule of(String rule, List<SourceView> silent) {
    List<String> names = silent.stream().map(SourceView::name).distinct().toList();
    int unnamed = names.size() - SOURCES_NAMED;
    return new BlindRule(
        rule,
        String.join(", ", names.subList(0, Math.min(names.size(), SOURCES_NAMED)))
            + (unnamed > 0 ? " and " + unnamed + " more" : "")
            + (names.size() == 1 ? " is" : " are")
            + " back or retired",
        silent.stream().mapToLong(SourceView::silentMs).max().orElse(0));
  }
}
