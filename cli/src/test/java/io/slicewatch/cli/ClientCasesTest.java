package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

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
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Puts every client that is installed through the same cases, on one cluster and one agent. */
@Timeout(240)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
class ClientCasesTest {
  /** A lost event shows at an audit, so no case has to beat a deadline. */
  private static final String RULES =
      """
      event hold(hold: key) event capture(hold: key) event release(hold: key) event audit(hold: key)
      event refund(hold: key, amount: int, note: text)
      rule settled per hold {
        state start    { on hold -> open }
        state open     { on capture -> captured
                         on refund -> done
                         on audit fail "not captured" -> done }
        state captured { on release fail "released after capture" -> done }
      }
      """;

  private static final String OLD_TAG = "15e59a35b98a000085944171f73967e80566";
  private static final String TOO_LARGE = "x".repeat(300_000);

  /** A program of {@code clients/scripted}. */
  private record Scripted(Process process, Writer input, BufferedReader output, Path log) {
    /** Emits an event, and gives the client's tag after it. */
    String emit(String... words) throws IOException {
      String[] answer = ask(words);
      assertThat(answer[0]).isEqualTo("BUFFERED");
      return answer[1];
    }

    /** The same, for an event that the client must refuse. */
    String drop(String... words) throws IOException {
      String[] answer = ask(words);
      assertThat(answer[0]).isNotEqualTo("BUFFERED");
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
  private static Process agent;
  private static final Map<String, List<String>> commands = new LinkedHashMap<>();
  private static final List<Process> launched = new ArrayList<>();
  private static Map<String, Scripted> clients;

  @BeforeAll
  static void start() throws IOException {
    children = new Children(folder);
    cluster = LocalCluster.start(folder.resolve("data"), 2, LocalCluster.freePorts(2));
    client = new ClusterClient(cluster.endpoints(), null);
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    commands.put("java", List.of(java, "-cp", classes, ScriptedApplication.class.getName()));
    commands.putAll(ScriptedClients.commands(folder));
    Map<String, String> files = new LinkedHashMap<>(Map.of("holds", RULES));
    commands.keySet().forEach(name -> files.put(name, ownRules(name)));
    client.applyRules(files, false, false);
    startAgent();
    clients = launchAll(_ -> List.of("hold", "capture", "release", "refund", "audit"));
  }

  @AfterAll
  static void stop() {
    launched.forEach(Children::kill);
    children.close();
    cluster.close();
  }

  @Test
  @Order(0)
  void aClientWithNoEventsPassesOnATagThatNamesASource() throws IOException {
    for (Scripted each : clients.values()) {
      assertThat(each.ask("pass", "2020-01-01T00:00:00Z@foobar")).containsExactly(OLD_TAG);
      assertThat(each.ask("pass", OLD_TAG)).containsExactly(OLD_TAG);
    }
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
    for (var entry : clients.entrySet()) {
      Scripted each = entry.getValue();
      String key = "drop-" + entry.getKey();
      for (String lost : List.of("", "-future", "-large", "-wrong")) {
        each.emit("hold", key + lost);
        expected.add("inconclusive " + key + lost);
      }
      each.emit("refund", key + "-refunded", each.emit("hold", key + "-refunded"), "0", "");
      each.emit("hold", key + "-damaged");
      each.emit("refund", key + "-damaged", "0123456789abcdef0000", "12345678901", "");
      each.emit("hold", key + "-other");
      expected.add("violation " + key + "-other");

      each.drop("capture", key, farAhead);
      each.drop("refund", key + "-future", "2100-01-01T00:00:00.5+01:00", "0", "");
      each.drop("refund", key + "-large", "", "0", TOO_LARGE);
      var _ = each.ask("refund", key + "-wrong", "", "wrong", "");
      for (String which :
          List.of("", "-future", "-large", "-wrong", "-refunded", "-damaged", "-other")) {
        each.emit("audit", key + which);
      }
    }

    assertVerdicts("drop-", expected);
  }

  @Test
  @Order(5)
  void aLargeEventLeavesItsTypeKeysAndTagForTheAgent() throws IOException {
    for (Scripted each : clientsOfTheAgent().values()) {
      String incarnation =
          each.drop("unlisted", "large", OLD_TAG, "7", TOO_LARGE).substring(16, 32);

      String line =
          Files.readAllLines(folder.resolve("spools/clients/" + incarnation + "/0.log")).getLast();
      assertThat(JsonMapper.shared().readValue(line.split(" ", 3)[2], Object.class))
          .isEqualTo(
              Map.of(
                  "@event",
                  "unlisted",
                  "hold",
                  "large",
                  "amount",
                  7,
                  "@after",
                  OLD_TAG,
                  "@lost",
                  true));
    }
  }

  /** The applications are dead before any agent sees their drops. */
  @Test
  @Order(6)
  void aFullBufferIsAGapEvenIfNoAgentSawItFill() throws IOException {
    Map<String, Scripted> fillers = launchAll(name -> List.of("hold_" + name, "refund_" + name));
    Children.kill(agent);
    for (var each : fillers.entrySet()) {
      // Java's emitter needs no agent, so its buffer fills only while the nodes take nothing.
      List<Process> paused = each.getKey().equals("java") ? cluster.processes() : List.of();
      Processes.signal("-STOP", paused);
      try {
        overflowAndDie(each.getKey(), each.getValue());
      } finally {
        Processes.signal("-CONT", paused);
      }
    }
    startAgent();
    for (String name : fillers.keySet()) {
      client.call(
          "POST",
          "/v1/events?on_arrival=true",
          Map.of("event", "audit_" + name, "hold", "full-" + name));
    }

    Processes.awaitJudged(
        client, fillers.keySet().stream().map(name -> "refunded_" + name).toArray(String[]::new));
    assertVerdicts(
        "full-", fillers.keySet().stream().map(name -> "inconclusive full-" + name).toList());
  }

  private static void overflowAndDie(String name, Scripted filler) throws IOException {
    String note = "x".repeat(1000);
    filler.emit("hold_" + name, "full-" + name);
    String status;
    do {
      status = filler.ask("refund_" + name, "filler", "", "0", note)[0];
    } while (status.equals("BUFFERED"));
    assertThat(status).isEqualTo("DROPPED");
    // The gap must reach past the first drop.
    LockSupport.parkNanos(10_000_000);
    filler.drop("refund_" + name, "full-" + name, "", "0", "");
    eventually(() -> contentOf(filler.log().toFile()), log -> log.contains("dropping events"));
    Children.kill(filler.process());
  }

  /** Java's emitter stays closed. */
  @Test
  @Order(7)
  void anEventAfterCloseStartsANewSource() throws IOException {
    List<String> expected = new ArrayList<>();
    for (var each : clientsOfTheAgent().entrySet()) {
      assertThat(each.getValue().ask("close")).containsExactly("closed");
      each.getValue().emit("hold", "closed-" + each.getKey());
      each.getValue().emit("audit", "closed-" + each.getKey());
      expected.add("violation closed-" + each.getKey());
    }

    assertVerdicts("closed-", expected);
  }

  @Test
  @Order(8)
  void aKillLosesNoEventAndLeavesNoSourceOpen() throws IOException {
    List<String> expected = new ArrayList<>();
    for (var each : clients.entrySet()) {
      String key = "kill-" + each.getKey();
      each.getValue().emit("hold", key);
      each.getValue().emit("hold", key + "-captured");
      each.getValue().emit("capture", key + "-captured");
      each.getValue().emit("audit", key + "-captured");
      each.getValue().emit("audit", key);
      Children.kill(each.getValue().process());
      expected.add("violation " + key);
    }

    eventually(
        () -> client.call("GET", "/v1/sources", null).path("sources").size(), open -> open == 0);
    assertVerdicts("kill-", expected);
    eventually(
        () -> List.of(folder.resolve("spools/clients").toFile().list()), List.of("clock")::equals);
  }

  private static void assertVerdicts(String mentioning, List<String> expected) {
    Supplier<List<String>> found =
        () ->
            Processes.verdicts(client, mentioning).stream()
                .map(Processes::kindAndKey)
                .distinct()
                .toList();
    eventually(found, all -> all.size() >= expected.size());
    Processes.awaitJudged(client, "settled");
    assertThat(found.get()).containsExactlyInAnyOrderElementsOf(expected);
  }

  private static long clusterNs() {
    return client.call("GET", "/v1/time", null).path("time_ns").asLong();
  }

  private static long timeOf(String tag) {
    return requireNonNull(Tags.parse(tag)).timeNs();
  }

  private static Map<String, Scripted> clientsOfTheAgent() {
    Map<String, Scripted> others = new LinkedHashMap<>(clients);
    others.remove("java");
    return others;
  }

  /** Types for one client alone, so that another's gap cannot cover its loss. */
  private static String ownRules(String name) {
    return """
    event hold_%1$s(hold: key) event refund_%1$s(hold: key, amount: int, note: text)
    event audit_%1$s(hold: key)
    rule refunded_%1$s per hold {
      state start { on hold_%1$s -> open }
      state open  { on refund_%1$s -> done
                    on audit_%1$s fail "not refunded" -> done }
    }
    """
        .formatted(name);
  }

  private static void startAgent() throws IOException {
    agent = children.start(onHost(Processes.command("agent")));
    children.awaitOutput(agent, "serving");
  }

  /** Starts a program for each client, with the types for its name, and waits until all connect. */
  private static Map<String, Scripted> launchAll(Function<String, List<String>> types)
      throws IOException {
    Map<String, Scripted> all = new LinkedHashMap<>();
    for (var each : commands.entrySet()) {
      String name = each.getKey();
      ProcessBuilder builder = new ProcessBuilder(new ArrayList<>(each.getValue()));
      builder.command().addAll(List.of(name, Integer.toString(2 << 20)));
      builder.command().addAll(types.apply(name));
      builder.environment().put("PYTHONPATH", "../clients/python");
      Path log = Files.createTempFile(folder, name, ".txt");
      Process process = onHost(builder).redirectError(log.toFile()).start();
      launched.add(process);
      all.put(
          name,
          new Scripted(process, process.outputWriter(UTF_8), process.inputReader(UTF_8), log));
    }
    for (Scripted each : all.values()) {
      assertThat(each.output().readLine()).isEqualTo("connected");
    }
    return all;
  }

  private static ProcessBuilder onHost(ProcessBuilder builder) {
    builder.environment().put("SLICEWATCH_CLUSTER", String.join(",", cluster.endpoints()));
    builder.environment().put("SLICEWATCH_SPOOL_DIR", folder.resolve("spools").toString());
    return builder;
  }
}
