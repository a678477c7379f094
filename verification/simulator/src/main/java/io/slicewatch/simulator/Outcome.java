package io.slicewatch.simulator;

import io.slicewatch.simulator.faults.Fault;
import io.slicewatch.simulator.invariants.Invariant;
import io.slicewatch.simulator.oracle.OracleTally;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one run ended.
 *
 * @param broken the invariant that it broke, or null if it passed
 * @param faults how often each was tried
 * @param fingerprint of every message's type, ends and time: equal for equal runs
 */
public record Outcome(
    Recipe recipe,
    @Nullable Invariant broken,
    String detail,
    long virtualNs,
    int events,
    int resolutions,
    OracleTally tally,
    Map<Fault, Integer> faults,
    long fingerprint) {
  public long seed() {
    return recipe.seed();
  }

  public boolean passed() {
    return broken == null;
  }

  /** What happened, and if that is a failure, the command that replays it. */
  public String report() {
    double seconds = virtualNs / 1e9;
    return passed()
        ? String.format(
            Locale.ROOT,
            "seed %d passed at %.3f s: %d events, %s, fingerprint %016x",
            seed(),
            seconds,
            events,
            tally,
            fingerprint)
        : String.format(
            Locale.ROOT,
            "seed %d broke %s at %.3f s: %s%n  replay: %s",
            seed(),
            broken,
            seconds,
            detail,
            recipe.command());
  }
}
