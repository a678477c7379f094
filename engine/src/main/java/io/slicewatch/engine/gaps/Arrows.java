package io.slicewatch.engine.gaps;

import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/** The arrows between a rule's states, of its timers and of some of its triggers. */
final class Arrows {
  private final long[] staysNs;
  private final BitSet[] next;
  private final BitSet[] reachable;
  private final long[] lifeNs;

  /** Takes the arrows of some triggers, and the longest stay in each state. */
  Arrows(RuleVersion version, long[] staysNs, IntPredicate hasTrigger) {
    this.staysNs = staysNs;
    this.next = new BitSet[version.stateCount()];
    this.reachable = new BitSet[next.length];
    this.lifeNs = new long[next.length];
    for (int state = 0; state < next.length; state++) {
      List<Line> lines = new ArrayList<>(List.of(version.timer(state).lines()));
      for (int trigger = 0; trigger < version.rule().triggers().size(); trigger++) {
        if (hasTrigger.test(trigger)) {
          lines.addAll(List.of(version.route(trigger).lines(state)));
        }
      }
      next[state] = new BitSet();
      lines.stream().mapToInt(Line::target).filter(target -> target >= 0).forEach(next[state]::set);
    }
  }

  boolean enters(int state) {
    return Arrays.stream(next).anyMatch(targets -> targets.get(state));
  }

  /** Whether they can lead from a state back to it. */
  boolean loops(int state) {
    if (reachable[state] == null) {
      BitSet seen = new BitSet();
      BitSet todo = (BitSet) next[state].clone();
      for (int at = todo.nextSetBit(0); at >= 0; at = todo.nextSetBit(0)) {
        seen.set(at);
        todo.or(next[at]);
        todo.andNot(seen);
      }
      reachable[state] = seen;
    }
    return reachable[state].get(state);
  }

  /** Returns the longest that an instance lives after entering a state, or {@link Timer#NEVER}. */
  long lifeNs(int state) {
    if (state < 0) {
      return state == World.ABSENT ? 0 : Timer.NEVER;
    }
    long stayNs = staysNs[state];
    if (stayNs == Timer.NEVER || loops(state)) {
      return Timer.NEVER;
    }
    if (lifeNs[state] == 0) {
      long restNs = 0;
      for (int at = next[state].nextSetBit(0); at >= 0; at = next[state].nextSetBit(at + 1)) {
        restNs = Math.max(restNs, lifeNs(at));
      }
      lifeNs[state] = Value.later(stayNs, restNs);
    }
    return lifeNs[state];
  }
}
