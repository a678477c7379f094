package io.slicewatch.simulator.oracle;

import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.simulator.oracle.RuleHistory.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the failures of one binding that no race can excuse, by trying every order of its slice's
 * events and deadlines that the limits on the clocks allow.
 *
 * <p>It may miss such a failure, which only asks less of the cluster. It stops for good where
 * docs/reference/semantics.md lets the cluster stop, where there are too many orders, and where a
 * guard that reads the time is too close to call.
 */
final class RaceOracle {
  /** The cluster need not try the orders of more events than this, unless their steps commute. */
  private static final int MOST_TRIED = 8;

  /** The cluster may round the bound of a timer up to double, and apply it both ways. */
  private static final int MARGIN_WIDTHS = 3;

  private static final int MOST_MOVES = 200;
  private static final int MOST_WORLDS = 200;

  /** An event in one of the ways in which it reaches the rule. */
  private record Move(TrueEvent event, Trigger trigger) {}

  /** A failing step, with its move, which is null for a deadline. */
  private record Failure(@Nullable Move move, long timeNs) {}

  /**
   * Where some orders lead.
   *
   * @param applied the events of the present group that have been applied
   * @param failures those that all of these orders have
   * @param leastFailed the fewest events of the present group that failed in any of them
   */
  private record World(
      BitSet applied, Interpreter interpreter, Set<Failure> failures, int leastFailed) {
    List<Object> key() {
      return List.of(applied, interpreter.state());
    }

    World merge(World other) {
      Set<Failure> both = new HashSet<>(failures);
      both.retainAll(other.failures);
      return new World(applied, interpreter, both, Math.min(leastFailed, other.leastFailed));
    }
  }

  private final Map<String, String> binding;
  private final boolean readsTime;
  private final UnsureWindows windows;
  private final List<Long> certainNs = new ArrayList<>();
  private Collection<World> worlds;

  /** How far a deadline may be from where the true times put it. */
  private long marginNs;

  private List<BitSet> earlier = List.of();

  /** The moves of the present group that may race with a deadline. */
  private final BitSet nearTimers = new BitSet();

  private boolean timerRaced;
  private boolean tooCloseToCall;

  private RaceOracle(Version version, Map<String, String> binding, UnsureWindows windows) {
    this.windows = windows;
    this.binding = binding;
    this.readsTime = version.readsTime();
    this.worlds =
        List.of(
            new World(
                new BitSet(),
                version.withEdits(Interpreter.ofSlice(version.rule, binding)),
                Set.of(),
                0));
  }

  /**
   * The times of the binding's failures that must be violations, of those certainly before a time.
   *
   * @param lossNs when the slice first lost an event
   */
  static List<Long> certainFailures(
      Version version,
      Map<String, String> binding,
      List<TrueEvent> slice,
      long lossNs,
      long untilNs) {
    UnsureWindows windows = new UnsureWindows(version.rule, binding, slice);
    long endNs = Math.min(untilNs, windows.firstFrozenByAnEdgeNs());
    long beforeNs =
        windows.areAllThatIsKept()
            ? endNs
            : Math.min(endNs, Math.min(lossNs, windows.firstSteeredNs()));
    RaceOracle races = new RaceOracle(version, binding, windows);
    for (List<TrueEvent> group : groups(slice)) {
      races.fireTimersBefore(Math.min(beforeNs, earliestNs(group)));
      if (latestNs(group) >= beforeNs || !races.tryOrders(group)) {
        return races.certainNs;
      }
    }
    races.fireTimersBefore(beforeNs);
    return races.certainNs;
  }

  /** Cuts a slice wherever the limits show that all before the cut precedes all after it. */
  static List<List<TrueEvent>> groups(List<TrueEvent> slice) {
    long[] restFromNs = new long[slice.size() + 1];
    restFromNs[slice.size()] = Long.MAX_VALUE;
    for (int i = slice.size() - 1; i >= 0; i--) {
      restFromNs[i] = Math.min(restFromNs[i + 1], slice.get(i).earliestNs());
    }
    List<List<TrueEvent>> groups = new ArrayList<>();
    long latestNs = Long.MIN_VALUE;
    for (int i = 0, first = 0; i < slice.size(); i++) {
      latestNs = Math.max(latestNs, slice.get(i).latestNs());
      if (latestNs <= restFromNs[i + 1]) {
        groups.add(slice.subList(first, i + 1));
        first = i + 1;
      }
    }
    return groups;
  }

  static long earliestNs(List<TrueEvent> group) {
    return group.stream().mapToLong(TrueEvent::earliestNs).min().orElseThrow();
  }

  static long latestNs(List<TrueEvent> group) {
    return group.stream().mapToLong(TrueEvent::latestNs).max().orElseThrow();
  }

  private void fireTimersBefore(long timeNs) {
    List<World> later = new ArrayList<>();
    for (World world : worlds) {
      Interpreter next = world.interpreter.copy();
      next.advance(timeNs - marginNs - 1);
      later.add(new World(new BitSet(), next, failuresAfter(world, next, null), 0));
    }
    worlds = merged(later);
    takeCertainFailures(true);
  }

  /** Applies a group in every order, and returns whether the search can go on. */
  private boolean tryOrders(List<TrueEvent> events) {
    Interpreter any = worlds.iterator().next().interpreter;
    List<Move> group = new ArrayList<>();
    for (TrueEvent event : events) {
      any.triggersOf(event.at(0)).forEach(trigger -> group.add(new Move(event, trigger)));
    }
    events.forEach(event -> marginNs = Math.max(marginNs, MARGIN_WIDTHS * event.widthNs()));
    if (group.size() > MOST_MOVES) {
      return false;
    }
    earlier = provedEarlier(group);
    boolean fromOneWorld = worlds.size() == 1;
    boolean commutes = true;
    timerRaced = false;
    nearTimers.clear();
    for (int applied = 0; applied < group.size(); applied++) {
      List<World> later = new ArrayList<>();
      for (World world : worlds) {
        withTimersFired(world, group).forEach(each -> applyAnyNext(each, group, later));
      }
      worlds = merged(later);
      commutes &= worlds.stream().map(World::applied).distinct().count() == worlds.size();
      if (tooCloseToCall || worlds.size() > MOST_WORLDS) {
        return false;
      }
    }
    boolean mustBeTried =
        group.size() <= MOST_TRIED
            || (nearTimers.cardinality() <= MOST_TRIED
                && events.stream().map(event -> event.emission().source()).distinct().count() == 1);
    int certainBefore = certainNs.size();
    takeCertainFailures(mustBeTried);
    // Of two events that race, a different one may fail in each order, as under "never both".
    if (group.size() == 2
        && fromOneWorld
        && !timerRaced
        && events.stream().noneMatch(this::isExcused)
        && certainNs.size() == certainBefore
        && worlds.stream().allMatch(world -> world.leastFailed > 0)) {
      certainNs.add(events.getLast().timeNs());
    }
    return mustBeTried || commutes;
  }

  /** A world, and those that follow from it by deadlines that may precede all events to come. */
  private List<World> withTimersFired(World start, List<Move> group) {
    long firstLatestNs = Long.MAX_VALUE;
    for (int i = start.applied.nextClearBit(0);
        i < group.size();
        i = start.applied.nextClearBit(i + 1)) {
      firstLatestNs = Math.min(firstLatestNs, group.get(i).event.latestNs());
    }
    List<World> found = new ArrayList<>();
    Set<List<Object>> seen = new HashSet<>();
    ArrayDeque<World> waiting = new ArrayDeque<>(List.of(start));
    while (!waiting.isEmpty() && !tooCloseToCall) {
      World world = waiting.remove();
      found.add(world);
      tooCloseToCall = found.size() > MOST_WORLDS;
      for (Map.Entry<Map<String, String>, Long> timer : world.interpreter.deadlines().entrySet()) {
        if (timer.getValue() - marginNs < firstLatestNs) {
          Interpreter next = world.interpreter.copy();
          next.fire(timer.getKey());
          Set<Failure> failures = failuresAfter(world, next, null);
          timerRaced = true;
          for (int i = 0; i < group.size(); i++) {
            TrueEvent event = group.get(i).event;
            if (event.earliestNs() - marginNs <= timer.getValue()
                && timer.getValue() < event.latestNs() + marginNs) {
              nearTimers.set(i);
            }
          }
          if (seen.add(List.of(next.state(), failures))) {
            waiting.add(new World(world.applied, next, failures, world.leastFailed));
          }
        }
      }
    }
    return found;
  }

  private void applyAnyNext(World world, List<Move> group, List<World> later) {
    long firstDeadlineNs =
        world.interpreter.deadlines().values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
    for (int i = world.applied.nextClearBit(0);
        i < group.size();
        i = world.applied.nextClearBit(i + 1)) {
      Move move = group.get(i);
      TrueEvent event = move.event;
      if (firstDeadlineNs >= event.earliestNs() - marginNs
          && !earlier.get(i).intersects(unapplied(world, group))) {
        Interpreter next = applied(world, move, event.timeNs());
        tooCloseToCall |=
            marginNs > 0
                && readsTime
                && !(takesTheSameLines(next, applied(world, move, event.earliestNs() - marginNs))
                    && takesTheSameLines(next, applied(world, move, event.latestNs() + marginNs)));
        BitSet applied = (BitSet) world.applied.clone();
        applied.set(i);
        Set<Failure> failures = failuresAfter(world, next, move);
        int failed = world.leastFailed + (failures.size() > world.failures.size() ? 1 : 0);
        later.add(new World(applied, next, failures, failed));
      }
    }
  }

  private static BitSet unapplied(World world, List<Move> group) {
    BitSet rest = (BitSet) world.applied.clone();
    rest.flip(0, group.size());
    return rest;
  }

  /** For each move, those that are directly proved to come before it. */
  private static List<BitSet> provedEarlier(List<Move> group) {
    List<BitSet> all = new ArrayList<>();
    for (Move move : group) {
      BitSet before = new BitSet();
      for (int i = 0; i < all.size(); i++) {
        TrueEvent other = group.get(i).event;
        before.set(i, other.plainlyPrecedes(move.event) || other.isCoveredByTagOf(move.event));
      }
      all.add(before);
    }
    return all;
  }

  private static Interpreter applied(World world, Move move, long timeNs) {
    Interpreter next = world.interpreter.copy();
    next.applyBeforeTimers(move.event.at(timeNs), move.trigger);
    return next;
  }

  private static boolean takesTheSameLines(Interpreter one, Interpreter other) {
    return one.linesTaken().equals(other.linesTaken());
  }

  private Set<Failure> failuresAfter(World world, Interpreter next, @Nullable Move move) {
    Set<Failure> failures = new HashSet<>(world.failures);
    for (Finding finding : next.findings()) {
      if (finding.isViolation() && finding.binding().equals(binding)) {
        failures.add(new Failure(move, finding.timeNs()));
      }
    }
    return failures;
  }

  /** Takes out of the worlds the failures that all of them have. */
  private void takeCertainFailures(boolean demanded) {
    Set<Failure> certain = worlds.stream().reduce(World::merge).orElseThrow().failures;
    if (demanded) {
      certain.stream()
          .filter(failure -> !isExcused(failure))
          .forEach(failure -> certainNs.add(failure.timeNs));
    }
    List<World> rest = new ArrayList<>();
    for (World world : worlds) {
      Set<Failure> own = new HashSet<>(world.failures);
      own.removeAll(certain);
      rest.add(new World(world.applied, world.interpreter, own, world.leastFailed));
    }
    worlds = rest;
  }

  private boolean isExcused(Failure failure) {
    return failure.move != null
        ? isExcused(failure.move.event)
        : windows.excuses(null, failure.timeNs - marginNs, failure.timeNs + marginNs);
  }

  /**
   * The search passes a lost event only in a rule that keeps nothing but windows. That event's own
   * failure cannot be a violation, since the cluster never learns its fields.
   */
  private boolean isExcused(TrueEvent step) {
    return !step.isAccepted() || windows.excuses(step, step.earliestNs(), step.latestNs());
  }

  private static Collection<World> merged(List<World> worlds) {
    Map<List<Object>, World> byKey = new LinkedHashMap<>();
    worlds.forEach(world -> byKey.merge(world.key(), world, World::merge));
    return byKey.values();
  }
}
