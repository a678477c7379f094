package io.slicewatch.engine.races;

import io.slicewatch.engine.races.KeyLinks.KeySet;
import io.slicewatch.engine.races.KeyLinks.Use;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Remembers, for each mix of event types that chains have had, in which rules their order can
 * matter. For the mixes of a busy key that is usually none, and the chain needs no closer look.
 */
final class ChainKinds {
  private static final int MOST_KINDS = 1 << 14;

  /**
   * Triggers of one rule that may not commute, and whose shared parameters are a chain's keys.
   *
   * @param safeStates those from which they do commute
   * @param startsTimers whether two of the chain's events could start the same timer
   */
  record Contest(int rule, int mask, List<int[]> pairs, BitSet safeStates, boolean startsTimers) {}

  /** What may race in a chain, and the shortest timer of any rule that uses it. */
  record Kind(List<Contest> contests, long shortestTimerNs) {}

  private record Scope(RuleVersion rule, int mask) {}

  private final IntFunction<RuleRaces> ofRule;
  private final Map<List<Integer>, Kind> kinds = new HashMap<>();
  private final List<KeySet> present = new ArrayList<>();

  ChainKinds(IntFunction<RuleRaces> ofRule) {
    this.ofRule = ofRule;
  }

  /** Returns the kind of the chain that ends with a link. */
  Kind of(KeyChains chains, int last) {
    present.clear();
    for (int link = last; link != KeyChains.NONE; link = chains.previous(link)) {
      KeySet keySet = chains.keySet(link);
      if (!present.contains(keySet)) {
        present.add(keySet);
      }
    }
    List<Integer> ids = new ArrayList<>(present.size());
    present.forEach(keySet -> ids.add(keySet.id));
    Collections.sort(ids);
    if (kinds.size() == MOST_KINDS) {
      kinds.clear();
    }
    return kinds.computeIfAbsent(ids, _ -> newKind(present));
  }

  private Kind newKind(List<KeySet> keySets) {
    Map<Scope, BitSet> triggersByScope = new LinkedHashMap<>();
    for (KeySet keySet : keySets) {
      for (Use use : keySet.uses) {
        triggersByScope
            .computeIfAbsent(new Scope(use.route().rule(), use.mask()), _ -> new BitSet())
            .set(use.route().trigger());
      }
    }
    List<Contest> contests = new ArrayList<>();
    long shortestTimerNs = Long.MAX_VALUE;
    for (Map.Entry<Scope, BitSet> entry : triggersByScope.entrySet()) {
      RuleRaces races = ofRule.apply(entry.getKey().rule.index());
      Contest contest = contest(races, entry.getKey().mask, entry.getValue().stream().toArray());
      if (!contest.pairs.isEmpty() || contest.startsTimers) {
        contests.add(contest);
      }
      shortestTimerNs = Math.min(shortestTimerNs, races.shortestTimerNs());
    }
    return new Kind(contests, shortestTimerNs);
  }

  static Contest contest(RuleRaces races, int mask, int[] triggers) {
    RuleVersion rule = races.rule();
    List<int[]> pairs = new ArrayList<>();
    Commutation commutation = races.commutation();
    boolean startsTimers = false;
    for (int one : triggers) {
      for (int other : triggers) {
        if (one <= other && (rule.route(one).mask() & rule.route(other).mask()) == mask) {
          if (!commutation.alwaysCommute(one, other)) {
            pairs.add(new int[] {one, other});
          }
          int family = commutation.timerFamily(one);
          startsTimers |=
              family != Commutation.NO_TIMER && family == commutation.timerFamily(other);
        }
      }
    }
    // With a parent, an event of the stretch could change the state that a child starts in.
    BitSet safeStates = new BitSet();
    for (int state = 0; races.masks().length == 1 && state < rule.stateCount(); state++) {
      safeStates.set(state, races.commutation().keepCommuting(triggers, state));
    }
    boolean isSafe = safeStates.cardinality() == rule.stateCount();
    return new Contest(rule.index(), mask, isSafe ? List.of() : pairs, safeStates, startsTimers);
  }
}
