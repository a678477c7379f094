package io.slicewatch.rules;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows a key's outermost instance under two texts of a rule through every trace, to tell at
 * which steps of the old one it no longer matters what the new one has missed. It knows nothing of
 * time or of variables, and takes a key with no instance to be in the first state.
 */
final class Lockstep {
  /** Larger rules are not searched. */
  private static final int MAX_PAIRS = 1 << 12;

  private record Pair(int old, int next) {}

  /** A line that an event may take, or none, and what its fields must then be like. */
  private record Choice(@Nullable Transition line, List<Expr> holding, List<Expr> failing) {
    int from(int state) {
      return line == null || line.target() == Transition.STAY ? state : Math.max(0, line.target());
    }
  }

  private record Result(boolean fails, int state, List<Transition.Assignment> sets) {}

  private static final Choice NONE = new Choice(null, List.of(), List.of());

  private final Rule old;
  private final Rule next;

  /** Empty if the texts cannot be compared. */
  private final Set<Pair> pairs = new HashSet<>();

  Lockstep(Rule old, Rule next) {
    this.old = old;
    this.next = next;
    Set<String> keys = outermostKeys(old);
    if (!keys.equals(outermostKeys(next)) || areTooLarge(old, next)) {
      return;
    }
    Set<Trigger> triggers = new LinkedHashSet<>(old.triggers());
    triggers.addAll(next.triggers());
    triggers.removeIf(trigger -> !keys.containsAll(trigger.fieldByParameter().keySet()));
    // The new text starts when the old one is in any state.
    IntStream.range(0, old.states().size()).forEach(state -> pairs.add(new Pair(state, 0)));
    Deque<Pair> unexplored = new ArrayDeque<>(pairs);
    while (!unexplored.isEmpty()) {
      successors(unexplored.remove(), triggers).stream()
          .filter(pairs::add)
          .forEach(unexplored::add);
    }
  }

  static boolean areTooLarge(Rule old, Rule next) {
    return old.states().size() * next.states().size() > MAX_PAIRS;
  }

  boolean isComparable() {
    return !pairs.isEmpty();
  }

  /** The states that the new text may be in while the old one is in this. */
  IntStream statesBeside(int state) {
    return pairs.stream().filter(pair -> pair.old == state).mapToInt(Pair::next);
  }

  /**
   * Whether the new text does the same with an event that takes an old line, whatever it saw. With
   * no trigger the line is a timer's. A line that the state lacks stands for none.
   */
  boolean forgetsThePast(int state, Transition line, @Nullable Trigger trigger) {
    return results(state, line, trigger).map(Set::size).orElse(0) == 1;
  }

  /** Does the same, but lets the past decide whether this very step fails. */
  boolean endsAlike(int state, Transition line, @Nullable Trigger trigger) {
    return results(state, line, trigger)
        .filter(
            all -> all.stream().map(each -> List.of(each.state, each.sets)).distinct().count() == 1)
        .isPresent();
  }

  /** What the new text may come to at an old step, unless it may keep a timer or a value. */
  private Optional<Set<Result>> results(int state, Transition line, @Nullable Trigger trigger) {
    List<Choice> own = trigger == null ? List.of(NONE) : choices(old, state, trigger);
    Choice taken =
        own.stream().filter(choice -> line.equals(choice.line)).findFirst().orElse(own.getLast());
    Set<Result> results = new HashSet<>();
    for (int other : statesBeside(state).toArray()) {
      Pair pair = new Pair(state, other);
      for (Choice choice : trigger == null ? own : beside(taken, pair, trigger)) {
        Transition step = choice.line;
        int target = step == null ? Transition.STAY : step.target();
        boolean fails = step != null && step.failure() != null;
        if (step != null && target >= 0 && HandoverSteps.setsAllAfresh(next, step)) {
          results.add(new Result(fails, target, step.assignments()));
        } else if (target == Transition.DONE
            || (other == 0 && isOnlyAbsent(next) && target == Transition.STAY)) {
          results.add(new Result(fails, Transition.DONE, List.of()));
        } else if (next.variables().isEmpty() && next.states().get(other).deadline() == null) {
          results.add(new Result(fails, other, List.of()));
        } else {
          return Optional.empty();
        }
      }
    }
    return Optional.of(results);
  }

  /** Whether no instance of a text is ever in its first state. */
  static boolean isOnlyAbsent(Rule text) {
    return text.states().getFirst().on().stream()
            .noneMatch(line -> line.target() == Transition.STAY && !line.assignments().isEmpty())
        && text.states().stream()
            .flatMap(state -> state.transitions().stream())
            .noneMatch(line -> line.target() == 0);
  }

  private static Set<String> outermostKeys(Rule rule) {
    return Set.copyOf(rule.parameters(rule.levels()[0]));
  }

  private List<Pair> successors(Pair pair, Set<Trigger> triggers) {
    List<Pair> found = new ArrayList<>();
    for (Transition line : old.states().get(pair.old).after()) {
      found.add(new Pair(Math.max(0, line.target()), pair.next));
    }
    for (Transition line : next.states().get(pair.next).after()) {
      found.add(new Pair(pair.old, Math.max(0, line.target())));
    }
    for (Trigger trigger : triggers) {
      for (Choice one : choices(old, pair.old, trigger)) {
        beside(one, pair, trigger)
            .forEach(other -> found.add(new Pair(one.from(pair.old), other.from(pair.next))));
      }
    }
    return found;
  }

  /** What the new text may do with an event of which the old one makes a choice. */
  private List<Choice> beside(Choice one, Pair pair, Trigger trigger) {
    return choices(next, pair.next, trigger).stream()
        .filter(other -> !rulesOut(one, other) && !rulesOut(other, one))
        .toList();
  }

  private static boolean rulesOut(Choice one, Choice other) {
    return other.failing.stream()
        .anyMatch(guard -> one.holding.containsAll(HandoverSteps.conditions(guard)));
  }

  private static List<Choice> choices(Rule rule, int state, Trigger trigger) {
    List<Choice> choices = new ArrayList<>();
    List<Expr> failing = List.of();
    for (Transition line : rule.states().get(state).on()) {
      if (line.triggers().contains(trigger)) {
        Expr guard = line.guard();
        choices.add(new Choice(line, HandoverSteps.fieldConditions(guard), failing));
        if (guard == null) {
          return choices;
        }
        failing = Stream.concat(failing.stream(), Stream.of(guard)).toList();
      }
    }
    choices.add(new Choice(null, List.of(), failing));
    return choices;
  }
}
