package io.slicewatch.engine.rows;

import java.util.Arrays;

/** Pairs of an event and a plan to apply it by. */
final class Matches {
  int[] events = new int[64];
  int[] keyBases = new int[64];
  Plan[] plans = new Plan[64];
  int size;
  private int[] rules = new int[64];

  void add(int event, int keyBase, Plan plan, int rule) {
    if (size == events.length) {
      resize(2 * size);
    }
    events[size] = event;
    keyBases[size] = keyBase;
    plans[size] = plan;
    rules[size++] = rule;
  }

  /** Becomes a copy of another list, sorted by rule and otherwise in the same order. */
  void sortFrom(Matches other, int[] startByRule) {
    if (events.length < other.size) {
      resize(other.events.length);
    }
    size = other.size;
    Arrays.fill(startByRule, 0);
    for (int i = 0; i < size; i++) {
      startByRule[other.rules[i]]++;
    }
    for (int rule = 0, start = 0; rule < startByRule.length; rule++) {
      int count = startByRule[rule];
      startByRule[rule] = start;
      start += count;
    }
    for (int i = 0; i < size; i++) {
      int to = startByRule[other.rules[i]]++;
      events[to] = other.events[i];
      keyBases[to] = other.keyBases[i];
      plans[to] = other.plans[i];
    }
  }

  private void resize(int capacity) {
    events = Arrays.copyOf(events, capacity);
    keyBases = Arrays.copyOf(keyBases, capacity);
    plans = Arrays.copyOf(plans, capacity);
    rules = Arrays.copyOf(rules, capacity);
  }
}
