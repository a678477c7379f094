package io.slicewatch.engine.races;

import io.slicewatch.engine.StepState;
import io.slicewatch.engine.races.Orders.Outcome;
import io.slicewatch.engine.races.SliceReplay.Stretch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Judges the events of a {@link SliceReplay} that change nothing. One that fails in the trace's
 * order must fail in every scenario that it could have met. One with arithmetic may overflow in any
 * of those, and so freeze the instance.
 *
 * <p>First it is held against all that the replay went through while it may have happened, which is
 * cheap however many writers there were. That includes scenarios which tags rule out, so if one
 * spares it and the writers are few, every order of those and the observer is tried.
 */
final class Observers {
  /** An observer, and how many writers are before it in the trace. */
  private record Placed(SliceEvent event, int writersBefore, boolean fails, boolean computes) {}

  /**
   * The replay after one of its moves.
   *
   * @param taken how many writers it had taken
   * @param reachedNs an event that truly happened at or after this came after all the moves
   * @param during the scenarios on the way from the point before
   */
  private record Point(
      int taken, long reachedNs, List<Scenario> during, Scenario trace, Doubt after) {}

  /** An observer among the writers from a point on, and the scenarios that it may have met. */
  private record Race(
      Point start, List<SliceEvent> events, List<Scenario> met, boolean isReplayed) {}

  private final ScenarioSteps steps;
  private final Orders orders;
  private final Writers writers;
  private final List<Placed> judged = new ArrayList<>();
  private final List<Point> points = new ArrayList<>();

  /** For each writer that was taken alone, the scenarios before it, and for any other none. */
  private final List<List<Scenario>> metByWriter = new ArrayList<>();

  /** The writers just before which a time fell due. */
  private final BitSet afterDue = new BitSet();

  private long neededNs = Long.MIN_VALUE;
  private long laterFloorNs = Long.MAX_VALUE;

  /**
   * Finds the observers that fail in the trace's order or may overflow, among all the events after
   * a scenario.
   */
  Observers(
      ScenarioSteps steps,
      Orders orders,
      Writers writers,
      Stretch stretch,
      Scenario start,
      List<SliceEvent> events) {
    this.steps = steps;
    this.orders = orders;
    this.writers = writers;
    Scenario trace = start;
    int writersBefore = 0;
    for (int i = 0; i - writersBefore < events.size() - writers.events.size(); i++) {
      SliceEvent event = events.get(i);
      Scenario after = steps.asRows(steps.reachAsRows(trace, event.timeNs()), event);
      // What the trace freezes, the rows do.
      boolean computes =
          steps.commutation.computes(event.trigger()) && after.stateMet() != StepState.FROZEN;
      boolean matters = computes || after.hasFailed();
      trace = after.withoutFailures();
      if (!steps.isObserver(event)) {
        writersBefore++;
      } else if (event.timeNs() <= stretch.untilNs() && matters) {
        judged.add(new Placed(event, writersBefore, after.hasFailed(), computes));
        neededNs = Math.max(neededNs, event.span().lastNs());
      } else if (matters || event.timeNs() > stretch.horizonNs()) {
        laterFloorNs = Math.min(laterFloorNs, event.span().firstNs());
      }
    }
  }

  /** The moves up to this true time must be made before {@link #judge}. */
  long neededNs() {
    return neededNs;
  }

  /** No known observer that may fail after the stretch truly happened before this. */
  long laterFloorNs() {
    return laterFloorNs;
  }

  /** Notes where the replay starts, and then each point that it reaches. */
  void passed(int taken, long reachedNs, List<Scenario> during, Scenario trace, Doubt after) {
    if (!judged.isEmpty()) {
      afterDue.set(taken, !points.isEmpty() && points.getLast().taken == taken);
      boolean isAlone = taken == metByWriter.size() + 1;
      while (metByWriter.size() < taken) {
        metByWriter.add(isAlone ? points.getLast().after.scenarios() : List.of());
      }
      points.add(new Point(taken, reachedNs, during, trace, after));
    }
  }

  /**
   * Reports the failures that are suspects, and the times of those that cannot be judged yet.
   *
   * @param meetingOthers is given those of the rest that {@link SliceReplay#meetingOthers} lists,
   *     each with the scenarios at its place in the trace, or none if that is inside a group
   * @param overflowing is given the times of the events that overflow in some order
   * @param playedNs every move before this true time has been made
   */
  void judge(
      long playedNs,
      Consumer<SliceEvent> suspects,
      BiConsumer<SliceEvent, List<Scenario>> meetingOthers,
      LongConsumer overflowing,
      LongConsumer undecided) {
    int place = 0;
    for (Placed observer : judged) {
      while (place + 1 < points.size() && points.get(place + 1).taken <= observer.writersBefore) {
        place++;
      }
      if (observer.event.span().lastNs() >= playedNs) {
        undecided.accept(observer.event.timeNs());
        continue;
      }
      Race race = raceOf(observer, place);
      if (observer.computes && orders.mayOverflow(race.met, observer.event)) {
        overflowing.accept(observer.event.timeNs());
      }
      if (observer.fails && !alwaysFails(observer, race)) {
        suspects.accept(observer.event);
      } else if (observer.fails) {
        Point before = points.get(lastBefore(observer.event, place));
        if (before.after.offersOthers(
            before.trace, steps.metBy(observer.event), observer.event.span())) {
          Point last = points.get(place);
          meetingOthers.accept(
              observer.event,
              last.taken == observer.writersBefore ? last.after.scenarios() : List.of());
        }
      }
    }
  }

  /** Goes back from a point to the last that an event is sure to have come after. */
  private int lastBefore(SliceEvent event, int point) {
    int last = point;
    while (last > 0 && points.get(last).reachedNs > event.span().firstNs()) {
      last--;
    }
    return last;
  }

  /** Takes an observer, and the last point that has taken no writer which is after it. */
  private Race raceOf(Placed observer, int place) {
    SliceEvent event = observer.event;
    int base = lastBefore(event, place);
    Point start = points.get(base);
    List<Scenario> states = points.get(lastGroupBy(place, base)).after.scenarios();
    int firstRival = observer.writersBefore;
    Proofs earlier = Proofs.before(event);
    for (int i = observer.writersBefore - 1; i >= start.taken; i--) {
      SliceEvent writer = writers.events.get(i);
      firstRival =
          earlier.covers(writer) || (commute(i, event, states) && !afterDue.get(i))
              ? firstRival
              : i;
    }
    List<SliceEvent> race =
        new ArrayList<>(writers.events.subList(start.taken, observer.writersBefore));
    race.add(event);
    int rivalsEnd = observer.writersBefore;
    Proofs later = Proofs.after(event);
    for (int i = observer.writersBefore; writers.floorNs(i) < event.span().lastNs(); i++) {
      SliceEvent writer = writers.events.get(i);
      if (!later.covers(writer)) {
        race.add(writer);
        rivalsEnd = commute(i, event, states) ? rivalsEnd : i + 1;
      }
    }
    // The replay goes on without a dropped event that races with no other writer.
    boolean isReplayed =
        IntStream.range(firstRival, rivalsEnd)
            .noneMatch(i ->
                writers.events.get(i).isLost() && writers.floorNs(i + 1) < event.span().lastNs());
    return new Race(start, race, between(base, firstRival, rivalsEnd), isReplayed);
  }

  private boolean alwaysFails(Placed observer, Race race) {
    int place = observer.writersBefore - race.start.taken;
    SliceEvent event = steps.overtaken(observer.event, race.events.stream().skip(place + 1L));
    return (race.isReplayed && orders.alwaysFails(race.met, event))
        || failsInEveryOrder(race.start.after, race.events, place);
  }

  /** A sum that an observer commutes with stays where the trace has it: see {@link Margins}. */
  private boolean commute(int writer, SliceEvent observer, List<Scenario> atObserver) {
    SliceEvent event = writers.events.get(writer);
    return steps.commutes(event, observer.trigger(), atObserver, false)
        && steps.commutes(event, observer.trigger(), metByWriter.get(writer), false);
  }

  /** Goes back from a point to where its last writer had just been taken, but not past another. */
  private int lastGroupBy(int point, int base) {
    int first = point;
    while (first > base && points.get(first - 1).taken == points.get(point).taken) {
      first--;
    }
    return first;
  }

  /**
   * Returns the scenarios from before one writer is taken until all before another have been, or
   * none if nothing is known of some.
   */
  private List<Scenario> between(int base, int firstWriter, int endWriter) {
    int first = base;
    while (first + 1 < points.size() && points.get(first + 1).taken <= firstWriter) {
      first++;
    }
    first = lastGroupBy(first, base);
    ScenarioSet met = new ScenarioSet();
    for (int i = first; i == first || points.get(i - 1).taken < endWriter; i++) {
      Point point = points.get(i);
      if (point.after.scenarios().isEmpty()) {
        return List.of();
      }
      (i == first ? List.<Scenario>of() : point.during).forEach(met::add);
      point.after.scenarios().forEach(met::add);
    }
    return met.list();
  }

  private boolean failsInEveryOrder(Doubt before, List<SliceEvent> race, int observer) {
    Span span = race.stream().map(SliceEvent::span).reduce(Span::hull).orElseThrow();
    Outcome outcome =
        before.untriedUntilNs() < span.firstNs() ? orders.tryAll(before.scenarios(), race) : null;
    return outcome != null && (outcome.alwaysFailing() >>> observer & 1) != 0;
  }
}
