package io.slicewatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The commands that play traffic of their own leave a user's cluster and rules alone. */
class BenchTest {
  @TempDir Path folder;

  private Processes.Ended runBesideAnotherCluster(String... words) throws IOException {
    try (ServerSocketChannel other = ServerSocketChannel.open()) {
      other
          .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
          .configureBlocking(false);
      ProcessBuilder command = Processes.command(words);
      command.environment().put("SLICEWATCH_CLUSTER", "127.0.0.1:" + other.socket().getLocalPort());
      command
          .environment()
          .put("SLICEWATCH_CREDENTIALS", folder.resolve("other.credentials").toString());
      Processes.Ended ended = Processes.run(command, "");
      assertThat(other.accept()).as("a connection to the other cluster").isNull();
      assertThat(ended.status()).as(ended.err()).isZero();
      return ended;
    }
  }

  @Test
  void benchUsesItsOwnClusterAndWaitsUntilTheRunIsJudged() throws IOException {
    String out =
        runBesideAnotherCluster("bench", "--rate=500", "--sources=6", "--seconds=2", "--seed=3")
            .out();

    JsonNode result = JsonMapper.shared().readTree(out.lines().toList().getLast());
    assertThat(result.path("accepted").asLong()).isGreaterThan(900);
    assertThat(result.path("judged_to_end").asBoolean()).isTrue();
  }

  @Test
  void benchOnAClusterWithTallyfinsRulesNeitherReplacesNorFeedsThem() throws IOException {
    try (ScratchCluster scratch = new ScratchCluster(2, LocalCluster.freePorts(2))) {
      String cluster = "--cluster=" + scratch.cluster().endpoints().getFirst();
      Processes.slicewatch("rules", "apply", "../examples/tallyfin.rules", cluster).outIfOk();

      Processes.slicewatch("bench", cluster, "--rate=500", "--sources=6", "--seconds=2", "--seed=3")
          .outIfOk();

      JsonNode rules =
          new ClusterClient(scratch.cluster().endpoints(), null).status().path("rules");
      assertThat(rules)
          .filteredOn(rule -> !rule.path("name").asString().endsWith("_bench"))
          .hasSize(4)
          .allMatch(rule -> rule.path("matches").asLong() == 0);
    }
  }

  @Test
  void shapeThatIsPostedHasItsVerdictsChecked() throws IOException {
    String out =
        runBesideAnotherCluster(
                "bench",
                "--shape=ledger",
                "--through=posts",
                "--rate=1000",
                "--sources=4",
                "--seconds=3",
                "--nodes=2")
            .out();

    JsonNode result = JsonMapper.shared().readTree(out.lines().toList().getLast());
    assertThat(result.path("accepted").asLong()).isGreaterThan(2900);
    assertThat(result.path("alerts").asLong()).isEqualTo(3);
  }

  @Test
  void benchThatIsKilledLeavesNoSpools() throws IOException {
    try (ScratchCluster scratch = new ScratchCluster(2, LocalCluster.freePorts(2))) {
      String cluster = "--cluster=" + scratch.cluster().endpoints().getFirst();
      ProcessBuilder command =
          Processes.command("bench", cluster, "--rate=500", "--sources=6", "--seconds=600");
      command.environment().put("SLICEWATCH_SPOOL_DIR", folder.toString());
      Process bench = command.start();
      try {
        Processes.eventually(() -> spoolsIn(folder.toFile()), count -> count >= 6);
      } finally {
        bench.destroyForcibly();
      }

      Processes.eventually(() -> List.of(folder.toFile().list()), List::isEmpty);
    }
  }

  private static long spoolsIn(File place) {
    File[] inside = place.listFiles();
    if (inside == null) {
      return place.getName().endsWith(".spool") ? 1 : 0;
    }
    return Arrays.stream(inside).mapToLong(BenchTest::spoolsIn).sum();
  }

  @Test
  void demoUsesItsOwnClusterAndEndsWithoutAnError() throws IOException {
    String told =
        runBesideAnotherCluster("demo", "--seconds=1", "--port=" + LocalCluster.freePorts(3)).err();

    assertThat(told).contains("That was").doesNotContain("interrupted");
  }
}
