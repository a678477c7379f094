package io.slicewatch.rules;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Transition.Assignment;
import io.slicewatch.rules.ast.Trigger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a key passes from a rule's old text to the new text that has replaced it. The old
 * instance is forgotten at such a step, so that a busy key does not keep the old text alive. These
 * are the steps that start a new round, and only where the new text then watches the key and the
 * old one cannot get it back.
 *
 * <p>If the new text has missed events of the key that may still matter, the instance {@linkplain
 * LingeringStates lingers} instead, also past its own end, until a step after which they cannot.
 * Its failures are then suspects, since the new text may or may not be broken too.
 */
public final class HandoverSteps {
  /** Stands for a timer where an event's name is asked for. */
  public static final String TIMER = "";

  private record Step(String state, String event) {}

  private final Rule old;
  private final Rule next;
  private final boolean hasPast;

  /** Whether the new text has missed events, and none can matter any more. */
  private final boolean hasCaughtUp;

  /** A child that was forgotten in one of these would be copied from its parent again. */
  private final BitSet childStates;

  private final Set<Step> lingering = new HashSet<>();
  private @Nullable Lockstep lockstep;

  /**
   * Puts the handovers that follow from a change among those of earlier changes, by the time from
   * which each holds.
   *
   * @param old the replaced text, with its last limits
   * @param hasPast whether the new text has missed events
   */
  public static void add(
      NavigableMap<Long, HandoverSteps> all, long fromNs, Rule old, Rule next, boolean hasPast) {
    all.tailMap(fromNs, true).clear();
    all.put(fromNs, new HandoverSteps(old, next, hasPast, false));
    long memoryNs = hasPast ? LingeringStates.memoryNs(next) : Long.MAX_VALUE;
    if (memoryNs != Long.MAX_VALUE && fromNs + memoryNs > fromNs) {
      all.put(fromNs + memoryNs, new HandoverSteps(old, next, false, true));
    }
  }

  HandoverSteps(Rule old, Rule next, boolean hasPast, boolean hasCaughtUp) {
    this.old = old;
    this.next = next;
    this.hasPast = hasPast;
    this.hasCaughtUp = hasCaughtUp;
    this.childStates = childStates(old);
    for (int state = 0; state < old.states().size(); state++) {
      findLingering(state);
    }
  }

  /**
   * Whether an edit changes a count or a total that has no way out, and whose keys would never pass
   * to the new text.
   */
  public static boolean keepsOldLimitForEver(Rule old, Rule next) {
    boolean catchesUp = LingeringStates.memoryNs(next) != Long.MAX_VALUE;
    HandoverSteps handover = new HandoverSteps(old, next, !catchesUp, catchesUp);
    return IntStream.range(0, old.states().size()).anyMatch(handover::failsForEver);
  }

  private boolean failsForEver(int state) {
    int copy = old.states().size() + state;
    State own = old.states().get(state);
    return own.deadline() == null
        && own.on().stream()
            .allMatch(line ->
                (line.target() == Transition.STAY || line.target() == state)
                    && !resetsAll(state, line))
        && isEdited(own)
        && linesAsTaken(state)
            .anyMatch(line -> line.target() == copy || !line.assignments().isEmpty())
        && linesAsTaken(state).anyMatch(line -> line.failure() != null)
        && linesAsTaken(copy).noneMatch(line -> line.target() == Transition.DONE);
  }

  private Stream<Transition> linesAsTaken(int state) {
    return old.states().get(state % old.states().size()).on().stream()
        .flatMap(line -> line.triggers().stream().map(each -> asTaken(state, line, each)));
  }

  /** The states that an instance can be in if it is not at a text's outermost level. */
  static BitSet childStates(Rule old) {
    BitSet childStates = new BitSet();
    List<Integer> deeper = new ArrayList<>();
    for (int level = 1; level < old.levels().length; level++) {
      deeper.add(old.levels()[level]);
    }
    for (int state = 0; state < old.states().size(); state++) {
      for (Transition line : old.states().get(state).on()) {
        if (keepsCopy(line) && line.triggers().stream().map(old::mask).anyMatch(deeper::contains)) {
          childStates.or(reachable(old, line.target() == Transition.STAY ? state : line.target()));
        }
      }
    }
    return childStates;
  }

  /**
   * What becomes of a line that an event takes, or with no trigger a timer. Only its effects
   * change.
   *
   * @param state one of the text's own, or one of {@link LingeringStates}
   */
  public Transition asTaken(int state, Transition line, @Nullable Trigger trigger) {
    int own = state % old.states().size();
    boolean lingers = own != state;
    boolean rests = state == LingeringStates.resting(old);
    boolean isOutermost = (rests || !childStates.get(own)) && reachesOutermost(trigger);
    if (rests && (trigger == null || !isOutermost)) {
      // A key that rests gets no children.
      return keepsCopy(line) ? ending(line, true) : line;
    } else if (lingers
        && isOutermost
        && (hasCaughtUp || (rests && !hasPast) || lockstep().forgetsThePast(own, line, trigger))) {
      return ending(line, true);
    }
    boolean startsRound = !rests && startsRound(own, line, trigger);
    if (startsRound && !lingersAt(own, line, trigger) && !outlivesFailure(own, line, trigger)) {
      return ending(line, isLeftToNewText(own, line));
    } else if (!hasPast && isLastSuspect(own, line, trigger)) {
      return ending(line, false);
    } else if (!LingeringStates.fit(old)) {
      return line;
    } else if (rests ? !keepsCopy(line) : line.target() == Transition.DONE) {
      return hasPast && isOutermost && isOutOfStep(own, line, trigger)
          ? leading(line, LingeringStates.resets(old), LingeringStates.resting(old))
          : line;
    } else if (line.target() == Transition.STAY && (rests || (startsRound && !lingers))) {
      return leading(line, line.assignments(), old.states().size() + own);
    }
    return line.target() >= 0 && (lingers || startsRound)
        ? leading(line, line.assignments(), old.states().size() + line.target())
        : line;
  }

  /** Whether any instance comes to a state of {@link LingeringStates}. */
  public boolean addsStates() {
    int count = old.states().size();
    for (int state = 0; state < count; state++) {
      for (Transition line : old.states().get(state).transitions()) {
        for (int i = 0; i < Math.max(1, line.triggers().size()); i++) {
          Trigger trigger = line.triggers().isEmpty() ? null : line.triggers().get(i);
          if (asTaken(state, line, trigger).target() >= count) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Whether an instance that meets an event in a state lingers, and fails as a suspect. */
  public boolean lingers(String state, String event) {
    return LingeringStates.has(state) || lingering.contains(new Step(state, event));
  }

  private static Transition ending(Transition line, boolean isSilent) {
    List<Expr> failure = isSilent ? null : line.failure();
    return new Transition(
        line.triggers(),
        line.guard(),
        List.of(),
        failure,
        line.resolves(),
        Transition.DONE,
        line.place());
  }

  private static Transition leading(Transition line, List<Assignment> assignments, int target) {
    return new Transition(
        line.triggers(),
        line.guard(),
        assignments,
        line.failure(),
        line.resolves(),
        target,
        line.place());
  }

  /** Whether a step reaches the outermost instance, in every engine that holds it. */
  private boolean reachesOutermost(@Nullable Trigger trigger) {
    return trigger == null
        || ((old.mask(trigger) & ~old.levels()[0]) == 0 && changes(old, trigger));
  }

  /** Whether a failing line that starts a round may leave the new text out of step. */
  private boolean outlivesFailure(int state, Transition line, @Nullable Trigger trigger) {
    return hasPast && line.failure() != null && isOutOfStep(state, line, trigger);
  }

  /** Where the past is waived, a lingering instance ends with a failure of the round's event. */
  private boolean isLastSuspect(int state, Transition line, @Nullable Trigger trigger) {
    return trigger != null
        && line.failure() != null
        && lingering.contains(new Step(old.states().get(state).name(), trigger.event()));
  }

  private boolean isOutOfStep(int state, Transition line, @Nullable Trigger trigger) {
    return lockstep().isComparable() && !lockstep().endsAlike(state, line, trigger);
  }

  private Lockstep lockstep() {
    Lockstep known = lockstep == null ? new Lockstep(old, next) : lockstep;
    lockstep = known;
    return known;
  }

  private void findLingering(int state) {
    State from = old.states().get(state);
    for (Transition line : from.on()) {
      line.triggers().stream()
          .filter(each -> startsRound(state, line, each) && lingersAt(state, line, each))
          .forEach(each -> lingering.add(new Step(from.name(), each.event())));
    }
    if (from.after().stream()
        .anyMatch(line -> startsRound(state, line, null) && lingersAt(state, line, null))) {
      lingering.add(new Step(from.name(), TIMER));
    }
  }

  /** Whether a step could leave the key to the new text. A timer that fails has told of the key. */
  private boolean startsRound(int state, Transition line, @Nullable Trigger trigger) {
    if (childStates.get(state) || line.target() == Transition.DONE) {
      return false;
    } else if (trigger == null) {
      return RepeatingTimers.failsAgain(old, state, line)
          || (goesBack(state, line) && (line.failure() != null || isTakenUp(line.target())));
    } else if (line.target() == Transition.STAY) {
      return resetsAll(state, line)
          ? isTakenUp(state)
          : isOutgrown(state) && isWriter(trigger) && opens(line, trigger);
    }
    return opens(line, trigger) && (goesBack(state, line) || startsAfresh(state, line, trigger));
  }

  /** Whether the new text is the one to judge the event with which a line starts a round. */
  private boolean isLeftToNewText(int state, Transition line) {
    return !line.triggers().isEmpty()
        && (line.target() == state
            || (line.target() == Transition.STAY && !resetsAll(state, line)));
  }

  /** Whether to forget the instance at the start of a round could hide what breaks both texts. */
  private boolean lingersAt(int state, Transition line, @Nullable Trigger trigger) {
    if (!hasPast && (hasCaughtUp || trigger == null || losesOnlyVariables(line, trigger))) {
      return false;
    } else if (line.failure() != null) {
      return isLeftToNewText(state, line);
    } else if (trigger == null) {
      return true;
    }
    return !lockstep().forgetsThePast(state, line, trigger);
  }

  /** Where the past is waived, counts start again, but a key must keep its state. */
  private boolean losesOnlyVariables(Transition line, Trigger trigger) {
    if (line.failure() != null) {
      return line.guard() != null && readsVariables(line.guard());
    }
    return line.target() == Transition.STAY
        || firstLines(next, line, trigger).stream()
            .filter(HandoverSteps::keepsCopy)
            .map(first -> next.states().get(Math.max(0, first.target())).name())
            .allMatch(old.states().get(line.target()).name()::equals);
  }

  /** Whether an instance would stay in a state for ever, whose lines the new text has changed. */
  private boolean isOutgrown(int state) {
    State own = old.states().get(state);
    return own.deadline() == null
        && own.on().stream().allMatch(line -> line.target() == Transition.STAY)
        && isEdited(own);
  }

  private boolean isEdited(State own) {
    return next.states().stream()
        .filter(other -> other.name().equals(own.name()))
        .noneMatch(other ->
            own.on().stream()
                .flatMap(line -> line.triggers().stream())
                .allMatch(trigger -> effects(own, trigger).equals(effects(other, trigger))));
  }

  private static List<?> effects(State state, Trigger trigger) {
    return state.on().stream()
        .filter(line -> line.triggers().contains(trigger))
        .map(line -> List.of(conditions(line.guard()), line.assignments(), line.failure() != null))
        .toList();
  }

  /** Whether a trigger binds the outermost instance, and reaches every engine that holds it. */
  private boolean isWriter(Trigger trigger) {
    return old.mask(trigger) == old.levels()[0]
        && old.states().stream()
            .flatMap(state -> state.on().stream())
            .anyMatch(line -> line.triggers().contains(trigger) && keepsCopy(line));
  }

  /** Whether any line of a trigger changes an instance. */
  public static boolean changes(Rule rule, Trigger trigger) {
    return rule.states().stream()
        .flatMap(state -> state.on().stream())
        .filter(line -> line.triggers().contains(trigger))
        .anyMatch(line -> keepsCopy(line) || line.target() == Transition.DONE);
  }

  /** Users never see the states of a one-line form, so there an earlier state counts too. */
  private boolean goesBack(int state, Transition line) {
    return line.target() == state
        || (old.outline() != null && line.target() >= 0 && line.target() < state);
  }

  /** Whether a line of a cycle leaves the instance as the same event would leave a fresh one. */
  private boolean startsAfresh(int state, Transition line, Trigger trigger) {
    List<Transition> first = firstLines(old, line, trigger);
    return old.outline() == null
        && reachable(old, line.target()).get(state)
        && setsAllAfresh(old, line)
        && !first.isEmpty()
        && first.stream()
            .filter(other -> keepsCopy(other) || other.failure() == null)
            .allMatch(other ->
                other.target() == line.target() && other.assignments().equals(line.assignments()));
  }

  /** Whether a line leaves an instance with nothing to remember. */
  private boolean resetsAll(int state, Transition line) {
    return old.states().get(state).deadline() == null
        && !line.assignments().isEmpty()
        && line.assignments().size() == old.variables().size()
        && line.assignments().stream()
            .allMatch(
                set -> set.value().equals(old.variables().get(set.variable().index()).initial()));
  }

  /** Whether the new text starts on each event that matters in a state, resets apart. */
  private boolean isTakenUp(int state) {
    return old.states().get(state).on().stream()
        .filter(line -> !resetsAll(state, line) && (keepsCopy(line) || line.failure() != null))
        .allMatch(line -> line.triggers().stream().allMatch(trigger -> opens(line, trigger)));
  }

  /** Whether the new text starts an instance, or fails, on every event that takes an old line. */
  private boolean opens(Transition taken, Trigger trigger) {
    List<Transition> first = firstLines(next, taken, trigger);
    // A new text may have nothing to look up, and so not see the event at all.
    return !first.isEmpty()
        && (hasCaughtUp || next.lookedUpFields(trigger.event()).isEmpty())
        && keepsCopy(first.getLast())
        && first.stream().allMatch(line -> keepsCopy(line) || line.failure() != null);
  }

  /**
   * The lines of a text's first state that an event may take if it takes an old line, or none if it
   * may take none.
   */
  private static List<Transition> firstLines(Rule text, Transition taken, Trigger trigger) {
    List<Expr> known = fieldConditions(taken.guard());
    List<Transition> lines = new ArrayList<>();
    for (Transition line : text.states().getFirst().on()) {
      if (line.triggers().stream().anyMatch(first -> first.event().equals(trigger.event()))) {
        lines.add(line);
        if (known.containsAll(conditions(line.guard()))) {
          return lines;
        }
      }
    }
    return List.of();
  }

  static boolean setsAllAfresh(Rule rule, Transition line) {
    return line.assignments().size() == rule.variables().size()
        && line.assignments().stream().noneMatch(set -> readsVariables(set.value()));
  }

  /** The conditions of a guard that mean the same under any text. */
  static List<Expr> fieldConditions(@Nullable Expr guard) {
    return conditions(guard).stream().filter(part -> !readsVariables(part)).toList();
  }

  /** The parts that a guard joins with {@code and}. */
  public static List<Expr> conditions(@Nullable Expr guard) {
    List<Expr> parts = new ArrayList<>();
    if (guard instanceof Expr.Binary both && both.operator() == Expr.Operator.AND) {
      parts.addAll(conditions(both.left()));
      parts.addAll(conditions(both.right()));
    } else if (guard != null) {
      parts.add(guard);
    }
    return parts;
  }

  static boolean readsVariables(Expr value) {
    List<Expr> read = new ArrayList<>();
    value.forEach(read::add);
    return read.stream().anyMatch(Expr.VariableRef.class::isInstance);
  }

  /** A state, and all that arrows lead to from it. */
  private static BitSet reachable(Rule old, int from) {
    BitSet reached = new BitSet();
    BitSet waiting = new BitSet();
    waiting.set(from);
    for (int state = from; state >= 0; state = waiting.nextSetBit(0)) {
      reached.set(state);
      old.states().get(state).transitions().stream()
          .filter(line -> line.target() >= 0)
          .forEach(line -> waiting.set(line.target()));
      waiting.andNot(reached);
    }
    return reached;
  }

  static boolean keepsCopy(Transition line) {
    return line.target() >= 0
        || (line.target() == Transition.STAY && !line.assignments().isEmpty());
  }
}
