package io.slicewatch.simulator;

import io.slicewatch.simulator.faults.Fault;
import io.slicewatch.simulator.invariants.Excuse;
import io.slicewatch.simulator.invariants.Invariant;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All that decides a run.
 *
 * @param faults those that it may draw from
 * @param nodes the cluster's size, or 0 to let the seed choose a small one
 * @param excused the invariants whose breach does not stop the run
 * @param excusedMessage narrows that to breaches in whose message this regular expression is found
 * @param isCrowded whether each lane treats its sources as it would hundreds, whatever the seed
 */
public record Recipe(
    long seed,
    Set<Fault> faults,
    int nodes,
    Set<Invariant> excused,
    String excusedMessage,
    boolean isCrowded) {
  static final String COMMAND = "verification/simulator/run --seed ";

  public Recipe(long seed, Set<Fault> faults, int nodes) {
    this(seed, faults, nodes, Set.of(), "", false);
  }

  Excuse newExcuse() {
    return new Excuse(excused, excusedMessage);
  }

  /** The command that replays the run. */
  public String command() {
    return COMMAND
        + seed
        + faultOption()
        + (nodes == 0 ? "" : " --nodes " + nodes)
        + (isCrowded ? " --crowded" : "")
        + (excused.isEmpty() ? "" : " --excuse " + names(excused))
        + (excusedMessage.isEmpty() ? "" : " --only '" + excusedMessage + "'");
  }

  private String faultOption() {
    List<Fault> left = Stream.of(Fault.values()).filter(fault -> !faults.contains(fault)).toList();
    if (left.isEmpty() || faults.isEmpty()) {
      return left.isEmpty() ? "" : " --no-faults";
    }
    return left.size() < faults.size() ? " --without " + names(left) : " --faults " + names(faults);
  }

  private static String names(Collection<? extends Enum<?>> constants) {
    return constants.stream().sorted().map(Enum::name).collect(Collectors.joining(","));
  }
}
