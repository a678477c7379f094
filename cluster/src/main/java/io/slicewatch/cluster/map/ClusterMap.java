package io.slicewatch.cluster.map;

import java.util.List;

/**
 * Everything that the controller has decided. A node may hold an old one, so no safety argument may
 * rest on it being the newest.
 *
 * @param version grows with every decision
 * @param sourceWaitNs how long a lane waits for a silent source
 * @param logs the verdict log and the lanes
 * @param changes changes of rules or lanes, oldest first; only the last may not be in force yet
 */
public record ClusterMap(
    long version,
    long sourceWaitNs,
    List<Member> members,
    List<LogChain> logs,
    List<Change> changes,
    List<ShardCopy> shards) {

  public LogChain log(int id) {
    return logs.stream().filter(log -> log.id() == id).findFirst().orElseThrow();
  }

  public List<LogChain> lanes() {
    return logs.stream().filter(log -> log.id() != LogChain.VERDICTS).toList();
  }
}
