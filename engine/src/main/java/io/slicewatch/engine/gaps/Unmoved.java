package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import java.util.List;

/**
 * Finds the failures that gaps leave as they are, though some of those unsettle the order. Such a
 * gap moves only its own events. If these cannot change the instance, and the failing one is not
 * among them, it fails wherever they lie. A delayed post may repeat one that made the instance what
 * it is, so it fails only if its gap's types all just read, and it meets one state throughout.
 */
final class Unmoved {
  private Unmoved() {}

  /**
   * Asks about a row's failure and all gaps that bear on it, while the row is as the step met it.
   */
  static boolean failsAnyway(
      Cases cases, Edges edges, Binding binding, Occasion step, List<Stretch> gaps) {
    RuleShape shape = cases.shape();
    boolean isDelayed = gaps.stream().anyMatch(gap -> mayHaveMoved(gap, step, Gap.Reason.DELAYED));
    if (gaps.stream().noneMatch(gap -> RuleShape.unsettlesOrder(gap.gap()))
        || shape.version.hasWindowsOrLookups()
        || (isDelayed && shape.readsTime)
        || gaps.stream()
            .anyMatch(gap -> mayMoveAll(gap.gap()) || mayHaveMoved(gap, step, Gap.Reason.CLOCK))) {
      return false;
    }
    long types = 0;
    long fromNs = Long.MAX_VALUE;
    for (Stretch gap : gaps) {
      long bits = shape.writerBits(gap.gap().types());
      types |= bits;
      fromNs = bits == 0 && !isDelayed ? fromNs : Math.min(fromNs, gap.gap().fromNs());
    }
    if (types == 0 && !isDelayed) {
      return true;
    }
    Instance row = cases.rowOf(binding);
    if (row == null
        || (isDelayed && types != 0)
        || cases.isTangled(binding)
        || edges.hasRacedToEffect(binding, step)) {
      return false;
    }
    Instance.Story story = row.story();
    long knownNs = Times.plus(fromNs, -story.worstErrorNs());
    return !(isDelayed && Math.max(story.enteredNs(), story.changedNs()) >= knownNs)
        && cases.isDeafTo(row, types, fromNs, step.timeNs());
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
