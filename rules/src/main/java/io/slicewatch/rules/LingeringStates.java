package io.slicewatch.rules;

import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Durations;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Transition.Assignment;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.ast.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Extra states for a rule's old text, after an edit has replaced it. In them it goes on following a
 * key that the new text may misjudge, having missed the key's earlier events.
 *
 * <p>They come after the text's own: a copy of each, and then one in which a key <em>rests</em>
 * between instances. That one acts as the first state does, and ends once the key has been quiet
 * for so long that the new text has forgotten it, whatever it saw. Their lines are the text's own,
 * and {@link HandoverSteps} says where each leads.
 */
public final class LingeringStates {
  private static final String SUFFIX = " (lingering)";
  private static final String RESTING = "ended" + SUFFIX;

  /** How long a text can keep an instance that gets none of some triggers. */
  private record Memory(Rule text, List<Trigger> heard, Map<Integer, Long> known) {
    long fromNs(int state) {
      Long knownNs = known.putIfAbsent(state, Long.MAX_VALUE);
      if (knownNs != null) {
        return knownNs;
      }
      State own = text.states().get(state);
      long stayNs = state == 0 && Lockstep.isOnlyAbsent(text) ? 0 : Long.MAX_VALUE;
      stayNs = own.deadline() instanceof Deadline.After after ? after.durationNs() : stayNs;
      long restNs = 0;
      for (Transition line : own.transitions()) {
        boolean moves = line.target() >= 0 || (line.target() == Transition.DONE && state != 0);
        if (moves && (line.triggers().isEmpty() || !heard.containsAll(line.triggers()))) {
          restNs = Math.max(restNs, fromNs(Math.max(0, line.target())));
        }
      }
      long sumNs = stayNs + restNs < 0 ? Long.MAX_VALUE : stayNs + restNs;
      known.put(state, sumNs);
      return sumNs;
    }
  }

  private LingeringStates() {}

  /** Whether a state is one of these, by its name. */
  public static boolean has(String state) {
    return state.endsWith(SUFFIX);
  }

  /** Gives a text these states, if it has room for them. */
  public static Rule addTo(Rule old, Rule next) {
    if (!fit(old)) {
      return old;
    }
    List<State> states = new ArrayList<>(old.states());
    for (State own : old.states()) {
      states.add(
          new State(own.name() + SUFFIX, own.on(), own.deadline(), own.after(), own.place()));
    }
    State first = old.states().getFirst();
    List<Transition> on = new ArrayList<>(first.on());
    if (!heard(old).isEmpty()) {
      on.add(new Transition(heard(old), null, List.of(), null, Transition.STAY, first.place()));
    }
    long quietNs = quietNs(old, next, new Lockstep(old, next).statesBeside(0));
    Transition end =
        new Transition(List.of(), null, List.of(), null, Transition.DONE, first.place());
    states.add(
        quietNs == Long.MAX_VALUE
            ? new State(RESTING, on, null, List.of(), first.place())
            : new State(RESTING, on, new Deadline.After(quietNs), List.of(end), first.place()));
    return old.withStates(states);
  }

  /** How many states a text has with these. */
  public static int mostStates(Rule old) {
    return fit(old) ? resting(old) + 1 : old.states().size();
  }

  static boolean fit(Rule old) {
    return resting(old) < Rule.MAX_STATES;
  }

  static int resting(Rule old) {
    return 2 * old.states().size();
  }

  /** What a line sets as it lays a key to rest. */
  static List<Assignment> resets(Rule old) {
    List<Assignment> resets = new ArrayList<>();
    for (Variable each : old.variables()) {
      resets.add(
          new Assignment(
              new Expr.VariableRef(resets.size(), each.name(), each.type()), each.initial()));
    }
    return resets;
  }

  /** How soon the new text forgets a quiet key in any of some states, or {@link Long#MAX_VALUE}. */
  static long quietNs(Rule old, Rule next, IntStream states) {
    Memory memory = new Memory(next, heard(old), new HashMap<>());
    return Math.max(1, states.mapToLong(memory::fromNs).max().orElse(0));
  }

  /**
   * How long a text takes to catch up with every key, however busy, or {@link Long#MAX_VALUE}. That
   * is so of a sliding window, and where a key's last event alone decides its instance.
   */
  static long memoryNs(Rule text) {
    if (text.isCountingForm()
        && text.lookups().isEmpty()
        && text.states().getLast().deadline() instanceof Deadline.After window) {
      return window.durationNs();
    } else if (text.hasWindowsOrLookups()) {
      boolean keepsNothingElse =
          text.triggers().stream().noneMatch(trigger -> HandoverSteps.changes(text, trigger));
      return keepsNothingElse ? Durations.longestNs(text) : Long.MAX_VALUE;
    } else if (text.levels().length > 1
        // It would catch up with a silent key, but never report its timeout.
        || text.states().stream()
            .flatMap(state -> state.after().stream())
            .anyMatch(line -> line.failure() != null)
        || !text.triggers().stream().allMatch(trigger -> actsAlikeInEachState(text, trigger))) {
      return Long.MAX_VALUE;
    }
    Memory memory = new Memory(text, text.triggers(), new HashMap<>());
    long longestNs =
        IntStream.range(0, text.states().size()).mapToLong(memory::fromNs).max().orElse(0);
    // An event at a deadline still meets the instance.
    return longestNs == Long.MAX_VALUE ? longestNs : longestNs + 1;
  }

  private static boolean actsAlikeInEachState(Rule text, Trigger trigger) {
    List<Transition> last = effects(text, text.states().getLast(), trigger);
    List<Transition> ofAbsent = new ArrayList<>(last);
    while (!ofAbsent.isEmpty() && !HandoverSteps.keepsCopy(ofAbsent.getLast())) {
      ofAbsent.removeLast();
    }
    return last.stream().allMatch(line -> owesNothingToItsInstance(text, line))
        && effects(text, text.states().getFirst(), trigger).equals(ofAbsent)
        && text.states().stream()
            .skip(1)
            .allMatch(state -> effects(text, state, trigger).equals(last));
  }

  private static boolean owesNothingToItsInstance(Rule text, Transition line) {
    return HandoverSteps.fieldConditions(line.guard())
            .equals(HandoverSteps.conditions(line.guard()))
        && (!HandoverSteps.keepsCopy(line)
            || (line.target() >= 0 && HandoverSteps.setsAllAfresh(text, line)));
  }

  /** A trigger's lines without their failures and places, up to the last that changes anything. */
  private static List<Transition> effects(Rule text, State state, Trigger trigger) {
    List<Transition> effects = new ArrayList<>();
    int changing = 0;
    for (Transition line : state.on()) {
      if (line.triggers().contains(trigger)) {
        effects.add(
            new Transition(
                List.of(), line.guard(), line.assignments(), null, line.target(), text.place()));
        boolean changes = line.target() != Transition.STAY || !line.assignments().isEmpty();
        changing = changes ? effects.size() : changing;
      }
    }
    return effects.subList(0, changing);
  }

  /** The triggers at which a key's rest starts again. */
  private static List<Trigger> heard(Rule old) {
    return old.triggers().stream()
        .filter(
            trigger -> old.mask(trigger) == old.levels()[0] && HandoverSteps.changes(old, trigger))
        .toList();
  }
}
