package io.slicewatch.cluster.map;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A node of the cluster. A node that comes back on an empty folder keeps its ID: an empty disk is
 * only the oldest of old disks.
 *
 * @param endpoint its {@code host:port}, for HTTP, emitters and peers alike
 * @param machine equal for nodes that fail together
 * @param zone equal for machines that may fail together, or empty if it does not say
 * @param cores the cores that it can count on: its share, if nodes share a machine's
 * @param folderId tells its data folder from one that had this ID before, or 0 if it does not say
 * @param bootId its latest process that the controller has heard from, or {@link #NO_BOOT}. A map
 *     that names a process was decided after that process started
 * @param up whether the controller hears from it
 * @param draining whether its work is moving away, after which it stops being a member
 * @param shunned whether its work goes to other nodes although it is up, because it cannot do it
 * @param replacedFolders the last few folders that had this ID before, newest first. Empty below
 *     level 4
 */
public record Member(
    int id,
    String endpoint,
    String machine,
    String zone,
    int cores,
    long memoryBytes,
    long folderId,
    long bootId,
    boolean up,
    boolean draining,
    boolean shunned,
    Fitness fitness,
    Abilities abilities,
    List<Long> replacedFolders) {

  public static final long NO_BOOT = 0;

  private static final int MOST_REPLACED_FOLDERS = 8;

  /** Starts the name of a machine that is known by its running kernel, until it next boots. */
  public static final String KERNEL_PREFIX = "kernel-";

  /**
   * Whether a node should hold the open end of a log, for which every alert waits. One that should
   * not keeps its shards, since their twins cover for it.
   */
  public enum Fitness {
    FIT,
    /** It answers slowly, or loses packets. */
    SLOW,
    /** Its process has been told to end. */
    STOPPING
  }

  /**
   * What a node's latest process can do.
   *
   * @param release its version and commit, for people
   * @param level the highest {@linkplain Release level} that it supports
   * @param maxSources how many connections to lanes its open files and memory allow
   */
  public record Abilities(String release, int level, int maxSources) {
    /** Those of a node that has not been heard yet, and may hold 20,000 files. */
    public static final Abilities UNKNOWN = new Abilities("", 0, 17_500);

    /** Those of this release. */
    public static Abilities own(int maxSources) {
      return new Abilities(Release.name(), Release.highestLevel(), maxSources);
    }
  }

  /** Maps that older releases stored have no zone, fitness, abilities or replaced folders. */
  public Member {
    zone = Objects.requireNonNullElse(zone, "");
    fitness = Objects.requireNonNullElse(fitness, Fitness.FIT);
    abilities = Objects.requireNonNullElse(abilities, Abilities.UNKNOWN);
    replacedFolders = Objects.requireNonNullElse(replacedFolders, List.of());
  }

  /** A member that is up and takes work. */
  public static Member of(int id, String endpoint, String machine, int cores, long memoryBytes) {
    return new Member(
        id,
        endpoint,
        machine,
        "",
        cores,
        memoryBytes,
        0,
        NO_BOOT,
        true,
        false,
        false,
        Fitness.FIT,
        Abilities.UNKNOWN,
        List.of());
  }

  public Member withState(boolean isUp, boolean isDraining) {
    return withStanding(isUp, isDraining, shunned, fitness, replacedFolders);
  }

  public Member withShunned(boolean now) {
    return withStanding(up, draining, now, fitness, replacedFolders);
  }

  public Member withFitness(Fitness now) {
    return withStanding(up, draining, shunned, now, replacedFolders);
  }

  /** This node as it describes itself, with what the controller has decided about a member. */
  public Member heardAs(Member known, int level) {
    Stream<Long> latest =
        level >= Release.FOURTH_LEVEL && hasOtherFolderThan(known)
            ? Stream.of(known.folderId)
            : Stream.empty();
    List<Long> replaced =
        Stream.concat(latest, known.replacedFolders.stream())
            .filter(folder -> folder != folderId)
            .limit(MOST_REPLACED_FOLDERS)
            .toList();
    return withStanding(true, known.draining, known.shunned, known.fitness, replaced);
  }

  private Member withStanding(
      boolean isUp, boolean isDraining, boolean isShunned, Fitness fit, List<Long> replaced) {
    return new Member(
        id,
        endpoint,
        machine,
        zone,
        cores,
        memoryBytes,
        folderId,
        bootId,
        isUp,
        isDraining,
        isShunned,
        fit,
        abilities,
        replaced);
  }

  public Member withBoot(long newBootId) {
    return withIdentity(machine, zone, folderId, newBootId, abilities);
  }

  public Member withFolder(long newFolderId) {
    return withIdentity(machine, zone, newFolderId, bootId, abilities);
  }

  public Member withMachine(String name) {
    return withIdentity(name, zone, folderId, bootId, abilities);
  }

  public Member withZone(String name) {
    return withIdentity(machine, name, folderId, bootId, abilities);
  }

  public Member with(Abilities now) {
    return withIdentity(machine, zone, folderId, bootId, now);
  }

  private Member withIdentity(String host, String place, long folder, long boot, Abilities able) {
    return new Member(
        id,
        endpoint,
        host,
        place,
        cores,
        memoryBytes,
        folder,
        boot,
        up,
        draining,
        shunned,
        fitness,
        able,
        replacedFolders);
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

  public boolean sharesZoneWith(Member other) {
    return !zone.isEmpty() && zone.equals(other.zone);
  }

  /** Whether the work that it has should move away. */
  public boolean givesUpWork() {
    return draining || shunned;
  }

  /** Whether new work may be placed here. */
  public boolean available() {
    return up && !givesUpWork() && fitness == Fitness.FIT;
  }
}
