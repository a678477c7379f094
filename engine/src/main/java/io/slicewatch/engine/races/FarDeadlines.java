package io.slicewatch.engine.races;

import io.slicewatch.engine.Times;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The deadlines of an instance that are too far off to race with any event of a replay. They are
 * swapped for placeholders, so that children which differ only in those can share one replay.
 */
final class FarDeadlines {
  private static final long MARGIN_NS = 2L * Protocol.MAX_ERROR_NS;

  /** The stand-ins are the instants from here on, in the last second of time. */
  private static final long FIRST_STAND_IN_NS = Timer.NEVER - 1_000_000_000;

  private final List<Moment> hidden = new ArrayList<>(1);

  /** Finds them, for a replay whose events all happened within an extent. */
  FarDeadlines(RuleVersion rule, RacedBinding start, Span extent) {
    List<InstanceState> own = start.ownInstances();
    Span starts = extent;
    for (SliceEvent event : start.pending()) {
      starts = starts.hull(event.span());
    }
    for (InstanceState instance : own) {
      if (!isAfter(instance.deadline(), extent)) {
        starts = starts.hull(new Span(instance.due().firstNs(), extent.lastNs()));
      }
    }
    Span wide =
        new Span(Times.plus(starts.firstNs(), -MARGIN_NS), Times.plus(starts.lastNs(), MARGIN_NS));
    for (InstanceState instance : own) {
      Moment deadline = instance.deadline();
      if (deadline.timeNs() != Timer.NEVER
          && isAfter(deadline, extent)
          && !hidden.contains(deadline)
          && own.stream().allMatch(other -> isApart(deadline, other, rule, wide))) {
        hidden.add(deadline);
      }
    }
  }

  /** Whether nothing that happens within an extent can race with a deadline. */
  static boolean isAfter(Moment deadline, Span extent) {
    return deadline.timeNs() == Timer.NEVER
        || Math.min(deadline.possible().firstNs(), deadline.racing().firstNs())
            > Times.plus(extent.lastNs(), MARGIN_NS);
  }

  /** Whether a deadline is like no other of an instance, nor one that its state may be given. */
  private static boolean isApart(
      Moment deadline, InstanceState instance, RuleVersion rule, Span starts) {
    if (!deadline.equals(instance.deadline())) {
      return !deadline.possible().overlaps(instance.due());
    }
    Timer timer = rule.timer(instance.state());
    return !timer.isComputed() && !starts.plus(timer.durationNs()).overlaps(deadline.possible());
  }

  RacedBinding hide(RacedBinding start) {
    return start.withOwnDeadlines(
        deadline -> hidden.contains(deadline) ? standIn(hidden.indexOf(deadline)) : deadline);
  }

  /** Puts the true deadlines back, or returns null if the replay has made use of a stand-in. */
  @Nullable RacedBinding restore(RacedBinding kept) {
    RacedBinding restored =
        kept.withOwnDeadlines(deadline -> {
          for (int i = 0; i < hidden.size(); i++) {
            if (deadline.equals(standIn(i))) {
              return hidden.get(i);
            }
          }
          return deadline;
        });
    boolean isWhole =
        restored.ownInstances().stream()
            .mapToLong(instance -> instance.due().lastNs())
            .allMatch(lastNs -> lastNs < FIRST_STAND_IN_NS || lastNs == Timer.NEVER);
    return isWhole ? restored : null;
  }

  private static Moment standIn(int index) {
    return Moment.inRow(FIRST_STAND_IN_NS + index, 0);
  }
}
