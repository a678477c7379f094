package io.slicewatch.rules.ast;

import io.slicewatch.rules.ast.Expr.Binary;
import io.slicewatch.rules.ast.Expr.Operator;
import io.slicewatch.rules.ast.Expr.VariableRef;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells from a rule's text how the errors of its steps' times can reach its verdicts.
 *
 * <p>A variable that is set from {@code time} is an <em>instant</em> if it is always one step's
 * time plus something exact, and so is off by no more than that step. Any other, such as a duration
 * or a sum of them, is a <em>measure</em>.
 *
 * <p>A <em>test</em> is a comparison that reads either, or the time. It is <em>plain</em> if it is
 * an inequality in the time and at most one instant, as {@code time - last > 5s} is. Such a test
 * changes its answer once as the time grows, so trying both ends of the error covers all of it.
 */
public final class ClockUse {
  private record Term(Expr value, boolean isAdded) {}

  private final Rule rule;
  private final BitSet inexact = new BitSet();
  private final BitSet measures = new BitSet();
  private final BitSet rangedTriggers = new BitSet();
  private final BitSet unfollowedStates = new BitSet();
  private final boolean needsFollowing;
  private final boolean weighsVariables;

  public ClockUse(Rule rule) {
    this.rule = rule;
    List<Transition> lines =
        rule.states().stream().flatMap(state -> state.transitions().stream()).toList();
    List<Transition.Assignment> sets =
        lines.stream().flatMap(line -> line.assignments().stream()).distinct().toList();
    spread(sets, inexact, set -> isInexact(set.value()));
    spread(sets, measures, set -> isInexact(set.value()) && !isInstant(set));
    this.needsFollowing =
        lines.stream().anyMatch(line -> readsAny(line.guard(), this::isMeasure))
            || rule.states().stream().anyMatch(this::timerNeedsRanges);
    this.weighsVariables =
        needsFollowing
            || lines.stream()
                .flatMap(line -> tests(line.guard()))
                .anyMatch(test -> !isPlain(test) && readsAny(test, this::isStored));
    rule.states().forEach(this::findRangedTriggers);
    for (int state = 0; inexact.isEmpty() && state < rule.states().size(); state++) {
      unfollowedStates.set(state, !needsFollowing || !timersReachRanges(state, new BitSet()));
    }
  }

  private boolean timersReachRanges(int index, BitSet visited) {
    if (index < 0 || visited.get(index)) {
      return false;
    }
    visited.set(index);
    State state = rule.states().get(index);
    return timerNeedsRanges(state)
        || state.after().stream().anyMatch(line -> timersReachRanges(line.target(), visited));
  }

  private static void spread(
      List<Transition.Assignment> sets, BitSet variables, Predicate<Transition.Assignment> joins) {
    for (int known = -1; known != variables.cardinality(); ) {
      known = variables.cardinality();
      sets.stream().filter(joins).forEach(set -> variables.set(set.variable().index()));
    }
  }

  /** The time less a field is the age of a date, and may be anything. */
  private boolean isInstant(Transition.Assignment set) {
    return set.variable().type() == FieldType.INT
        && countsFromOneStep(set.value())
        && terms(set.value(), true)
            .allMatch(term -> term.isAdded || term.value instanceof Expr.Literal);
  }

  private boolean countsFromOneStep(Expr expr) {
    List<Term> steps = terms(expr, true).filter(term -> isInexact(term.value)).toList();
    return steps.size() == 1 && steps.getFirst().isAdded && isOneTime(steps.getFirst().value);
  }

  private boolean isOneTime(Expr expr) {
    return expr instanceof Expr.Time || (isStored(expr) && !isMeasure(expr));
  }

  private boolean timerNeedsRanges(State state) {
    return state.after().stream().anyMatch(line -> hasTest(line.guard()))
        || (state.deadline() instanceof Deadline.At at
            && isInexact(at.timeNs())
            && !countsFromOneStep(at.timeNs()));
  }

  /** Of the other tests, which a one-line form makes for itself, only one bears on any event. */
  private boolean isWritten(Expr test) {
    return rule.outline() == null || !readsAny(test, VariableRef.class::isInstance);
  }

  private void findRangedTriggers(State state) {
    int[] counts = new int[rule.triggers().size()];
    BitSet written = new BitSet();
    for (Transition line : state.on()) {
      for (Expr test : tests(line.guard()).toList()) {
        for (Trigger trigger : line.triggers()) {
          int index = rule.triggers().indexOf(trigger);
          counts[index] += isPlain(test) ? 1 : 2;
          if (isWritten(test)) {
            written.set(index);
          }
        }
      }
    }
    written.stream().filter(trigger -> counts[trigger] > 1).forEach(rangedTriggers::set);
  }

  private Stream<Expr> tests(@Nullable Expr guard) {
    return switch (guard) {
      case null -> Stream.empty();
      case Expr.Not not -> tests(not.operand());
      case Binary pair when pair.operator() == Operator.AND || pair.operator() == Operator.OR ->
          Stream.concat(tests(pair.left()), tests(pair.right()));
      case Binary pair when asksIfSet(pair.left(), pair.right()) -> Stream.empty();
      case Binary pair when asksIfSet(pair.right(), pair.left()) -> Stream.empty();
      default -> isInexact(guard) ? Stream.of(guard) : Stream.empty();
    };
  }

  private boolean asksIfSet(Expr variable, Expr comparedWith) {
    return Dates.isUnsetMark(comparedWith, variable) && !isMeasure(variable);
  }

  private boolean isPlain(Expr test) {
    if (!(test instanceof Binary pair)
        || pair.operator() == Operator.EQUAL
        || pair.operator() == Operator.NOT_EQUAL) {
      return false;
    }
    List<Expr> times =
        Stream.concat(terms(pair.left(), true), terms(pair.right(), false))
            .map(Term::value)
            .filter(this::isInexact)
            .toList();
    return times.size() <= 2
        && times.stream().allMatch(this::isOneTime)
        && times.stream().filter(Expr.Time.class::isInstance).count() == 1;
  }

  private static Stream<Term> terms(Expr expr, boolean isAdded) {
    return expr instanceof Binary sum
            && (sum.operator() == Operator.ADD || sum.operator() == Operator.SUBTRACT)
        ? Stream.concat(
            terms(sum.left(), isAdded),
            terms(sum.right(), isAdded == (sum.operator() == Operator.ADD)))
        : Stream.of(new Term(expr, isAdded));
  }

  private boolean isStored(Expr part) {
    return part instanceof VariableRef variable && inexact.get(variable.index());
  }

  private boolean isMeasure(Expr part) {
    return part instanceof VariableRef variable && measures.get(variable.index());
  }

  private static boolean readsAny(@Nullable Expr expr, Predicate<Expr> isWanted) {
    List<Expr> parts = new ArrayList<>();
    if (expr != null) {
      expr.forEach(parts::add);
    }
    return parts.stream().anyMatch(isWanted);
  }

  /** Whether a value follows from the time of this step, or of an earlier one. */
  public boolean isInexact(@Nullable Expr expr) {
    return readsAny(expr, part -> part instanceof Expr.Time || isStored(part));
  }

  /** The instants and the measures. */
  public int[] inexactVariables() {
    return inexact.stream().toArray();
  }

  public boolean isInstant(int variable) {
    return inexact.get(variable) && !measures.get(variable);
  }

  public boolean hasTest(@Nullable Expr guard) {
    return tests(guard).findAny().isPresent();
  }

  /** The same, less the tests by which a one-line form counts. Those steer nothing. */
  public boolean hasWrittenTest(Expr guard) {
    return tests(guard).anyMatch(this::isWritten);
  }

  /**
   * Whether a guard reads a measure, or a timer has a test or a deadline that does not count from
   * one step. An instance's worst error is then not enough, and each variable needs a range.
   */
  public boolean needsFollowing() {
    return needsFollowing;
  }

  /** Whether no time is stored, and no timer that needs ranges can fire before the next event. */
  public boolean hasNothingToFollowIn(int state) {
    return unfollowedStates.get(state);
  }

  /** Whether a shift of the step's time cannot stand for the errors of the variables. */
  public boolean weighsVariables() {
    return weighsVariables;
  }

  /** Whether trying both ends of the error is not enough for a trigger's events. */
  public boolean needsRanges(int trigger) {
    return needsFollowing || rangedTriggers.get(trigger);
  }
}
