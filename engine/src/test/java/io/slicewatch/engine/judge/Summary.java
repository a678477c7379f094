package io.slicewatch.engine.judge;

import io.slicewatch.engine.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * All that a binding's histories may have come to, after about the same number of known events.
 *
 * <p>It moves on by one known event at a time, in every order that the bounds allow. Which move is
 * next follows from the slice alone, so it makes no difference when or in how many parts it is
 * moved on. Every true history is a series of {@link Moves}. Joining, widening and {@link #crowd}
 * only add histories, so the true one is always covered.
 */
final class Summary {
  private static final int MOST_RACERS = 8;

  /** A binding earns a move for so much event time, and can save up only so many. */
  private static final long NS_PER_MOVE = 10_000;

  private static final long MOST_SAVED_MOVES = 20_000;

  /** The known events that may come next, as bits, and the time in which one of them does. */
  private record Next(long events, Range time, boolean isTooMany) {}

  private final Machine machine;
  private final List<WindowEntries> windows;

  /** Every history has had the slice's events before this one. */
  long first;

  /** By which of the 64 events from {@link #first} on they have had. Nobody changes the lists. */
  Map<Long, List<Possibility>> byTaken;

  /** Stands for the known events that were too many to try. They are among those up to a number. */
  @Nullable Unknown crowd;

  private long lastCrowded = -1;
  long debtUntilNs = Long.MIN_VALUE;
  private long widestNs;
  private long savedMoves = MOST_SAVED_MOVES;
  private long earnedUntilNs = Long.MIN_VALUE;

  /** Whether nothing is known any more. */
  boolean hasGivenUp;

  /** How many moves it has made. */
  long moves;

  Summary(Machine machine, List<WindowEntries> windows, List<Possibility> start) {
    this.machine = machine;
    this.windows = windows;
    this.byTaken = Map.of(0L, start);
  }

  Summary copy() {
    Summary copy = new Summary(machine, windows, List.of());
    copy.first = first;
    copy.byTaken = byTaken;
    copy.crowd = crowd;
    copy.lastCrowded = lastCrowded;
    copy.debtUntilNs = debtUntilNs;
    copy.widestNs = widestNs;
    copy.savedMoves = savedMoves;
    copy.earnedUntilNs = earnedUntilNs;
    copy.hasGivenUp = hasGivenUp;
    return copy;
  }

  /** How many known events each history has had, at least. */
  long eventsTaken() {
    int least = Long.SIZE;
    for (long taken : byTaken.keySet()) {
      least = Math.min(least, Long.bitCount(taken));
    }
    return first + least;
  }

  /** Takes one failure from every history, for a violation that stands for it. */
  void report(FailedStep step, long failedByNs) {
    Map<Long, List<Possibility>> poorer = new TreeMap<>();
    byTaken.forEach((taken, some) ->
        poorer.put(
            taken,
            some.stream()
                .map(each -> each.withCredit(each.creditKeptAt(step.time().low()) - 1))
                .toList()));
    byTaken = poorer;
    debtUntilNs = Math.max(debtUntilNs, failedByNs);
  }

  /**
   * Moves on by one known event, if that surely comes before a time.
   *
   * @param events those from {@link #first} on. None happened longer than {@code mostEarlyNs}
   *     before its stamp
   */
  boolean advance(List<Fact> events, long mostEarlyNs, List<Unknown> gaps, long beforeNs) {
    if (hasGivenUp || events.isEmpty() || events.getFirst().time().high() >= beforeNs) {
      return false;
    }
    earn(events.getFirst().stampNs());
    if (savedMoves <= 0) {
      crowdFirst(events.getFirst());
      return true;
    }
    List<Next> nexts = new ArrayList<>(byTaken.size());
    for (long taken : byTaken.keySet()) {
      nexts.add(next(events, mostEarlyNs, taken));
    }
    if (nexts.stream().anyMatch(next -> next.time.high() >= beforeNs)) {
      return false;
    } else if (nexts.stream().anyMatch(Next::isTooMany)) {
      crowdFirst(events.getFirst());
    } else {
      take(events, nexts, gaps, _ -> true);
    }
    return true;
  }

  private void earn(long timeNs) {
    if (timeNs > earnedUntilNs) {
      long earned =
          earnedUntilNs == Long.MIN_VALUE ? 0 : timeNs / NS_PER_MOVE - earnedUntilNs / NS_PER_MOVE;
      savedMoves = Math.min(MOST_SAVED_MOVES, savedMoves + earned);
      earnedUntilNs = timeNs;
    }
  }

  /**
   * Moves on by one known event, whenever that comes, or returns false if too many race.
   *
   * @param counts tells by its index whether an event's failures add to the credit
   */
  boolean tryNext(List<Fact> events, long mostEarlyNs, List<Unknown> gaps, IntPredicate counts) {
    List<Next> nexts =
        byTaken.keySet().stream().map(taken -> next(events, mostEarlyNs, taken)).toList();
    if (nexts.stream().anyMatch(Next::isTooMany) || savedMoves <= 0) {
      return false;
    }
    take(events, nexts, gaps, counts);
    return true;
  }

  private static Next next(List<Fact> events, long mostEarlyNs, long taken) {
    List<Fact> waiting = new ArrayList<>();
    long free = 0;
    long fromNs = Long.MAX_VALUE;
    long byNs = Long.MAX_VALUE;
    boolean isTooMany = false;
    for (int i = 0;
        i < events.size() && Times.plus(events.get(i).stampNs(), -mostEarlyNs) < byNs;
        i++) {
      if (i < Long.SIZE && (taken >>> i & 1) != 0) {
        continue;
      }
      Fact event = events.get(i);
      boolean isFree = true;
      for (int j = 0; j < waiting.size() && isFree; j++) {
        isFree = !waiting.get(j).precedes(event);
      }
      if (isFree) {
        isTooMany = i >= Long.SIZE || Long.bitCount(free) == MOST_RACERS;
        if (isTooMany) {
          break;
        }
        free |= 1L << i;
        fromNs = Math.min(fromNs, event.time().low());
      }
      if (waiting.size() < Long.SIZE) {
        waiting.add(event);
      }
      byNs = Math.min(byNs, event.time().high());
    }
    return new Next(free, new Range(fromNs, byNs), isTooMany);
  }

  private void take(List<Fact> events, List<Next> nexts, List<Unknown> gaps, IntPredicate counts) {
    Map<Long, Possibilities> after = new TreeMap<>();
    int group = 0;
    for (Map.Entry<Long, List<Possibility>> entry : byTaken.entrySet()) {
      Next next = nexts.get(group++);
      Moves made = moves(entry.getKey(), gaps);
      List<Possibility> before = made.until(entry.getValue(), next.time);
      hasGivenUp |= made.hasGivenUp();
      for (long rest = next.events; rest != 0; rest &= rest - 1) {
        int i = Long.numberOfTrailingZeros(rest);
        widestNs = Math.max(widestNs, events.get(i).time().high() - events.get(i).time().low());
        Possibilities into =
            after.computeIfAbsent(entry.getKey() | 1L << i, _ -> new Possibilities(machine));
        for (Possibility from : before) {
          made.take(
              from,
              first + i,
              events.get(i),
              next.time.high(),
              counts.test(i),
              each -> into.add(each, Long.MIN_VALUE));
        }
      }
      savedMoves -= made.count;
      moves += made.count;
    }
    after.values().removeIf(some -> some.all.isEmpty());
    // Bounds that contradict an order leave no history.
    hasGivenUp |= after.isEmpty();
    if (!hasGivenUp) {
      keep(after);
    }
  }

  Moves moves(long taken, List<Unknown> gaps) {
    List<Unknown> unknowns = gaps;
    if (crowd != null) {
      unknowns = new ArrayList<>(gaps);
      unknowns.add(crowd);
    }
    WindowEntries.Progress progress =
        new WindowEntries.Progress(
            event -> event > lastCrowded && has(taken, event),
            event -> event <= lastCrowded || has(taken, event));
    return new Moves(machine, windows, progress, gaps, unknowns, debtUntilNs, widestNs);
  }

  private boolean has(long taken, long event) {
    return event < first || (event - first < Long.SIZE && (taken >>> (event - first) & 1) != 0);
  }

  private void keep(Map<Long, Possibilities> after) {
    long common = -1;
    long nowNs = Long.MAX_VALUE;
    for (Map.Entry<Long, Possibilities> entry : after.entrySet()) {
      common &= entry.getKey();
      for (Possibility each : entry.getValue().all) {
        nowNs = Math.min(nowNs, each.nowNs());
      }
    }
    int passed = Long.numberOfTrailingZeros(~common);
    Map<Long, List<Possibility>> kept = new TreeMap<>();
    after.forEach((taken, some) -> kept.put(passed == Long.SIZE ? 0 : taken >>> passed, some.all));
    byTaken = kept;
    first += passed;
    crowd = crowd != null && crowd.time().high() < nowNs ? null : crowd;
  }

  private void crowdFirst(Fact event) {
    crowd(first, event);
    if (byTaken.size() == 1 && byTaken.containsKey(0L)) {
      first++;
    } else {
      keep(regrouped(taken -> taken | 1));
    }
  }

  private Map<Long, Possibilities> regrouped(LongUnaryOperator change) {
    Map<Long, Possibilities> groups = new TreeMap<>();
    byTaken.forEach((taken, some) -> {
      Possibilities into =
          groups.computeIfAbsent(change.applyAsLong(taken), _ -> new Possibilities(machine));
      some.forEach(each -> into.add(each, Long.MIN_VALUE));
    });
    return groups;
  }

  /** Allows for a known event as for an unknown one, which may come any number of times. */
  void crowd(long number, Fact event) {
    long triggers = crowd == null ? 0 : crowd.triggers();
    for (int trigger : event.triggers()) {
      triggers |= 1L << trigger;
    }
    crowd =
        new Unknown(
            triggers, crowd == null ? event.time() : crowd.time().hull(event.time()), false);
    lastCrowded = Math.max(lastCrowded, number);
  }

  /** Takes the one event that is left, if any, once all others are in the {@link #crowd}. */
  void takeLast(long number, @Nullable Fact event, List<Unknown> gaps) {
    Map<Long, Possibilities> groups =
        regrouped(taken -> event == null || has(taken, number) ? 1 : 0);
    Possibilities all = groups.getOrDefault(1L, new Possibilities(machine));
    Possibilities waiting = groups.get(0L);
    if (event != null && waiting != null) {
      Moves made = moves(0, gaps);
      for (Possibility from : made.until(waiting.all, event.time())) {
        made.take(
            from, number, event, event.time().high(), true, each -> all.add(each, Long.MIN_VALUE));
      }
      hasGivenUp |= made.hasGivenUp();
      moves += made.count;
    }
    lastCrowded = Math.max(lastCrowded, number);
    byTaken = Map.of(0L, all.all);
  }
}
