package io.slicewatch.bench;

import io.slicewatch.bench.PartTally.Count;
import io.slicewatch.bench.RunTimeline.Series;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Follows the cluster's status. It adds up CPU time also across nodes that die or start again. */
final class ServerMeter {
  private final Target target;
  private final Set<String> rules;
  private final long clusterStartNs;
  private final PartTally tally;
  private final Set<String> placements = new HashSet<>();
  private final Map<Integer, Double> lastSeconds = new HashMap<>();
  private final Map<Integer, Double> usedSeconds = new HashMap<>();
  private final List<Long> lag = new ArrayList<>();
  private final List<Long> resident = new ArrayList<>();
  private final List<Long> disk = new ArrayList<>();
  private @Nullable JsonNode fullest;
  private boolean counting;
  private int lastSecond;

  ServerMeter(Target target, Set<String> rules, long clusterStartNs, PartTally tally) {
    this.rules = rules;
    this.clusterStartNs = clusterStartNs;
    this.tally = tally;
    this.target = target;
  }

  /** Reads the status at a second of the run, and describes the cluster. */
  String read(int second) {
    JsonNode status = target.status();
    double sum = 0;
    long residentBytes = 0;
    long diskBytes = 0;
    for (JsonNode node : status.path("nodes")) {
      residentBytes += node.path("resident_bytes").asLong(0);
      diskBytes += node.path("disk_used_bytes").asLong(0);
      if (node.hasNonNull("cpu_seconds")) {
        int id = node.required("id").asInt();
        double seconds = node.required("cpu_seconds").asDouble();
        double before = Objects.requireNonNullElse(lastSeconds.put(id, seconds), 0.0);
        double used = seconds < before ? seconds : seconds - before;
        sum += used;
        if (counting) {
          usedSeconds.merge(id, used, Double::sum);
        }
      }
    }
    if (fullest == null || status.path("instances").asLong(0) >= instances()) {
      fullest = status;
    }
    double cores = sum / Math.max(1, second - lastSecond);
    lastSecond = second;
    countMoves(status);
    Progress progress = Progress.of(status, rules);
    if (progress.judgedNs() != Progress.UNKNOWN) {
      // The answer may have come late, when the cluster had got further than at this second.
      long lateNs = Math.max(0, progress.nowNs() - clusterStartNs - second * Workload.SECOND_NS);
      long judgedNs = progress.judgedNs() - clusterStartNs - lateNs;
      tally.add(Series.JUDGED_MS, second, judgedNs / Workload.MILLISECOND_NS);
    }
    tally.add(Series.RESIDENT_BYTES, second, residentBytes);
    tally.add(Series.DISK_BYTES, second, diskBytes);
    long lagMs = status.path("lag_ms").asLong(0);
    if (counting) {
      lag.add(lagMs);
      resident.add(residentBytes);
      disk.add(diskBytes);
    }
    return "servers use %.1f cores; %,d instances, lag %d ms, memory %,d MiB, disk %,d MiB, %d moves"
        .formatted(
            cores,
            status.path("instances").asLong(0),
            lagMs,
            residentBytes >> 20,
            diskBytes >> 20,
            tally.get(Count.MOVES));
  }

  /** A move is a new copy of a shard, so a split is several, or a lane on other nodes. */
  private void countMoves(JsonNode status) {
    Set<String> now = new HashSet<>();
    status.path("shards").forEach(copy -> now.add("copy " + copy.path("id")));
    status.path("lanes").forEach(lane -> now.add("lane " + lane.path("id") + lane.path("nodes")));
    if (counting && !placements.isEmpty()) {
      tally.add(Count.MOVES, now.stream().filter(each -> !placements.contains(each)).count());
    }
    placements.clear();
    placements.addAll(now);
  }

  /** Counts the CPU time and the moves after the last reading. */
  void startCounting() {
    counting = true;
  }

  /** The most instances seen. */
  private long instances() {
    return fullest == null ? 0 : fullest.path("instances").asLong(0);
  }

  void finish() {
    double sum = usedSeconds.values().stream().mapToDouble(Double::doubleValue).sum();
    double most = usedSeconds.values().stream().mapToDouble(Double::doubleValue).max().orElse(0);
    tally.add(Count.SERVER_CPU_MS, Math.round(sum * 1e3));
    tally.add(Count.MAX_BUSIEST_NODE_PERMILLE, Math.round(1e3 * most * usedSeconds.size() / sum));
    tally.add(Count.LIVE_INSTANCES, instances());
    addPeaks(lag, Count.EARLY_LAG_MS, Count.LATE_LAG_MS, tally);
    addPeaks(resident, Count.EARLY_RESIDENT_BYTES, Count.LATE_RESIDENT_BYTES, tally);
    addPeaks(disk, Count.EARLY_DISK_BYTES, Count.LATE_DISK_BYTES, tally);
    if (fullest != null) {
      tally.add(Count.INSTANCE_COPIES, fullest.path("instance_copies").asLong(0));
      tally.add(Count.INSTANCE_BYTES, fullest.path("instance_bytes").asLong(0));
    }
  }

  /** Disk rises and falls with checkpoints, so each half of the run is known by its peak. */
  private static void addPeaks(List<Long> readings, Count early, Count late, PartTally tally) {
    int middle = readings.size() / 2;
    tally.add(early, readings.stream().limit(middle).reduce(0L, Math::max));
    tally.add(late, readings.stream().skip(middle).reduce(0L, Math::max));
  }
}
