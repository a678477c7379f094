package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.feeds.Nodes;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.traces.relay.RelayedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Python and Node applications, their agent and three nodes, as real processes. */
@Timeout(240)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
class ClientsTest {
  private static final String LOANS =
      """
      event lend from "Lend"(book: key from "id") event give_back(book: key, fine: int)
      rule loans per book { expect lend followed by give_back within 3s }
      event ring(bell: key)
      rule bells per bell { state start { on ring fail "rang" } }
      """;
  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
  private static final Path SHOP = ROOT.resolve("examples/shop");
  private static final HttpClient HTTP =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  @TempDir static Path folder;
  private static Children children;
  private static LocalCluster cluster;
  private static ClusterClient client;
  private static Process agent;

  @BeforeAll
  static void start() throws IOException {
    children = new Children(folder);
    cluster = LocalCluster.start(folder.resolve("data"), 3, LocalCluster.freePorts(3));
    client = new ClusterClient(cluster.endpoints(), null);
    String shop = Files.readString(SHOP.resolve("steps.rules"));
    client.applyRules(Map.of("loans", LOANS, "shop", shop), false, false);
    Files.createSymbolicLink(folder.resolve("slicewatch"), ROOT.resolve("clients/node"));
    startAgent();
  }

  @AfterAll
  static void stop() throws IOException {
    Files.delete(folder.resolve("slicewatch"));
    children.close();
    cluster.close();
  }

  @Test
  @Order(1)
  void aSourceThatStartsJustBeforeItsProcessDiesLosesNothing() {
    String forks =
        """
        import os, slicewatch
        emitter = slicewatch.Emitter("py", ["lend", "give_back"])
        emitter.wait_until_watched(60)
        emitter.emit("lend", {"book": "py-kept"})
        if os.fork() == 0:
            emitter.emit("lend", {"book": "py-kept-by-child"})
            os._exit(0)
        os.wait()
        os.kill(os.getpid(), 9)
        """;
    String reopens =
        """
        const emitter = new (require('slicewatch').Emitter)('js', {events: ['lend', 'give_back']});
        emitter.waitUntilWatched(60000).then(() => {
          emitter.emit('lend', {book: 'js-kept'});
          emitter.close();
          emitter.emit('lend', {book: 'js-kept-after-close'});
          process.kill(process.pid, 'SIGKILL');
        });
        """;
    run("python3", "-c", forks);
    run("node", "-e", reopens);

    assertThat(eventually(() -> verdicts("loans"), all -> all.size() >= 4))
        .containsExactlyInAnyOrder(
            "violation py-kept",
            "violation js-kept",
            "violation py-kept-by-child",
            "violation js-kept-after-close");
    eventually(ClientsTest::spools, List.of("clock")::equals);
  }

  @Test
  @Order(3)
  void aBatchIsTakenOnlyAtTheClustersPosition() throws IOException {
    ClusterOption option = new ClusterOption();
    option.cluster = cluster.endpoints().getFirst();
    Nodes nodes = RelayCalls.of(option);
    RelayBatch asking = ringing(-1, nodes.time().timeNs() + 900_000_000, "asks");
    assertThat(nodes.relay(asking).position()).isEqualTo(-1);
    // Rules wait for a log only once it is open, so its events' time is read after that.
    RelayBatch.Header opening =
        new RelayBatch.Header(asking.header().log(), 6, 7, 0, 0, 0, List.of(), false);
    assertThat(nodes.relay(new RelayBatch(opening, List.of())).position()).isEqualTo(7);
    long soonNs = nodes.time().timeNs() + 900_000_000;
    assertThat(nodes.relay(ringing(7, soonNs, "first")).position()).isEqualTo(8);
    assertThat(nodes.relay(ringing(7, soonNs, "again")).position()).isEqualTo(8);
    assertThat(nodes.relay(ringing(9, soonNs, "skips")).position()).isEqualTo(8);
    assertThat(nodes.relay(ringing(8, soonNs, "last")).position()).isEqualTo(9);
    List<String> wanted = List.of("violation first", "violation last");
    assertThat(eventually(() -> verdicts("bells"), all -> all.containsAll(wanted)))
        .containsExactlyInAnyOrderElementsOf(wanted);
    assertThatThrownBy(() -> client.bytes("/v1/relay", "{}".getBytes(UTF_8), 5000))
        .hasMessage("this is not a batch of a relayed log");
  }

  @Test
  @Order(9)
  void anAgentsLogIsListedWithItsEventsAndNotItsBytes() throws IOException {
    ClusterOption option = new ClusterOption();
    option.cluster = String.join(",", cluster.endpoints());
    Nodes nodes = RelayCalls.of(option);
    RelayedLog log = new RelayedLog("belfry", 1, List.of("ring"), null, 0, "a-host", null);
    byte[] json = "{\"@event\":\"ring\",\"bell\":\"counted\"}".getBytes(UTF_8);
    // Once the log is open, no event of it is late, however long its batch takes.
    var _ =
        nodes.relay(
            new RelayBatch(
                new RelayBatch.Header(log, 0, 100, 0, 0, 0, List.of(), false), List.of()));
    RelayBatch.Entry entry = new RelayBatch.Entry(nodes.time().timeNs() + 500_000_000, json);
    var _ =
        nodes.relay(
            new RelayBatch(
                new RelayBatch.Header(log, 100, 500, 0, 0, 0, List.of(), false),
                List.of(entry, entry)));

    assertThat(client.call("GET", "/v1/sources", null).path("sources"))
        .filteredOn(source -> source.path("name").asText().equals("belfry"))
        .extracting(source -> source.path("events").asInt())
        .containsExactly(2);
    var _ =
        nodes.relay(
            new RelayBatch(
                new RelayBatch.Header(log, 500, 500, 0, 0, 0, List.of(), true), List.of()));
  }

  private static RelayBatch ringing(long from, long timeNs, String bell) {
    RelayedLog log =
        new RelayedLog("tower", 1, List.of("ring"), TraceOptions.DEFAULT, 0, null, null);
    byte[] json = ("{\"event\":\"ring\",\"bell\":\"" + bell + "\"}").getBytes(UTF_8);
    return new RelayBatch(
        new RelayBatch.Header(log, from, from + 1, 0, 0, 0, List.of(), bell.equals("last")),
        List.of(new RelayBatch.Entry(timeNs, json)));
  }

  /** An order's steps are closer than their clocks can tell apart, so only tags keep them exact. */
  @Test
  @Order(4)
  void theShopsVerdictsAreExactThroughTheLossOfANodeAndOfTheAgent() throws IOException {
    int orders = LocalCluster.freePorts(4);
    int payments = orders + 1;
    int stock = orders + 2;
    int warehouse = orders + 3;
    Stream.of(
            shopInJava("Warehouse", warehouse),
            shopInJava("OrderService", orders, warehouse, payments),
            run("python3", SHOP.resolve("payments.py"), payments, stock),
            run("node", SHOP.resolve("stock.js"), stock, warehouse))
        .forEach(service -> children.awaitOutput(service, "listening"));

    AtomicBoolean enough = new AtomicBoolean();
    CompletableFuture<List<String>> ordering =
        CompletableFuture.supplyAsync(
            () -> {
              List<String> expected = new ArrayList<>();
              for (int order = 0; !enough.get(); order++) {
                post(orders, "/order/o" + order);
                if (order % 10 == 0) {
                  post(payments, "/pay/unordered" + order);
                  expected.addAll(Collections.nCopies(3, "violation unordered" + order));
                }
                LockSupport.parkNanos(20_000_000);
              }
              return expected;
            },
            Thread::startVirtualThread);
    awaitMoreVerdicts();
    int primary = primaryOf("payments");
    Children.kill(agent);
    startAgent("--cluster=" + cluster.endpoints().get(primary));
    awaitMoreVerdicts();
    Children.kill(cluster.processes().get(primary));
    awaitMoreVerdicts();
    enough.set(true);
    List<String> expected = new ArrayList<>(ordering.join());

    // This comes after every order's deadline, so nothing about those is still to come.
    LockSupport.parkNanos(5_000_000_000L);
    post(warehouse, "/pack/end");
    expected.add("violation end");
    eventually(() -> verdicts("each_step_in_turn"), all -> all.containsAll(expected));
    Processes.awaitJudged(client, "each_step_in_turn");
    assertThat(verdicts("each_step_in_turn")).containsExactlyInAnyOrderElementsOf(expected);
  }

  /** The index of the node that takes a source's events. */
  private static int primaryOf(String source) {
    JsonNode status = client.status();
    int lane =
        find(client.call("GET", "/v1/sources", null).path("sources"), "name", source)
            .required("lane")
            .asInt();
    int node = find(status.path("lanes"), "id", lane).path("nodes").required(0).asInt();
    return cluster
        .endpoints()
        .indexOf(find(status.path("nodes"), "id", node).required("endpoint").asString());
  }

  private static JsonNode find(JsonNode rows, String member, Object value) {
    return rows.valueStream()
        .filter(row -> row.path(member).asString().equals(value.toString()))
        .findFirst()
        .orElseThrow();
  }

  private static void awaitMoreVerdicts() {
    int before = verdicts("each_step_in_turn").size();
    eventually(() -> verdicts("each_step_in_turn").size(), count -> count >= before + 15);
  }

  private static void post(int port, String path) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    assertThat(HTTP.sendAsync(request, HttpResponse.BodyHandlers.discarding()).join().statusCode())
        .isEqualTo(204);
  }

  private static void startAgent(String... options) throws IOException {
    ProcessBuilder command = Processes.command("agent");
    command.command().addAll(List.of(options));
    agent = children.start(onThisHost(command));
    children.awaitOutput(agent, "serving");
  }

  private static Process shopInJava(String service, Object... ports) {
    Stream<Object> java =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java"),
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-cp",
            System.getProperty("java.class.path"),
            SHOP.resolve("src/main/java/com/example/shop/" + service + ".java"));
    return run(Stream.concat(java, Stream.of(ports)).toArray());
  }

  private static Process run(Object... words) {
    try {
      return children.start(
          onThisHost(new ProcessBuilder(Stream.of(words).map(String::valueOf).toList())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ProcessBuilder onThisHost(ProcessBuilder builder) {
    builder
        .environment()
        .putAll(
            Map.of(
                "SLICEWATCH_CLUSTER", String.join(",", cluster.endpoints()),
                "SLICEWATCH_SPOOL_DIR", folder.resolve("spools").toString(),
                "PYTHONPATH", ROOT.resolve("clients/python").toString(),
                "NODE_PATH", folder.toString()));
    return builder;
  }

  private static List<String> spools() {
    return List.of(folder.resolve("spools/clients").toFile().list());
  }

  private static List<String> verdicts(String mentioning) {
    return Processes.verdicts(client, mentioning).stream().map(Processes::kindAndKey).toList();
  }
}
