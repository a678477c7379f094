package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A failover ends a segment of the verdict log, and one read of the log stops there. */
@Timeout(400)
class PagesAcrossFailoverTest {
  private static final String RULES =
      "event ping(id: key) rule pinged per id { state start { on ping fail \"pinged\" } }";

  @Test
  void aCursorFromBeforeAFailoverGivesTheNextVerdictInItsFirstPage() throws IOException {
    try (ScratchCluster scratch = new ScratchCluster(3, LocalCluster.freePorts(3))) {
      ClusterClient client = new ClusterClient(scratch.cluster().endpoints(), null);
      client.applyRules(Map.of("ping.rules", RULES), false, false);
      client.verdicts(ClusterClient.END, 0);
      int primary = client.status().path("verdict_log").path("nodes").get(0).asInt();
      Described api = new Described(scratch.cluster().endpoints().get((primary + 1) % 3));
      // With no verdict stored, any cursor would be moved on to the first.
      ping(api, "before");
      eventually(() -> Processes.verdicts(client, "pinged").size(), stored -> stored == 1);
      String cursor = end(api);
      // Asking for the end adds an entry with no verdict. The last may move to the next segment.
      assertThat(List.of(cursor, end(api), end(api))).doesNotHaveDuplicates();

      scratch.cluster().processes().get(primary).destroyForcibly().onExit().join();
      ping(api, "after");
      eventually(() -> Processes.verdicts(client, "pinged").size(), stored -> stored == 2);

      Described.Reply page = answered(() -> api.get("/v1/verdicts?from=" + cursor));
      assertThat(page.body()).as("%s", page.response().headers()).hasLineCount(1);
      assertThat(page.json().path("binding").path("id").asString()).isEqualTo("after");
    }
  }

  private static void ping(Described api, String id) {
    String event = "{\"event\":\"ping\",\"id\":\"%s\"}\n".formatted(id);
    assertThat(api.post("/v1/events?on_arrival=true", event).status()).isEqualTo(200);
  }

  private static String end(Described api) {
    Described.Reply reply = answered(() -> api.get("/v1/verdicts?from=end"));
    return reply.response().headers().firstValue("Slicewatch-End").orElseThrow();
  }

  private static Described.Reply answered(Supplier<Described.Reply> request) {
    return eventually(request, reply -> reply.status() != 503);
  }
}
