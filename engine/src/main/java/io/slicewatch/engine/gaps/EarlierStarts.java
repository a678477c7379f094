package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Instance;
import io.slicewatch.engine.Times;
import io.slicewatch.rules.program.Timer;

/**
 * Finds the timeouts that a gap before their instance can only have brought forward. Whatever it
 * left, the opening event found or put the true instance in the row's state. That one has met the
 * same events since, and so has timed out too, at the row's deadline or before.
 */
final class EarlierStarts {
  private EarlierStarts() {}

  /** Whether a row's failing deadline is such a timeout. */
  static boolean failAlike(Cases cases, Instance row) {
    RuleShape shape = cases.shape();
    Instance.Story story = row.story();
    long deadlineNs = row.deadlineNs();
    long earliestNs = Times.plus(story.openedNs(), -story.worstErrorNs());
    Timer timer = shape.version.timer(row.state());
    if (shape.version.variables().count() > 0
        || deadlineNs >= shape.version.drainFromNs()
        || !shape.hasOnlyOpened(story)
        || timer.isComputed()
        || timer.lines().length > 1
        || cases.timeline.hiddenBetween(earliestNs, deadlineNs) != 0
        || cases.presumption.isBlurredAtOrAfter(earliestNs)
        || cases.concern(row.binding())) {
      return false;
    }
    States states = shape.states(false);
    Standing standing = cases.standing(row.binding(), row, deadlineNs);
    if (cases.mayBeEarlierTexts(standing.fromNs())) {
      // The instance that timed out sooner may be that text's, which has reported it.
      return false;
    }
    long before =
        standing.mark() != null || standing.fromNs() > story.openedNs()
            ? states.all
            : standing.deviations().at(World.ABSENT);
    // The row shows that a binding without an instance got one.
    long after = states.after(before & ~States.ABSENT, story.openedTrigger());
    return (after & ~States.bit(row.state())) == 0 && States.hasOwnBit(row.state());
  }
}
