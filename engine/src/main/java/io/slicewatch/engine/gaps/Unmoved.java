package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import java.util.List;

/**
 * Finds the failures that gaps leave as they are, though some of those unsettle the order. Such a
 * gap moves only its own events. If these cannot change the instance, and the failing one is not
 * among them or meets one state all through the gap, it fails wherever they lie. A {@link
 * Rehearsal} counts on the same.
 */
final class Unmoved {
  private Unmoved() {}

  /** Asks about a row's failure, while the row is still as the step met it. */
  static boolean failsAnyway(Cases cases, Binding binding, Occasion step, Cause hidden) {
    List<Stretch> gaps = cases.timeline.blamedFor(hidden, Integer.MAX_VALUE);
    if (gaps.stream().noneMatch(gap -> RuleShape.unsettlesOrder(gap.gap()))
        || gaps.stream()
            .anyMatch(gap -> mayMoveAll(gap.gap()) || mayHaveMoved(gap, step, Gap.Reason.CLOCK))) {
      return false;
    }
    RuleShape shape = cases.shape();
    boolean isDelayed = gaps.stream().anyMatch(gap -> mayHaveMoved(gap, step, Gap.Reason.DELAYED));
    if (isDelayed && shape.readsTime) {
      return false;
    }
    long types = 0;
    long fromNs = Long.MAX_VALUE;
    for (Stretch gap : gaps) {
      // Until a lane knows which posts were delayed, it may be any.
      boolean isDelay = gap.gap().reason() == Gap.Reason.DELAYED;
      long bits = shape.writerBits(isDelay ? shape.version.eventNames() : gap.gap().types());
      types |= bits;
      fromNs = bits == 0 ? fromNs : Math.min(fromNs, gap.gap().fromNs());
    }
    Instance row = shape.isFlat() && types != 0 ? cases.rowOf(binding) : null;
    if (row == null) {
      return types == 0;
    }
    long knownNs = Times.plus(fromNs, -row.story().worstErrorNs());
    long earliestNs = step instanceof Occasion.Event event ? event.earliestNs() : step.timeNs();
    long lastNs = Math.max(row.story().enteredNs(), row.story().changedNs());
    return row.story().openedNs() < knownNs
        && (isDelayed ? lastNs < knownNs : lastNs + row.story().worstErrorNs() <= earliestNs)
        && cases
            .presumption
            .under(types, Standing.stateKnownBefore(row, knownNs), 0, step.timeNs())
            .isNone();
  }

  private static boolean mayMoveAll(Gap gap) {
    return RuleShape.unsettlesOrder(gap)
        && (gap.isLocal()
            || gap.source().equals(Gap.CLUSTER_TIME)
            || gap.source().equals(Gap.SEVERAL_SOURCES));
  }

  /** Whether a gap has a reason, and the step may be one of its events. */
  private static boolean mayHaveMoved(Stretch stretch, Occasion step, Gap.Reason reason) {
    Gap gap = stretch.gap();
    return gap.reason() == reason
        && step instanceof Occasion.Event event
        && gap.types().contains(event.route().type().name())
        && stretch.untilNs() >= event.earliestNs()
        && (reason == Gap.Reason.DELAYED
            || gap.source().equals(event.sources().name(event.block().source(event.index()))));
  }
}
