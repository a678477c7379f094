package io.slicewatch.rules;

import io.slicewatch.rules.ast.Deadline;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides at which steps an instance of a replaced text is forgotten, so that a busy key does not
 * keep that text alive. They are the steps that start a new round, and only where the new text then
 * watches the key and the old one cannot get it back.
 *
 * <p>If the new text has missed events of the key that may still matter, the instance <em>lingers
 * </em> instead. Its failures are then suspects, since the new text may or may not be broken too,
 * and it ends with the first on an event that the new text takes up.
 */
public final class Handover {
  /** Stands for a timer where an event's name is asked for. */
  public static final String TIMER = "";

  /** What becomes of a line. */
  public enum Fate {
    AS_WRITTEN,
    /** It reports its failure, if it has one, and ends the instance. */
    ENDS,
    /** It ends the instance and reports nothing, since the new text judges its event. */
    ENDS_SILENTLY
  }

  private record Step(String state, String event) {}

  private final Rule old;
  private final Rule next;
  private final boolean hasPast;

  /** A child that was forgotten in one of these would be copied from its parent again. */
  private final BitSet childStates = new BitSet();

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
      NavigableMap<Long, Handover> all, long fromNs, Rule old, Rule next, boolean hasPast) {
    all.tailMap(fromNs, true).clear();
    all.put(fromNs, new Handover(old, next, hasPast));
    if (hasPast
        && next.isCountingForm()
        && next.states().getLast().deadline() instanceof Deadline.After window
        && fromNs + window.durationNs() > fromNs) {
      all.put(fromNs + window.durationNs(), new Handover(old, next, false));
    }
  }

  private Handover(Rule old, Rule next, boolean hasPast) {
    this.old = old;
    this.next = next;
    this.hasPast = hasPast;
    List<Integer> deeper = new ArrayList<>();
    for (int level = 1; level < old.levels().length; level++) {
      deeper.add(old.levels()[level]);
    }
    for (int state = 0; state < old.states().size(); state++) {
      for (Transition line : old.states().get(state).on()) {
        if (keepsCopy(line) && line.triggers().stream().map(old::mask).anyMatch(deeper::contains)) {
          childStates.or(reachable(line.target() == Transition.STAY ? state : line.target()));
        }
      }
    }
    for (int state = 0; state < old.states().size(); state++) {
      findLingering(state);
    }
  }

  /** What becomes of a line of a state that an event takes, or with no trigger a timer. */
  public Fate fate(int state, Transition line, @Nullable Trigger trigger) {
    if (startsRound(state, line, trigger) && !lingersAt(state, line, trigger)) {
      return isLeftToNewText(state, line) ? Fate.ENDS_SILENTLY : Fate.ENDS;
    }
    boolean isLast =
        trigger != null
            && line.failure() != null
            && line.target() != Transition.DONE
            && old.states().get(state).on().stream()
                .filter(other -> other.triggers().contains(trigger))
                .anyMatch(other ->
                    startsRound(state, other, trigger) && lingersAt(state, other, trigger));
    return isLast ? Fate.ENDS : Fate.AS_WRITTEN;
  }

  /** Whether an instance that meets an event in a state lingers, and fails as a suspect. */
  public boolean lingers(String state, String event) {
    return lingering.contains(new Step(state, event));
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
      return goesBack(state, line) && (line.failure() != null || isTakenUp(line.target()));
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
    if (!hasPast && (trigger == null || losesOnlyVariables(line, trigger))) {
      return false;
    } else if (line.failure() != null) {
      return isLeftToNewText(state, line);
    } else if (trigger == null) {
      return true;
    }
    lockstep = lockstep == null ? new Lockstep(old, next) : lockstep;
    return !lockstep.forgetsThePast(state, line, trigger);
  }

  /** Where the past is waived, counts start again, but a key must keep its state. */
  private boolean losesOnlyVariables(Transition line, Trigger trigger) {
    if (line.failure() != null) {
      return line.guard() != null && readsVariables(line.guard());
    }
    return line.target() == Transition.STAY
        || firstLines(next, line, trigger).stream()
            .filter(Handover::keepsCopy)
            .map(first -> next.states().get(Math.max(0, first.target())).name())
            .allMatch(old.states().get(line.target()).name()::equals);
  }

  /** Whether an instance would stay in a state for ever, whose lines the new text has changed. */
  private boolean isOutgrown(int state) {
    State own = old.states().get(state);
    if (own.deadline() != null
        || own.on().stream().anyMatch(line -> line.target() != Transition.STAY)) {
      return false;
    }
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

  /** Users never see the states of a one-line form, so there an earlier state counts too. */
  private boolean goesBack(int state, Transition line) {
    return line.target() == state
        || (old.outline() != null && line.target() >= 0 && line.target() < state);
  }

  /** Whether a line of a cycle leaves the instance as the same event would leave a fresh one. */
  private boolean startsAfresh(int state, Transition line, Trigger trigger) {
    List<Transition> first = firstLines(old, line, trigger);
    return old.outline() == null
        && reachable(line.target()).get(state)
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
    return !first.isEmpty()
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
  static List<Expr> conditions(@Nullable Expr guard) {
    List<Expr> parts = new ArrayList<>();
    if (guard instanceof Expr.Binary both && both.operator() == Expr.Operator.AND) {
      parts.addAll(conditions(both.left()));
      parts.addAll(conditions(both.right()));
    } else if (guard != null) {
      parts.add(guard);
    }
    return parts;
  }

  private static boolean readsVariables(Expr value) {
    List<Expr> read = new ArrayList<>();
    value.forEach(read::add);
    return read.stream().anyMatch(Expr.VariableRef.class::isInstance);
  }

  /** A state, and all that arrows lead to from it. */
  private BitSet reachable(int from) {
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

  private static boolean keepsCopy(Transition line) {
    return line.target() >= 0
        || (line.target() == Transition.STAY && !line.assignments().isEmpty());
  }
}
