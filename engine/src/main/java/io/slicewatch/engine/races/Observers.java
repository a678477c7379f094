package io.slicewatch.engine.races;

import io.slicewatch.engine.races.Orders.Stage;
import io.slicewatch.engine.races.SliceReplay.Stretch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Judges the events of a {@link SliceReplay} that change nothing. One that fails in the trace's
 * order must fail in every scenario that it could have met, whichever writers it came between.
 */
final class Observers {
  /** An observer, and how many writers are before it in the trace. */
  private record Placed(SliceEvent event, int writersBefore) {}

  /**
   * A group of writers that has been played.
   *
   * @param first the index of its first writer
   * @param latestNs it and all earlier groups had happened by then
   */
  private record Group(
      List<SliceEvent> writers,
      int first,
      long latestNs,
      List<Stage> stages,
      List<Scenario> after) {}

  /** The bits of a group's writers that are known to come before an observer, and after it. */
  private record Sides(int earlier, int later) {}

  private final ScenarioSteps steps;
  private final Orders orders;
  private final Stretch stretch;
  private final List<Placed> inStretch = new ArrayList<>();
  private final List<Placed> failing = new ArrayList<>();
  private final List<Group> groups = new ArrayList<>();
  private Scenario trace;
  private int stepped;
  private long neededNs = Long.MIN_VALUE;
  private long floorNs = Long.MAX_VALUE;

  Observers(ScenarioSteps steps, Orders orders, Stretch stretch, Scenario trace) {
    this.steps = steps;
    this.orders = orders;
    this.stretch = stretch;
    this.trace = trace;
  }

  void add(SliceEvent event, int writersBefore) {
    if (event.timeNs() <= stretch.untilNs()) {
      inStretch.add(new Placed(event, writersBefore));
      neededNs = Math.max(neededNs, event.span().lastNs());
    } else {
      floorNs = Math.min(floorNs, event.span().firstNs());
    }
  }

  /** The writers that may have happened by this time must be played before {@link #judge}. */
  long neededNs() {
    return neededNs;
  }

  /** No known observer after the stretch happened before this. */
  long floorNs() {
    return floorNs;
  }

  /** Finds which of the observers before a writer fail in the trace's order. */
  void reach(int writer) {
    for (;
        stepped < inStretch.size() && inStretch.get(stepped).writersBefore <= writer;
        stepped++) {
      SliceEvent event = inStretch.get(stepped).event;
      trace = steps.reachAsRows(trace, event.timeNs());
      if (!steps.asRows(trace, event).failures().isEmpty()) {
        failing.add(inStretch.get(stepped));
      }
    }
  }

  /** Takes what the trace's order has made of the binding, after a writer. */
  void reached(Scenario after) {
    trace = after;
  }

  /**
   * Notes the scenarios in and after a group. The first call has no writers, and gives the start.
   */
  void passed(List<SliceEvent> writers, List<Stage> stages, List<Scenario> after) {
    if (inStretch.isEmpty()) {
      return;
    }
    int first = groups.isEmpty() ? 0 : groups.getLast().first + groups.getLast().writers.size();
    long latestNs = groups.isEmpty() ? Long.MIN_VALUE : groups.getLast().latestNs;
    for (SliceEvent writer : writers) {
      latestNs = Math.max(latestNs, writer.span().lastNs());
    }
    groups.add(new Group(writers, first, latestNs, stages, after));
  }

  /**
   * Reports the failures that are suspects, and the times of those that cannot be judged yet.
   *
   * @param playedNs every writer that may have happened before this has been played
   */
  void judge(long playedNs, Consumer<SliceEvent> suspects, LongConsumer undecided) {
    int own = 0;
    for (Placed observer : failing) {
      SliceEvent event = observer.event;
      while (own + 1 < groups.size() && groups.get(own + 1).first < observer.writersBefore) {
        own++;
      }
      if (event.span().lastNs() >= playedNs) {
        undecided.accept(event.timeNs());
      } else if (!alwaysFails(observer, own)) {
        suspects.accept(event);
      }
    }
  }

  /** Whether an observer fails wherever it came, given the last group that starts before it. */
  private boolean alwaysFails(Placed observer, int own) {
    ScenarioSet met = new ScenarioSet();
    int first = own;
    while (first > 0 && groups.get(first).latestNs > observer.event.span().firstNs()) {
      first--;
    }
    List<Sides> sides = sides(observer, own, first + 1);
    for (int i = first + 1; i < groups.size(); i++) {
      Group group = groups.get(i);
      int all = (1 << group.writers.size()) - 1;
      int earlier = sides.get(i - first - 1).earlier;
      int later = sides.get(i - first - 1).later;
      if (earlier == all || later == all) {
        continue;
      }
      for (Stage stage : group.stages) {
        if (stage.scenarios().isEmpty()) {
          return false;
        } else if (stage.taken() == Stage.UNTRIED
            || ((stage.taken() & earlier) == earlier && (stage.taken() & later) == 0)) {
          stage.scenarios().forEach(met::add);
        }
      }
    }
    Group last = groups.get(own);
    if (last.first + last.writers.size() <= observer.writersBefore) {
      if (last.after.isEmpty()) {
        return false;
      }
      last.after.forEach(met::add);
    }
    return orders.alwaysFails(met.list(), observer.event);
  }

  /**
   * Places an observer in each group from one on. Like events cannot be told apart, so in a run of
   * them it matters only how many are on each side. A sum that it commutes with counts as staying
   * where the trace has it.
   */
  private List<Sides> sides(Placed observer, int own, int from) {
    int[] earlier = writersProved(observer, from, true);
    int[] later = writersProved(observer, from, false);
    List<Sides> sides = new ArrayList<>();
    int run = 0;
    for (int i = from; i < groups.size(); i++) {
      sides.add(new Sides(earlier[i - from], later[i - from]));
      if (i + 1 == groups.size() || !areAlike(groups.get(i), groups.get(i + 1))) {
        sides.subList(run, sides.size()).sort(Comparator.comparingInt(s -> s.later - s.earlier));
        run = sides.size();
      }
    }
    for (int i = from; i < groups.size(); i++) {
      if (commutes(observer.event, own, i)) {
        sides.set(
            i - from,
            groups.get(i).first < observer.writersBefore ? new Sides(1, 0) : new Sides(0, 1));
      }
    }
    return sides;
  }

  private boolean areAlike(Group one, Group other) {
    int trigger = one.writers.getFirst().trigger();
    return one.writers.size() == 1
        && other.writers.size() == 1
        && trigger == other.writers.getFirst().trigger()
        && steps.commutation.isFieldless(trigger);
  }

  private boolean commutes(SliceEvent observer, int own, int index) {
    List<SliceEvent> writers = groups.get(index).writers;
    return writers.size() == 1
        && steps.commutes(writers.getFirst(), observer.trigger(), groups.get(index - 1).after)
        && steps.commutes(writers.getFirst(), observer.trigger(), groups.get(own).after);
  }

  /**
   * For each group from one on, the bits of its writers that are proved to be on one side of an
   * observer, directly or through other writers.
   */
  private int[] writersProved(Placed observer, int from, boolean areEarlier) {
    int[] bits = new int[groups.size() - from];
    List<SliceEvent> links = new ArrayList<>(List.of(observer.event));
    for (int step = 0; step < bits.length; step++) {
      int index = areEarlier ? bits.length - 1 - step : step;
      Group group = groups.get(from + index);
      for (int count = 0; count < group.writers.size(); count++) {
        int i = areEarlier ? group.writers.size() - 1 - count : count;
        SliceEvent writer = group.writers.get(i);
        if ((group.first + i < observer.writersBefore) == areEarlier
            && links.stream()
                .anyMatch(link -> areEarlier ? writer.precedes(link) : link.precedes(writer))) {
          bits[index] |= 1 << i;
          if (links.size() <= Orders.MOST_EVENTS) {
            links.add(writer);
          }
        }
      }
    }
    return bits;
  }
}
