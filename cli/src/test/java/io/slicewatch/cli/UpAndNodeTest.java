package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.slicewatch;
import static io.slicewatch.cli.Processes.verdicts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.PostDesk;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The life of a cluster of processes: started, killed, replaced, stopped and resumed. */
class UpAndNodeTest {
  @TempDir Path folder;
  private final List<Process> started = new ArrayList<>();

  @AfterEach
  void stop() {
    for (Process process : started) {
      process.destroy();
      process.onExit().join();
    }
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void verdictsAndInstancesOutliveKillsAndAResumeOnOtherPorts() throws IOException {
    int port = LocalCluster.freePorts(6);
    String data = folder.toString();
    // A resumed cluster waits this long for sources that started while it was down.
    Process up =
        start("up", "--nodes", "3", "--data", data, "--port", "" + port, "--source-wait", "3s");
    assertThat(up.inputReader().readLine()).startsWith("ready");
    List<String> nodes =
        IntStream.range(port, port + 3).mapToObj(each -> "127.0.0.1:" + each).toList();
    ClusterClient client = new ClusterClient(nodes, null);
    client.applyRules(
        Map.of("tallyfin.rules", Files.readString(Path.of("../examples/tallyfin.rules"))),
        false,
        false);
    BufferedReader follower =
        start("alerts", "--json", "--follow", "--cluster", nodes.getFirst()).inputReader();
    post(client, 0, Map.of("event", "close", "account", "closed"));
    post(client, 1, holdOnClosedAccount("before"));
    assertThat(follower.readLine()).contains("before");
    assertThat(slicewatch("node", "--data", data + "/node-0").err())
        .contains("is in use by process " + pidOf(0));

    ProcessHandle killed = ProcessHandle.of(pidOf(0)).orElseThrow();
    killed.destroyForcibly();
    post(client, 2, holdOnClosedAccount("during"));
    assertThat(follower.readLine()).contains("during");
    assertThat(up.isAlive()).isTrue();
    Process restarted = start("node", "--data", data + "/node-0");
    eventually(
        client::status,
        status ->
            status.at("/nodes/0/pid").asLong(0) == restarted.pid()
                && status.path("waits").isEmpty());
    assertThat(pidOf(0)).isEqualTo(restarted.pid());
    List<JsonNode> stored = verdicts(client, "no_hold_on_closed_account");
    long upsNode = pidOf(1);
    stop();
    assertThat(up.exitValue()).isZero();
    assertThat(ProcessHandle.of(upsNode)).isEmpty();

    String ready = start("up", "--data", data, "--port", "" + (port + 3)).inputReader().readLine();
    ClusterClient resumed =
        new ClusterClient(ClusterOption.parse(ready.substring("ready ".length())), null);
    post(resumed, 2, holdOnClosedAccount("during"));
    post(resumed, 3, holdOnClosedAccount("after"));
    List<JsonNode> all =
        eventually(
            () -> verdicts(resumed, "no_hold_on_closed_account"),
            found -> found.toString().contains("\"after\""));
    assertThat(all).hasSize(3).containsAll(stored);

    // For all that the cluster knows, these clients have been trying for long, in any order, and
    // may be repeating posts that were taken.
    resumed.call("POST", "/v1/events", holdOnClosedAccount("whenever"));
    resumed.call("POST", "/v1/events", Map.of("event", "close", "account", "late"));
    resumed.call(
        "POST",
        "/v1/events",
        Map.of("event", "hold", "account", "late", "hold", "delayed", "amount", 1));
    List<JsonNode> doubted =
        eventually(
            () -> verdicts(resumed, "no_hold_on_closed_account"),
            found ->
                found.toString().contains("\"late\"") && found.toString().contains("whenever"));
    // The gap reaches back to the outage, so it may by now have withdrawn "after".
    Predicate<JsonNode> withdraws =
        verdict -> verdict.path("withdraws").equals(all.getLast().path("id"));
    Predicate<JsonNode> suspects =
        verdict ->
            verdict.has("suspect")
                && verdict.path("evidence").equals(all.getLast().path("evidence"));
    assertThat(doubted.stream().filter(suspects).count())
        .isEqualTo(doubted.stream().filter(withdraws).count());
    assertThat(doubted)
        .filteredOn(verdict -> !all.contains(verdict) && !verdict.path("binding").isEmpty())
        .filteredOn(withdraws.or(suspects).negate())
        .map(verdict ->
            verdict.at("/binding/account").asString()
                + " "
                + (verdict.has("suspect")
                    ? verdict.at("/gaps/0/cause").asString()
                    : verdict.path("verdict").asString()))
        .containsExactlyInAnyOrder("closed delayed", "late delayed");
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aNodeThatIsJoiningKeepsAPostUntilItIsReady() throws IOException {
    int port = LocalCluster.freePorts(3);
    Process up = start("up", "--nodes", "2", "--data", folder + "/up", "--port", "" + port);
    assertThat(up.inputReader().readLine()).startsWith("ready");
    start(
        "node",
        "--data",
        folder + "/new",
        "--port",
        "" + (port + 2),
        "--join",
        "127.0.0.1:" + port);

    try (Socket client = connectAtOnce(port + 2)) {
      long sentNs = System.nanoTime();
      client
          .getOutputStream()
          .write(
              "POST /v1/events HTTP/1.0\r\nContent-Length: 13\r\n\r\n{\"event\":\"a\"}"
                  .getBytes(UTF_8));
      String status = new String(client.getInputStream().readNBytes(12), UTF_8);

      if (System.nanoTime() - sentNs < PostDesk.START_PATIENCE.toNanos()) {
        assertThat(status).endsWith("200");
      }
      assertThat(status).matches("HTTP/1.. (200|503)");
    }
  }

  private static Socket connectAtOnce(int port) {
    while (true) {
      try {
        return new Socket(InetAddress.getLoopbackAddress(), port);
      } catch (IOException notYet) {
        LockSupport.parkNanos(5_000_000);
      }
    }
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void theLastTwoNodesCannotBeDrained() throws IOException {
    String port = "" + LocalCluster.freePorts(2);
    Process up = start("up", "--nodes", "2", "--data", folder.toString(), "--port", port);
    assertThat(up.inputReader().readLine()).startsWith("ready");

    assertRefused(
        slicewatch("node", "drain", "1", "--cluster", "127.0.0.1:" + port), "fewer than two");
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void upTakesLongDurationsAndResumesAfterADrain() throws IOException {
    int port = LocalCluster.freePorts(3);
    Process up =
        start(
            "up",
            "--data",
            folder.toString(),
            "--port",
            "" + port,
            "--keep-verdicts",
            "90d",
            "--source-wait",
            "100s");
    assertThat(up.inputReader().readLine()).startsWith("ready");
    assertThat(slicewatch("node", "drain", "2", "--cluster", "127.0.0.1:" + port).outIfOk())
        .contains("has left");
    stop();

    assertThat(start("up", "--data", folder.toString()).inputReader().readLine())
        .startsWith("ready");
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aDrainedNodeIsNotHealthyAndKeepsNoClientWaiting() throws IOException {
    int port = LocalCluster.freePorts(3);
    Process up = start("up", "--data", folder.toString(), "--port", "" + port);
    assertThat(up.inputReader().readLine()).startsWith("ready");
    slicewatch("node", "drain", "2", "--cluster", "127.0.0.1:" + port).outIfOk();

    eventually(
        () -> answerTo(port + 2, "GET /readyz HTTP/1.0\r\n\r\n"),
        answer -> answer.contains("has been drained"));

    assertThat(slicewatch("status", "--cluster", "127.0.0.1:" + (port + 2)).out())
        .contains("Ask another node")
        .doesNotContain("not ready");
    assertThat(answerTo(port + 2, "GET /healthz HTTP/1.0\r\n\r\n")).contains(" 503 ");
    assertThat(
            answerTo(
                port + 2,
                "POST /v1/events HTTP/1.0\r\nContent-Length: 13\r\n\r\n{\"event\":\"a\"}"))
        .contains(" 503 ")
        .containsIgnoringCase("Retry-After: 0");
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aDrainThatIsCancelledEndsItsCommand() throws IOException, InterruptedException {
    int port = LocalCluster.freePorts(3);
    Process up = start("up", "--data", folder.toString(), "--port", "" + port);
    assertThat(up.inputReader().readLine()).startsWith("ready");
    String cluster = "127.0.0.1:" + port;
    ClusterClient client = new ClusterClient(List.of(cluster), null);

    Process drain = start("node", "drain", "2", "--cluster", cluster);
    eventually(client::status, status -> status.at("/nodes/2/draining").asBoolean(true));
    boolean isCancelled = true;
    try {
      client.call("POST", "/v1/nodes/drain", Map.of("node", 2, "cancel", true));
    } catch (CommandFailure tooLate) {
      assertThat(tooLate).hasMessage("the cluster has no node 2");
      isCancelled = false;
    }

    assertThat(drain.waitFor()).isEqualTo(isCancelled ? CommandFailure.UNFINISHED : 0);
    assertThat(client.status().path("nodes")).hasSize(isCancelled ? 3 : 2);
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aNodeThatIsNotReadyKeepsNoClientWaitingEither() throws IOException {
    int port = LocalCluster.freePorts(1);
    startNode("alone", port, "--init");

    assertThat(
            answerTo(
                port, "POST /v1/events HTTP/1.0\r\nContent-Length: 13\r\n\r\n{\"event\":\"a\"}"))
        .contains(" 503 ")
        .containsIgnoringCase("Retry-After: 0");
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void byDefaultTheFirstRulesHaveAPastAndWaitForASecondNode() throws IOException {
    int port = LocalCluster.freePorts(2);
    String first = "127.0.0.1:" + port;
    String data = "--data=" + folder.resolve("first");
    ProcessBuilder founder =
        Processes.commandAsTyped("node", data, "--port=" + port, "--memory=512m", "--init");
    founder.environment().put(FoundingOptions.NO_PAST_VARIABLE, "perhaps");
    assertRefused(Processes.run(founder, ""), "SLICEWATCH_NO_PAST must be 1 or 0");
    founder.environment().remove(FoundingOptions.NO_PAST_VARIABLE);
    started.add(founder.redirectError(ProcessBuilder.Redirect.DISCARD).start());
    String rules = "event a(k: key) rule r per k { expect a at most once }";
    String body = "{\"files\":{\"r\":\"" + rules + "\"}}";
    String put = "PUT /v1/rules HTTP/1.0\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;

    String alone =
        eventually(() -> answerTo(port, put), text -> text.matches("(?s).*(second|past).*"));
    assertThat(alone).contains(" 503 ", "needs a second node");
    startNode("second", port + 1, "--join=" + first);
    ClusterClient client = new ClusterClient(List.of(first), null);
    eventually(() -> client.isReady(first), ready -> ready);

    JsonNode applied = client.applyRules(Map.of("r", rules), false, false);
    assertThat(applied.at("/rules/0/past_is_gap").asBoolean()).isTrue();
  }

  private static String answerTo(int port, String request) {
    try (Socket client = connectAtOnce(port)) {
      client.getOutputStream().write(request.getBytes(UTF_8));
      return new String(client.getInputStream().readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLaneThatHasLostItsSecondCopyIsNotReady() throws IOException {
    int port = LocalCluster.freePorts(2);
    Process up =
        start(
            "up", "--nodes", "2", "--lanes", "1", "--data", folder.toString(), "--port", "" + port);
    assertThat(up.inputReader().readLine()).startsWith("ready");
    JsonNode lane =
        new ClusterClient(List.of("127.0.0.1:" + port), null).status().at("/lanes/0/nodes");
    String primary = "127.0.0.1:" + (port + lane.get(0).asInt());
    ClusterClient client = new ClusterClient(List.of(primary), null);
    ProcessHandle backup = ProcessHandle.of(pidOf(lane.get(1).asInt())).orElseThrow();

    backup.destroyForcibly();

    eventually(
        client::status,
        status -> status.path("waits").toString().contains("until it has a second copy"));
    assertThat(client.status().path("ready").asBoolean()).isFalse();
    assertThat(client.isReady(primary)).isFalse();
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aDrainTakesNoOtherClustersWordThatTheNodeHasLeft() throws IOException, InterruptedException {
    int port = LocalCluster.freePorts(4);
    Process up = start("up", "--nodes", "4", "--data", folder.toString(), "--port", "" + port);
    assertThat(up.inputReader().readLine()).startsWith("ready");
    String member = "127.0.0.1:" + (port + 1);
    ProcessHandle first = ProcessHandle.of(pidOf(0)).orElseThrow();
    first.destroyForcibly();
    eventually(first::isAlive, alive -> !alive);
    start("node", "--init", "--data", folder.resolve("other").toString(), "--port", "" + port);
    eventually(
        () -> slicewatch("status", "--json", "--cluster", "127.0.0.1:" + port).out(),
        out -> out.contains("second node"));

    assertThat(start("node", "drain", "3", "--cluster", member).waitFor()).isZero();

    JsonNode nodes = new ClusterClient(List.of(member), null).status().path("nodes");
    assertThat(nodes.valueStream().map(node -> node.path("id").asInt())).containsExactly(0, 1, 2);
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aReplacedMachineStaysOutAlsoWhileItsSuccessorRestarts() throws IOException {
    int port = LocalCluster.freePorts(4);
    Process successor = replaceTheThirdOfThreeNodes(port);
    String[] elsewhere = {
      "node", "--data", folder.resolve("old").toString(), "--port=" + (port + 3)
    };
    assertRefused(slicewatch(elsewhere), "has replaced this one");
    successor.destroyForcibly().onExit().join();

    assertRefused(slicewatch(elsewhere), "has replaced this one");
    stop();
    assertRefused(slicewatch(elsewhere), "has replaced this one");
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aReplacedMachineThatCallsItselfByItsSuccessorsAddressStops() throws Exception {
    int port = LocalCluster.freePorts(3);
    String first = "127.0.0.1:" + port;
    ClusterClient client = new ClusterClient(List.of(first), null);
    Process successor = replaceTheThirdOfThreeNodes(port);

    Process returned = startNode("old", port + 2, "--bind=127.0.0.2");

    assertThat(returned.waitFor(Duration.ofSeconds(90))).isTrue();
    assertThat(returned.exitValue()).isEqualTo(2);
    assertThat(folder.resolve("errors"))
        .content()
        .contains("has replaced this one")
        .doesNotContain("PeerLinks.displaced");

    // As if it had died before it stored its first map.
    Files.move(folder.resolve("old/state"), folder.resolve("aside"));
    Process mapless = startNode("old", port + 2, "--bind=127.0.0.2");

    assertThat(mapless.waitFor(Duration.ofSeconds(90))).isTrue();
    assertThat(mapless.exitValue()).isEqualTo(2);
    assertThat(successor.isAlive()).isTrue();
    awaitMembers(client, first, 3);

    // The successor loses its disk, and the old machine calls first.
    successor.destroyForcibly().onExit().join();
    Process early = startNode("old", port + 2, "--bind=127.0.0.2");
    assertThat(early.waitFor(Duration.ofSeconds(10))).isFalse();
    Process third = startNode("third", port + 2, "--join=" + first);

    eventually(client::status, status -> status.at("/nodes/2/pid").asLong(0) == third.pid());
    assertThat(early.waitFor(Duration.ofSeconds(90))).isTrue();
    assertThat(third.isAlive()).isTrue();
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aReplacedMachineThatBootsFirstAfterAnOutageDoesNotKeepItsSuccessorOut() throws Exception {
    int port = LocalCluster.freePorts(3);
    String first = "127.0.0.1:" + port;
    String join = "--join=" + first;
    ClusterClient client = new ClusterClient(List.of(first), null);
    Process founder = startNode("first", port, "--init");
    Process second = startNode("second", port + 1, join);
    awaitMembers(client, first, 2);
    Process old = startNode("old", port + 2, join);
    awaitMembers(client, first, 3);
    File storedMaps = folder.resolve("old/state/controller").toFile();
    eventually(() -> hasCheckpoint(storedMaps), isStored -> isStored);
    old.destroyForcibly().onExit().join();
    Process fresh = startNode("successor", port + 2, join);
    eventually(client::status, status -> status.at("/nodes/2/pid").asLong(0) == fresh.pid());
    awaitMembers(client, first, 3);
    List.of(founder, second, fresh).forEach(node -> node.destroyForcibly().onExit().join());

    Process returned = startNode("old", port + 2, "--bind=127.0.0.2");
    startNode("first", port, "--bind=127.0.0.1");
    startNode("second", port + 1, "--bind=127.0.0.1");
    Thread.sleep(Duration.ofSeconds(6));
    Process successor = startNode("successor", port + 2, "--bind=127.0.0.1");

    eventually(() -> successor.isAlive() && returned.isAlive(), both -> !both);
    assertThat(successor.isAlive()).isTrue();
    awaitMembers(client, first, 3);
    assertThat(returned.exitValue()).isEqualTo(2);
  }

  private Process startNode(String name, int port, String entry) throws IOException {
    return start("node", "--data=" + folder.resolve(name), "--port=" + port, "--cores=1", entry);
  }

  private static void awaitMembers(ClusterClient client, String endpoint, int count) {
    eventually(() -> client.isReady(endpoint), ready -> ready);
    eventually(
        client::status,
        status -> status.path("nodes").size() == count && status.path("waits").isEmpty());
  }

  @Test
  void anUnsafeOrUnclearStartIsRefused() {
    String data = folder.resolve("node").toString();
    String port = "" + LocalCluster.freePorts(1);

    assertRefused(slicewatch("node", "--data", data), "--init to start one");
    assertRefused(
        slicewatch("node", "--data", data, "--init", "--port", port, "--bind", "0.0.0.0"),
        "needs --credentials");
    assertRefused(slicewatch("up", "--data", data, "--nodes", "1"), "two nodes");
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void theFilesOfAnotherClusterNeitherJoinNorFoundNorStart() throws IOException {
    int port = LocalCluster.freePorts(3);
    Path old = folder.resolve("old");
    Process oldUp = start("up", "--nodes", "2", "--data", old.toString(), "--port", "" + port);
    assertThat(oldUp.inputReader().readLine()).startsWith("ready");
    eventually(() -> hasCheckpoint(old.resolve("node-1/state/shard").toFile()), has -> has);
    stop();
    Path fresh = folder.resolve("new");
    Process up = start("up", "--nodes", "2", "--data", fresh.toString(), "--port", "" + port);
    assertThat(up.inputReader().readLine()).startsWith("ready");
    String stray = old.resolve("node-1").toString();
    String member = "127.0.0.1:" + port;
    String strayPort = "--port=" + (port + 2);
    Files.delete(Path.of(stray, "membership"));

    assertRefused(
        slicewatch("node", "--data", stray, strayPort, "--join", member), "another cluster");
    assertThat(new ClusterClient(List.of(member), null).status().path("nodes")).hasSize(2);
    assertRefused(slicewatch("node", "--data", stray, strayPort, "--init"), "an earlier cluster");
    Files.copy(fresh.resolve("node-1/membership"), Path.of(stray, "membership"));
    assertRefused(slicewatch("node", "--data", stray, strayPort), "which is another");

    try (Stream<Path> maps = Files.walk(fresh.resolve("node-0/state/controller"))) {
      for (Path map : maps.filter(Files::isRegularFile).toList()) {
        Files.copy(map, Path.of(stray, "state/controller", "copied-" + map.getFileName()));
      }
    }
    assertRefused(slicewatch("node", "--data", stray, strayPort), "more than one cluster");

    Path own = fresh.resolve("node-1");
    stop();
    for (String part : List.of("state/log", "state/shard")) {
      Path copied = Files.createDirectories(own.resolve(part));
      Files.move(copied, folder.resolve("aside"));
      Files.move(Path.of(stray, part), copied);
      assertRefused(
          slicewatch("node", "--data", own.toString()), "more than one cluster, such as " + copied);
      Files.move(copied, Path.of(stray, part));
      Files.move(folder.resolve("aside"), copied);
    }
  }

  private static boolean hasCheckpoint(File path) {
    File[] inside = path.listFiles();
    return inside == null
        ? path.length() > Long.BYTES
        : Stream.of(inside).anyMatch(UpAndNodeTest::hasCheckpoint);
  }

  private static void assertRefused(Processes.Ended ended, String why) {
    assertThat(ended.status()).isEqualTo(CommandFailure.BAD_INPUT);
    assertThat(ended.err()).contains(why);
    assertThat(ended.out()).isEmpty();
  }

  private static void post(ClusterClient client, int sequence, Map<String, Object> event) {
    client.call(
        "POST", "/v1/events?on_arrival=true&source=test&incarnation=a&sequence=" + sequence, event);
  }

  private static Map<String, Object> holdOnClosedAccount(String hold) {
    return Map.of("event", "hold", "account", "closed", "hold", hold, "amount", 1);
  }

  private long pidOf(int node) throws IOException {
    return Long.parseLong(Files.readString(folder.resolve("node-" + node + "/pid")).strip());
  }

  private Process start(String... words) throws IOException {
    started.add(
        Processes.command(words)
            .redirectError(ProcessBuilder.Redirect.appendTo(folder.resolve("errors").toFile()))
            .start());
    return started.getLast();
  }

  private Process replaceTheThirdOfThreeNodes(int port) throws IOException {
    String first = "127.0.0.1:" + port;
    ClusterClient client = new ClusterClient(List.of(first), null);
    startNode("first", port, "--init");
    startNode("second", port + 1, "--join=" + first);
    awaitMembers(client, first, 2);
    Process old = startNode("old", port + 2, "--join=" + first);
    awaitMembers(client, first, 3);
    File storedMaps = folder.resolve("old/state/controller").toFile();
    eventually(() -> hasCheckpoint(storedMaps), isStored -> isStored);
    old.destroyForcibly().onExit().join();
    Process successor = startNode("successor", port + 2, "--join=" + first);
    eventually(client::status, status -> status.at("/nodes/2/pid").asLong(0) == successor.pid());
    awaitMembers(client, first, 3);
    return successor;
  }
}
