package io.slicewatch.engine.races;

import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.wire.Tags;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds failures of one binding that must be violations, by running the reference interpreter on
 * every order of the events and deadlines of each race in its slice. It stops for good at a race of
 * over eight events, and at a guard on the time that is too close to call.
 */
final class EveryOrder {
  private static final int MOST_TRIED = 8;
  private static final int MOST_WORLDS = 40;
  private static final int DEADLINE = -1;

  private record Move(Stamped stamped, Trigger trigger) {}

  /** A failing step: the index of a move in its race, or {@link #DEADLINE}. */
  private record Failure(int move, long timeNs) {}

  /**
   * Where some orders lead.
   *
   * @param applied the bits of the race's moves that they have applied
   * @param failures those that all of these orders have, and that are not yet demanded
   * @param hasFailed whether each of these orders has failed in the race
   */
  private record World(
      int applied, Interpreter interpreter, Set<Failure> failures, boolean hasFailed) {
    World merge(World other) {
      Set<Failure> both = new HashSet<>(failures);
      both.retainAll(other.failures);
      return new World(applied, interpreter, both, hasFailed && other.hasFailed);
    }
  }

  /** A stretch of the trace that must have a violation of its own. */
  record Demand(long fromNs, long untilNs) {}

  final List<Demand> demands = new ArrayList<>();

  /** The time of the last event of the first race in which some order has a failure. */
  long firstRacedFailureNs = Long.MAX_VALUE;

  private final Map<String, String> binding;
  private final Predicate<Trigger> isWriter;
  private final Predicate<Trigger> isReader;
  private final List<Move> moves = new ArrayList<>();
  private Collection<World> worlds;

  /** How far a deadline may be off: the worst bound so far, rounded up as a row does. */
  private long marginNs;

  private long raceWidthNs;
  private boolean hasDeadlineRaced;
  private boolean isTooCloseToCall;

  /**
   * Tries a binding's slice up to a time.
   *
   * @param isWriter the triggers whose events can change an instance
   * @param isReader those through whose untagged events no proof of order leads to another
   */
  EveryOrder(
      Rule rule,
      Map<String, String> binding,
      List<Stamped> trace,
      long endNs,
      Predicate<Trigger> isWriter,
      Predicate<Trigger> isReader) {
    this.binding = binding;
    this.isWriter = isWriter;
    this.isReader = isReader;
    Interpreter start = Interpreter.ofSlice(rule, binding);
    this.worlds = List.of(new World(0, start, Set.of(), false));
    for (Stamped stamped : trace) {
      start.triggersOf(stamped.event()).forEach(trigger -> moves.add(new Move(stamped, trigger)));
    }
    for (int first = 0, end; first < moves.size(); first = end) {
      end = endOfRace(first);
      List<Move> race = moves.subList(first, end);
      long fromNs = race.stream().mapToLong(move -> move.stamped.earliestNs()).min().orElseThrow();
      fireTimersBefore(fromNs);
      raceWidthNs =
          race.stream().mapToLong(move -> move.stamped.latestNs() - fromNs).max().orElseThrow();
      if (race.size() > MOST_TRIED || !tryOrders(race)) {
        return;
      }
    }
    fireTimersBefore(endNs);
  }

  private int endOfRace(int first) {
    int end = first + 1;
    for (int member = first; member < end; member++) {
      for (int later = end; later < moves.size(); later++) {
        boolean overlaps =
            moves.get(member).stamped.latestNs() > moves.get(later).stamped.earliestNs();
        end = overlaps ? later + 1 : end;
      }
    }
    return end;
  }

  private void fireTimersBefore(long timeNs) {
    List<World> later = new ArrayList<>();
    for (World world : worlds) {
      Interpreter next = world.interpreter.copy();
      next.advance(timeNs - marginNs - 1);
      later.add(new World(0, next, after(world, next, DEADLINE).failures, false));
    }
    worlds = merged(later);
    demandCommonFailures();
  }

  /** Returns whether the search can go on. */
  private boolean tryOrders(List<Move> race) {
    for (Move move : race) {
      int errorNs = Math.max(move.stamped.earlyNs(), move.stamped.lateNs());
      marginNs = Math.max(marginNs, ErrorGrade.errorNs(ErrorGrade.of(errorNs)));
    }
    int[] earlier = provedEarlier(race);
    hasDeadlineRaced = false;
    for (int applied = 0; applied < race.size(); applied++) {
      List<World> later = new ArrayList<>();
      for (World world : worlds) {
        withTimersFired(world, race).forEach(each -> applyAnyNext(each, race, earlier, later));
      }
      worlds = merged(later);
      if (isTooCloseToCall || worlds.size() > MOST_WORLDS * race.size()) {
        return false;
      }
    }
    if (race.size() > 1 && worlds.stream().anyMatch(world -> world.hasFailed)) {
      firstRacedFailureNs = Math.min(firstRacedFailureNs, race.getLast().stamped.timeNs());
    }
    // Of two events that race, a different one may fail in each order, as under "never both".
    if (race.size() == 2
        && earlier[1] == 0
        && !hasDeadlineRaced
        && commonFailures().isEmpty()
        && race.stream().allMatch(move -> isWriter.test(move.trigger))
        && worlds.stream().allMatch(world -> world.hasFailed)) {
      demands.add(new Demand(race.getFirst().stamped.timeNs(), race.getLast().stamped.timeNs()));
    }
    demandCommonFailures();
    return worlds.size() <= MOST_WORLDS;
  }

  /** A world, and those that follow from it by deadlines that may precede all moves to come. */
  private List<World> withTimersFired(World start, List<Move> race) {
    long firstLatestNs = Long.MAX_VALUE;
    for (int i = 0; i < race.size(); i++) {
      if ((start.applied >>> i & 1) == 0) {
        firstLatestNs = Math.min(firstLatestNs, race.get(i).stamped.latestNs());
      }
    }
    List<World> found = new ArrayList<>();
    Deque<World> waiting = new ArrayDeque<>(List.of(start));
    while (!waiting.isEmpty() && !isTooCloseToCall) {
      World world = waiting.remove();
      found.add(world);
      isTooCloseToCall = found.size() > MOST_WORLDS;
      for (Map.Entry<Map<String, String>, Long> timer : world.interpreter.deadlines().entrySet()) {
        if (timer.getValue() - marginNs < firstLatestNs) {
          Interpreter next = world.interpreter.copy();
          next.fire(timer.getKey());
          hasDeadlineRaced = true;
          waiting.add(after(world, next, DEADLINE));
        }
      }
    }
    return found;
  }

  private void applyAnyNext(World world, List<Move> race, int[] earlier, List<World> later) {
    long firstDeadlineNs =
        world.interpreter.deadlines().values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
    long guardMarginNs = 2 * Math.max(marginNs, StoredTimes.USUAL_ERROR_NS);
    for (int i = 0; i < race.size(); i++) {
      Move move = race.get(i);
      if ((world.applied >>> i & 1) == 0
          && (earlier[i] & ~world.applied) == 0
          && firstDeadlineNs >= move.stamped.earliestNs() - marginNs) {
        Interpreter next = apply(world, move, 0);
        isTooCloseToCall |=
            !next.linesTaken().equals(apply(world, move, -guardMarginNs).linesTaken())
                || !next.linesTaken().equals(apply(world, move, guardMarginNs).linesTaken());
        later.add(after(world, next, i));
      }
    }
  }

  private static Interpreter apply(World world, Move move, long shiftNs) {
    TraceEvent event = move.stamped.event();
    Interpreter next = world.interpreter.copy();
    next.applyBeforeTimers(
        TraceEvent.of(event.type(), event.source(), event.timeNs() + shiftNs, event.fields()),
        move.trigger);
    return next;
  }

  private World after(World world, Interpreter next, int move) {
    Set<Failure> failures = new HashSet<>(world.failures);
    next.findings().stream()
        .filter(finding -> finding.isViolation() && finding.binding().equals(binding))
        .forEach(finding -> failures.add(new Failure(move, finding.timeNs())));
    return new World(
        world.applied | (move == DEADLINE ? 0 : 1 << move),
        next,
        failures,
        world.hasFailed || failures.size() > world.failures.size());
  }

  private static Collection<World> merged(List<World> worlds) {
    Map<List<Object>, World> byKey = new LinkedHashMap<>();
    worlds.forEach(world ->
        byKey.merge(List.of(world.applied, world.interpreter.state()), world, World::merge));
    return byKey.values();
  }

  private Set<Failure> commonFailures() {
    return worlds.stream().reduce(World::merge).orElseThrow().failures;
  }

  /** Where a deadline races, the violation may be at any step of that race. */
  private void demandCommonFailures() {
    Set<Failure> common = commonFailures();
    long reachNs = hasDeadlineRaced ? raceWidthNs + 2 * marginNs : 0;
    common.forEach(each -> demands.add(new Demand(each.timeNs - reachNs, each.timeNs + reachNs)));
    worlds =
        worlds.stream()
            .map(world ->
                new World(
                    world.applied,
                    world.interpreter,
                    world.failures.stream()
                        .filter(each -> !common.contains(each))
                        .collect(Collectors.toSet()),
                    world.hasFailed))
            .toList();
  }

  private int[] provedEarlier(List<Move> race) {
    int[] earlier = new int[race.size()];
    for (int later = 0; later < earlier.length; later++) {
      Stamped second = race.get(later).stamped;
      for (int i = 0; i < later; i++) {
        Stamped first = race.get(i).stamped;
        if (first.latestNs() <= second.earliestNs() || first.isProvedBefore(second)) {
          earlier[later] |= 1 << i;
        }
      }
    }
    // An event that carries no proofs is left unordered with all that come after it, or before it.
    for (int i = 0; i < earlier.length; i++) {
      int bit = 1 << i;
      Move move = race.get(i);
      if (isReader.test(move.trigger) && move.stamped.tagNs() == Tags.NONE && leadsOn(earlier, i)) {
        for (int later = i + 1; later < earlier.length; later++) {
          earlier[later] &= ~bit;
        }
      }
    }
    return earlier;
  }

  /** Whether a move puts some earlier one before a later one that nothing else does. */
  private static boolean leadsOn(int[] earlier, int move) {
    for (int later = move + 1; later < earlier.length; later++) {
      if ((earlier[later] >>> move & 1) != 0 && (earlier[move] & ~earlier[later]) != 0) {
        return true;
      }
    }
    return false;
  }
}
