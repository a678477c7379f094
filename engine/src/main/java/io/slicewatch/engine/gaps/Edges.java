package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds how a gap may spare a failing step once error bounds count. Cases take each step at its
 * stamp. But a gap that starts just after a step may hold an event that came first, and the order
 * of a race that changes nothing in the rows may matter in what a gap left.
 */
final class Edges {
  /** The hidden events that may have spared a step, and those of their gaps that start after it. */
  record Sparing(Cause cause, List<Stretch> coming) {}

  private final Cases cases;
  private final Ledger ledger;
  private final BiPredicate<Binding, Occasion.Event> hasRacer;

  Edges(Cases cases, Ledger ledger, BiPredicate<Binding, Occasion.Event> hasRacer) {
    this.cases = cases;
    this.ledger = ledger;
    this.hasRacer = hasRacer;
  }

  /** Whether an event that can change a binding may have come on the other side of this one. */
  boolean hasRacer(Binding binding, Occasion.Event event) {
    return hasRacer.test(binding, event);
  }

  /** Asks about a failure, while the binding's row is still as the step met it. */
  @Nullable Sparing sparing(Binding binding, Occasion step) {
    long timeNs = step.timeNs();
    Cause cause = null;
    if (cases.marker.isNeeded()
        && step instanceof Occasion.Event event
        && hasRacer(binding, event)) {
      cause = new Cause(Cause.ALL_TYPES, cases.doubtFromNs(binding, timeNs), timeNs);
      cause = cause.fromNs() <= timeNs && cases.timeline.allows(cause) ? cause : null;
    }
    List<Stretch> coming =
        ledger.startsAnyAfter(timeNs) ? saving(timeNs, latestNs(binding, step)) : List.of();
    for (Stretch gap : coming) {
      cause = cause == null ? causeIn(gap) : cause.join(causeIn(gap));
    }
    return cause == null ? null : new Sparing(cause, coming);
  }

  /** Whether a gap that has yet to start at a time holds a violation back. */
  boolean awaitsGap(Cause cause, long nowNs) {
    return cause.untilNs() > nowNs
        && saving(nowNs, cause.untilNs()).stream().anyMatch(gap -> causeIn(gap).overlaps(cause));
  }

  private long latestNs(Binding binding, Occasion step) {
    if (step instanceof Occasion.Event event) {
      return event.latestNs();
    }
    Instance row = cases.rowOf(binding);
    return Value.later(step.timeNs(), row == null ? 0 : row.story().enteredErrorNs());
  }

  /** The gaps that start in a stretch, and whose events can do more than hasten a failure. */
  private List<Stretch> saving(long afterNs, long untilNs) {
    RuleShape shape = cases.shape();
    List<Stretch> gaps = new ArrayList<>();
    for (Stretch gap : ledger.starting(shape.version, afterNs, untilNs)) {
      long types = shape.hiddenBy(gap.gap());
      boolean onlyHastens =
          (types & shape.savingTypes()) == 0
              && !RuleShape.unsettlesOrder(gap.gap())
              && afterNs < shape.version.drainFromNs();
      if (types != 0 && shape.writers.length > 0 && !onlyHastens && gap.gap().fromNs() <= untilNs) {
        gaps.add(gap);
      }
    }
    return gaps;
  }

  private Cause causeIn(Stretch stretch) {
    long fromNs = stretch.gap().fromNs();
    return new Cause(
        cases.shape().hiddenBy(stretch.gap()), fromNs, Math.max(fromNs, stretch.atNs()));
  }
}
