package io.slicewatch.cluster.map;

/**
 * A node of the cluster. A node that comes back on an empty folder keeps its ID: an empty disk is
 * only the oldest of old disks.
 *
 * @param endpoint its {@code host:port}, for HTTP, emitters and peers alike
 * @param machine equal for nodes that fail together
 * @param cores the cores that it can count on: its share, if nodes share a machine's
 * @param folderId tells its data folder from one that had this ID before, or 0 if it does not say
 * @param bootId its latest process that the controller has heard from, or {@link #NO_BOOT}. A map
 *     that names a process was decided after that process started
 * @param up whether the controller hears from it
 * @param draining whether its work is moving away, after which it stops being a member
 * @param shunned whether its work goes to other nodes although it is up, because it cannot do it
 */
public record Member(
    int id,
    String endpoint,
    String machine,
    int cores,
    long memoryBytes,
    long folderId,
    long bootId,
    boolean up,
    boolean draining,
    boolean shunned) {
  public static final long NO_BOOT = 0;

  /** Starts the name of a machine that is known by its running kernel, until it next boots. */
  public static final String KERNEL_PREFIX = "kernel-";

  /** A member that is up and takes work. */
  public static Member of(int id, String endpoint, String machine, int cores, long memoryBytes) {
    return new Member(id, endpoint, machine, cores, memoryBytes, 0, NO_BOOT, true, false, false);
  }

  public Member withState(boolean up, boolean draining) {
    return new Member(
        id, endpoint, machine, cores, memoryBytes, folderId, bootId, up, draining, shunned);
  }

  public Member withBoot(long newBootId) {
    return new Member(
        id, endpoint, machine, cores, memoryBytes, folderId, newBootId, up, draining, shunned);
  }

  public Member withFolder(long newFolderId) {
    return new Member(
        id, endpoint, machine, cores, memoryBytes, newFolderId, bootId, up, draining, shunned);
  }

  /**
   * A new folder takes a member's ID only at its address, and a member moves only with its folder.
   */
  public boolean hasReplaced(Member other) {
    return hasOtherFolderThan(other) && !endpoint.equals(other.endpoint);
  }

  public boolean hasOtherFolderThan(Member other) {
    return folderId != 0 && other.folderId != 0 && folderId != other.folderId;
  }

  public Member withMachine(String name) {
    return new Member(
        id, endpoint, name, cores, memoryBytes, folderId, bootId, up, draining, shunned);
  }

  public Member withShunned(boolean now) {
    return new Member(
        id, endpoint, machine, cores, memoryBytes, folderId, bootId, up, draining, now);
  }

  /** Whether the work that it has should move away. */
  public boolean givesUpWork() {
    return draining || shunned;
  }

  /** Whether new work may be placed here. */
  public boolean available() {
    return up && !givesUpWork();
  }
}
