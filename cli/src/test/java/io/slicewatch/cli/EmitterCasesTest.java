package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.slicewatch.emitter.CausalTag;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Applications, agents and nodes as real processes. The tests share one cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
class EmitterCasesTest {
  private static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();
  private static final String CLASS_PATH = System.getProperty("java.class.path");
  private static final Path SHOP = Path.of("../examples/shop");
  private static final String TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736";
  private static final Duration DAY = Duration.ofDays(1);

  /** A lost capture shows at the next release, so no test depends on a deadline. */
  private static final String RULES =
      """
      event hold(hold: key)
      event capture(hold: key)
      event release(hold: key)
      rule settled per hold {
        state start    { on hold -> open
                         on capture fail "captured before the hold" }
        state open     { on capture -> captured
                         on release -> done }
        state captured { on release fail "released after capture" -> done }
      }
      """;

  private final ScratchCluster scratch = new ScratchCluster(2, LocalCluster.freePorts(2));
  private final ClusterClient client = new ClusterClient(scratch.cluster().endpoints(), null);
  private final List<Process> processes = new ArrayList<>();
  private long cursor;
  private int hosts;

  EmitterCasesTest() throws IOException {
    String shop = Files.readString(SHOP.resolve("shop.rules"));
    client.applyRules(Map.of("test.rules", RULES, "shop.rules", shop), false, false);
  }

  @AfterEach
  void stopApplications() {
    processes.forEach(process -> process.toHandle().destroy());
    processes.forEach(process -> process.onExit().join());
  }

  @AfterAll
  void stopCluster() {
    scratch.close();
  }

  @Test
  void aRestartOrATwinUnderOneNameHidesNothing() throws Exception {
    App first = new App("pay", newHost());
    String tag = first.emit("capture a", first.emit("hold a"));
    first.exit();
    App restarted = new App("pay", newHost());
    App twin = new App("pay", newHost());
    restarted.emit("release a", tag);
    twin.emit("capture b");
    restarted.emit("capture c");
    assertThat(verdictsUpTo(twin))
        .containsExactlyInAnyOrder(
            "violation a released after capture",
            "violation b captured before the hold",
            "violation c captured before the hold");
  }

  @Test
  void theLastEventsSurviveAnExitAndAKill() throws Exception {
    App exiting = new App("pay", newHost());
    String exitTag = exiting.emit("capture exit", exiting.emit("hold exit"));
    exiting.exit();

    Map<String, String> host = newHost();
    App killed = new App("pay", host);
    String killTag = killed.emit("capture kill", killed.emit("hold kill"));
    killed.process.destroyForcibly().waitFor();
    Process agent = start(host, CLASS_PATH, Main.class.getName(), "agent");
    assertThat(agent.inputReader().readLine()).startsWith("closed \"pay\"");

    // The nodes adopt from the default place.
    App beside = new App("pay", Map.of());
    String besideTag = beside.emit("capture beside", beside.emit("hold beside"));
    beside.process.destroyForcibly().waitFor();

    App witness = new App("witness", newHost());
    witness.emit("release exit", exitTag);
    witness.emit("release kill", killTag);
    witness.emit("release beside", besideTag);
    assertThat(verdictsUpTo(witness))
        .containsExactlyInAnyOrder(
            "violation exit released after capture",
            "violation kill released after capture",
            "violation beside released after capture");
  }

  @Test
  void aTagADayAheadIsDoubtAboutOneHoldAndHurtsNoOther() throws Exception {
    App app = new App("pay", newHost());
    long tag = CausalTag.parse(app.emit("hold wild"));
    assertThat(app.answerTo("capture wild " + CausalTag.format(tag + DAY.toNanos())).getFirst())
        .isEqualTo("FUTURE");
    app.emit("capture sane");
    assertThat(verdictsUpTo(app))
        .map(verdict -> verdict.startsWith("inconclusive") ? verdict.split(" ", -1)[1] : verdict)
        .containsOnly("", "wild", "violation sane captured before the hold");
  }

  @Test
  void aHostClockThatJumpsByADayChangesNoVerdict() throws Exception {
    Optional<Path> faketime = findFaketime();
    assumeTrue(faketime.isPresent(), "needs libfaketime");
    Path offset = Files.writeString(scratch.folder().resolve("faketime"), "+1d");
    App wild =
        new App(
            "wild",
            Map.of(
                "SLICEWATCH_SPOOL_DIR",
                scratch.folder().resolve("wild").toString(),
                "LD_PRELOAD",
                faketime.orElseThrow().toString(),
                "FAKETIME_TIMESTAMP_FILE",
                offset.toString(),
                "FAKETIME_NO_CACHE",
                "1",
                "FAKETIME_DONT_FAKE_MONOTONIC",
                "1",
                "FAKETIME_FORCE_MONOTONIC_FIX",
                "0"));
    App sane = new App("sane", newHost());
    for (int days : new int[] {1, -1, 1}) {
      Files.writeString(offset, "%+dd".formatted(days));
      List<String> hold = wild.answerTo("hold h" + hosts++);
      long wallErrorMs = Long.parseLong(hold.get(2)) - System.currentTimeMillis();
      assertThat(Math.round((double) wallErrorMs / DAY.toMillis())).isEqualTo(days);
      String key = "h" + (hosts - 1);
      wild.emit("release " + key, sane.emit("capture " + key, hold.get(1)));
    }
    assertThat(verdictsUpTo(wild))
        .hasSize(3)
        .allMatch(verdict -> verdict.matches("violation h[0-9]+ released after capture"));
  }

  @Test
  void theShopExampleRaisesItsAlert() throws Exception {
    String classPath = compileShop();
    String warehouse = portOf(start(newHost(), classPath, "com.example.shop.Warehouse", "0"));
    String orders =
        portOf(start(newHost(), classPath, "com.example.shop.OrderService", "0", warehouse));
    // The race is won unless this thread stalls for as long as packing takes.
    int order = 0;
    do {
      assertThat(post(orders, "/order/" + ++order)).isTrue();
      Thread.sleep(500);
    } while (!post(orders, "/withdraw/" + order));
    List<JsonNode> verdicts = List.of();
    while (verdicts.isEmpty()) {
      verdicts = nextPage();
    }
    assertThat(verdicts)
        .map(EmitterCasesTest::describe)
        .containsExactly("violation " + order + " sent after the customer withdrew it");
    assertThat(verdicts.getFirst().path("evidence").findValuesAsString("source"))
        .containsExactly("orders", "warehouse");
    assertThat(verdicts.getFirst().path("evidence").findValuesAsString("trace")).contains(TRACE_ID);
  }

  private String compileShop() throws IOException {
    String classes = scratch.folder().resolve("shop").toString();
    List<String> arguments =
        new ArrayList<>(List.of("--release", "17", "-cp", CLASS_PATH, "-d", classes));
    try (Stream<Path> files = Files.walk(SHOP.resolve("src"))) {
      files.filter(Files::isRegularFile).forEach(file -> arguments.add(file.toString()));
    }
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .isZero();
    return classes + ":" + CLASS_PATH;
  }

  private static String portOf(Process service) throws IOException {
    return service.inputReader().readLine().replace("listening on ", "");
  }

  private static boolean post(String port, String path) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .header("traceparent", "00-" + TRACE_ID + "-00f067aa0ba902b7-01")
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 204;
    }
  }

  private static Optional<Path> findFaketime() throws IOException {
    try (Stream<Path> folders = Files.list(Path.of("/usr/lib"))) {
      return folders
          .map(folder -> folder.resolve("faketime/libfaketimeMT.so.1"))
          .filter(Files::exists)
          .findAny();
    }
  }

  /** Returns the verdicts up to a last one, which is raised once all before it are stored. */
  private List<String> verdictsUpTo(App app) throws Exception {
    Processes.awaitJudged(client, "settled");
    app.emit("capture last");
    String last = "violation last captured before the hold";
    List<String> verdicts = new ArrayList<>();
    while (!verdicts.remove(last)) {
      nextPage().forEach(verdict -> verdicts.add(describe(verdict)));
    }
    return verdicts;
  }

  private List<JsonNode> nextPage() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    ClusterClient.VerdictPage page = client.verdicts(cursor, 500);
    cursor = page.next();
    return new String(page.lines(), UTF_8).lines().map(JsonMapper.shared()::readTree).toList();
  }

  private static String describe(JsonNode verdict) {
    String key = verdict.path("binding").valueStream().map(JsonNode::asString).findAny().orElse("");
    return verdict.path("verdict").asString()
        + " "
        + key
        + " "
        + verdict.path("message").asString();
  }

  /** Returns the environment of a host that shares its spools with no other. */
  private Map<String, String> newHost() {
    return Map.of("SLICEWATCH_SPOOL_DIR", scratch.folder().resolve("host-" + hosts++).toString());
  }

  private Process start(Map<String, String> host, String classPath, String... words)
      throws IOException {
    List<String> command =
        new ArrayList<>(List.of(JAVA, "-XX:TieredStopAtLevel=1", "-cp", classPath));
    command.addAll(List.of(words));
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD);
    builder.environment().putAll(host);
    builder.environment().put("SLICEWATCH_CLUSTER", scratch.cluster().endpoints().getFirst());
    processes.add(builder.start());
    return processes.getLast();
  }

  /** A running {@link ScriptedApplication}. */
  private final class App {
    final Process process;

    App(String source, Map<String, String> host) throws IOException {
      process = start(host, CLASS_PATH, ScriptedApplication.class.getName(), source);
      assertThat(process.inputReader().readLine()).isEqualTo("connected");
    }

    /** Emits an event, after a tag if one is given, and returns a tag for it. */
    String emit(String... words) throws IOException {
      List<String> answer = answerTo(String.join(" ", words));
      assertThat(answer.getFirst()).isEqualTo("BUFFERED");
      return answer.get(1);
    }

    List<String> answerTo(String line) throws IOException {
      process.outputWriter().append(line).append('\n').flush();
      return List.of(process.inputReader().readLine().split(" ", -1));
    }

    void exit() throws IOException, InterruptedException {
      process.outputWriter().close();
      assertThat(process.waitFor()).isZero();
    }
  }
}
