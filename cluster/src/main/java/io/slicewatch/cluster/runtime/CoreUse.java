package io.slicewatch.cluster.runtime;

/**
 * How the cores that a node may run on have spent the last second or so, whichever process ran
 * there. Both figures are shares of all their time, and count what a virtual machine's host
 * withheld.
 *
 * @param busy all but their idle time
 * @param kernel the part of that outside any program, which on a node is mostly for packets
 */
public record CoreUse(double busy, double kernel) {
  /** Stands in where the system does not say. */
  public static final CoreUse IDLE = new CoreUse(0, 0);

  private static final double SATURATED = 0.9;

  /** Whether packets may queue for a core before any process sees them. */
  public boolean isSaturated() {
    return busy >= SATURATED;
  }
}
