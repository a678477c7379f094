package io.slicewatch.engine.races;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/** Collects scenarios in a fixed order, and joins those that resemble each other. */
final class ScenarioSet {
  private final List<Scenario> members = new ArrayList<>(2);
  private int[] likenesses = new int[2];

  /** Changes each of some scenarios, and joins those that then resemble each other. */
  static List<Scenario> map(List<Scenario> scenarios, UnaryOperator<Scenario> change) {
    ScenarioSet set = new ScenarioSet();
    scenarios.forEach(each -> set.add(change.apply(each)));
    return set.members;
  }

  /** Adds a scenario, and tells whether the set now stands for any more than it did. */
  boolean add(Scenario scenario) {
    int likeness = scenario.likeness();
    for (int i = 0; i < members.size(); i++) {
      if (likenesses[i] == likeness && members.get(i).resembles(scenario)) {
        Scenario old = members.get(i);
        if (!old.hasFailed() && old.covers(scenario)) {
          return false;
        }
        members.set(i, old.join(scenario));
        return !old.covers(scenario) || !old.failures().equals(members.get(i).failures());
      }
    }
    if (members.size() == likenesses.length) {
      likenesses = Arrays.copyOf(likenesses, 2 * members.size());
    }
    likenesses[members.size()] = likeness;
    members.add(scenario);
    return true;
  }

  int size() {
    return members.size();
  }

  List<Scenario> list() {
    return members;
  }
}
