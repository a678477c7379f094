package io.slicewatch.rules.program;

import io.slicewatch.rules.Lengthening;
import io.slicewatch.rules.LingeringStates;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import java.util.ArrayList;
import java.util.List;

/**
 * The edits that have lengthened one version's timers, and the states that they add to it.
 *
 * <p>Rows, gaps and races all take a state's duration to be fixed. So each edit adds two copies of
 * its state, under the same name. From the edit on, arrows lead to the <em>whole</em> copy, which
 * has the new duration. An instance that entered earlier goes to the <em>remainder</em> at its old
 * deadline, and there waits for the difference.
 *
 * <p>The copies come after the text's own states. Those of {@link LingeringStates} follow, and
 * never move, since a version that has been replaced is edited no more.
 */
final class LongerTimers {
  static final LongerTimers NONE = new LongerTimers(List.of());

  /** Engines reserve room for this many edits of each failing timer. */
  private static final int MOST_EDITS_OF_A_TIMER = 8;

  private record Edit(long fromNs, Lengthening timer) {}

  private final List<Edit> edits;

  private LongerTimers(List<Edit> edits) {
    this.edits = edits;
  }

  /** How many states such edits may add to a text. */
  static int mostAddedStates(Rule text) {
    long timers = Lengthening.possibleCount(text);
    return (int)
        Math.min(
            2 * MOST_EDITS_OF_A_TIMER * timers, Rule.MAX_STATES - LingeringStates.mostStates(text));
  }

  int addedStates() {
    return 2 * edits.size();
  }

  /** These, and then those by which one text differs from another. */
  LongerTimers followedBy(long fromNs, Rule before, Rule after) {
    List<Edit> all = new ArrayList<>(edits);
    Lengthening.between(before, after).forEach(timer -> all.add(new Edit(fromNs, timer)));
    return all.size() == edits.size() ? this : new LongerTimers(List.copyOf(all));
  }

  /** Only those up to and including a time. */
  LongerTimers through(long timeNs) {
    return new LongerTimers(edits.stream().filter(edit -> edit.fromNs <= timeNs).toList());
  }

  /** See {@link RuleVersion#addedWaitNs}. */
  long addedWaitNs(long afterNs, long untilNs) {
    long sumNs = 0;
    for (int i = 0; i < edits.size() && edits.get(i).fromNs <= untilNs; i++) {
      Edit edit = edits.get(i);
      sumNs = edit.fromNs > afterNs ? Timer.later(sumNs, edit.timer.addedNs()) : sumNs;
    }
    return sumNs;
  }

  /** See {@link RuleVersion#prolongedNs}. */
  long prolongedNs(long afterNs, long endNs) {
    long lastNs = endNs;
    for (int i = 0; i < edits.size() && edits.get(i).fromNs <= lastNs; i++) {
      Edit edit = edits.get(i);
      lastNs = edit.fromNs > afterNs ? Timer.later(lastNs, edit.timer.addedNs()) : lastNs;
    }
    return lastNs;
  }

  /** See {@link RuleVersion#writtenState}. */
  int writtenState(int state, int ownStates) {
    if (state < ownStates) {
      return state;
    }
    return state < ownStates + addedStates()
        ? edits.get((state - ownStates) / 2).timer.state()
        : (state - addedStates()) % ownStates;
  }

  /** Adds the copies to a machine whose own states have their first durations. */
  Rule addTo(Rule machine, int ownStates) {
    if (edits.isEmpty()) {
      return machine;
    }
    List<State> redirected =
        machine.states().stream()
            .map(state ->
                state.withLines(
                    redirect(state.on(), ownStates), redirect(state.after(), ownStates)))
            .toList();
    List<State> states = new ArrayList<>(redirected.subList(0, ownStates));
    for (Edit edit : edits) {
      State own = redirected.get(edit.timer.state());
      states.add(own.withDuration(edit.timer.afterNs()));
      states.add(own.withDuration(edit.timer.addedNs()));
    }
    for (int state = 0; state < states.size(); state++) {
      int edit = nextEdit(state, ownStates);
      if (edit < edits.size()) {
        states.set(state, waitingOn(states.get(state), edit, ownStates));
      }
    }
    states.addAll(redirected.subList(ownStates, redirected.size()));
    return machine.withStates(states);
  }

  /** Puts before each arrow to an edited state one to each whole copy, the newest first. */
  private List<Transition> redirect(List<Transition> lines, int ownStates) {
    List<Transition> redirected = new ArrayList<>();
    for (Transition line : lines) {
      for (int i = edits.size() - 1; i >= 0; i--) {
        if (edits.get(i).timer.state() == line.target()) {
          redirected.add(onceInForce(i, line.withTarget(ownStates + 2 * i)));
        }
      }
      redirected.add(
          line.target() < ownStates ? line : line.withTarget(line.target() + addedStates()));
    }
    return List.copyOf(redirected);
  }

  /** Has a state's deadline lead to an edit's remainder, once that is in force. */
  private State waitingOn(State state, int edit, int ownStates) {
    Transition wait =
        new Transition(List.of(), null, List.of(), null, ownStates + 2 * edit + 1, state.place());
    List<Transition> after = new ArrayList<>(state.after());
    after.addFirst(onceInForce(edit, wait));
    return state.withLines(state.on(), List.copyOf(after));
  }

  /** The time of the next edit to lengthen a state or a copy, or {@link Timer#NEVER}. */
  long lengthenedNs(int state, int ownStates) {
    int edit = nextEdit(state, ownStates);
    return edit < edits.size() ? edits.get(edit).fromNs : Timer.NEVER;
  }

  /** The index of that edit, which is past the last if there is none. */
  private int nextEdit(int state, int ownStates) {
    int edit = state < ownStates ? 0 : (state - ownStates) / 2 + 1;
    while (edit < edits.size() && edits.get(edit).timer.state() != writtenState(state, ownStates)) {
      edit++;
    }
    return edit;
  }

  private Transition onceInForce(int edit, Transition line) {
    return Splicer.during(line, line.triggers(), edits.get(edit).fromNs, null);
  }
}
