package io.slicewatch.rules.program;

import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Trigger;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the rules that are placed by their own key alone. A rule per account and hold that opens
 * with the same event as one per hold then lies where that does, so the two can share a row. Its
 * events that lack the hold go to every shard.
 *
 * <p>Stored rows lie where this put them, so its choices must never change.
 */
final class OwnKeys {
  static final int NONE = -1;

  private record Opening(String event, String field) {}

  private final Set<Opening> ofSingleKeys = new HashSet<>();

  /** Takes the rules that run once a change is made. */
  OwnKeys(Collection<Rule> running) {
    for (Rule rule : running) {
      if (rule.parameters().size() == 1 && isPlain(rule)) {
        ofSingleKeys.addAll(openings(rule, 0));
      }
    }
  }

  /** Returns the parameter by which alone a new version is placed, or {@link #NONE}. */
  int of(Rule rule) {
    int count = rule.parameters().size() > 1 && isPlain(rule) ? rule.parameters().size() : 0;
    for (int parameter = 0; parameter < count; parameter++) {
      int bit = 1 << parameter;
      if (rule.triggers().stream()
              .mapToInt(rule::mask)
              .allMatch(mask -> mask == rule.fullMask() || mask == bit || (mask & bit) == 0)
          && openings(rule, parameter).stream().anyMatch(ofSingleKeys::contains)) {
        return parameter;
      }
    }
    return NONE;
  }

  private static boolean isPlain(Rule rule) {
    return rule.levels().length == 1 && !new Layout(rule).hasReaders();
  }

  private static List<Opening> openings(Rule rule, int parameter) {
    String name = rule.parameters().get(parameter);
    return rule.openingTriggers().stream()
        .map((Trigger each) ->
            new Opening(each.event(), each.fieldByParameter().getOrDefault(name, "")))
        .toList();
  }
}
