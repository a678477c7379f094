package io.slicewatch.engine;

import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.List;

/**
 * What the reasoning about gaps asks about the other causes of doubt: races, windows and look-ups.
 */
public interface OtherDoubts {
  /** Returns what is known of a rule's races in the stretch that is being applied. */
  RaceFacts races(int rule);

  /** The worst error bound of any event that was applied from a time on. */
  int worstErrorNs(long oldestNs);

  /** Whether a race bears on the suspect that a gap has just made, which so stays a suspect. */
  boolean raceBearsOnLastSuspect(VerdictId id);

  /** Asks about the failure of an event, which had truly come by {@code latestNs}. */
  IndirectDoubt ofEvent(Binding binding, Route route, EventBlock block, int event, long latestNs);

  /** Does the same for a deadline. */
  IndirectDoubt ofDeadline(Binding binding, RuleVersion rule, long deadlineNs, long latestNs);

  /** Some of what puts a binding in doubt through its windows or look-ups, at its rule's cut. */
  List<Verdict.Gap> gapsDoubting(int rule, Binding binding);

  /**
   * Whether a rule with look-ups that lies here lay outside a snapshot, which then lacks the gaps
   * made of its late events.
   */
  boolean isSavedElsewhere(int rule, PositionRange snapshot);
}
