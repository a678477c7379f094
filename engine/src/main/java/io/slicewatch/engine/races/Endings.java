package io.slicewatch.engine.races;

import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.RuleShape;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.wire.Protocol;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Tells from a rule's text when an instance has ended, whatever state it was in. */
final class Endings {
  final RuleVersion rule;

  private final long lifeNs;
  private final BitSet starters = new BitSet();

  /** By trigger, the levels at which it ends every instance that it reaches. */
  private final int[] endedLevels;

  Endings(RuleVersion rule) {
    this.rule = rule;
    this.lifeNs = new RuleShape(rule).quietLifetimeNs();
    this.endedLevels = new int[rule.rule().triggers().size()];
    for (int level = 0; level < rule.levels().length; level++) {
      BitSet states = states(rule, level);
      for (Route route : rule.routes()) {
        if (states.stream().mapToObj(route::lines).allMatch(Endings::surelyEnd)) {
          endedLevels[route.trigger()] |= 1 << level;
        }
        if (route.level() == level
            && IntStream.range(0, rule.stateCount())
                .anyMatch(state -> Arrays.stream(route.lines(state)).anyMatch(Line::keepsCopy))) {
          starters.set(route.trigger());
        }
      }
    }
  }

  private static boolean surelyEnd(Line[] lines) {
    return Arrays.stream(lines).allMatch(line -> line.target() == Line.DONE)
        && Arrays.stream(lines).anyMatch(line -> line.source().guard() == null);
  }

  /** The states that a stored instance of a level can be in. */
  static BitSet states(RuleVersion rule, int level) {
    BitSet copied = new BitSet();
    copied.set(0);
    IntStream.range(0, level).forEach(parent -> copied.or(states(rule, parent)));
    BitSet states = new BitSet();
    for (int known = -1; known != states.cardinality(); ) {
      known = states.cardinality();
      for (int state = 0; state < rule.stateCount(); state++) {
        for (Route route : rule.routes()) {
          if (route.level() == level
              ? states.get(state) || copied.get(state)
              : states.get(state) && (route.mask() & ~rule.levels()[level]) == 0) {
            addTargets(route.lines(state), state, states);
          }
        }
        addTargets(states.get(state) ? rule.timer(state).lines() : new Line[0], state, states);
      }
    }
    return states;
  }

  private static void addTargets(Line[] lines, int from, BitSet states) {
    Arrays.stream(lines)
        .filter(Line::keepsCopy)
        .forEach(line -> states.set(line.target() == Line.STAY ? from : line.target()));
  }

  /** Whether an event can give its own binding an instance, or change the one that it has. */
  boolean mayStart(Route route) {
    return starters.get(route.trigger());
  }

  boolean endsAny(Route route) {
    return endedLevels[route.trigger()] != 0;
  }

  boolean ends(Route route, int level) {
    return (endedLevels[route.trigger()] >>> level & 1) != 0;
  }

  /** A step after this time meets no instance, in any order, that was last started by another. */
  long overNs(long lastNs) {
    return Times.plus(lastNs + Protocol.MAX_ERROR_NS, lifeNs);
  }
}
