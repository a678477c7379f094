package io.slicewatch.rules;

import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the edits after which a key with a live instance could break both texts and get no verdict,
 * because its instance cannot {@linkplain LingeringStates linger} past its end.
 *
 * <p>That is so in every state that a child can be in. A child that rested would keep its parent
 * from being copied, and lines cannot tell a parent from a child.
 *
 * <p>A key that has only events in a window gets no instance of the old text. So it is lost too, if
 * that text's windows and instances bear on each other.
 */
public final class LostKeys {
  private final Rule old;
  private final Rule next;
  private final RuleSet declared;

  /** The states that an outermost instance can be in, and the first. */
  private final BitSet parentStates = new BitSet();

  private LostKeys(Rule old, Rule next, RuleSet declared) {
    this.old = old;
    this.next = next;
    this.declared = declared;
    addParentState(0);
  }

  /** Whether an edit may lose any, given the declarations that come with the new text. */
  public static boolean arePossible(Rule old, Rule next, RuleSet declared) {
    if (!Set.copyOf(old.parameters()).equals(Set.copyOf(next.parameters()))) {
      return false;
    } else if (!LingeringStates.fit(old)
        || windowsMeetInstances(old)
        || Lockstep.areTooLarge(old, next)) {
      return true;
    }
    BitSet childStates = HandoverSteps.childStates(old);
    if (childStates.isEmpty()) {
      return false;
    }
    LostKeys edit = new LostKeys(old, next, declared);
    Lockstep lockstep = new Lockstep(old, next);
    return childStates.stream().anyMatch(state -> edit.losesParent(state, lockstep))
        || (edit.childrenCanReturn() && childStates.stream().anyMatch(edit::losesChild));
  }

  private static boolean windowsMeetInstances(Rule old) {
    for (State state : old.windows().isEmpty() ? List.<State>of() : old.states()) {
      for (Trigger trigger : old.triggers()) {
        List<Transition> lines =
            state.on().stream().filter(line -> line.triggers().contains(trigger)).toList();
        if (windowsMeetInstances(old, lines)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Takes one event's lines in one state. Where a window leads to a failure, that is told. */
  private static boolean windowsMeetInstances(Rule old, List<Transition> lines) {
    boolean testsWindow = false;
    boolean testsVariable = false;
    for (Transition line : lines) {
      Expr guard = line.guard();
      testsWindow |= guard != null && readsWindow(old, guard);
      testsVariable |= guard != null && HandoverSteps.readsVariables(guard);
      boolean writes = line.target() != Transition.STAY || !line.assignments().isEmpty();
      if (testsWindow
          ? testsVariable || (writes && line.failure() == null)
          : line.assignments().stream().anyMatch(set -> readsWindow(old, set.value()))) {
        return true;
      }
    }
    return false;
  }

  private static boolean readsWindow(Rule text, Expr value) {
    return text.windows().stream().anyMatch(window -> window.isReadIn(value));
  }

  private void addParentState(int state) {
    parentStates.set(state);
    for (Transition line : old.states().get(state).transitions()) {
      if (line.target() >= 0
          && !parentStates.get(line.target())
          && old.canTake(outermost(), line)) {
        addParentState(line.target());
      }
    }
  }

  private int outermost() {
    return old.levels()[0];
  }

  private boolean isOfParent(Trigger trigger) {
    return (old.mask(trigger) & ~outermost()) == 0;
  }

  private List<Transition> endings(int state) {
    return old.states().get(state).transitions().stream()
        .filter(line -> line.target() == Transition.DONE)
        .toList();
  }

  private boolean losesParent(int state, Lockstep lockstep) {
    return parentStates.get(state)
        && endings(state).stream()
            .anyMatch(line ->
                line.triggers().isEmpty()
                    ? !lockstep.endsAlike(state, line, null)
                    : line.triggers().stream()
                        .anyMatch(
                            each -> isOfParent(each) && !lockstep.endsAlike(state, line, each)));
  }

  private boolean losesChild(int state) {
    return endings(state).stream()
        .anyMatch(line ->
            line.triggers().isEmpty()
                || !line.triggers().stream().allMatch(this::endsEveryNewChild));
  }

  private boolean endsEveryNewChild(Trigger trigger) {
    return old.parameters().equals(next.parameters())
        && Arrays.equals(old.levels(), next.levels())
        && HandoverSteps.childStates(next).stream()
            .mapToObj(next.states()::get)
            .allMatch(state -> alwaysEnds(state, trigger));
  }

  private static boolean alwaysEnds(State state, Trigger trigger) {
    return state.on().stream()
        .filter(line -> line.triggers().contains(trigger))
        .takeWhile(line -> line.target() == Transition.DONE)
        .anyMatch(line -> line.guard() == null);
  }

  /** Whether a child that has ended can start again, or fail with no instance to copy. */
  private boolean childrenCanReturn() {
    for (int state : parentStates.stream().toArray()) {
      for (Transition line : old.states().get(state).on()) {
        if ((HandoverSteps.keepsCopy(line) || (state == 0 && line.failure() != null))
            && line.triggers().stream().anyMatch(each -> isOfChild(each) && !mintsChild(each))) {
          return true;
        }
      }
    }
    return old.levels().length > 2;
  }

  private boolean isOfChild(Trigger trigger) {
    return old.mask(trigger) == old.fullMask();
  }

  private boolean mintsChild(Trigger trigger) {
    EventDeclaration event = declared.declarations().get(trigger.event());
    return event != null
        && old.parameters(old.fullMask() & ~outermost()).stream()
            .mapToInt(
                name -> event.schema().indexOf(trigger.fieldByParameter().getOrDefault(name, name)))
            .anyMatch(field -> field >= 0 && event.isNewKey(field));
  }
}
