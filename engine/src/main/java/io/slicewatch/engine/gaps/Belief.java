package io.slicewatch.engine.gaps;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;

/**
 * Every {@link World} that one instance could be in. For each state it has at most one plain world,
 * and one hidden world for each value of {@link World#owed}. There is always a plain world. Nobody
 * changes the list.
 */
record Belief(List<World> worlds) {
  /** There is certainly no instance. */
  static final Belief NONE = new Belief(List.of(World.NONE));

  static Belief of(World world) {
    return new Belief(List.of(world));
  }

  /** Joins worlds of one kind, and leaves out hidden ones that come to the same as a plain one. */
  static Belief of(List<World> worlds) {
    if (worlds.size() == 1) {
      return new Belief(worlds);
    }
    List<World> joined = new ArrayList<>(worlds.size());
    for (World world : worlds) {
      if (world.isPlain()) {
        add(joined, world);
      }
    }
    int plainCount = joined.size();
    for (World world : worlds) {
      if (!world.isPlain() && !(world.isExact() && isSameAsOne(world, joined, plainCount))) {
        add(joined, world);
      }
    }
    return new Belief(joined);
  }

  private static void add(List<World> joined, World world) {
    for (int i = 0; i < joined.size(); i++) {
      if (joined.get(i).isSameKind(world)) {
        joined.set(i, joined.get(i).join(world));
        return;
      }
    }
    joined.add(world);
  }

  private static boolean isSameAsOne(World world, List<World> of, int count) {
    for (int i = 0; i < count; i++) {
      if (of.get(i).isExact() && of.get(i).covers(world)) {
        return true;
      }
    }
    return false;
  }

  private boolean covers(World world) {
    for (World own : worlds) {
      if (own.covers(world)) {
        return true;
      }
    }
    return false;
  }

  /** The world of a belief that has only one. */
  World only() {
    return worlds.getFirst();
  }

  /** Whether there is one world, with every value known. */
  boolean isExact() {
    return worlds.size() == 1 && only().isExact();
  }

  boolean covers(Belief other) {
    for (World world : other.worlds) {
      if (!covers(world)) {
        return false;
      }
    }
    return true;
  }

  Belief join(List<World> more) {
    List<World> all = new ArrayList<>(worlds);
    all.addAll(more);
    return of(all);
  }

  /** Keeps what is left of each world if no timer has fired by a time. */
  Belief outlasting(long timeNs) {
    List<World> waiting = new ArrayList<>(worlds.size());
    for (World world : worlds) {
      World left = world.outlasting(timeNs);
      if (left != null) {
        waiting.add(left);
      }
    }
    return of(waiting);
  }

  /** Keeps the plain worlds, and the hidden ones whose cause passes a test. */
  Belief keeping(Predicate<Cause> isPossible) {
    List<World> kept = new ArrayList<>(worlds.size());
    for (World world : worlds) {
      Cause cause = world.cause();
      if (cause == null || isPossible.test(cause)) {
        kept.add(world);
      }
    }
    return kept.size() == worlds.size() ? this : new Belief(kept);
  }

  /** Lets each hidden world rest on its events at times up to so much earlier or later. */
  Belief widened(long byNs) {
    List<World> wider = new ArrayList<>(worlds.size());
    for (World world : worlds) {
      Cause cause = world.cause();
      wider.add(cause == null ? world : world.restingOn(cause.widened(byNs)));
    }
    return new Belief(wider);
  }

  /** Changes what each world is owed. */
  Belief owing(IntUnaryOperator change) {
    return of(worlds.stream().map(world -> world.owing(change.applyAsInt(world.owed()))).toList());
  }

  List<World> hidden() {
    List<World> hidden = new ArrayList<>(worlds);
    hidden.removeIf(World::isPlain);
    return hidden;
  }

  /** Makes every world plain, so that the end of no gap removes it. */
  Belief pinned() {
    return of(worlds.stream().map(world -> world.restingOn(null).owing(0)).toList());
  }
}
