package io.slicewatch.faultcheck.load;

import io.slicewatch.faultcheck.history.Entry;
import java.util.HashMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Reads what an operator can: the lane of each source, the lag, and whether twins have disagreed.
 */
final class StatusInspector {
  private static final String MISMATCHES = "slicewatch_digest_mismatches ";

  private StatusInspector() {}

  /** Looks about once a second, until interrupted. */
  static void watch(RunContext run) throws InterruptedException {
    Map<String, Integer> lanes = new HashMap<>();
    while (true) {
      String node = run.api.anyNode();
      ClusterApi.Answer sources = run.api.get(node, "/v1/sources");
      if (sources.status() != 200) {
        Thread.sleep(100);
        continue;
      }
      for (JsonNode source : sources.json().path("sources")) {
        String name = source.path("name").asString();
        int lane = source.path("lane").asInt();
        Integer before = lanes.put(name + " " + source.path("incarnation").asString(), lane);
        if (before != null && before != lane) {
          run.history.add(new Entry.Moved(name, before, lane));
        }
      }
      run.api
          .get(node, "/metrics")
          .body()
          .lines()
          .filter(line -> line.startsWith(MISMATCHES))
          .map(line -> (long) Double.parseDouble(line.substring(MISMATCHES.length())))
          .forEach(n -> run.history.add(new Entry.Digests(node, System.currentTimeMillis(), n)));
      if (!run.workload.isBasic()) {
        noteLag(run, run.api.get(node, "/v1/status"));
      }
      Thread.sleep(1000);
    }
  }

  private static void noteLag(RunContext run, ClusterApi.Answer answer) {
    JsonNode status = answer.status() == 200 ? answer.json() : MissingNode.getInstance();
    for (JsonNode rule : status.path("rules")) {
      if (rule.path("name").asString().equals("settled")) {
        long lagMs = rule.path("lag_ms").asLong(0);
        run.history.add(
            new Entry.Lagged(System.currentTimeMillis(), lagMs, !ClusterApi.isWell(status)));
      }
    }
  }
}
