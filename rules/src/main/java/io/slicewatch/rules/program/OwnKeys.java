package io.slicewatch.rules.program;

import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds the rules that are placed by their own key alone. A rule per account and hold that opens
 * with the same event as one per hold then lies where that does, so the two can share a row. Its
 * events that lack the hold go to every shard.
 *
 * <p>A row has room for one account, so the key must be one that seldom comes twice. The sign of
 * that is a rule per it alone that takes the opening event only once, as a total does not.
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
        rule.openingTriggers().stream()
            .filter(trigger -> isTakenOnce(rule, trigger))
            .forEach(trigger -> ofSingleKeys.add(opening(rule, trigger, 0)));
      }
    }
  }

  /** Returns the parameter by which alone a new version is placed, or {@link #NONE}. */
  int of(Rule rule) {
    if (rule.parameters().size() < 2 || !isPlain(rule)) {
      return NONE;
    }
    for (int parameter = 0; parameter < rule.parameters().size(); parameter++) {
      if (suits(rule, parameter, false)) {
        return parameter;
      }
    }
    int leading = new Layout(rule).order()[0];
    return suits(rule, leading, true) ? leading : NONE;
  }

  /** Events that bind a key must bind all the others too, or else if it {@code mayBeAlone} none. */
  private boolean suits(Rule rule, int parameter, boolean mayBeAlone) {
    int bit = 1 << parameter;
    return rule.triggers().stream()
            .mapToInt(rule::mask)
            .allMatch(
                mask -> mask == rule.fullMask() || (mask & bit) == 0 || (mayBeAlone && mask == bit))
        && rule.openingTriggers().stream()
            .anyMatch(trigger -> ofSingleKeys.contains(opening(rule, trigger, parameter)));
  }

  private static boolean isPlain(Rule rule) {
    return rule.levels().length == 1 && rule.lookups().isEmpty() && !new Layout(rule).hasReaders();
  }

  /** Whether an event leaves the first state, and can only fail in any other. */
  private static boolean isTakenOnce(Rule rule, Trigger trigger) {
    for (int state = 0; state < rule.states().size(); state++) {
      for (Transition line : rule.states().get(state).on()) {
        boolean leavesFirst = state == 0 && line.target() != 0 && line.target() != Transition.STAY;
        if (line.triggers().contains(trigger) && line.failure() == null && !leavesFirst) {
          return false;
        }
      }
    }
    return true;
  }

  private static Opening opening(Rule rule, Trigger trigger, int parameter) {
    String name = rule.parameters().get(parameter);
    return new Opening(trigger.event(), trigger.fieldByParameter().getOrDefault(name, ""));
  }
}
