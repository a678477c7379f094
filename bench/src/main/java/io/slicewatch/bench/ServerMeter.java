package io.slicewatch.bench;

import io.slicewatch.bench.Tally.Count;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Adds up the nodes' CPU time from their status, also across nodes that die or start again. */
final class ServerMeter {
  private final Target target;
  private final Map<Integer, Double> lastSeconds = new HashMap<>();
  private final Map<Integer, Double> usedSeconds = new HashMap<>();
  private @Nullable JsonNode fullest;
  private boolean counting;

  ServerMeter(Target target) {
    this.target = target;
  }

  /** Reads the status, and returns the CPU seconds used since the last reading. */
  double read() {
    JsonNode status = target.status();
    double sum = 0;
    for (JsonNode node : status.path("nodes")) {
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
    return sum;
  }

  /** Counts the CPU time after the last reading. */
  void startCounting() {
    counting = true;
  }

  /** The most instances seen. */
  long instances() {
    return fullest == null ? 0 : fullest.path("instances").asLong(0);
  }

  void addTo(Tally tally) {
    double sum = usedSeconds.values().stream().mapToDouble(Double::doubleValue).sum();
    double most = usedSeconds.values().stream().mapToDouble(Double::doubleValue).max().orElse(0);
    tally.add(Count.SERVER_CPU_MS, Math.round(sum * 1e3));
    tally.add(Count.MAX_BUSIEST_NODE_PERMILLE, Math.round(1e3 * most * usedSeconds.size() / sum));
    tally.add(Count.LIVE_INSTANCES, instances());
    if (fullest != null) {
      tally.add(Count.INSTANCE_COPIES, fullest.path("instance_copies").asLong(0));
      tally.add(Count.INSTANCE_BYTES, fullest.path("instance_bytes").asLong(0));
    }
  }
}
