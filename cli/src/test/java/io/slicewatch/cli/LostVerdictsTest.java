package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.slicewatch;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Both disks of the verdict log are destroyed, and an operator gives them up. */
class LostVerdictsTest {
  private static final String RULES =
      "event bad(k: key) rule never per k { state start { on bad fail \"bad\" } }";

  @Test
  void aListIsCompleteOrSaysThatItIsNot(@TempDir Path folder) throws IOException {
    try (LocalCluster cluster = LocalCluster.start(folder, 5, LocalCluster.freePorts(5))) {
      ClusterClient client = new ClusterClient(cluster.endpoints(), null);
      String nodes = "--cluster=" + String.join(",", cluster.endpoints());
      client.applyRules(Map.of("rules", RULES), false, false);
      client.call("POST", "/v1/events?on_arrival=true", Map.of("event", "bad", "k", "stored"));
      eventually(() -> Processes.verdicts(client, "stored"), found -> !found.isEmpty());
      JsonNode status = eventually(client::status, calm -> calm.path("waits").isEmpty());
      List<Integer> gone =
          status.at("/verdict_log/nodes").valueStream().map(JsonNode::asInt).toList();

      gone.stream().map(cluster.processes()::get).forEach(Children::kill);
      List<Integer> voters =
          status
              .path("nodes")
              .valueStream()
              .filter(node -> node.path("voter").asBoolean())
              .map(node -> node.path("id").asInt())
              .toList();
      if (2 * voters.stream().filter(gone::contains).count() >= voters.size()) {
        insist("override", gone, nodes);
      }
      insist("give-up", gone, nodes);
      eventually(client::status, calm -> calm.path("waits").isEmpty());

      // A shard that replays its lane may have published the verdict again.
      assertThat(slicewatch("alerts", "--json", nodes))
          .satisfiesAnyOf(
              complete -> assertThat(complete.outIfOk()).contains("stored"),
              partial -> {
                assertThat(partial.status()).isEqualTo(CommandFailure.UNFINISHED);
                assertThat(partial.err()).contains("may also have been lost");
              });
    }
  }

  /** The command is refused until the cluster has missed both nodes. */
  private static void insist(String command, List<Integer> gone, String nodes) {
    eventually(
        () -> slicewatch("node", command, "" + gone.getFirst(), "" + gone.getLast(), nodes),
        ended -> ended.status() == 0);
  }
}
