package io.slicewatch.engine.scout;

import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.Arrays;
import java.util.BitSet;

/**
 * What must have happened to a binding before one route's event can fail. Most events are ruled out
 * by the types on their binding's lists, and need no replay. This only decides where the scout
 * looks, so being wrong here costs time and never a verdict.
 */
final class Prospects {
  /** An event on the lists may have led to a state in which the route fails. */
  static final int LEADS_THERE = 1;

  /** One has opened the instance, so the engine is taken to have no row for it. */
  static final int OPENS = 2;

  /** The states in which the route may fail, and those whose timers lead to them. */
  final BitSet near = new BitSet();

  private final byte[] signsByType;

  Prospects(Route route) {
    RuleVersion rule = route.rule();
    for (int state = 0; state < rule.stateCount(); state++) {
      near.set(state, Arrays.stream(route.lines(state)).anyMatch(Line::fails));
    }
    for (int known = -1; known != near.cardinality(); ) {
      known = near.cardinality();
      for (int state = 0; state < rule.stateCount(); state++) {
        near.set(state, near.get(state) || leadsNear(rule.timer(state).lines()));
      }
    }
    int lastType = rule.routes().stream().mapToInt(each -> each.type().index()).max().orElse(0);
    signsByType = new byte[lastType + 1];
    for (Route other : rule.routes()) {
      boolean opens = other.mask() == rule.fullMask() && other.lines(0).length > 0;
      for (int state = 0; state < rule.stateCount(); state++) {
        opens &= state == 0 || other.lines(state).length == 0;
        if (near.get(0) || (!near.get(state) && leadsNear(other.lines(state)))) {
          signsByType[other.type().index()] |= LEADS_THERE;
        }
      }
      opens &= Arrays.stream(other.lines(0)).allMatch(Prospects::surelyLeavesTheFirstState);
      signsByType[other.type().index()] |= (byte) (opens ? OPENS : 0);
    }
  }

  private static boolean surelyLeavesTheFirstState(Line line) {
    return line.target() > 0 && line.source().guard() == null;
  }

  private boolean leadsNear(Line[] lines) {
    return Arrays.stream(lines).anyMatch(line -> line.target() >= 0 && near.get(line.target()));
  }

  /** The signs that a binding has with no event on its lists. */
  int leastSigns() {
    return near.get(0) ? LEADS_THERE : 0;
  }

  /** The signs that an earlier event of a type gives. */
  int signsOf(int type) {
    return type < signsByType.length ? signsByType[type] : 0;
  }
}
