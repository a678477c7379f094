package io.slicewatch.cli;

import io.slicewatch.engine.Verdict;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The violations that only one of two runs gives. Two are the same if their rule, binding and time
 * are. The runs move in step, so only the differences and a few others are held.
 */
final class ViolationDiff {
  /** What a violation is if the other run lacks it. */
  enum Side {
    ADDED,
    REMOVED
  }

  private record Failure(String rule, Map<String, String> binding, long timeNs) {}

  private record Unmatched(Side side, byte[] verdict) {}

  private final Map<Failure, Deque<Unmatched>> unmatched = new HashMap<>();

  /** A withdrawal cancels its violation, just as the other run's would. */
  void take(Side run, Verdict verdict) {
    if (!verdict.isViolation() && verdict.withdraws() == null) {
      return;
    }
    Side side = verdict.isViolation() == (run == Side.ADDED) ? Side.ADDED : Side.REMOVED;
    Failure failure =
        new Failure(verdict.rule().name(), Map.copyOf(verdict.binding()), verdict.timeNs());
    Deque<Unmatched> alike = unmatched.computeIfAbsent(failure, _ -> new ArrayDeque<>(1));
    if (alike.isEmpty() || alike.getFirst().side == side) {
      alike.add(new Unmatched(side, verdict.toBytes()));
    } else {
      alike.remove();
    }
    if (alike.isEmpty()) {
      unmatched.remove(failure);
    }
  }

  boolean isEmpty() {
    return unmatched.isEmpty();
  }

  void printTo(SortedOutput output) {
    all()
        .forEach(each ->
            output.addChange(
                Verdict.fromBytes(each.verdict), each.side.name().toLowerCase(Locale.ROOT)));
  }

  String summary() {
    long added = all().filter(each -> each.side == Side.ADDED).count();
    return "Compared with the rules in force, they add %s and remove %s."
        .formatted(
            CheckCommand.count(added, "violation"),
            CheckCommand.count(all().count() - added, "violation"));
  }

  private Stream<Unmatched> all() {
    return unmatched.values().stream().flatMap(Deque::stream);
  }
}
