package io.slicewatch.engine.races;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** Collects scenarios in a fixed order, and joins those that differ only in their timers' spans. */
final class ScenarioSet {
  private final List<Scenario> members = new ArrayList<>(2);
  private int[] likenesses = new int[2];

  static List<Scenario> distinct(Collection<Scenario> scenarios) {
    ScenarioSet set = new ScenarioSet();
    scenarios.forEach(set::add);
    return set.members;
  }

  /** Adds a scenario, and tells whether that made the set cover any more. */
  boolean add(Scenario scenario) {
    int likeness = scenario.likeness();
    for (int i = 0; i < members.size(); i++) {
      if (likenesses[i] == likeness && members.get(i).resembles(scenario)) {
        if (members.get(i).covers(scenario, 0)) {
          return false;
        }
        members.set(i, members.get(i).hull(scenario));
        return true;
      }
    }
    if (members.size() == likenesses.length) {
      likenesses = Arrays.copyOf(likenesses, 2 * members.size());
    }
    likenesses[members.size()] = likeness;
    members.add(scenario);
    return true;
  }

  List<Scenario> list() {
    return members;
  }
}
