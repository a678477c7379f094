package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.program.Timer;
import java.util.List;

/**
 * Finds the failures that gaps leave as they are, though some of those unsettle the order. Such a
 * gap moves only its own events. If these cannot change the instance, and the failing one is not
 * among them, it fails wherever they lie. A delayed post may repeat one that made the instance what
 * it is, so it fails only if its gap's types all just read, and it meets one state throughout.
 */
final class OrderFreeFailures {
  private OrderFreeFailures() {}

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
    if (!isDelayed
        && story.openedNs() >= knownNs
        && shape.version.isAtSecondLevel(Times.plus(fromNs, -Edges.MOST_OVERHANG_NS))) {
      return onlyStartEarlier(shape, story, types, knownNs, edges.failedByNs(binding, step))
          && gaps.stream().allMatch(gap -> leavesHistoryKnown(gap, row))
          && metNothingBefore(cases, row, fromNs);
    }
    return !(isDelayed && Math.max(story.enteredNs(), story.changedNs()) >= knownNs)
        && cases.isDeafTo(row, types, fromNs, step.timeNs());
  }

  /**
   * Whether all that events of some types can have done since a time is to start a row's instance
   * earlier, but not so early that its first state timed out.
   */
  private static boolean onlyStartEarlier(
      RuleShape shape, Instance.Story story, long types, long fromNs, long failedByNs) {
    int opened = story.openedState();
    long leftNs = story.enteredNs() > story.openedNs() ? story.enteredNs() : failedByNs;
    return shape.onlyStartIn(opened, types)
        && shape.lifetimeNs() != Timer.NEVER
        && leftNs - fromNs < shape.version.timer(opened).durationNs()
        && shape.version.addedWaitNs(fromNs, failedByNs) == 0
        && failedByNs < shape.version.drainFromNs();
  }

  /**
   * Whether a gap has not moved a row's first event, and each event in it that matters is marked.
   */
  private static boolean leavesHistoryKnown(Stretch stretch, Instance row) {
    Gap gap = stretch.gap();
    return stretch.atNs() <= gap.fromNs()
        && !stretch.isKnownLoss()
        && gap.reason() != Gap.Reason.DELAYED
        && row.evidence().getFirst() instanceof Evidence.Event first
        && !first.source().equals(gap.source());
  }

  /** Whether an instance that began between a time and a row's opening met no accepted event. */
  private static boolean metNothingBefore(Cases cases, Instance row, long fromNs) {
    Binding binding = row.binding();
    long openedNs = row.story().openedNs();
    for (int mask : cases.shape().partMasks) {
      Marks.PartMark part = cases.marks.findPart(binding.project(mask));
      if (part != null) {
        long lastNs = part.timeNs() > openedNs ? part.earlierNs() : part.timeNs();
        if (lastNs >= fromNs && cases.shape().partEndNs(mask, lastNs) >= openedNs) {
          return false;
        }
      }
    }
    return !cases.concern(binding)
        && cases.marks.find(binding, openedNs) == null
        && cases.presumption.unmarked(openedNs).lasting() == 0
        && !cases.presumption.isSharedMarkLive(openedNs);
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
