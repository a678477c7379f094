package io.slicewatch.faultcheck.local;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.Objects.requireNonNull;

import io.slicewatch.faultcheck.load.ClusterApi;
import io.slicewatch.faultcheck.load.HistoryRecorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Node processes on this machine, run through the {@code slicewatch} command as an operator would.
 * Each claims a machine of its own. With partitions they have their own addresses, and so use TLS.
 */
public final class ClusterUnderTest implements AutoCloseable {
  /** How many addresses there are for nodes. One that has left is used again last. */
  public static final int MOST_NODES = 12;

  public static final Duration SOURCE_WAIT = Duration.ofSeconds(12);
  private static final Duration RECOVERY = Duration.ofMinutes(2);

  private static final Pattern VOUCH = Pattern.compile("slicewatch node vouch (\\d+)(?=[;\"])");

  @FunctionalInterface
  private interface StatusTest {
    boolean passes(JsonNode status) throws IOException, InterruptedException;
  }

  private final Path command;
  private final Path folder;
  private final int firstPort;
  private final String memory;
  private final @Nullable NetworkNamespaces network;
  private final @Nullable Shim shim;
  private final @Nullable Disks disks;
  private final Set<FaultKind.Means> means;
  private final ClusterApi api;
  private final Map<Integer, Process> members = new ConcurrentSkipListMap<>();
  private final Thread onExit =
      new Thread(
          () -> ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly));
  private int newest;

  /** The node whose disk may have flipped bits that nobody has noticed. */
  private OptionalInt damaged = OptionalInt.empty();

  /** The node that is being drained, and so may stop by itself. */
  private OptionalInt leaving = OptionalInt.empty();

  public ClusterUnderTest(
      Path command, Path folder, int firstPort, String memory, Set<FaultKind.Means> means)
      throws IOException, InterruptedException {
    this.command = command;
    this.folder = folder;
    this.firstPort = firstPort;
    this.memory = memory;
    // This builds the product if need be, so that no node's start has to.
    Commands.run(command.toString(), "--version");
    this.means = Set.copyOf(means);
    boolean partitions = means.contains(FaultKind.Means.PARTITIONS);
    shim = means.contains(FaultKind.Means.SHIM) ? new Shim(folder) : null;
    disks = means.contains(FaultKind.Means.DISKS) ? new Disks(folder) : null;
    network = partitions ? new NetworkNamespaces(MOST_NODES) : null;
    if (network != null) {
      String hosts =
          IntStream.range(0, MOST_NODES)
              .mapToObj(NetworkNamespaces::host)
              .collect(Collectors.joining(","));
      Commands.run(
          command.toString(), "credentials", "create", folder + "/secrets", "--host", hosts);
    }
    api =
        new ClusterApi(
            IntStream.range(0, 3).mapToObj(this::address).collect(Collectors.joining(",")),
            partitions ? credentials("admin") : null);
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  public ClusterApi api() {
    return api;
  }

  /** The address at which nodes reach this process. */
  public String clientHost() {
    return network == null ? "127.0.0.1" : NetworkNamespaces.host(NetworkNamespaces.CLIENTS);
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

  boolean has(FaultKind.Means wanted) {
    return means.contains(wanted);
  }

  NetworkNamespaces network() {
    return requireNonNull(network);
  }

  Shim shim() {
    return requireNonNull(shim);
  }

  Disks disks() {
    return requireNonNull(disks);
  }

  Path data(int node) {
    return (disks == null ? folder : disks.root(node)).resolve("node-" + node);
  }

  Path credentials(String role) {
    return folder.resolve("secrets/" + role + ".credentials");
  }

  OptionalInt damaged() {
    return damaged;
  }

  void noteDamage(int node) {
    damaged = OptionalInt.of(node);
  }

  /** Deletes the folder of a node that is down. */
  void wipe(int node) throws IOException, InterruptedException {
    Commands.run("rm", "-rf", data(node).toString());
    flush(node);
    damaged = damaged.equals(OptionalInt.of(node)) ? OptionalInt.empty() : damaged;
  }

  /** Keeps a later power cut from undoing what has been done to a node's folder. */
  void flush(int node) throws IOException, InterruptedException {
    if (disks != null) {
      Commands.run("sync", "--file-system", disks.root(node).toString());
    }
  }

  void add() throws IOException, InterruptedException {
    do {
      newest = (newest + 1) % MOST_NODES;
    } while (members.containsKey(newest));
    join(newest);
  }

  /** Starts a node on an empty folder. */
  void join(int node) throws IOException, InterruptedException {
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
    ProcessBuilder builder =
        new ProcessBuilder(words)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log(node).toFile()));
    builder.environment().putAll(shim == null ? Map.of() : shim.environment(node));
    members.put(node, builder.start());
  }

  /** Sends one signal to these nodes at once. */
  void signal(String name, List<Integer> nodes) throws IOException, InterruptedException {
    List<String> pids = new ArrayList<>();
    for (int node : nodes) {
      requireAlive(node);
      if (process(node).isAlive()) {
        pids.add(Long.toString(process(node).pid()));
      }
    }
    if (!pids.isEmpty()) {
      Commands.run("bash", "-c", "kill -" + name + " " + String.join(" ", pids));
    }
    if (name.equals("KILL")) {
      for (int node : nodes) {
        process(node).waitFor();
      }
    }
  }

  /** Waits for a node to stop by itself, tells whether it did, and otherwise kills it. */
  boolean endsSoon(int node) throws InterruptedException {
    boolean hasEnded = process(node).waitFor(RECOVERY);
    process(node).destroyForcibly().waitFor();
    return hasEnded;
  }

  /** Drains a node while something else happens, and then kills it and deletes its folder. */
  void drain(int node, HistoryRecorder.Task meanwhile) throws IOException, InterruptedException {
    String id = idOf(node);
    operate("node", "drain", "--no-wait", id);
    leaving = OptionalInt.of(node);
    meanwhile.run();
    await("node " + node + " has not left", status -> hasLeft(status, id));
    leaving = OptionalInt.empty();
    forget(node);
  }

  /** Removes a member that will not return. */
  void remove(String id) throws IOException, InterruptedException {
    operate("node", "drain", id);
  }

  /** Kills a node, and has neither its folder nor its address used any more. */
  void forget(int node) throws IOException, InterruptedException {
    process(node).destroyForcibly().waitFor();
    members.remove(node);
    wipe(node);
    api.advertise(members.keySet().stream().limit(3).map(this::address).toList());
  }

  /** Vouches for each disk that status names, as an operator does who knows it to be current. */
  void vouchUntilReady() throws IOException, InterruptedException {
    await(
        "not ready, with every vouch that status asks for",
        status -> {
          List<String> asked =
              VOUCH
                  .matcher(status.path("waits").toString())
                  .results()
                  .map(r -> r.group(1))
                  .toList();
          for (String id : Set.copyOf(asked)) {
            if (network != null) {
              operate("node", "vouch", id, "--credentials=" + credentials("node"));
            } else {
              operate("node", "vouch", id);
            }
          }
          return asked.isEmpty() && status.path("ready").asBoolean(false);
        });
  }

  String idOf(int node) throws InterruptedException {
    return describe(status(), node).path("id").asString();
  }

  boolean isReady(int node) throws InterruptedException {
    return api.get(address(node), "/readyz").status() == 200;
  }

  /** The member that leads the controller, or else the first. */
  int leader() throws InterruptedException {
    JsonNode status = status();
    return member(status, status.path("leader"));
  }

  /** The primary of the verdict log or of the busiest lane, or else the first member. */
  int primary(boolean ofVerdicts) throws InterruptedException {
    JsonNode status = status();
    JsonNode busiest =
        status
            .path("lanes")
            .valueStream()
            .max(Comparator.comparingLong(lane -> lane.path("accepted").asLong(0)))
            .orElse(MissingNode.getInstance());
    return member(
        status, (ofVerdicts ? status.path("verdict_log") : busiest).path("nodes").path(0));
  }

  private int member(JsonNode status, JsonNode id) {
    return members.keySet().stream()
        .filter(node -> describe(status, node).path("id").equals(id))
        .findFirst()
        .orElse(members().getFirst());
  }

  private static boolean hasLeft(JsonNode status, String id) {
    return status.path("ready").asBoolean(false)
        && status.path("nodes").valueStream().noneMatch(n -> n.path("id").asString().equals(id));
  }

  private void operate(String... words) throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder(command.toString());
    builder.command().addAll(List.of(words));
    Commands.run(api.asClient(builder));
  }

  /** Waits until every member is up, and status lists no waits but those for slow clients. */
  void awaitHealth() throws IOException, InterruptedException {
    await(
        "not well",
        status ->
            ClusterApi.isWell(status)
                && members.keySet().stream().allMatch(node -> isUp(status, node)));
  }

  /** Waits until three statuses in a row pass a test. */
  private void await(String otherwise, StatusTest test) throws IOException, InterruptedException {
    long limitNs = System.nanoTime() + RECOVERY.toNanos();
    for (int calm = 0; calm < 3; ) {
      for (int node : members.keySet()) {
        requireAlive(node);
      }
      Thread.sleep(300);
      JsonNode status = status();
      boolean passes = test.passes(status);
      calm = passes ? calm + 1 : 0;
      boolean overdue = !passes && System.nanoTime() - limitNs > 0;
      if (calm == 3 || overdue) {
        Files.writeString(folder.resolve("statuses.jsonl"), status + "\n", CREATE, APPEND);
      }
      if (overdue) {
        throw new IOException(
            otherwise + " after " + RECOVERY + ", with waits " + status.path("waits"));
      }
    }
  }

  private void requireAlive(int node) throws IOException {
    if (!process(node).isAlive() && !leaving.equals(OptionalInt.of(node))) {
      List<String> lines = Files.readAllLines(log(node));
      throw new IOException(
          "node "
              + node
              + " exited: "
              + lines.subList(Math.max(0, lines.size() - 3), lines.size()));
    }
  }

  private boolean isUp(JsonNode status, int node) {
    JsonNode described = describe(status, node);
    return described.path("up").asBoolean(false)
        && described.path("pid").asLong(0) == process(node).pid();
  }

  JsonNode status() throws InterruptedException {
    for (int node : members.keySet()) {
      ClusterApi.Answer answer = api.get(address(node), "/v1/status");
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

  private void startEmpty(int node, String... how) throws IOException, InterruptedException {
    if (disks != null) {
      disks.provide(node);
    }
    List<String> options = new ArrayList<>(List.of(how));
    options.addAll(
        List.of(
            "--port=" + (firstPort + node),
            "--machine=m" + node,
            "--cores=2",
            "--memory=" + memory));
    if (network != null) {
      options.add("--host=" + NetworkNamespaces.host(node));
      options.add("--credentials=" + credentials("node"));
    }
    start(node, options.toArray(String[]::new));
  }

  String address(int node) {
    return (network == null ? "127.0.0.1" : NetworkNamespaces.host(node))
        + ":"
        + (firstPort + node);
  }

  Path log(int node) {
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
