package io.slicewatch.cluster.map;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the controller has decided. A node may hold an old one, so no safety argument may
 * rest on it being the newest.
 *
 * <p>Every list is sorted by ID. Parts that a newer map does not change are the same objects, so a
 * reader can skip them cheaply. There are no logs and no shards until the cluster has two members.
 *
 * @param version grows with every decision
 * @param voters the members that run the controller
 * @param logs the verdict log and the lanes. A new lane appears in the same map that puts its
 *     change in force, and lanes are never removed
 * @param changes changes of rules or lanes, oldest first; only the last may not be in force yet.
 *     Those that no shard needs any more are dropped from the front
 */
public record ClusterMap(
    long version,
    Settings settings,
    List<Member> members,
    List<Integer> voters,
    List<LogChain> logs,
    List<Change> changes,
    List<ShardCopy> shards) {

  public long sourceWaitNs() {
    return settings.sourceWaitNs();
  }

  public @Nullable Member member(int id) {
    return SortedById.find(members, Member::id, id);
  }

  public LogChain log(int id) {
    LogChain log = SortedById.find(logs, LogChain::id, id);
    if (log == null) {
      throw new IllegalArgumentException("no log " + id + " in map " + version);
    }
    return log;
  }

  public List<LogChain> lanes() {
    return logs.isEmpty() ? logs : logs.subList(1, logs.size());
  }

  /** The change with this number, or null if it is newer than this map or has been dropped. */
  public @Nullable Change change(int number) {
    return SortedById.find(changes, Change::number, number);
  }

  /** The newest change that is in force. */
  public Change inForce() {
    return changes.getLast().inForce() ? changes.getLast() : changes.get(changes.size() - 2);
  }

  public @Nullable ShardCopy shard(long id) {
    return SortedById.find(shards, ShardCopy::id, id);
  }
}
