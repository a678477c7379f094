package io.slicewatch.cluster.map;

import static io.slicewatch.cluster.map.SortedById.CHANGES;
import static io.slicewatch.cluster.map.SortedById.LOGS;
import static io.slicewatch.cluster.map.SortedById.MEMBERS;
import static io.slicewatch.cluster.map.SortedById.SHARDS;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the controller has decided. A node may hold an old one, so no safety argument may
 * rest on it being the newest.
 *
 * <p>Every list is sorted by ID. Parts that a newer map does not change are the same objects, so a
 * reader can skip them cheaply. There are no logs and no shards until the cluster has two members.
 *
 * @param version grows with every decision. Its millions are the controller's {@link #generation}
 * @param logs the verdict log and the lanes. A new lane appears in the same map that puts its
 *     change in force, and lanes are never removed
 * @param changes changes of rules or lanes, oldest first; only the last may not be in force yet
 */
public record ClusterMap(
    long version,
    Settings settings,
    Control control,
    List<Member> members,
    List<LogChain> logs,
    List<Change> changes,
    List<ShardCopy> shards) {

  public static final long VERSIONS_PER_GENERATION = 1_000_000;

  private static final int MANY_NODES = 48;

  /**
   * The part that only the controller needs.
   *
   * @param seats the voters of this generation; the first stands for election first
   * @param standby while there are only two seats, the process that had the third. With either of
   *     the two it can start the controller again
   * @param newLanes how many lanes the pending change adds
   * @param homeLanes how many of the first lanes take posts and bridges, or 0 for those that the
   *     cluster began with
   */
  public record Control(
      List<VoterSeat> seats,
      @Nullable VoterSeat standby,
      Lineage lineage,
      int nextNode,
      long nextCopy,
      int newLanes,
      int homeLanes) {
    /** Earlier releases stored no lineage. */
    public Control {
      lineage = Objects.requireNonNullElse(lineage, Lineage.FIRST);
    }

    private List<VoterSeat> seatsAndStandby() {
      return standby == null ? seats : Stream.concat(seats.stream(), Stream.of(standby)).toList();
    }

    Control seating(List<VoterSeat> newSeats, @Nullable VoterSeat newStandby) {
      return new Control(newSeats, newStandby, lineage, nextNode, nextCopy, newLanes, homeLanes);
    }

    Control counting(int nodes, long copies, int lanes) {
      return new Control(seats, standby, lineage, nodes, copies, lanes, homeLanes);
    }
  }

  /** A map with nothing in it. */
  public static ClusterMap empty(Settings settings) {
    Control control = new Control(List.of(), null, Lineage.FIRST, 0, 0, 0, 0);
    return new ClusterMap(0, settings, control, List.of(), List.of(), List.of(), List.of());
  }

  /** Counts the sets of voters that the controller has had. */
  public long generation() {
    return version / VERSIONS_PER_GENERATION;
  }

  public Ancestry ancestry() {
    return new Ancestry(control.lineage, version);
  }

  public long sourceWaitNs() {
    return settings.sourceWaitNs();
  }

  /** The members that run the controller. */
  public List<Integer> voters() {
    return control.seats().stream().map(VoterSeat::node).toList();
  }

  /** Whether nodes are so many that voters do nothing else, and lanes have nodes to themselves. */
  public boolean isLarge() {
    return isLarge(members.size());
  }

  public static boolean isLarge(int members) {
    return members >= MANY_NODES;
  }

  /** The time between a node's heartbeats. The leader gets at most some 330 a second. */
  public static long heartbeatPeriodNs(int members) {
    return Duration.ofMillis(Math.max(1_000, 3L * members)).toNanos();
  }

  /** Whether a node is kept free of shards and logs, so that no load can cause an election. */
  public boolean onlyVotes(int node) {
    return isLarge()
        && control.seats.stream().anyMatch(seat -> seat.node() == node)
        && members.stream().filter(Member::available).count() >= MANY_NODES / 2;
  }

  public @Nullable Member member(int id) {
    return MEMBERS.find(members, id);
  }

  public boolean isUp(int node) {
    Member member = member(node);
    return member != null && member.up();
  }

  public @Nullable LogChain findLog(int id) {
    return LOGS.find(logs, id);
  }

  public LogChain log(int id) {
    LogChain log = findLog(id);
    if (log == null) {
      throw new IllegalArgumentException("no log " + id + " in map " + version);
    }
    return log;
  }

  public List<LogChain> lanes() {
    return logs.isEmpty() ? logs : logs.subList(1, logs.size());
  }

  /** The change with this number, or null if it is newer than this map. */
  public @Nullable Change change(int number) {
    return CHANGES.find(changes, number);
  }

  /** The newest change that is in force. */
  public Change inForce() {
    return changes.getLast().inForce() ? changes.getLast() : changes.get(changes.size() - 2);
  }

  /** The {@linkplain Release level} at which to send and store. Every node can read that. */
  public int level() {
    return inForce().level();
  }

  /**
   * The level at which to judge an event time, so that twins and replays agree. It is final for any
   * time that a shard with this map can reach.
   */
  public int levelAt(long timeNs) {
    return changes.reversed().stream()
        .filter(change -> change.inForce() && change.effectiveNs() <= timeNs)
        .findFirst()
        .orElse(changes.getFirst())
        .level();
  }

  public @Nullable ShardCopy shard(long id) {
    return SHARDS.find(shards, id);
  }

  public ClusterMap withVersion(long newVersion) {
    return new ClusterMap(newVersion, settings, control, members, logs, changes, shards);
  }

  public ClusterMap with(Settings newSettings) {
    return new ClusterMap(version, newSettings, control, members, logs, changes, shards);
  }

  public ClusterMap withSeats(List<VoterSeat> seats) {
    VoterSeat standby =
        control.seatsAndStandby().stream()
            .filter(old ->
                seats.size() == 2 && seats.stream().noneMatch(seat -> seat.node() == old.node()))
            .filter(old ->
                members.stream().anyMatch(node -> node.id() == old.node() && !node.draining()))
            .findFirst()
            .orElse(null);
    return with(control.seating(seats, standby));
  }

  public ClusterMap withoutStandby() {
    return with(control.seating(control.seats, null));
  }

  public ClusterMap with(Lineage lineage) {
    return with(
        new Control(
            control.seats,
            control.standby,
            lineage,
            control.nextNode,
            control.nextCopy,
            control.newLanes,
            control.homeLanes));
  }

  public ClusterMap withHomeLanes(int count) {
    return with(
        new Control(
            control.seats,
            control.standby,
            control.lineage,
            control.nextNode,
            control.nextCopy,
            control.newLanes,
            count));
  }

  public ClusterMap withNewLanes(int count) {
    return with(control.counting(control.nextNode, control.nextCopy, count));
  }

  /** Adds or replaces a member. */
  public ClusterMap with(Member member) {
    int nextNode = Math.max(control.nextNode, member.id() + 1);
    Control counted = control.counting(nextNode, control.nextCopy, control.newLanes);
    List<Member> edited = MEMBERS.edit(members, List.of(member), List.of());
    return new ClusterMap(version, settings, counted, edited, logs, changes, shards);
  }

  /** Adds or replaces a log. */
  public ClusterMap with(LogChain log) {
    List<LogChain> edited = LOGS.edit(logs, List.of(log), List.of());
    return new ClusterMap(version, settings, control, members, edited, changes, shards);
  }

  /** Adds or replaces a change. */
  public ClusterMap with(Change change) {
    List<Change> edited = CHANGES.edit(changes, List.of(change), List.of());
    return new ClusterMap(version, settings, control, members, logs, edited, shards);
  }

  /** Adds or replaces a shard copy. */
  public ClusterMap with(ShardCopy copy) {
    long nextCopy = Math.max(control.nextCopy, copy.id() + 1);
    Control counted = control.counting(control.nextNode, nextCopy, control.newLanes);
    List<ShardCopy> edited = SHARDS.edit(shards, List.of(copy), List.of());
    return new ClusterMap(version, settings, counted, members, logs, changes, edited);
  }

  private ClusterMap with(Control newControl) {
    return new ClusterMap(version, settings, newControl, members, logs, changes, shards);
  }

  public ClusterMap withoutMember(int id) {
    List<Member> edited = MEMBERS.edit(members, List.of(), List.of((long) id));
    ClusterMap map = new ClusterMap(version, settings, control, edited, logs, changes, shards);
    return control.standby != null && control.standby.node() == id ? map.withoutStandby() : map;
  }

  public ClusterMap withoutShard(long id) {
    List<ShardCopy> edited = SHARDS.edit(shards, List.of(), List.of(id));
    return new ClusterMap(version, settings, control, members, logs, changes, edited);
  }
}
