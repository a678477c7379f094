package io.slicewatch.rules;

import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import java.util.ArrayList;
import java.util.List;

/** An edit that gives one state's failing timer a longer duration. */
public record Lengthening(int state, long beforeNs, long afterNs) {
  /** Those between two texts, whatever else differs in them. */
  public static List<Lengthening> between(Rule before, Rule after) {
    List<Lengthening> found = new ArrayList<>();
    for (int state = 0; state < Math.min(before.states().size(), after.states().size()); state++) {
      if (before.states().get(state).deadline() instanceof Deadline.After(long beforeNs)
          && after.states().get(state).deadline() instanceof Deadline.After(long afterNs)
          && afterNs > beforeNs
          && isPossible(before, before.states().get(state))) {
        found.add(new Lengthening(state, beforeNs, afterNs));
      }
    }
    return found;
  }

  /**
   * Whether a state's timer fails, and has a fixed duration. If any timer of the rule stores the
   * time, none qualifies, since the error of such a time is kept only for the first text's waits.
   */
  public static boolean isPossible(Rule rule, State state) {
    return hasFailingTimer(state) && storesNoTime(rule);
  }

  /** How many of a rule's states it {@linkplain #isPossible is possible} for. */
  public static long possibleCount(Rule rule) {
    return storesNoTime(rule)
        ? rule.states().stream().filter(Lengthening::hasFailingTimer).count()
        : 0;
  }

  private static boolean hasFailingTimer(State state) {
    return state.deadline() instanceof Deadline.After
        && state.after().stream().anyMatch(line -> line.failure() != null);
  }

  private static boolean storesNoTime(Rule rule) {
    return rule.states().stream()
        .flatMap(each -> each.after().stream())
        .noneMatch(Transition::storesTime);
  }

  /** The later text, with each lengthened timer as it was. */
  static Rule undone(Rule before, Rule after) {
    List<State> states = new ArrayList<>(after.states());
    for (Lengthening each : between(before, after)) {
      states.set(each.state, states.get(each.state).withDuration(each.beforeNs));
    }
    return after.withStates(states);
  }

  public long addedNs() {
    return afterNs - beforeNs;
  }
}
