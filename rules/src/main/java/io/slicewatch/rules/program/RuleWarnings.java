package io.slicewatch.rules.program;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Place;
import io.slicewatch.rules.ast.Reach;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Finds what is legal in a rule but is probably a mistake, or will cost a lot at scale. */
public final class RuleWarnings {
  private static final long DEAR_ROUND_NS = 1_000_000_000;

  private final Rule rule;
  private final List<String> found = new ArrayList<>();

  private RuleWarnings(Rule rule) {
    this.rule = rule;
  }

  /** The warnings for every rule, each one line that starts with its place. */
  public static List<String> of(RuleSet rules) {
    return rules.rules().stream().flatMap(rule -> of(rule).stream()).toList();
  }

  /** The warnings for one rule. */
  public static List<String> of(Rule rule) {
    RuleWarnings warnings = new RuleWarnings(rule);
    warnings.checkStates();
    warnings.checkParentTimers();
    warnings.checkRoutes();
    return warnings.found;
  }

  /** Those of a rule's warnings that say it may accuse a trace that its author takes as correct. */
  public static List<String> ofFalseAlerts(Rule rule) {
    RuleWarnings warnings = new RuleWarnings(rule);
    warnings.checkParentTimers();
    return warnings.found;
  }

  /** An event with more keys than an instance steps a copy of it, and leaves its timer running. */
  private void checkParentTimers() {
    int[] levels = rule.levels();
    for (int level : Arrays.copyOf(levels, levels.length - 1)) {
      BitSet reached = Reach.from(rule, 0, line -> rule.canTake(level, line));
      reached.stream().filter(this::timesOutToFailure).forEach(state -> checkTimer(state, level));
    }
  }

  private boolean timesOutToFailure(int state) {
    BitSet byTimers = Reach.from(rule, state, line -> line.triggers().isEmpty());
    return any(byTimers, line -> line.triggers().isEmpty() && line.failure() != null);
  }

  private void checkTimer(int index, int level) {
    State state = rule.states().get(index);
    boolean readsVariables = state.after().size() > 1;
    String parent = String.join(", ", rule.parameters(level));
    state.on().stream()
        .filter(line ->
            line.target() != Transition.STAY || (readsVariables && !line.assignments().isEmpty()))
        .filter(line -> line.failure() == null)
        .flatMap(line -> line.triggers().stream())
        .filter(trigger -> (rule.mask(trigger) & ~level) != 0)
        .findFirst()
        .ifPresent(trigger ->
            warn(
                state,
                ("has a timer that '%1$s' cannot stop for the instance of {%2$s}: the event has more"
                        + " keys, so it steps only a copy, and the timer still fails. Check this"
                        + " deadline in a rule of its own, 'per %2$s'")
                    .formatted(RuleText.trigger(trigger), parent)));
  }

  private void checkStates() {
    BitSet reachable = Reach.from(rule, 0, _ -> true);
    boolean canFail = any(reachable, line -> line.failure() != null);
    if (!canFail) {
      warn(rule.place(), "it cannot fail: no 'fail' can be reached");
    }
    for (int index = 0; index < rule.states().size(); index++) {
      State state = rule.states().get(index);
      if (!reachable.get(index)) {
        warn(state, "cannot be reached: no arrow leads to it");
        continue;
      }
      checkLines(state);
      checkTimerLoop(index);
      BitSet onward = Reach.from(rule, index, _ -> true);
      if (canFail
          && !any(onward, line -> line.failure() != null || line.resolves())
          && !freshInstanceCanFail()) {
        warn(state, "cannot fail from here on: '-> done' in its place would free the memory");
      }
      if (index > 0 || holdsInstancesInFirstState(reachable)) {
        checkEnds(index, onward);
      }
    }
  }

  /** If so, a state with no {@code fail} may be there to stop that, as in "only after". */
  private boolean freshInstanceCanFail() {
    return rule.states().getFirst().on().stream().anyMatch(line -> line.failure() != null);
  }

  private boolean holdsInstancesInFirstState(BitSet reachable) {
    return any(reachable, line -> line.target() == 0)
        || rule.states().getFirst().on().stream()
            .anyMatch(line -> line.target() == Transition.STAY && !line.assignments().isEmpty());
  }

  private void checkEnds(int index, BitSet onward) {
    State state = rule.states().get(index);
    String fix =
        index == 0
            ? "move to a later state that has 'after ... -> done'"
            : state.resolves()
                ? "a limit would free them: 'for 30d' after 'open until', or 'after 30d -> done'"
                : "a limit such as 'after 30d -> done' would free them";
    BitSet byTimers = Reach.from(rule, index, line -> line.triggers().isEmpty());
    if (byTimers.stream().anyMatch(next -> next > index && rule.states().get(next).resolves())) {
      // The state that waits for the resolution is the one to warn of.
      return;
    }
    if (!any(onward, line -> line.target() == Transition.DONE)) {
      warn(state, "never ends, so its instances pile up: " + fix);
    } else if (!any(
        byTimers, line -> line.triggers().isEmpty() && line.target() == Transition.DONE)) {
      warn(state, "never ends unless an event ends it, so instances may pile up: " + fix);
    }
  }

  private void checkTimerLoop(int index) {
    State state = rule.states().get(index);
    long roundNs = 0;
    int at = index;
    // The line that is taken when no `if` holds, from the first state of the loop.
    while (at >= index
        && roundNs < DEAR_ROUND_NS
        && rule.states().get(at).deadline() instanceof Deadline.After after) {
      roundNs += Math.min(after.durationNs(), DEAR_ROUND_NS);
      at = rule.states().get(at).after().getLast().target();
      if (at == index && roundNs < DEAR_ROUND_NS) {
        warn(
            state,
            ("has a timer that comes round every %d ms, so each instance is work %d times a second."
                    + " A rule that falls far behind for that is suspended")
                .formatted(roundNs / 1_000_000, DEAR_ROUND_NS / roundNs));
        return;
      }
    }
  }

  private void checkLines(State state) {
    Set<Trigger> taken = new HashSet<>();
    for (Transition line : state.on()) {
      if (taken.containsAll(line.triggers())) {
        warn(line.place(), "this line is never taken: an earlier one with no 'if' always is");
      } else if (line.guard() == null) {
        taken.addAll(line.triggers());
      }
    }
    for (int i = 1; i < state.after().size(); i++) {
      if (state.after().get(i - 1).guard() == null) {
        warn(state.after().get(i).place(), "this line is never taken: the one before has no 'if'");
      }
    }
  }

  private void checkRoutes() {
    if (!rule.lookups().isEmpty()) {
      warn(
          rule.place(),
          "it uses look-ups, so one thread of one shard takes all its events: to spread it, have the sources send those fields");
      return;
    } else if (rule.parameters().isEmpty()) {
      return;
    }
    Layout layout = new Layout(rule);
    String leading = rule.parameters().get(layout.order()[0]);
    for (Trigger trigger : rule.triggers()) {
      if (layout.prefixLength(rule.mask(trigger)) == 0) {
        warn(
            rule.place(),
            "event '%s' goes to every shard, as it lacks '%s': fine if it is rare, or else add keys so that one parameter is in every event"
                .formatted(RuleText.trigger(trigger), leading));
      }
    }
  }

  private boolean any(BitSet states, Predicate<Transition> test) {
    return states.stream()
        .anyMatch(state -> rule.states().get(state).transitions().stream().anyMatch(test));
  }

  private void warn(State state, String text) {
    warn(state.place(), "state '" + state.name() + "' " + text);
  }

  private void warn(Place place, String text) {
    found.add(place + ": warning: " + rule.name() + ": " + text);
  }
}
