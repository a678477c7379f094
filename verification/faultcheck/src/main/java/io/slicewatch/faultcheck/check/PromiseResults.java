package io.slicewatch.faultcheck.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** For each promise, how often a history put it to the test, and where it was broken. */
public final class PromiseResults {
  private static final int EXAMPLES = 5;

  private final Map<Promise, Integer> tested = new EnumMap<>(Promise.class);
  private final Map<Promise, List<String>> breaches = new EnumMap<>(Promise.class);

  void require(Promise promise, boolean kept, Supplier<String> otherwise) {
    tested.merge(promise, 1, Integer::sum);
    if (!kept) {
      breaches.computeIfAbsent(promise, _ -> new ArrayList<>()).add(otherwise.get());
    }
  }

  public Set<Promise> broken() {
    return breaches.keySet();
  }

  public Set<Promise> tested() {
    return tested.keySet();
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    for (Promise promise : Promise.values()) {
      List<String> found = breaches.getOrDefault(promise, List.of());
      int times = tested.getOrDefault(promise, 0);
      String outcome =
          !found.isEmpty()
              ? "BROKEN in " + found.size() + " of " + times
              : times == 0 ? "not tested" : "kept in " + times;
      text.append("%-26s %s%n".formatted(promise, outcome));
      found.stream().limit(EXAMPLES).forEach(line -> text.append("    %s%n".formatted(line)));
    }
    return text.toString();
  }
}
