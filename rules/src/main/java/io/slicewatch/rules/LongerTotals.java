package io.slicewatch.rules;

import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Durations;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Variable;
import io.slicewatch.rules.ast.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds the edits that let a count or a total reach further back and may also loosen it, as from
 * "at most 2 in any 5s" to "at most 5 in any 1m". A key that the old text has forgotten may then
 * have events that the new one should count. Its next burst breaks both texts, but the old text no
 * longer follows it, and the new one sees too little.
 */
public final class LongerTotals {
  private LongerTotals() {}

  /** Whether an edit is of that kind. */
  public static boolean mayHideFailures(Rule old, Rule next) {
    return Set.copyOf(old.parameters()).equals(Set.copyOf(next.parameters()))
        && addsUp(next)
        && (reachNs(next) > reachNs(old) || lengthensATotal(old, next))
        && !isOnlyLonger(old, next)
        && !countsTheSameToNoHigherLimit(old, next);
  }

  private static boolean addsUp(Rule text) {
    return text.isCountingForm() || !totalsNs(text).isEmpty();
  }

  /** A total with no namesake in the old text may have taken the place of any. */
  private static boolean lengthensATotal(Rule old, Rule next) {
    Map<String, Long> before = totalsNs(old);
    long shortestNs = before.values().stream().reduce(Durations.ENDLESS, Math::min);
    return totalsNs(next).entrySet().stream()
        .anyMatch(total -> total.getValue() > before.getOrDefault(total.getKey(), shortestNs));
  }

  /** How long each window, and each state in which a variable adds up, remembers a quiet key. */
  private static Map<String, Long> totalsNs(Rule text) {
    Map<String, Long> totalsNs = new HashMap<>();
    text.windows().forEach(window -> totalsNs.put("window " + window.name(), window.durationNs()));
    for (State state : text.states()) {
      if (state.on().stream()
          .flatMap(line -> line.assignments().stream())
          .anyMatch(LongerTotals::readsItsOwnVariable)) {
        totalsNs.put("state " + state.name(), stayNs(state));
      }
    }
    return totalsNs;
  }

  private static long stayNs(State state) {
    return state.deadline() instanceof Deadline.After(long ns) ? ns : Durations.ENDLESS;
  }

  private static boolean readsItsOwnVariable(Transition.Assignment set) {
    List<Expr> parts = new ArrayList<>();
    set.value().forEach(parts::add);
    return parts.contains(set.variable());
  }

  /** The longest that a window, or any one state, remembers a quiet key. */
  private static long reachNs(Rule text) {
    long longestNs = text.windows().stream().mapToLong(Window::durationNs).max().orElse(0);
    for (State state :
        text.states().subList(Lockstep.isOnlyAbsent(text) ? 1 : 0, stateCount(text))) {
      longestNs = Math.max(longestNs, stayNs(state));
    }
    return longestNs;
  }

  private static int stateCount(Rule text) {
    return text.states().size();
  }

  /** Whether the texts differ only in messages, and in timers and windows that are longer. */
  private static boolean isOnlyLonger(Rule old, Rule next) {
    return stateCount(old) == stateCount(next)
        && old.windows().size() == next.windows().size()
        && initialValues(old).equals(initialValues(next))
        && IntStream.range(0, stateCount(old))
            .allMatch(i -> isOnlyLonger(old.states().get(i), next.states().get(i)))
        && IntStream.range(0, old.windows().size())
            .allMatch(i -> isOnlyLonger(old.windows().get(i), next.windows().get(i)));
  }

  private static boolean isOnlyLonger(State old, State next) {
    boolean waitsLonger =
        old.deadline() instanceof Deadline.After(long oldNs)
            && next.deadline() instanceof Deadline.After(long nextNs)
            && nextNs > oldNs;
    return effects(old).equals(effects(next))
        && (waitsLonger || Objects.equals(old.deadline(), next.deadline()));
  }

  private static boolean isOnlyLonger(Window old, Window next) {
    return old.kind() == next.kind()
        && old.feeds().equals(next.feeds())
        && next.durationNs() >= old.durationNs();
  }

  private static List<Expr.Literal> initialValues(Rule text) {
    return text.variables().stream().map(Variable::initial).toList();
  }

  /** The one-line forms with a window keep a variable for each event up to their limit. */
  private static boolean countsTheSameToNoHigherLimit(Rule old, Rule next) {
    return old.isCountingForm()
        && next.isCountingForm()
        && effects(old.states().getFirst()).equals(effects(next.states().getFirst()))
        && next.variables().size() <= old.variables().size();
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
}
