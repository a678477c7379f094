package io.slicewatch.cluster.map;

/**
 * A node of the cluster. A node that comes back on an empty folder keeps its ID: an empty disk is
 * only the oldest of old disks.
 *
 * @param endpoint its {@code host:port}, for HTTP, emitters and peers alike
 * @param machine equal for nodes that fail together
 * @param up whether the controller hears from it
 * @param draining whether its work is moving away, after which it stops being a member
 */
public record Member(
    int id,
    String endpoint,
    String machine,
    int cores,
    long memoryBytes,
    boolean up,
    boolean draining) {

  /** A member that is up and takes work. */
  public static Member of(int id, String endpoint, String machine, int cores, long memoryBytes) {
    return new Member(id, endpoint, machine, cores, memoryBytes, true, false);
  }

  public Member withState(boolean up, boolean draining) {
    return new Member(id, endpoint, machine, cores, memoryBytes, up, draining);
  }

  /** Whether new work may be placed here. */
  public boolean available() {
    return up && !draining;
  }
}
