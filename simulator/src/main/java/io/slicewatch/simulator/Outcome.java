package io.slicewatch.simulator;

import io.slicewatch.simulator.faults.Fault;
import io.slicewatch.simulator.invariants.Invariant;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one seed ended.
 *
 * @param broken the invariant that it broke, or null if it passed
 * @param exactVerdicts how many verdicts were held to the reference's, one for one
 * @param fingerprint of every message's type, ends and time: equal for equal runs
 */
public record Outcome(
    long seed,
    @Nullable Invariant broken,
    String detail,
    long virtualNs,
    int events,
    int exactVerdicts,
    Map<Fault, Integer> faults,
    long fingerprint) {
  public boolean passed() {
    return broken == null;
  }

  /** What went wrong, and the command that replays it. */
  public String report() {
    return String.format(
        Locale.ROOT,
        "seed %d broke %s at %.3f s: %s%n  replay: simulator/run --seed %d",
        seed,
        broken,
        virtualNs / 1e9,
        detail,
        seed);
  }
}
