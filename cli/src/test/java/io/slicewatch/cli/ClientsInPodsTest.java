package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Applications whose agent is stopped with them, or that have none, as real processes. */
@Timeout(240)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
class ClientsInPodsTest {
  private static final String RULES =
      """
      event lend(book: new key) event give_back(book: key) event hold(hold: key)
      rule loans per book { expect lend followed by give_back within 4s }
      rule holds per hold { state start { on hold fail "held" } }
      """;

  @TempDir static Path folder;
  private static Children children;
  private static LocalCluster cluster;
  private static ClusterClient client;
  private static String nodes;
  @TempDir Path spools;

  @BeforeAll
  static void start() throws IOException {
    children = new Children(folder);
    cluster = LocalCluster.start(folder.resolve("data"), 3, LocalCluster.freePorts(3));
    nodes = String.join(",", cluster.endpoints());
    client = new ClusterClient(cluster.endpoints(), null);
    client.applyRules(Map.of("loans", RULES), false, false);
  }

  @AfterAll
  static void stop() {
    children.close();
    cluster.close();
  }

  @Test
  void anAgentThatIsStoppedSendsItsEmittersLastEventsAndClosesThem() throws IOException {
    Process agent = startAgent("--drain=5m");
    List<Process> pods = startPods("last_request", "sidecar");
    pods.forEach(pod -> children.awaitOutput(pod, "watched"));

    tellToStop(agent);
    goOn(pods);

    assertEndWell(pods);
    assertEndWell(List.of(agent));
    assertThat(openSources()).doesNotContain("sidecar");
    assertVerdicts("sidecar", List.of("violation sidecar-py-kept", "violation sidecar-js-kept"));
  }

  @Test
  void anAgentThatIsStoppedWhileItStartsStillDrains() throws IOException, InterruptedException {
    // No rule uses this type, so the late event casts no doubt on the other tests' verdicts.
    String job = "import slicewatch; slicewatch.Emitter('early', ['ping']).emit('ping', {})";
    assertEndWell(List.of(startInPod(new ProcessBuilder("python3", "-c", job))));

    Process agent;
    // An agent cannot finish starting until it gets its share of this lock.
    try (FileChannel agents = FileChannel.open(spools.resolve("agents"), CREATE, WRITE)) {
      var _ = agents.lock();
      agent = startInPod(Processes.command("agent", "--drain=5m"));
      children.awaitOutput(agent, "watching");
      agent.destroy();
      assertThat(agent.waitFor(1, TimeUnit.SECONDS)).as("ended before it drained").isFalse();
    }

    assertEndWell(List.of(agent));
    assertThat(children.outputOf(agent)).contains("closed \"early\"");
  }

  @Test
  void soDoesOneThatIsStoppedBeforeJavaRuns() throws IOException {
    String job = "import slicewatch; slicewatch.Emitter('earlier', ['ping']).emit('ping', {})";
    assertEndWell(List.of(startInPod(new ProcessBuilder("python3", "-c", job))));

    Process agent = startInPod(launcherWhoseJavaIsSignalled());

    assertEndWell(List.of(agent));
    assertThat(children.outputOf(agent)).contains("closed \"earlier\"");
  }

  @Test
  void itAlsoWaitsForAJavaProcessThatThenDies() throws IOException {
    Process agent = startAgent("--drain=5m");
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process application =
        startInPod(
            new ProcessBuilder(java, "-cp", classes, ScriptedApplication.class.getName(), "jvm"));
    children.awaitOutput(application, "connected");

    tellToStop(agent);
    application.outputWriter().append("hold jvm\n").flush();
    assertVerdicts("jvm", List.of("violation jvm"));
    Children.kill(application);

    assertEndWell(List.of(agent));
    assertThat(openSources()).doesNotContain("jvm");
  }

  @Test
  void itLeavesALiveSourceOpenAndGivesWayToItsSuccessor() throws IOException {
    Process first = startAgent("--drain=5m");
    List<Process> pods = startPods("steady", "handed");
    eventually(
        () -> verdicts("handed").toString(), all -> all.contains("py") && all.contains("js"));
    tellToStop(first);

    Process second = startAgent("--drain=100ms");
    assertEndWell(List.of(first));
    tellToStop(second);

    assertThat(second.onExit().join().exitValue()).isEqualTo(CommandFailure.UNFINISHED);
    assertThat(openSources()).contains("handed-py", "handed-js");
    Process third = startAgent("--drain=5m");
    assertSteadyPodsAreJudgedExactly(pods, "handed");
    tellToStop(third);
    assertEndWell(List.of(third));
  }

  @Test
  void anEmitterThatNobodyAnswersSaysSo() throws IOException {
    List<Process> pods = new ArrayList<>(startPods("nobody", "alone"));
    pods.addAll(startPods("nobody", "alone", "127.0.0.1:" + LocalCluster.freePorts(1)));

    assertEndWell(pods);
    assertThat(pods)
        .map(children::outputOf)
        .allSatisfy(log ->
            assertThat(log)
                .containsPattern("alone-.. ends, but its events may never reach the cluster")
                .containsPattern("unclosed ends, .* no answer from an agent"));
  }

  @Test
  void withoutAnAgentTheRestIsSentAtTheExit() throws IOException {
    // This source has the rule wait, so that the last incarnations are not late on a busy machine.
    String waiter = "/v1/events?source=waiter&incarnation=1&sequence=0&types=lend&error_ms=0";
    client.call("POST", waiter + "&promise=" + client.status().path("time").asString(), List.of());
    assertEndWell(startPods("exit", "brief", nodes));
    client.call("POST", waiter + "&close=true", List.of());

    assertThat(openSources()).doesNotContain("brief");
    assertVerdicts(
        "brief",
        List.of(
            "violation brief-py-kept",
            "violation brief-py-kept-by-child",
            "violation brief-py-kept-at-exit",
            "violation brief-js-kept",
            "violation brief-js-kept-at-exit"));
  }

  @Test
  void withoutAnAgentAChildWaitsToBeWatchedAndAForkServersChildSendsTheRest() throws IOException {
    assertEndWell(startPods("children", "family", nodes));

    assertThat(openSources()).doesNotContain("family");
    assertVerdicts("family", List.of("violation family-py-kept"));
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void withoutAnAgentAChildThatIsKilledBeforeAnyAnswerIsAGap() throws IOException {
    for (String language : List.of("py", "js")) {
      // One at a time, or either's gap would cover the other's loss.
      String name = "bereft-" + language;
      Process pod = startPod(language, "killed_child", name, nodes);
      children.awaitOutput(pod, "watched");

      signalNodes("-STOP");
      try {
        pod.outputWriter().append('\n').flush();
        children.awaitOutput(pod, "killed");
      } finally {
        signalNodes("-CONT");
      }
      goOn(List.of(pod));

      assertEndWell(List.of(pod));
      assertVerdicts(
          name + "-", List.of("inconclusive " + name + "-lost", "violation " + name + "-kept"));
    }
    assertThat(openSources()).doesNotContain("bereft");
  }

  @Test
  @Order(Order.DEFAULT + 2)
  void withoutAnAgentAFullBufferIsAGap() throws IOException {
    List<Process> pods = startPods("overflow", "full", nodes);
    pods.forEach(pod -> children.awaitOutput(pod, "watched"));

    signalNodes("-STOP");
    try {
      goOn(pods);
      pods.forEach(pod -> children.awaitOutput(pod, "overflowed"));
    } finally {
      signalNodes("-CONT");
    }

    assertEndWell(pods);
    assertVerdicts(
        "-dropped", List.of("inconclusive full-py-dropped", "inconclusive full-js-dropped"));
  }

  @Test
  @Order(Order.DEFAULT + 3)
  void withoutAnAgentVerdictsAreExactThroughTheLossOfTheOnlyNodeThatWasNamed() throws IOException {
    List<Process> pods = startPods("steady", "direct", cluster.endpoints().getFirst());
    eventually(
        () -> verdicts("direct").toString(), all -> all.contains("py") && all.contains("js"));

    Children.kill(cluster.processes().getFirst());
    int before = verdicts("direct").size();
    eventually(() -> verdicts("direct").size(), count -> count > before + 100);

    assertSteadyPodsAreJudgedExactly(pods, "direct");
    assertThat(openSources()).doesNotContain("direct");
  }

  private static void assertSteadyPodsAreJudgedExactly(List<Process> pods, String name)
      throws IOException {
    goOn(pods);
    assertEndWell(pods);
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < pods.size(); i++) {
      String kept = children.outputOf(pods.get(i)).lines().toList().getLast().replace(" kept", "");
      String prefix = "violation " + name + (i == 0 ? "-py" : "-js") + "-kept";
      IntStream.range(0, Integer.parseInt(kept)).forEach(n -> expected.add(prefix + 20 * n));
    }
    assertVerdicts(name + "-", expected);
  }

  private static void assertVerdicts(String mentioning, List<String> expected) {
    assertThat(eventually(() -> verdicts(mentioning), all -> all.size() >= expected.size()))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private static void assertEndWell(List<Process> processes) {
    for (Process process : processes) {
      int status = process.onExit().join().exitValue();
      assertThat(status).as(children.outputOf(process)).isZero();
    }
  }

  private static void goOn(List<Process> pods) throws IOException {
    for (Process pod : pods) {
      try (OutputStream input = pod.getOutputStream()) {
        input.write('\n');
      }
    }
  }

  private static void tellToStop(Process agent) {
    agent.destroy();
    children.awaitOutput(agent, "stopping");
  }

  private static void signalNodes(String signal) {
    Processes.signal(signal, cluster.processes());
  }

  private Process startAgent(String option) throws IOException {
    Process agent = startInPod(Processes.command("agent", option));
    children.awaitOutput(agent, "serving");
    return agent;
  }

  /** Starts the Python application, and the Node one. */
  private List<Process> startPods(String script, String name, String... sendingTo)
      throws IOException {
    List<Process> pods = new ArrayList<>();
    for (String language : List.of("py", "js")) {
      pods.add(startPod(language, script, name + "-" + language, sendingTo));
    }
    return pods;
  }

  private Process startPod(String language, String script, String source, String... sendingTo)
      throws IOException {
    String program = language.equals("py") ? "python3" : "node";
    ProcessBuilder pod =
        new ProcessBuilder(program, "src/test/clients/pod." + language, script, source);
    pod.command().addAll(List.of(sendingTo));
    return startInPod(pod);
  }

  /** Lays out the release's launcher, with a JDK that gets SIGTERM before its JVM starts. */
  private static ProcessBuilder launcherWhoseJavaIsSignalled() throws IOException {
    Path home = Files.createDirectories(folder.resolve("release"));
    Processes.run(new ProcessBuilder("cp", "-r", "src/main/dist/.", home.toString()), "").outIfOk();
    Path jdk = Path.of(System.getProperty("java.home"));
    Files.copy(jdk.resolve("release"), home.resolve("release"));
    Path java = home.resolve("bin/java");
    Files.writeString(
        java,
        """
        #!/usr/bin/env bash
        kill -TERM $$
        exec '%s/bin/java' "${@/*lib\\/\\*/$CLASSPATH}"
        """
            .formatted(jdk));
    assertThat(java.toFile().setExecutable(true)).isTrue();
    ProcessBuilder launcher = new ProcessBuilder("bash", home + "/bin/slicewatch", "agent");
    launcher.environment().put("JAVA_HOME", home.toString());
    launcher.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return launcher;
  }

  private Process startInPod(ProcessBuilder builder) throws IOException {
    builder.environment().put("SLICEWATCH_CLUSTER", nodes);
    builder.environment().put("SLICEWATCH_SPOOL_DIR", spools.toString());
    builder.environment().put("PYTHONPATH", "../clients/python");
    return children.start(builder);
  }

  private static String openSources() {
    return client.call("GET", "/v1/sources", null).path("sources").findValues("name").toString();
  }

  private static List<String> verdicts(String mentioning) {
    return Processes.verdicts(client, mentioning).stream().map(Processes::kindAndKey).toList();
  }
}
