package io.slicewatch.rules.program;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * What the instances of release 0.1.0 do not tell. It ran the outline of a one-line form, and some
 * outlines forget what the exact machine needs.
 *
 * <ul>
 *   <li>After an outcome, {@code followed by ... never both} ignored a new trigger, so a round may
 *       be open unseen.
 *   <li>{@code no ... after ... until} kept nothing of a child's {@code until}, and ignored one
 *       that also failed. So a ban may have been lifted unseen.
 *   <li>An event that starts a ban or a heartbeat did so even where the {@code if} of an {@code
 *       until} picks it. So an instance may exist that the sentence never started.
 *   <li>{@code at most N times} stopped counting at N. Such a count is a lower bound, so under a
 *       higher limit any event may be one too many. A restore moves the instance to extra states.
 * </ul>
 */
public final class FirstRelease {
  /** Where a failure leads that is certain only if 0.1.0 left enough events uncounted. */
  public static final String PERHAPS_OVER = "perhaps_over";

  private static final int WAITING = 1;
  private static final int STATES_WITH_ROUNDS = 4;

  private static final int FORBIDDEN = 1;

  private static final int COUNTING = 1;
  private static final int PERHAPS = 2;
  private static final int OVER = 3;

  private FirstRelease() {}

  /** Adds the states that a text needs, if any, after its own. */
  static Rule withStates(Rule text) {
    return isCounter(text) ? withLowerBounds(text) : text;
  }

  /** Returns how many states a version has without the extra ones. */
  public static int ownStateCount(RuleVersion rule) {
    return rule.history.latest.states().size();
  }

  /** Whether 0.1.0 may have left an instance in another state than the rule's sentence asks. */
  public static boolean mayHaveMisread(RuleVersion rule) {
    Rule outline = rule.written().outline();
    return outline != null
        && !rule.written().isCountingForm()
        && !outline.states().equals(rule.written().states());
  }

  /** Whether a round that 0.1.0 overlooked may be open this long after it stopped. */
  public static boolean mayHaveUnseenRound(RuleVersion rule, long afterNs) {
    Rule outline = rule.written().outline();
    return outline != null
        && outline.states().size() == STATES_WITH_ROUNDS
        && outline.states().get(WAITING).name().equals("waiting")
        && afterNs <= rule.timer(WAITING).durationNs();
  }

  /** Whether 0.1.0 may have overlooked the end of a ban that it left in force. */
  public static boolean mayHaveUnseenLift(RuleVersion rule) {
    Rule outline = rule.written().outline();
    if (outline == null || !outline.states().get(FORBIDDEN).name().equals("forbidden")) {
      return false;
    }
    return rule.written().states().get(FORBIDDEN).on().stream()
        .anyMatch(line ->
            line.target() > FORBIDDEN || (line.target() == Line.DONE && line.failure() != null));
  }

  /** Whether 0.1.0 may have started a ban or a heartbeat that the rule's sentence does not. */
  public static boolean mayHaveFalseStart(RuleVersion rule) {
    Rule outline = rule.written().outline();
    return outline != null
        && List.of("forbidden", "alive").contains(outline.states().get(1).name())
        && !outline.states().getFirst().equals(rule.written().states().getFirst());
  }

  /**
   * Returns the state for an instance that any release without the extra states stored. The second
   * one counted on from where the first had stopped, and left no sign of it.
   */
  public static int counterState(RuleVersion rule, int state, Frame variables, long openedNs) {
    Rule text = rule.written();
    return rule.history.isOfFirstRelease
            && isCounter(text)
            && openedNs < rule.history.firstReleaseUntilNs
            && variables.number(0) >= limit(text)
        ? OVER
        : state;
  }

  private static boolean isCounter(Rule text) {
    return text.isCountingForm() && text.variables().getFirst().name().equals("_count");
  }

  /** The limit is the last literal in the guard of the failing line. */
  private static long limit(Rule counter) {
    List<Expr> parts = new ArrayList<>();
    Objects.requireNonNull(counter.states().get(COUNTING).on().getFirst().guard())
        .forEach(parts::add);
    return ((Expr.IntLiteral) parts.getLast()).value();
  }

  /** Every event fails, and the state that it enters tells whether that is certain. */
  private static Rule withLowerBounds(Rule text) {
    State counting = text.states().get(COUNTING);
    Transition over = counting.on().getFirst();
    Transition within = counting.on().getLast();
    List<Transition> lines = List.of(failing(over, over, OVER), failing(within, over, PERHAPS));
    List<State> states = new ArrayList<>(text.states());
    states.add(new State(PERHAPS_OVER, lines, null, List.of(), counting.place()));
    states.add(new State("over", lines, null, List.of(), counting.place()));
    return text.withStates(states);
  }

  private static Transition failing(Transition line, Transition like, int target) {
    return new Transition(
        line.triggers(), line.guard(), line.assignments(), like.failure(), target, line.place());
  }
}
