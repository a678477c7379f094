package io.slicewatch.engine;

import java.util.BitSet;

/**
 * An engine as its own parts see it: gaps, races, windows, look-ups, the rings and the sieve. The
 * whole interface, for those who run an engine, is {@code rows.Engine}.
 *
 * <p>Rules are named by their index in the program. A rule's <em>cut</em> is the event time up to
 * which, inclusive, it has had every event and fired every timer.
 */
public interface EngineCore extends Instances {
  /** The cut of a rule that has never been advanced. */
  long BEGINNING = Long.MIN_VALUE;

  /** The cut of a rule that has been given up for good, and so wants no input. */
  long ABANDONED = Long.MAX_VALUE;

  /** Applies events to some of the rules, firing each rule's earlier timers before each event. */
  void apply(EventBlock block, BitSet rules);

  /** Runs something in its place among a rule's input, once the timers before a time have fired. */
  void runAt(int rule, long timeNs, Runnable action);

  long cutNs(int rule);

  /** Counts steps that reasoning about doubt has taken against a rule's part of the turn. */
  void charge(int rule, int steps);

  /** Does the same for work that must not get the rule suspended, since it ends by itself. */
  void spend(int rule, long steps);

  boolean isInterrupted(int rule);

  /** Reads the instance with exactly this binding, or its absence, and allocates nothing. */
  void stepState(int rule, Binding binding, StepState into);

  /** The last cut at which release 0.1.0 left any of this state, or {@link #BEGINNING}. */
  long firstReleaseCutNs();

  /** Has it asked again for its {@linkplain GapHooks#interest interest} in a rule. */
  void askGaps(int rule);

  /** Returns the engine's reasoning about gaps. */
  GapHooks gaps();

  /** Reports a resolution that no row gives, past all reasoning about doubt. */
  void resolved(Verdict resolution);

  /** Returns what that reasoning needs to know of races, windows and look-ups. */
  OtherDoubts others();
}
