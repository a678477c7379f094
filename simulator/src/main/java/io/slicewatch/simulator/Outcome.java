package io.slicewatch.simulator;

import io.slicewatch.simulator.faults.Fault;
import io.slicewatch.simulator.invariants.Invariant;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one seed ended.
 *
 * @param broken the invariant that it broke, or null if it passed
 * @param exactVerdicts how many verdicts were held to the reference's, one for one
 * @param allowed the faults that it could draw from, which a replay must be told
 * @param fingerprint of every message's type, ends and time: equal for equal runs
 */
public record Outcome(
    long seed,
    @Nullable Invariant broken,
    String detail,
    long virtualNs,
    int events,
    int exactVerdicts,
    Set<Fault> allowed,
    Map<Fault, Integer> faults,
    long fingerprint) {
  public boolean passed() {
    return broken == null;
  }

  /** What went wrong, and the command that replays it. */
  public String report() {
    return String.format(
        Locale.ROOT,
        "seed %d broke %s at %.3f s: %s%n  replay: simulator/run --seed %d%s",
        seed,
        broken,
        virtualNs / 1e9,
        detail,
        seed,
        faultOption());
  }

  private String faultOption() {
    List<Fault> left = Stream.of(Fault.values()).filter(fault -> !allowed.contains(fault)).toList();
    if (left.isEmpty() || allowed.isEmpty()) {
      return left.isEmpty() ? "" : " --no-faults";
    }
    return left.size() < allowed.size()
        ? " --without " + names(left)
        : " --faults " + names(allowed);
  }

  private static String names(Collection<Fault> faults) {
    return faults.stream().sorted().map(Fault::name).collect(Collectors.joining(","));
  }
}
