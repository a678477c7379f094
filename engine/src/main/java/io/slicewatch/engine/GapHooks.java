package io.slicewatch.engine;

import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Where reasoning about gaps joins the engine. Rows follow accepted events only, and never change
 * because of a gap. The hooks see what happens to them, and decide what becomes of the verdicts.
 * They may read {@link Instances} at any of these calls. Notices and snapshots go straight to
 * {@code gaps.Doubts}, which implements this.
 */
public interface GapHooks {
  /**
   * The engine asks this when it first meets a rule, after a restore or a change of program, and
   * after each call here about that rule.
   */
  Interest interest(int rule);

  /** Whether that would be idle if the rule had no windows. */
  boolean isOnlyForWindows(int rule);

  /**
   * Returns the interest in the bindings that are not {@link #kept}, from the rule's cut until a
   * time or the next notice. It leaves out the steps that may truly have come after the start of a
   * gap.
   */
  Interest interestInUnkept(int rule, long untilNs);

  /**
   * Returns the bindings whose every step must be shown, or null if there is none. The same goes
   * for those that contain one. Call this at the rule's cut.
   */
  @Nullable KeptBindings kept(int rule);

  /**
   * Whether, from a rule's cut until a time, gaps leave the totals of each binding without a case
   * unknown, whatever the order of its sums. The rule must {@linkplain RaceFacts#hasOnlyOpenSums
   * only keep totals}.
   */
  boolean hasUnknownTotals(int rule, long untilNs);

  /** Whether a binding is followed step by step, and so may be known better than the others. */
  boolean hasCase(int rule, Binding binding);

  /** Whether so much was lost that only a sample of a rule's suspects is listed, at its cut. */
  boolean samplesSuspects(int rule);

  /**
   * Whether a whole binding's deadline surely raises nothing that is in that sample, and leaves
   * nothing behind, if no notice and no event of the binding is near it. Call this at the rule's
   * cut.
   */
  boolean endsUnheard(int rule, Binding binding, int state, long deadlineNs, Instance.Story story);

  /** Takes a lost or late event, after earlier timers. Through an input it is only reported. */
  void lost(Route route, EventBlock block, int event);

  /** An event that touches the engine's range is about to be applied. Earlier timers have fired. */
  void beforeEvent(Route route, EventBlock block, int event);

  /**
   * An event at a level has left no trace in its own binding's row: there is none, or it took no
   * line that sets or enters a state. Any verdict has been raised, and the row is still as it was.
   *
   * @param state the row's, or {@link StepState#ABSENT}
   * @param ends whether the row is about to end
   */
  void untraced(Route route, EventBlock block, int event, int state, boolean ends);

  /** An instance's timer is about to fire. Timers fire in order of deadline. */
  void beforeTimer(Instance instance);

  /**
   * Takes a verdict in place of the sink, while the row is still as it was before the step.
   *
   * @param route that of the event in the block, or null for a deadline
   * @param owned whether this engine is the one that reports for the binding
   */
  void raised(
      int rule,
      Binding binding,
      Verdict verdict,
      boolean owned,
      @Nullable Route route,
      EventBlock block,
      int event);

  /** The rule's cut has moved to this time. Its timers have fired. */
  void advanced(int rule, long timeNs);

  /** The rule is checked no further than this time, and nothing that is held for it is needed. */
  void abandoned(int rule, long checkedNs);

  /**
   * A failure, or the one that stands for it in another order, may truly have come as late as
   * {@code latestNs}. Tell this even while idle.
   */
  void mayBeLater(RuleVersion rule, long timeNs, long latestNs);

  /** Whether another engine has reported failures from before these rules' start. */
  boolean arePastsPartlyJudged();

  /**
   * Until a time, other orders may give some binding another instance. Tell this even while idle.
   */
  void mayDiffer(RuleVersion rule, long untilNs);

  /**
   * Returns some of the gaps that put a binding in doubt at its rule's cut, whether or not it has
   * an instance. With none, the rows show it exactly. This changes nothing.
   */
  List<Verdict.Gap> gapsDoubting(int rule, Binding binding);

  /**
   * Visits the bindings with these keys whose doubt is stored, as after a drop with known keys.
   * Only keys that some event of the rule has together are searched.
   */
  void forEachCaseUnder(int rule, Binding part, Consumer<Binding> action);

  /** Sends some of what is held to disk. Call this between steps, while memory is full. */
  void relieve();

  /** Returns a hash of what is held for a rule, or 0 if nothing is. */
  long digest(int rule);

  /** Whether nothing about a rule is in doubt or held back. */
  boolean holdsNothing(int rule);

  /** Returns about how much memory is held. */
  long bytes();

  /** Frees what is held. */
  void close();
}
