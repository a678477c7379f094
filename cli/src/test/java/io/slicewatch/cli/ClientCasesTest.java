package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.wire.Tag;
import io.slicewatch.wire.Tags;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Puts every client that is installed through the same cases, on one cluster and one agent. */
@Timeout(240)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
class ClientCasesTest {
  private static final String RULES =
      """
      event hold(hold: key) event capture(hold: key) event release(hold: key)
      rule settled per hold {
        state start    { on hold -> open }
        state open     { on capture -> captured
                         after 3s fail "not captured" -> done }
        state captured { on release fail "released after capture" -> done }
      }
      """;
  private static final Path SCRIPTS = Path.of("../clients/scripted");

  /** A program of {@code clients/scripted}. */
  private record Scripted(Process process, Writer input, BufferedReader output) {
    /** Emits an event, and gives the client's tag after it. */
    String emit(String... words) throws IOException {
      String[] answer = ask(words);
      assertThat(answer[0]).isEqualTo("BUFFERED");
      return answer[1];
    }

    String[] ask(String... words) throws IOException {
      input.write(String.join(" ", words) + "\n");
      input.flush();
      return output.readLine().split(" ", -1);
    }
  }

  @TempDir static Path folder;
  private static Children children;
  private static LocalCluster cluster;
  private static ClusterClient client;
  private static final Map<String, Scripted> clients = new LinkedHashMap<>();

  @BeforeAll
  static void start() throws IOException {
    children = new Children(folder);
    cluster = LocalCluster.start(folder.resolve("data"), 2, LocalCluster.freePorts(2));
    client = new ClusterClient(cluster.endpoints(), null);
    client.applyRules(Map.of("holds", RULES), false, false);
    children.awaitOutput(children.start(onHost(Processes.command("agent"))), "serving");
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    launch(
        "java",
        java,
        "-cp",
        System.getProperty("java.class.path"),
        ScriptedApplication.class.getName());
    if (Processes.isInstalled("python3")) {
      launch("python", "python3", "-B", SCRIPTS.resolve("scripted.py").toString());
    }
    if (Processes.isInstalled("node")) {
      launch("node", "node", SCRIPTS.resolve("scripted.js").toString());
    }
    if (Processes.isInstalled("go")) {
      String program = folder.resolve("scripted").toString();
      ProcessBuilder build = new ProcessBuilder("go", "build", "-buildvcs=false", "-o", program);
      build.environment().put("CGO_ENABLED", "0");
      Processes.run(build.directory(SCRIPTS.resolve("go").toFile()), "").outIfOk();
      launch("go", program);
    }
    for (Scripted each : clients.values()) {
      assertThat(each.output().readLine()).isEqualTo("connected");
    }
  }

  @AfterAll
  static void stop() {
    clients.values().forEach(each -> Children.kill(each.process()));
    children.close();
    cluster.close();
  }

  @Test
  @Order(1)
  void aTagAndAKeyMeanTheSameToEveryOtherClient() throws IOException {
    List<String> expected = new ArrayList<>();
    for (var cause : clients.entrySet()) {
      for (var effect : clients.entrySet()) {
        String key = "pair-" + cause.getKey() + "-\"口\\😀-" + effect.getKey();
        cause.getValue().emit("hold", key);
        effect.getValue().emit("release", key, cause.getValue().emit("capture", key));
        expected.add("violation " + key);
      }
    }

    assertVerdicts("pair-", expected);
  }

  @Test
  @Order(2)
  void everyFormOfTagPutsAnEventAfterItsTime() throws IOException {
    List<LongFunction<String>> forms =
        List.of(
            ns -> Tags.format(new Tag(ns, -7)),
            ns -> Tags.format(new Tag(ns, Tags.NOBODY)),
            Long::toString,
            ns -> ns + "@shop",
            ns -> Instant.ofEpochSecond(0, ns).toString(),
            ns ->
                DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                    Instant.ofEpochSecond(0, ns).atOffset(ZoneOffset.ofHours(9))));
    for (var each : clients.entrySet()) {
      for (LongFunction<String> form : forms) {
        long aheadNs =
            Math.max(
                clusterNs() + 300_000_000,
                timeOf(each.getValue().emit("capture", "form")) + 20_000_000);
        String tag = form.apply(aheadNs);

        assertThat(timeOf(each.getValue().emit("capture", "form", tag)))
            .as("%s after %s", each.getKey(), tag)
            .isGreaterThan(aheadNs);
      }
    }
  }

  @Test
  @Order(3)
  void aDamagedTagOrdersNothing() throws IOException {
    long farNs = clusterNs() + 3_600_000_000_000L;
    String whole = Tags.format(new Tag(farNs, 5));
    for (Scripted each : clients.values()) {
      for (String tag :
          List.of(whole.substring(0, 31) + "6" + whole.substring(32), farNs + "@", "junk")) {
        assertThat(timeOf(each.emit("capture", "damaged", tag))).isLessThan(farNs);
      }
    }
  }

  @Test
  @Order(4)
  void anEventThatIsDroppedMakesASuspectOfItsOwnKeyAlone() throws IOException {
    String farAhead = Long.toString(clusterNs() + 3_600_000_000_000L);
    List<String> expected = new ArrayList<>();
    for (var each : clients.entrySet()) {
      String key = "drop-" + each.getKey();
      each.getValue().emit("hold", key);
      each.getValue().emit("hold", key + "-other");

      assertThat(each.getValue().ask("capture", key, farAhead)[0]).isNotEqualTo("BUFFERED");
      expected.addAll(List.of("inconclusive " + key, "violation " + key + "-other"));
    }

    assertVerdicts("drop-", expected);
  }

  @Test
  @Order(5)
  void aKillLosesNoEventAndLeavesNoSourceOpen() throws IOException {
    List<String> expected = new ArrayList<>();
    for (var each : clients.entrySet()) {
      String key = "kill-" + each.getKey();
      each.getValue().emit("hold", key);
      each.getValue().emit("hold", key + "-captured");
      each.getValue().emit("capture", key + "-captured");
      Children.kill(each.getValue().process());
      expected.add("violation " + key);
    }

    eventually(
        () -> client.call("GET", "/v1/sources", null).path("sources").size(), open -> open == 0);
    assertVerdicts("kill-", expected);
  }

  private static void assertVerdicts(String mentioning, List<String> expected) {
    List<String> found =
        eventually(
            () ->
                Processes.verdicts(client, mentioning).stream()
                    .map(Processes::kindAndKey)
                    .distinct()
                    .toList(),
            all -> all.size() >= expected.size());
    assertThat(found).containsExactlyInAnyOrderElementsOf(expected);
  }

  private static long clusterNs() {
    return client.call("GET", "/v1/time", null).path("time_ns").asLong();
  }

  private static long timeOf(String tag) {
    return requireNonNull(Tags.parse(tag)).timeNs();
  }

  private static void launch(String name, String... command) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(Stream.concat(Stream.of(command), Stream.of(name)).toList());
    builder.environment().put("PYTHONPATH", "../clients/python");
    Process process =
        onHost(builder).redirectError(Files.createTempFile(folder, name, ".txt").toFile()).start();
    clients.put(
        name, new Scripted(process, process.outputWriter(UTF_8), process.inputReader(UTF_8)));
  }

  private static ProcessBuilder onHost(ProcessBuilder builder) {
    builder.environment().put("SLICEWATCH_CLUSTER", String.join(",", cluster.endpoints()));
    builder.environment().put("SLICEWATCH_SPOOL_DIR", folder.resolve("spools").toString());
    return builder;
  }
}
