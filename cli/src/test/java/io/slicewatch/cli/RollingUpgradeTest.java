package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.slicewatch;
import static io.slicewatch.cli.Processes.verdicts;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.runtime.Codec;
import io.slicewatch.cluster.shard.StateHeader;
import java.io.DataInputStream;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Takes node processes to the {@link NextRelease}, one at a time, while every event is a violation.
 */
class RollingUpgradeTest {
  private static final int NODES = 3;
  private static final String RULES =
      "event ping(id: key) rule pings per id { state start { on ping fail \"ping\" } }";

  private final int port = LocalCluster.freePorts(NODES + 1);
  private final List<String> endpoints =
      IntStream.range(0, NODES).mapToObj(node -> "127.0.0.1:" + (port + node)).toList();
  private final ClusterClient client = new ClusterClient(endpoints, null);
  private final List<Process> nodes = new ArrayList<>();
  private final AtomicInteger posted = new AtomicInteger();
  private volatile boolean isOver;

  @TempDir Path folder;

  @AfterEach
  void stop() {
    isOver = true;
    nodes.forEach(node -> node.destroyForcibly().onExit().join());
  }

  @Test
  @Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void nodesGoForwardAndBackUnderLoadUntilTheUpgradeIsFinalized() throws IOException {
    for (int node = 0; node < NODES; node++) {
      nodes.add(start(node, false, node == 0 ? "--init" : "--join=" + endpoints.getFirst()));
    }
    NextRelease.buildInto(folder.resolve("next"));
    eventually(
        client::status,
        status ->
            status.path("nodes").findValues("pid").size() == NODES
                && status.path("ready").asBoolean());
    run("rules", "apply", Files.writeString(folder.resolve("a.rules"), RULES).toString()).outIfOk();
    String version = slicewatch("--version").outIfOk().strip();
    assertThat(version).matches("Slicewatch [0-9.]+(\\+[0-9a-f]{7,}(-dirty)?)?, level \\d+");
    assertThat(run("status").outIfOk()).contains(version.replace("Slicewatch", "Release"));
    CompletableFuture<Void> load =
        CompletableFuture.runAsync(this::post, Thread::startVirtualThread);

    restart(0, true);
    restart(1, true);
    assertThat(run("status").outIfOk()).contains("different releases", "next on 0, ");
    assertThat(run("upgrade", "finalize").err()).contains("first upgrade node ");
    restart(0, false);
    restart(2, true);
    restart(0, true);
    assertThat(run("status").outIfOk()).contains("slicewatch upgrade finalize");
    assertThat(logs()).doesNotContain(NextRelease.NEW_MESSAGE);
    assertThat(checkpointFormats()).isNotEmpty().doesNotContain(NextRelease.CHECKPOINT_FORMAT);

    int postedBefore = posted.get();
    assertThat(run("upgrade", "finalize").outIfOk()).contains("level " + NextRelease.LEVEL);
    int postedAfter = posted.get() + 1;
    assertTheOlderReleaseIsRefused();
    eventually(this::checkpointFormats, formats -> formats.contains(NextRelease.CHECKPOINT_FORMAT));
    isOver = true;
    load.join();

    assertThat(logs()).contains(NextRelease.NEW_MESSAGE);
    assertThat(nodes).allMatch(Process::isAlive);
    List<JsonNode> all =
        eventually(() -> verdicts(client, ""), found -> found.size() >= posted.get());
    List<JsonNode> byTime =
        all.stream()
            .sorted(Comparator.comparing(each -> Instant.parse(each.path("time").asString())))
            .toList();
    assertThat(byTime.stream().map(Processes::kindAndKey))
        .containsExactlyElementsOf(
            IntStream.range(0, posted.get()).mapToObj(i -> "violation p" + i).toList());
    List<String> messages = byTime.stream().map(each -> each.path("message").asString()).toList();
    assertThat(messages).isSorted();
    assertThat(messages.indexOf("ping" + NextRelease.VERDICT_SUFFIX))
        .isBetween(postedBefore, postedAfter);
  }

  private void assertTheOlderReleaseIsRefused() throws IOException {
    end(1);
    nodes.set(1, start(1, false));
    assertThat(nodes.get(1).onExit().join().exitValue()).isEqualTo(CommandFailure.BAD_INPUT);
    assertThat(logOf(1)).content().contains("Run the newer release");
    nodes.set(1, start(1, true));

    nodes.add(start(NODES, false, "--join=" + endpoints.getFirst()));
    assertThat(nodes.getLast().onExit().join().exitValue()).isEqualTo(CommandFailure.BAD_INPUT);
    nodes.removeLast();
    assertThat(logOf(NODES)).content().contains("Run the newer release");
    assertThat(client.status().path("nodes")).hasSize(NODES);
  }

  private void post() {
    ClusterClient own = new ClusterClient(endpoints, null);
    while (!isOver) {
      String path = "/v1/events?on_arrival=true&source=load&incarnation=a&sequence=" + posted;
      own.call("POST", path, Map.of("event", "ping", "id", "p" + posted));
      posted.incrementAndGet();
      LockSupport.parkNanos(10_000_000);
    }
  }

  private void restart(int node, boolean isNext) throws IOException {
    end(node);
    nodes.set(node, start(node, isNext));
    eventually(() -> client.isReadyOrDrained(endpoints.get(node)), isReady -> isReady);
  }

  private void end(int node) {
    ClusterClient own = new ClusterClient(List.of(endpoints.get(node)), null);
    eventually(
        () -> own.call("GET", "/v1/nodes/can-stop", null),
        answer -> answer.path("safe").asBoolean());
    nodes.get(node).destroy();
    nodes.get(node).onExit().join();
  }

  private Process start(int node, boolean isNext, String... how) throws IOException {
    List<String> words = JavaCommand.forNode(1L << 30);
    int classPath = words.indexOf("-cp") + 1;
    if (isNext) {
      words.set(classPath, folder.resolve("next") + File.pathSeparator + words.get(classPath));
    }
    words.addAll(
        List.of(
            "node",
            "--data=" + folder.resolve("node-" + node),
            "--port=" + (port + node),
            "--cores=1",
            "--memory=1g"));
    words.addAll(List.of(how));
    return new ProcessBuilder(words)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(logOf(node).toFile()))
        .start();
  }

  private Processes.Ended run(String... words) {
    String cluster = "--cluster=" + String.join(",", endpoints);
    return slicewatch(Stream.concat(Stream.of(words), Stream.of(cluster)).toArray(String[]::new));
  }

  private Path logOf(int node) {
    return folder.resolve("node-" + node + ".log");
  }

  private String logs() throws IOException {
    return Files.readString(logOf(0)) + Files.readString(logOf(1)) + Files.readString(logOf(2));
  }

  /** Reads again if a checkpoint is being begun or removed just then. */
  private Set<Integer> checkpointFormats() {
    return eventually(this::tryCheckpointFormats, formats -> !formats.isEmpty());
  }

  private Set<Integer> tryCheckpointFormats() {
    Set<Integer> formats = new TreeSet<>();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(each -> each.toString().endsWith(".checkpoint")).toList()) {
        try (DataInputStream in = new DataInputStream(Files.newInputStream(file))) {
          byte[] header = new byte[in.readInt()];
          in.skipNBytes(Integer.BYTES);
          in.readFully(header);
          formats.add(Codec.decode(header, StateHeader.class).version());
        }
      }
      return formats;
    } catch (IOException | UncheckedIOException _) {
      return Set.of();
    }
  }
}
