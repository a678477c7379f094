package io.slicewatch.simulator.faults;

/**
 * Makes the shards too slow for their load, so that the other faults strike while they are behind.
 */
public interface Backlog {
  /** Runs the world until the tenants should start. */
  default void awaitTenants() {}

  /** Slows the shards down, and runs the world while they fall behind. */
  void buildUp();

  /** Gives the shards enough speed to catch up. */
  void ease();

  /** Whether it has left the disks no room for kept events. */
  default boolean hasFilledDisks() {
    return false;
  }
}
