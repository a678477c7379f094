package io.slicewatch.rules;

import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.ast.Variable;
import io.slicewatch.rules.ast.Window;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the edits after which a key that the old text has forgotten could break both texts and get
 * no verdict. The old text starts nothing after an edit, and the new one has missed the key's past.
 *
 * <p>It follows one key through every trace in three runs: the old text, the new text as if it had
 * always been there, and the new text from the edit on. It looks for a step at which the first two
 * fail, while the third never has. Of timers it knows only which can end first, and of variables
 * only whether two runs have the same values. So it may find a step that no trace has.
 */
public final class ForgottenKeys {
  /** An edit with more situations than this is not searched to the end, and counts as harmful. */
  private static final int MAX_SITUATIONS = 1 << 15;

  private static final int OLD = 0;
  private static final int WITH_PAST = 1;
  private static final int WITHOUT_PAST = 2;
  private static final int RUNS = 3;
  private static final int ABSENT = -1;

  /** Bits for how one run's deadline may lie to another's. */
  private static final int EARLIER = 1;

  private static final int EQUAL = 2;
  private static final int LATER = 4;

  /** How two runs stand to each other. The first has the lower number. */
  private record Relation(int first, int second, int deadlines, boolean sameValues) {}

  /**
   * How an event reaches the key in each text.
   *
   * @param minted the parameters that it has as a {@code new key}, which no earlier event names
   */
  private record Event(Trigger inOld, Trigger inNext, Set<String> minted) {}

  private enum Phase {
    BEFORE_EDIT,
    /** The run with a past has started no timer since the edit. */
    EARLIER_TIMER,
    LATER_TIMER
  }

  /**
   * Where the runs stand after some trace.
   *
   * @param named the parameters that its events have named, of those that any event mints
   */
  private record Situation(
      Phase phase, Set<String> named, List<Integer> states, List<Relation> relations) {
    boolean isEdited() {
      return phase != Phase.BEFORE_EDIT;
    }
  }

  /** A line that a run takes, or none, and the guards of the lines that it passed over. */
  private record Choice(@Nullable Transition line, List<Expr> failing) {
    boolean fails() {
      return line != null && line.failure() != null;
    }

    int target() {
      return line == null ? Transition.STAY : line.target();
    }

    List<Transition.Assignment> sets() {
      return line == null ? List.of() : line.assignments();
    }
  }

  private final List<Rule> texts;
  private final List<Event> events = new ArrayList<>();
  private final Set<String> mintable = new HashSet<>();
  private final Set<Situation> seen = new HashSet<>();
  private final Deque<Situation> unexplored = new ArrayDeque<>();
  private boolean isMissed;

  private ForgottenKeys(Rule old, Rule next, RuleSet declared) {
    texts = List.of(old, next, next);
    Set<Trigger> triggers = new LinkedHashSet<>(old.triggers());
    triggers.addAll(next.triggers());
    for (Trigger trigger : triggers) {
      Set<String> minted =
          trigger.fieldByParameter().keySet().stream()
              .filter(name -> LostKeys.mints(trigger, List.of(name), declared))
              .collect(Collectors.toSet());
      mintable.addAll(minted);
      events.add(new Event(trigger, trigger, minted));
    }
    // Two fields of one event may have the same key, and the texts may go by one each.
    for (Trigger inOld : old.triggers()) {
      for (Trigger inNext : next.triggers()) {
        if (inOld.event().equals(inNext.event())
            && !(next.triggers().contains(inOld) && old.triggers().contains(inNext))) {
          events.add(new Event(inOld, inNext, Set.of()));
        }
      }
    }
  }

  /** Whether an edit is of that kind, given the declarations that come with the new text. */
  public static boolean mayHideFailures(Rule old, Rule next, RuleSet declared) {
    return !Collections.disjoint(levels(old), levels(next))
        && !countsTheSameToNoHigherLimit(old, next)
        && (windowReachesFurther(old, next) || new ForgottenKeys(old, next, declared).search());
  }

  /** Texts with no level in common have no binding that could break both. */
  private static List<Set<String>> levels(Rule text) {
    return Arrays.stream(text.levels())
        .mapToObj(level -> Set.copyOf(text.parameters(level)))
        .toList();
  }

  /** The one-line forms with a window keep a variable for each event up to their limit. */
  private static boolean countsTheSameToNoHigherLimit(Rule old, Rule next) {
    return old.isCountingForm()
        && next.isCountingForm()
        && effects(old.states().getFirst()).equals(effects(next.states().getFirst()))
        && next.variables().size() <= old.variables().size();
  }

  /**
   * Whether a window would hold events that none of the old text's does. If the edit only lengthens
   * windows, a burst that breaks the old text breaks the new one without them.
   */
  private static boolean windowReachesFurther(Rule old, Rule next) {
    boolean hasSameLines =
        old.states().stream()
            .map(ForgottenKeys::effects)
            .toList()
            .equals(next.states().stream().map(ForgottenKeys::effects).toList());
    for (Window window : next.windows()) {
      if (old.windows().stream()
          .filter(each -> each.feeds().equals(window.feeds()))
          .noneMatch(each ->
              each.durationNs() >= window.durationNs()
                  || (hasSameLines && each.kind() == window.kind()))) {
        return true;
      }
    }
    return false;
  }

  /** A state's lines without their messages and places. */
  private static List<List<?>> effects(State state) {
    return state.transitions().stream()
        .<List<?>>map(line ->
            List.of(
                line.triggers(),
                HandoverSteps.conditions(line.guard()),
                line.assignments(),
                line.failure() != null,
                line.target()))
        .toList();
  }

  private boolean search() {
    List<Relation> relations =
        List.of(
            new Relation(OLD, WITH_PAST, 0, startAlike(OLD, WITH_PAST)),
            new Relation(OLD, WITHOUT_PAST, 0, startAlike(OLD, WITHOUT_PAST)),
            new Relation(WITH_PAST, WITHOUT_PAST, 0, true));
    reach(new Situation(Phase.BEFORE_EDIT, Set.of(), List.of(ABSENT, ABSENT, ABSENT), relations));
    while (!unexplored.isEmpty() && !isMissed && seen.size() <= MAX_SITUATIONS) {
      Situation now = unexplored.remove();
      if (!now.isEdited() && now.states.get(OLD) == ABSENT) {
        reach(new Situation(Phase.EARLIER_TIMER, now.named, now.states, now.relations));
      }
      events.forEach(event -> followEvent(now, event));
      IntStream.range(1, 1 << RUNS).forEach(due -> followTimers(now, due));
    }
    return isMissed || !unexplored.isEmpty();
  }

  private void reach(Situation situation) {
    if (seen.add(situation)) {
      unexplored.add(situation);
    }
  }

  private void followEvent(Situation now, Event event) {
    if (!Collections.disjoint(event.minted, now.named)) {
      return;
    }
    Set<String> named = new HashSet<>(event.inNext.fieldByParameter().keySet());
    named.retainAll(mintable);
    named.addAll(now.named);
    List<List<Transition>> lines = new ArrayList<>();
    for (int run = 0; run < RUNS; run++) {
      Trigger trigger = run == OLD ? event.inOld : event.inNext;
      lines.add(
          run == WITHOUT_PAST && !now.isEdited()
              ? List.of()
              : state(run, now.states).on().stream()
                  .filter(line -> line.triggers().contains(trigger))
                  .toList());
    }
    follow(new Situation(now.phase, named, now.states, now.relations), lines, List.of());
  }

  /** Takes a bit for each run whose timer ends at the next deadline. */
  private void followTimers(Situation now, int due) {
    List<List<Transition>> lines = new ArrayList<>();
    for (int run = 0; run < RUNS; run++) {
      if (has(due, run) && state(run, now.states).deadline() == null) {
        return;
      }
      lines.add(has(due, run) ? state(run, now.states).after() : List.of());
    }
    for (Relation pair : now.relations) {
      boolean first = has(due, pair.first);
      boolean second = has(due, pair.second);
      int needed = first == second ? EQUAL : first ? EARLIER : LATER;
      if ((first || second) && pair.deadlines != 0 && (pair.deadlines & needed) == 0) {
        return;
      }
    }
    follow(now, lines, List.of());
  }

  private static boolean has(int runs, int run) {
    return (runs & (1 << run)) != 0;
  }

  /** Tries each choice among its lines for the first run that has yet to make one. */
  private void follow(Situation now, List<List<Transition>> lines, List<Choice> chosen) {
    if (chosen.size() == RUNS) {
      step(now, chosen);
      return;
    }
    List<Expr> failing = List.of();
    for (Transition line : lines.get(chosen.size())) {
      follow(now, lines, with(chosen, new Choice(line, failing)));
      Expr guard = line.guard();
      if (guard == null) {
        return;
      }
      failing = with(failing, guard);
    }
    follow(now, lines, with(chosen, new Choice(null, failing)));
  }

  private static <T> List<T> with(List<T> list, T last) {
    List<T> longer = new ArrayList<>(list);
    longer.add(last);
    return longer;
  }

  private void step(Situation now, List<Choice> chosen) {
    for (Relation pair : now.relations) {
      Choice first = chosen.get(pair.first);
      Choice second = chosen.get(pair.second);
      if (rulesOut(first, second, pair.sameValues) || rulesOut(second, first, pair.sameValues)) {
        return;
      }
    }
    if (chosen.get(WITHOUT_PAST).fails()) {
      return;
    }
    isMissed |= now.isEdited() && chosen.get(OLD).fails() && chosen.get(WITH_PAST).fails();
    List<Integer> states =
        IntStream.range(0, RUNS)
            .mapToObj(run -> stateAfter(now.states.get(run), chosen.get(run)))
            .toList();
    Phase phase =
        now.isEdited() && chosen.get(WITH_PAST).target() != Transition.STAY
            ? Phase.LATER_TIMER
            : now.phase;
    List<Relation> relations =
        now.relations.stream()
            .map(pair ->
                new Relation(
                    pair.first,
                    pair.second,
                    deadlinesAfter(pair, chosen, states, phase),
                    sameValuesAfter(pair, chosen, states)))
            .toList();
    reach(new Situation(phase, now.named, states, relations));
  }

  private static boolean rulesOut(Choice one, Choice other, boolean sameValues) {
    Expr guard = one.line == null ? null : one.line.guard();
    List<Expr> holding =
        sameValues ? HandoverSteps.conditions(guard) : HandoverSteps.fieldConditions(guard);
    return other.failing.stream()
        .anyMatch(failed -> holding.containsAll(HandoverSteps.conditions(failed)));
  }

  private static int stateAfter(int state, Choice choice) {
    if (choice.target() == Transition.STAY) {
      return choice.sets().isEmpty() ? state : Math.max(0, state);
    }
    return choice.target() == Transition.DONE ? ABSENT : choice.target();
  }

  /** Returns 0 unless both runs have a timer. */
  private int deadlinesAfter(
      Relation pair, List<Choice> chosen, List<Integer> states, Phase phase) {
    Deadline first = state(pair.first, states).deadline();
    Deadline second = state(pair.second, states).deadline();
    boolean firstStarts = chosen.get(pair.first).target() >= 0;
    boolean secondStarts = chosen.get(pair.second).target() >= 0;
    if (first == null || second == null) {
      return 0;
    } else if (!firstStarts && !secondStarts) {
      return pair.deadlines;
    } else if (!(first instanceof Deadline.After(long firstNs)
        && second instanceof Deadline.After(long secondNs))) {
      boolean areAlike =
          firstStarts
              && secondStarts
              && first.equals(second)
              && sameValuesAfter(pair, chosen, states);
      return areAlike ? EQUAL : EARLIER | EQUAL | LATER;
    } else {
      // A running timer has from none to all of its time left, or less if it is from before the
      // edit.
      long spentNs = phase == Phase.EARLIER_TIMER ? 1 : 0;
      long leastNs =
          (firstStarts ? firstNs : 0) - secondNs + (pair.second == WITH_PAST ? spentNs : 0);
      long mostNs =
          firstNs - (pair.first == WITH_PAST ? spentNs : 0) - (secondStarts ? secondNs : 0);
      return (leastNs < 0 ? EARLIER : 0)
          | (leastNs <= 0 && mostNs >= 0 ? EQUAL : 0)
          | (mostNs > 0 ? LATER : 0);
    }
  }

  private boolean sameValuesAfter(Relation pair, List<Choice> chosen, List<Integer> states) {
    Choice first = chosen.get(pair.first);
    Choice second = chosen.get(pair.second);
    if (!startAlike(pair.first, pair.second)) {
      return false;
    } else if (texts.get(pair.first).variables().isEmpty()
        || (states.get(pair.first) == ABSENT && states.get(pair.second) == ABSENT)) {
      return true;
    }
    return first.target() != Transition.DONE
        && second.target() != Transition.DONE
        && first.sets().equals(second.sets())
        && (pair.sameValues
            || (first.line != null
                && HandoverSteps.setsAllAfresh(texts.get(pair.first), first.line)));
  }

  private boolean startAlike(int first, int second) {
    return initialValues(first).equals(initialValues(second));
  }

  private List<Expr.Literal> initialValues(int run) {
    return texts.get(run).variables().stream().map(Variable::initial).toList();
  }

  private State state(int run, List<Integer> states) {
    return texts.get(run).states().get(Math.max(0, states.get(run)));
  }
}
