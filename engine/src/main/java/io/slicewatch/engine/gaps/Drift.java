package io.slicewatch.engine.gaps;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Carries beliefs across a stretch of time in which the binding had no known event.
 *
 * <p>Three things may happen in it, any number of times and in any order: a hidden event of the
 * types that gaps may hold; a timer whose deadline is only known as a range; and, for instances
 * that nobody follows one by one, a real event that was matched against others. The search keeps
 * one <em>visit</em> for each kind of world, and widens it until no step adds anything. It ends
 * quickly because every cycle jumps to its limit at once: in time, as a state on a cycle may be met
 * until the end of the stretch, and in values, by {@link RepeatedAssignments}. What is still
 * waiting at the end is the new belief.
 */
final class Drift {
  private static final int MAX_GROWTHS = 16;

  /** A world that the instance may be in at some moment from {@code earliestNs} on. */
  private static final class Visit {
    final int index;
    World world;
    long earliestNs;

    /** By variable, how often its range has grown. */
    int @Nullable [] growths;

    Visit(int index, World world, long earliestNs) {
      this.index = index;
      this.world = world;
      this.earliestNs = earliestNs;
    }
  }

  /** The visits in the order in which they were made. Only those of one state can be joined. */
  private static final class Visits {
    final List<Visit> all = new ArrayList<>();
    final BitSet unexplored = new BitSet();
    final Map<Integer, List<Visit>> byState = new HashMap<>();

    void add(World world, long earliestNs) {
      Visit visit = new Visit(all.size(), world, earliestNs);
      unexplored.set(visit.index);
      all.add(visit);
      byState.computeIfAbsent(world.state(), _ -> new ArrayList<>(2)).add(visit);
    }
  }

  private final RuleShape shape;
  private final int mask;
  private final long hiddenTypes;
  private final long fromNs;
  private final long untilNs;
  private final long timersUntilNs;
  private final List<Move> moves = new ArrayList<>();
  private boolean mayHaveFailed;

  /**
   * Describes a stretch, both of whose ends are included.
   *
   * @param mask the parameters of the binding whose beliefs these are
   * @param timersUntilNs the same as {@code untilNs}, or just before it if an event comes then
   */
  Drift(
      RuleShape shape, int mask, long hiddenTypes, long fromNs, long untilNs, long timersUntilNs) {
    this.shape = shape;
    this.mask = mask;
    this.hiddenTypes = hiddenTypes;
    this.fromNs = fromNs;
    this.untilNs = untilNs;
    this.timersUntilNs = timersUntilNs;
  }

  /** Returns the beliefs, by level, at the end of the stretch. */
  Belief[] carry(Belief[] start) {
    Belief[] beliefs = visit(start);
    for (int level = 0; level < beliefs.length; level++) {
      if (!isStill(start[level], level)) {
        beliefs[level] = beliefs[level].outlasting(timersUntilNs);
      }
    }
    return beliefs;
  }

  /** Returns, by level, the worlds that may be met at any moment of the stretch. */
  Belief[] visit(Belief[] start) {
    Belief[] visited = start.clone();
    for (int level = 0; level < start.length; level++) {
      if (!isStill(start[level], level)) {
        List<World> met = new ArrayList<>();
        explore(start[level], level, visited).forEach(visit -> met.add(visit.world));
        visited[level] = new Belief(met);
      }
    }
    return visited;
  }

  /** Whether the binding's own instance may have failed in a plain world. */
  boolean mayHaveFailed() {
    return mayHaveFailed;
  }

  private boolean isStill(Belief belief, int level) {
    for (int trigger : shape.writers) {
      if (isHidden(trigger, level) || isUnfollowed(trigger, level)) {
        return false;
      }
    }
    for (World world : belief.worlds()) {
      if (world.deadlineNs().low() <= timersUntilNs) {
        return false;
      }
    }
    return true;
  }

  private boolean isHidden(int trigger, int level) {
    return (shape.typeBit(trigger) & hiddenTypes) != 0
        && RuleShape.inside(shape.mask(trigger), shape.levels[level]);
  }

  /** Whether a real event can reach instances at a level without being applied to these beliefs. */
  private boolean isUnfollowed(int trigger, int level) {
    int bound = shape.mask(trigger);
    if (!RuleShape.inside(bound, shape.levels[level]) || RuleShape.inside(bound, mask)) {
      return false;
    }
    if (shape.isScope(mask)) {
      return !shape.isScope(bound);
    }
    return bound != shape.levels[level] || !RuleShape.inside(mask, bound);
  }

  private List<Visit> explore(Belief start, int level, Belief[] visited) {
    Visits visits = new Visits();
    start.worlds().forEach(world -> visits.add(world, fromNs));
    while (!visits.unexplored.isEmpty()) {
      Visit visit = visits.all.get(visits.unexplored.nextSetBit(0));
      visits.unexplored.clear(visit.index);
      World world = visit.world;
      long earliestNs = visit.earliestNs;
      if (world.state() != World.FROZEN) {
        tryTimer(world, earliestNs, level, visited, visits);
        for (int trigger : shape.writers) {
          tryEvent(trigger, world, earliestNs, level, visited, visits);
        }
      }
    }
    return visits.all;
  }

  private void tryTimer(World world, long earliestNs, int level, Belief[] visited, Visits visits) {
    long lowNs = Math.max(earliestNs, world.deadlineNs().low());
    // An event may have come just before a timer, by their error bounds, and left it overdue.
    boolean isOverdue = world.deadlineNs().high() < fromNs;
    long highNs = isOverdue ? lowNs : Math.min(timersUntilNs, world.deadlineNs().high());
    if (lowNs <= highNs) {
      boolean loops = shape.loopsByTimers(world.state()) && lowNs <= timersUntilNs;
      follow(
          Step.TIMER,
          world,
          Value.between(lowNs, loops ? timersUntilNs : highNs),
          level,
          visited,
          visits);
      if (world.isPlain() && shape.levels[level] == mask) {
        mayHaveFailed |= moves.stream().anyMatch(move -> move.fails() || move.overflows());
      }
    }
  }

  private void tryEvent(
      int trigger, World world, long earliestNs, int level, Belief[] visited, Visits visits) {
    int state = world.state();
    long lastNs = Math.min(untilNs, world.deadlineNs().high());
    if (lastNs < earliestNs || (world.isLive() && shape.lines(trigger, state).length == 0)) {
      return;
    }
    if (isHidden(trigger, level)) {
      Value timeNs =
          Value.between(earliestNs, world.isLive() && shape.loops(state) ? untilNs : lastNs);
      World hidden =
          world.isPlain()
              ? world.restingOn(new Cause(shape.typeBit(trigger), earliestNs, lastNs))
              : world;
      follow(trigger, hidden, timeNs, level, visited, visits);
    }
    if (isUnfollowed(trigger, level)) {
      boolean loops = world.isLive() && shape.loopsByPartialEvents(state);
      follow(
          trigger,
          world,
          Value.between(earliestNs, loops ? untilNs : lastNs),
          level,
          visited,
          visits);
    }
  }

  private void follow(
      int trigger, World world, Value timeNs, int level, Belief[] visited, Visits visits) {
    moves.clear();
    new Step(shape, trigger, Map.of(), timeNs, Step.Count.ANY)
        .moveAndCount(world, level, mask, visited, moves);
    for (Move move : moves) {
      boolean changes =
          move.overflows()
              || (move.line() != null && move.line().keepsCopy())
              || (world.isLive() && !move.to().isLive());
      if (changes) {
        include(move.to(), timeNs.low(), visits);
      }
    }
  }

  private void include(World world, long earliestNs, Visits visits) {
    for (Visit visit : visits.byState.getOrDefault(world.state(), List.of())) {
      boolean isAsPlain = visit.world.isPlain() == world.isPlain();
      if (isAsPlain && visit.earliestNs <= earliestNs && visit.world.covers(world)) {
        return;
      } else if (visit.world.isSameKind(world)) {
        visit.world = widened(visit, visit.world.join(world));
        visit.earliestNs = Math.min(visit.earliestNs, earliestNs);
        visits.unexplored.set(visit.index);
        return;
      }
    }
    visits.add(world, earliestNs);
  }

  /** Conditions can feed a value back too, as in {@code if n == last + 1 set last = n}. */
  private World widened(Visit visit, World joined) {
    Value[] variables = joined.variables();
    int[] growths = visit.growths == null ? new int[variables.length] : visit.growths;
    visit.growths = growths;
    for (int i = 0; i < variables.length; i++) {
      if (!variables[i].equals(visit.world.variables()[i]) && ++growths[i] > MAX_GROWTHS) {
        variables[i] = Value.any(shape.version.variables().type(i));
      }
    }
    return joined;
  }
}
