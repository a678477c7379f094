package io.slicewatch.cli;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.slicewatch.engine.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The violations that only one of two runs gives. Two are the same if their rule, binding and time
 * are. The runs move in step, so only the differences and a few others are held.
 *
 * <p>If the other run has a suspect of that rule and binding instead, at whatever time, it may well
 * give a violation too. The difference is then undecided.
 */
final class ViolationDiff {
  /** What a violation is if the other run lacks it. */
  enum Side {
    ADDED,
    REMOVED;

    Side other() {
      return this == ADDED ? REMOVED : ADDED;
    }
  }

  private static final String UNDECIDED = "undecided";

  private record Slice(String rule, Map<String, String> binding) {}

  private record Failure(Slice slice, long timeNs) {}

  private record Unmatched(Side side, Failure failure, byte[] verdict) {}

  private record Difference(String word, byte[] verdict) {}

  private final Map<Failure, Deque<Unmatched>> violations = new HashMap<>();
  private final Map<Failure, Deque<Unmatched>> suspects = new HashMap<>();

  /** A withdrawal cancels its violation, just as the other run's would, and leaves a suspect. */
  void take(Side run, Verdict verdict) {
    Slice slice = new Slice(verdict.rule().name(), Map.copyOf(verdict.binding()));
    Failure failure = new Failure(slice, verdict.timeNs());
    boolean withdraws = verdict.withdraws() != null;
    if (verdict.isViolation() || withdraws) {
      match(new Unmatched(withdraws ? run.other() : run, failure, verdict.toBytes()), violations);
    }
    if (verdict.suspect() || withdraws) {
      match(new Unmatched(run, failure, new byte[0]), suspects);
    }
  }

  private static void match(Unmatched next, Map<Failure, Deque<Unmatched>> unmatched) {
    Deque<Unmatched> alike = unmatched.computeIfAbsent(next.failure, _ -> new ArrayDeque<>(1));
    if (alike.isEmpty() || alike.getFirst().side == next.side) {
      alike.add(next);
    } else {
      alike.remove();
    }
    if (alike.isEmpty()) {
      unmatched.remove(next.failure);
    }
  }

  boolean isEmpty() {
    return violations.isEmpty();
  }

  void printTo(SortedOutput output) {
    differences().forEach(each -> output.addChange(Verdict.fromBytes(each.verdict), each.word));
  }

  String summary() {
    Map<String, Long> counts =
        differences().stream().collect(groupingBy(Difference::word, counting()));
    String summary =
        "Compared with the rules in force, they add %s and remove %s."
            .formatted(
                CheckCommand.count(counts.getOrDefault(word(Side.ADDED), 0L), "violation"),
                CheckCommand.count(counts.getOrDefault(word(Side.REMOVED), 0L), "violation"));
    Long undecided = counts.get(UNDECIDED);
    return undecided == null
        ? summary
        : "%s Undecided: %s of one side, where the other has only a suspect. An earlier --since may decide that."
            .formatted(summary, CheckCommand.count(undecided, "violation"));
  }

  /** Each suspect stands against one of the other run's violations, the earliest first. */
  private List<Difference> differences() {
    Map<List<Object>, Long> spare =
        all(suspects)
            .collect(
                groupingBy(
                    each -> List.of(each.side, each.failure.slice), HashMap::new, counting()));
    List<Difference> differences = new ArrayList<>();
    for (Unmatched each :
        all(violations).sorted(comparingLong(one -> one.failure.timeNs)).toList()) {
      Long left =
          spare.computeIfPresent(
              List.of(each.side.other(), each.failure.slice), (_, count) -> count - 1);
      differences.add(
          new Difference(left != null && left >= 0 ? UNDECIDED : word(each.side), each.verdict));
    }
    return differences;
  }

  private static String word(Side side) {
    return side.name().toLowerCase(Locale.ROOT);
  }

  private static Stream<Unmatched> all(Map<Failure, Deque<Unmatched>> unmatched) {
    return unmatched.values().stream().flatMap(Deque::stream);
  }
}
