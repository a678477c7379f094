package io.slicewatch.cluster.runtime;

/**
 * A reading of a clock that nobody can set, and that runs on while no node does.
 *
 * @param boot names this start of the machine. Only readings of one boot can be compared
 * @param elapsedNs the time since then, rounded down to a multiple of {@link #GRAIN_NS}
 */
public record Uptime(String boot, long elapsedNs) {
  public static final long GRAIN_NS = 10_000_000;
}
