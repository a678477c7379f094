package io.slicewatch.engine.races;

import java.util.function.Predicate;

/**
 * Racing events that cannot be told apart are taken in the trace's order alone. So in another order
 * one of them takes a failing event's step, at its own true time. This weighs a guard on {@code
 * time} against those times, where they lie beyond the failing event's own bound.
 */
final class AlikeRacers {
  private final ScenarioSteps steps;
  private final Margins margins;

  /** By index, how late the earlier events that can change the binding may have come. */
  private final long[] writtenByNs;

  /** By index, how early those from there on may have. */
  private final long[] writtenFromNs;

  AlikeRacers(ScenarioSteps steps, Margins margins) {
    this.steps = steps;
    this.margins = margins;
    int count = margins.slice.size();
    this.writtenByNs = new long[count + 1];
    this.writtenFromNs = new long[count + 1];
    writtenByNs[0] = Long.MIN_VALUE;
    writtenFromNs[count] = Long.MAX_VALUE;
    for (int i = 0, back = count - 1; i < count; i++, back--) {
      SliceEvent event = margins.slice.get(i);
      SliceEvent later = margins.slice.get(back);
      writtenByNs[i + 1] =
          Math.max(
              writtenByNs[i], steps.isObserver(event) ? Long.MIN_VALUE : event.span().lastNs());
      writtenFromNs[back] =
          Math.min(
              writtenFromNs[back + 1],
              steps.isObserver(later) ? Long.MAX_VALUE : later.span().firstNs());
    }
  }

  /** See {@link io.slicewatch.engine.RaceFacts#writtenByNs}. */
  long writtenByNs(long timeNs) {
    return writtenByNs[margins.firstFrom(timeNs + 1)];
  }

  /** See {@link io.slicewatch.engine.RaceFacts#overhangNs}. */
  long overhangNs(long timeNs) {
    long fromNs = writtenFromNs[margins.firstFrom(timeNs)];
    return Math.max(
        Math.max(timeNs, writtenByNs(timeNs)) - timeNs, timeNs - Math.min(timeNs, fromNs));
  }

  /**
   * Whether an event's step fails throughout the time in which it may have been taken.
   *
   * @param errorNs how far the time since a stored one may be off, for the event itself
   * @param failsIfShifted whether it does when its time is shifted by any amount in a span
   */
  boolean allFail(int index, long errorNs, Predicate<Span> failsIfShifted) {
    SliceEvent event = margins.slice.get(index);
    Span own = Span.around(event.timeNs(), event.errorNs());
    Span any =
        steps.isObserver(event)
            ? own
            : new Span(
                Math.min(own.firstNs(), writtenFromNs[index]),
                Math.max(own.lastNs(), writtenByNs[index]));
    if (!failsWithin(own, own, errorNs, failsIfShifted)) {
      return false;
    } else if (any.equals(own) || failsWithin(own, any, errorNs, failsIfShifted)) {
      return true;
    }
    Span alike = own;
    for (int racer :
        margins.unordered(index, other -> standsFor(other, event), Integer.MAX_VALUE)) {
      Span span = margins.slice.get(racer).span();
      long endNs =
          racer < index
              ? Math.max(own.lastNs(), span.lastNs())
              : Math.min(own.firstNs(), span.firstNs());
      alike = alike.hull(new Span(endNs, endNs));
    }
    return failsWithin(own, alike, errorNs, failsIfShifted);
  }

  private static boolean failsWithin(
      Span own, Span wider, long errorNs, Predicate<Span> failsIfShifted) {
    return failsIfShifted.test(
        new Span(
            wider.firstNs() - own.firstNs() - errorNs, wider.lastNs() - own.lastNs() + errorNs));
  }

  private boolean standsFor(SliceEvent other, SliceEvent event) {
    return !steps.isObserver(other)
        && (steps.commutation.isSlidingCount()
            || (other.isLost() && other.trigger() == event.trigger())
            || steps.commutation.alwaysCommute(event.trigger(), other.trigger())
            || steps.likeEvents.areAlike(event, other));
  }
}
