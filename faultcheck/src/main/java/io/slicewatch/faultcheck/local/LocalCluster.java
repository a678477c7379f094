package io.slicewatch.faultcheck.local;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.Objects.requireNonNull;

import io.slicewatch.faultcheck.load.Api;
import io.slicewatch.faultcheck.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Node processes on this machine, run through the {@code slicewatch} command as an operator would.
 * Each claims a machine of its own. With partitions they have their own addresses, and so use TLS.
 */
public final class LocalCluster implements AutoCloseable {
  /** How many addresses there are for nodes. One that has left is used again last. */
  public static final int MOST_NODES = 12;

  public static final Duration SOURCE_WAIT = Duration.ofSeconds(12);
  private static final Duration RECOVERY = Duration.ofMinutes(2);

  private final Path command;
  private final Path folder;
  private final int firstPort;
  private final String memory;
  private final @Nullable Network network;
  private final Api api;
  private final Map<Integer, Process> members = new ConcurrentSkipListMap<>();
  private final Thread onExit = new Thread(this::killAll);
  private int newest;

  public LocalCluster(Path command, Path folder, int firstPort, String memory, boolean partitions)
      throws IOException, InterruptedException {
    this.command = command;
    this.folder = folder;
    this.firstPort = firstPort;
    this.memory = memory;
    // This builds the product if need be, so that no node's start has to.
    Commands.run(command.toString(), "--version");
    network = partitions ? new Network(MOST_NODES) : null;
    if (partitions) {
      String hosts =
          IntStream.range(0, MOST_NODES).mapToObj(Network::host).collect(Collectors.joining(","));
      Commands.run(
          command.toString(), "credentials", "create", folder + "/secrets", "--host", hosts);
    }
    api =
        new Api(
            IntStream.range(0, 3).mapToObj(this::address).collect(Collectors.joining(",")),
            partitions ? folder.resolve("secrets/admin.credentials") : null);
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  public Api api() {
    return api;
  }

  /** The address at which nodes reach this process. */
  public String clientHost() {
    return network == null ? "127.0.0.1" : Network.host(Network.CLIENTS);
  }

  /** Founds the cluster, and waits until it is well. */
  public void found(int nodes, Duration keepVerdicts) throws IOException, InterruptedException {
    startEmpty(
        0,
        "--init",
        "--source-wait=" + SOURCE_WAIT.toSeconds() + "s",
        "--keep-verdicts=" + keepVerdicts.toSeconds() + "s");
    while (members.size() < nodes) {
      add();
    }
    awaitHealth();
  }

  List<Integer> members() {
    return new ArrayList<>(members.keySet());
  }

  @Nullable Network network() {
    return network;
  }

  Path data(int node) {
    return folder.resolve("node-" + node);
  }

  void add() throws IOException {
    do {
      newest = (newest + 1) % MOST_NODES;
    } while (members.containsKey(newest));
    join(newest);
  }

  /** Starts a node on an empty folder. */
  void join(int node) throws IOException {
    String others =
        members.keySet().stream()
            .filter(other -> other != node)
            .map(this::address)
            .collect(Collectors.joining(","));
    startEmpty(node, "--join=" + others);
  }

  /** Starts a node as it last ran, with these options too. */
  void start(int node, String... options) throws IOException {
    List<String> words = new ArrayList<>(network == null ? List.of() : network.enter(node));
    words.addAll(List.of(command.toString(), "node", "--data=" + data(node)));
    words.addAll(List.of(options));
    members.put(
        node,
        new ProcessBuilder(words)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log(node).toFile()))
            .start());
  }

  /** Sends one signal to these nodes at once. */
  void signal(String name, List<Integer> nodes) throws IOException, InterruptedException {
    StringBuilder line = new StringBuilder("kill -" + name);
    nodes.forEach(node -> line.append(' ').append(process(node).pid()));
    Commands.run("bash", "-c", line.toString());
    if (name.equals("KILL")) {
      for (int node : nodes) {
        process(node).waitFor();
      }
    }
  }

  /** Drains a node, and then kills it and deletes its folder. */
  void drain(int node) throws IOException, InterruptedException {
    String id = describe(status(), node).path("id").asString();
    Commands.run(api.asClient(new ProcessBuilder(command.toString(), "node", "drain", id)));
    process(node).destroyForcibly().waitFor();
    members.remove(node);
    Commands.run("rm", "-rf", data(node).toString());
    api.advertise(members.keySet().stream().limit(3).map(this::address).toList());
  }

  /** The member that leads the controller, or else the first. */
  int leader() throws InterruptedException {
    JsonNode status = status();
    return members.keySet().stream()
        .filter(node -> describe(status, node).path("id").equals(status.path("leader")))
        .findFirst()
        .orElse(members().getFirst());
  }

  /** Waits until every member is up, and status lists no waits but those for slow clients. */
  void awaitHealth() throws IOException, InterruptedException {
    long limitNs = System.nanoTime() + RECOVERY.toNanos();
    for (int calm = 0; calm < 3; ) {
      for (int node : members.keySet()) {
        if (!process(node).isAlive()) {
          List<String> lines = Files.readAllLines(log(node));
          throw new IOException(
              "node "
                  + node
                  + " exited: "
                  + lines.subList(Math.max(0, lines.size() - 3), lines.size()));
        }
      }
      Thread.sleep(300);
      JsonNode status = status();
      boolean well =
          status.path("ready").asBoolean(false)
              && status.path("waits").valueStream().allMatch(LocalCluster::isForClients)
              && members.keySet().stream().allMatch(node -> isUp(status, node));
      calm = well ? calm + 1 : 0;
      boolean overdue = !well && System.nanoTime() - limitNs > 0;
      if (calm == 3 || overdue) {
        Files.writeString(folder.resolve("statuses.jsonl"), status + "\n", CREATE, APPEND);
      }
      if (overdue) {
        throw new IOException(
            "not well after " + RECOVERY + ", with waits " + status.path("waits"));
      }
    }
  }

  private static boolean isForClients(JsonNode wait) {
    return Workload.isSlowOnPurpose(wait.path("source").asString(""))
        || wait.path("reason").asString().contains("waits for HTTP clients");
  }

  private boolean isUp(JsonNode status, int node) {
    JsonNode described = describe(status, node);
    return described.path("up").asBoolean(false)
        && described.path("pid").asLong(0) == process(node).pid();
  }

  JsonNode status() throws InterruptedException {
    for (int node : members.keySet()) {
      Api.Answer answer = api.get(address(node), "/v1/status");
      if (answer.status() == 200) {
        return answer.json();
      }
    }
    return MissingNode.getInstance();
  }

  JsonNode describe(JsonNode status, int node) {
    return status
        .path("nodes")
        .valueStream()
        .filter(described -> described.path("endpoint").asString("").equals(address(node)))
        .findFirst()
        .orElse(MissingNode.getInstance());
  }

  private void startEmpty(int node, String... how) throws IOException {
    List<String> options = new ArrayList<>(List.of(how));
    options.addAll(
        List.of(
            "--port=" + (firstPort + node),
            "--machine=m" + node,
            "--cores=2",
            "--memory=" + memory));
    if (network != null) {
      options.add("--host=" + Network.host(node));
      options.add("--credentials=" + folder.resolve("secrets/node.credentials"));
    }
    start(node, options.toArray(String[]::new));
  }

  private String address(int node) {
    return (network == null ? "127.0.0.1" : Network.host(node)) + ":" + (firstPort + node);
  }

  private Path log(int node) {
    return folder.resolve("node-" + node + ".log");
  }

  private Process process(int node) {
    return requireNonNull(members.get(node));
  }

  private void killAll() {
    members.values().forEach(Process::destroyForcibly);
    members.values().forEach(process -> process.onExit().join());
  }

  @Override
  public void close() {
    killAll();
    Runtime.getRuntime().removeShutdownHook(onExit);
    if (network != null) {
      network.close();
    }
  }
}
