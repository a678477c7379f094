package io.slicewatch.engine.gaps;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Every {@link World} that a rule can reach, for use when nothing is known of a binding. */
final class Anything {
  /** Moments are rounded up to about 17 ms, so that nearby ones share the work. */
  private static final long GRID_MASK = (1 << 24) - 1;

  private static final int REMEMBERED = 64;

  private final RuleShape shape;
  private final long[] momentsNs = new long[REMEMBERED];
  private final Belief[][] beliefs = new Belief[REMEMBERED][];

  Anything(RuleShape shape) {
    this.shape = shape;
  }

  /** Returns the worlds, by level and all plain, just before an event at a time. */
  Belief[] at(long timeNs) {
    long roundedNs = timeNs | GRID_MASK;
    int slot = Math.floorMod(roundedNs / (GRID_MASK + 1), REMEMBERED);
    if (momentsNs[slot] != roundedNs) {
      momentsNs[slot] = roundedNs;
      beliefs[slot] = reachable(shape, Cause.ALL_TYPES, roundedNs);
    }
    Belief[] waiting = new Belief[shape.levels.length];
    Arrays.setAll(waiting, level -> beliefs[slot][level].outlasting(timeNs - 1));
    return waiting;
  }

  /** Returns those of a whole binding that are in some {@link States}, resting on a cause. */
  List<World> in(long states, long timeNs, Cause cause) {
    List<World> worlds = new ArrayList<>();
    if (states != 0) {
      for (World world : at(timeNs)[shape.levels.length - 1].worlds()) {
        if ((States.bit(world.state()) & states) != 0) {
          worlds.add(world.restingOn(cause));
        }
      }
    }
    return worlds;
  }

  /** Adds all of them to a case, at every level. */
  void blur(Case doubt, Cause cause) {
    Belief[] allowed = at(doubt.nextNs);
    for (int level = 0; level < allowed.length; level++) {
      List<World> hidden = allowed[level].worlds().stream().map(w -> w.restingOn(cause)).toList();
      doubt.possible[level] = doubt.possible[level].join(hidden);
    }
  }

  /** Returns the worlds that events of some types alone may have led through by a time. */
  static Belief[] reachable(RuleShape shape, long types, long timeNs) {
    long fromNs = Math.min(Presumption.BEGINNING_NS, timeNs);
    Belief[] met = new Drift(shape, 0, types, fromNs, timeNs, timeNs).visit(Case.nothing(shape));
    Arrays.setAll(met, level -> met[level].pinned());
    return met;
  }
}
