package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code rules load}, on real processes. */
class LoadingTest {
  private static final String RULES =
      """
      event paid(order: key) event shipped(order: key)
      event unshipped(order: key, since: int)
      rule ships per order {
        load unshipped -> waiting
        expect paid followed by shipped within 1h
      }
      """;

  private List<String> nodes = List.of();

  @Test
  void theRuleWaitsForTheExportAndThenTakesWhatHappenedMeanwhile(@TempDir Path folder)
      throws Exception {
    try (ScratchCluster scratch = new ScratchCluster(3, LocalCluster.freePorts(3))) {
      nodes = scratch.cluster().endpoints();
      Described api = new Described(nodes.getFirst());
      ClusterClient client = new ClusterClient(nodes, null);
      // The first event gives the rule a past.
      api.post("/v1/events", "{\"event\":\"paid\",\"order\":\"before\"}");
      client.applyRules(Map.of("shop.rules", RULES), false, false);
      Path file = folder.resolve("open.csv");
      Instant overdue = Instant.now().minus(Duration.ofHours(2));
      Files.writeString(
          file,
          "event,time,order\nunshipped,%s,late\nunshipped,%s,met\nunshipped,%2$s,young\n"
              .formatted(overdue, Instant.now().minus(Duration.ofMinutes(1))));
      Processes.Ended broken = run("rules", "load", "ships", "--export", "cat " + file + "; false");
      assertThat(broken.err()).contains("nothing was loaded");

      Path started = folder.resolve("started");
      Path mayEnd = folder.resolve("may-end");
      String export =
          "sleep 2; touch %s; until [ -e %s ]; do sleep 0.1; done; cat %s"
              .formatted(started, mayEnd, file);
      Thread shipper =
          Thread.startVirtualThread(() -> {
            eventually(() -> Files.exists(started), exists -> exists);
            api.post("/v1/events", "{\"event\":\"shipped\",\"order\":\"met\"}");
            assertThat(mayEnd.toFile().mkdir()).isTrue();
          });
      assertThat(run("rules", "load", "ships", "--export", export).outIfOk())
          .contains("Loaded 3 instances", "no longer a gap");
      shipper.join();

      eventually(
          () -> run("inspect", "ships", "--all", "--json").jsonIfOk(),
          open -> open.size() == 1 && open.toString().contains("young"));
      assertThat(
              eventually(
                  () -> run("alerts", "--json").jsonIfOk(), all -> all.toString().contains("late")))
          .filteredOn(verdict -> verdict.path("binding").has("order"))
          .extracting(Processes::kindAndKey)
          .containsExactly("violation late");
      assertThat(run("inspect", "ships", "--state", "waiting").outIfOk()).contains("young");
      assertThat(run("status").out()).doesNotContain("unshipped");
    }
  }

  private Processes.Ended run(String... words) {
    return Processes.at(nodes, words);
  }
}
