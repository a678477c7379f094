package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.server.Membership;
import io.slicewatch.server.disk.DataFolder;
import io.slicewatch.server.net.Port;
import io.slicewatch.server.process.Machine;
import io.slicewatch.server.process.Predecessor;
import io.slicewatch.server.security.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Node processes on loopback, which share this machine's cores and memory. They end with this
 * process, even if it is killed, because each watches a pipe from it.
 */
final class LocalCluster implements AutoCloseable {
  /**
   * What to run.
   *
   * @param nodes null for as many as last time, or 3
   * @param port the first node's; null for the same as last time, or 7400
   * @param memoryBytes each node's; null for an equal share
   * @param credentials the folder that {@code credentials create} made, or null
   */
  record Plan(
      Path folder,
      @Nullable Integer nodes,
      @Nullable Integer port,
      @Nullable Long memoryBytes,
      @Nullable Path credentials,
      List<String> foundingArguments) {}

  /** What a node is told, so that it finds its place even on an empty folder or a new port. */
  record Place(long clusterId, int node, SortedMap<Integer, String> endpoints) {
    static Place parse(String text) {
      String[] parts = text.split(",", -1);
      SortedMap<Integer, String> endpoints = new TreeMap<>();
      for (int i = 2; i < parts.length; i += 2) {
        endpoints.put(Integer.valueOf(parts[i]), parts[i + 1]);
      }
      return new Place(Long.parseLong(parts[0]), Integer.parseInt(parts[1]), endpoints);
    }

    String format() {
      StringBuilder text = new StringBuilder(clusterId + "," + node);
      endpoints.forEach((id, endpoint) -> text.append(",").append(id).append(",").append(endpoint));
      return text.toString();
    }
  }

  private static final String FILE = "cluster";
  private static final int MAX_NODES = 1000;
  private static final double MEMORY_SHARE = 0.8;
  private static final long POLL_NS = 50_000_000;
  private static final Duration EXPLAIN_EVERY = Duration.ofSeconds(20);

  private final Plan plan;
  private final DataFolder folder;
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final Map<String, String> record = new TreeMap<>();
  private final int nodes;
  private final int port;
  private volatile boolean closed;

  /** Locks the folder and checks the plan. */
  LocalCluster(Plan plan) throws IOException {
    this.plan = plan;
    if (Membership.read(plan.folder()) != null) {
      throw CommandFailure.badInput(
          plan.folder() + " is one node's folder. Run it with 'slicewatch node --data'");
    }
    Map<String, String> stored = DataFolder.read(plan.folder(), FILE);
    record.putAll(stored == null ? Map.of() : stored);
    int before = Integer.parseInt(record.getOrDefault("nodes", "0"));
    nodes = Objects.requireNonNullElse(plan.nodes(), before > 0 ? before : 3);
    port =
        Objects.requireNonNullElse(
            plan.port(),
            Integer.parseInt(record.getOrDefault("port", "" + NodeCommand.DEFAULT_PORT)));
    if (nodes < 2 || nodes > MAX_NODES) {
      throw CommandFailure.badInput(
          "--nodes must be from 2 to "
              + MAX_NODES
              + ": an event is accepted only when it is on two nodes");
    }
    if (nodes < before) {
      throw CommandFailure.badInput(plan.folder() + " holds a cluster of " + before + " nodes");
    }
    if (port < 1 || port + nodes - 1 > 65_535) {
      throw CommandFailure.badInput("--port must be from 1 to " + (65_536 - nodes));
    }
    folder = DataFolder.open(plan.folder());
  }

  /** Starts a cluster, or resumes the folder's, and returns once it accepts events. */
  static LocalCluster start(Path folder, int nodes, int port) throws IOException {
    LocalCluster cluster = new LocalCluster(new Plan(folder, nodes, port, null, null, List.of()));
    cluster.start();
    return cluster;
  }

  /**
   * The first of {@code count} ports in a row that are free now, below those that the system hands
   * out.
   */
  static int freePorts(int count) {
    while (true) {
      int first = ThreadLocalRandom.current().nextInt(28_000, 32_000);
      if (IntStream.range(first, first + count).allMatch(LocalCluster::isFree)) {
        return first;
      }
    }
  }

  static boolean isFree(int port) {
    return Port.isFree(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
  }

  void start() throws IOException {
    try {
      launchAll();
      awaitReady();
      record.put("founded", "true");
      folder.write(FILE, record);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Each node's {@code host:port}. */
  List<String> endpoints() {
    return IntStream.range(0, nodes).mapToObj(this::endpoint).toList();
  }

  /** The nodes' processes, in the order of their folders. */
  List<Process> processes() {
    return List.copyOf(processes);
  }

  /** The credentials that allow everything, or null if the cluster is not secured. */
  @Nullable Path adminCredentials() {
    String credentials = record.get("credentials");
    return credentials == null ? null : Path.of(credentials, CredentialsCommand.fileOf(Role.ADMIN));
  }

  Path logOf(int index) {
    return folder.path().resolve("logs/node-" + index + ".log");
  }

  boolean isClosed() {
    return closed;
  }

  /** Kills the nodes, which need no orderly shutdown, and waits until they have gone. */
  @Override
  public synchronized void close() {
    closed = true;
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
    try {
      folder.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void launchAll() throws IOException {
    boolean founding = !record.containsKey("founded");
    if (!founding && !plan.foundingArguments().isEmpty()) {
      System.err.println(
          "The cluster exists already, and keeps the settings that it started with.");
    }
    for (int wanted : IntStream.range(port, port + nodes).toArray()) {
      if (!Predecessor.outwait(() -> isFree(wanted))) {
        throw CommandFailure.unfinished(
            "port " + wanted + " is in use. Stop what holds it, or choose other ports with --port");
      }
    }
    record.putIfAbsent("id", Long.toString(new SecureRandom().nextLong()));
    int founders =
        Integer.parseInt(record.computeIfAbsent("founders", _ -> Integer.toString(nodes)));
    record.put("nodes", Integer.toString(nodes));
    record.put("port", Integer.toString(port));
    Optional.ofNullable(plan.credentials())
        .ifPresent(path -> record.put("credentials", path.toAbsolutePath().toString()));
    Optional.ofNullable(plan.memoryBytes())
        .ifPresent(bytes -> record.put("memory", bytes.toString()));
    folder.write(FILE, record);
    var _ = folder.logs();

    Map<Integer, Integer> idByIndex = new HashMap<>();
    SortedMap<Integer, String> endpoints = new TreeMap<>();
    for (int index = 0; index < nodes; index++) {
      Membership stored = Membership.read(dataOf(index));
      if (stored != null || index < founders) {
        int id = stored != null ? stored.node() : index;
        idByIndex.put(index, id);
        endpoints.put(id, endpoint(index));
      }
    }
    for (int index = 0; index < nodes; index++) {
      Integer id = idByIndex.get(index);
      Place place =
          new Place(Long.parseLong(record.getOrDefault("id", "")), id == null ? -1 : id, endpoints);
      List<String> arguments = new ArrayList<>(List.of("--local=" + place.format()));
      if (id == null) {
        arguments.add("--join=" + String.join(",", endpoints.values()));
      } else if (founding) {
        arguments.add("--init");
        arguments.addAll(plan.foundingArguments());
      }
      launch(index, arguments);
    }
  }

  private synchronized void launch(int index, List<String> arguments) throws IOException {
    if (closed) {
      throw CommandFailure.unfinished("stopped while starting");
    }
    long share = Math.max(256L << 20, (long) (Machine.memoryBytes() * MEMORY_SHARE / nodes));
    long memoryBytes = Long.parseLong(record.getOrDefault("memory", Long.toString(share)));
    List<String> command = JavaCommand.forNode(memoryBytes);
    command.addAll(List.of("node", "--data=" + dataOf(index), "--port=" + (port + index)));
    command.addAll(
        List.of(
            "--cores=" + Math.max(1, Machine.cores() / nodes),
            "--memory=" + (memoryBytes >> 20) + "m"));
    if (record.containsKey("credentials")) {
      command.add(
          "--credentials=" + Path.of(record.get("credentials"), CredentialsCommand.NODE_FILE));
    }
    command.addAll(arguments);
    processes.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logOf(index).toFile()))
            .start());
  }

  /**
   * A node that was drained, or is killed meanwhile, is left out, but one that cannot start is an
   * error.
   */
  private void awaitReady() throws IOException {
    ClusterClient client = new ClusterClient(endpoints(), adminCredentials());
    long explainNs = System.nanoTime() + EXPLAIN_EVERY.toNanos();
    for (int index = 0; index < nodes; index++) {
      while (!client.isReadyOrDrained(endpoint(index)) && processes.get(index).isAlive()) {
        checkStarted();
        if (System.nanoTime() - explainNs > 0) {
          explainNs += EXPLAIN_EVERY.toNanos();
          explainWait(client);
        }
        LockSupport.parkNanos(POLL_NS);
      }
      checkStarted();
    }
  }

  private void checkStarted() throws IOException {
    for (int index = 0; index < nodes; index++) {
      Process process = processes.get(index);
      if (!process.isAlive() && process.exitValue() < 128) {
        List<String> log = new String(Files.readAllBytes(logOf(index)), UTF_8).lines().toList();
        throw CommandFailure.unfinished(
            "node "
                + index
                + " could not start. The end of "
                + logOf(index)
                + ":\n"
                + String.join("\n", log.subList(Math.max(0, log.size() - 20), log.size())));
      }
    }
    if (processes.stream().noneMatch(Process::isAlive)) {
      throw CommandFailure.unfinished("every node was stopped while starting");
    }
  }

  private static void explainWait(ClusterClient client) {
    try {
      client
          .status()
          .path("waits")
          .forEach(wait -> System.err.println("Waiting: " + StatusText.describeWait(wait)));
    } catch (CommandFailure noAnswer) {
      System.err.println("Waiting for the nodes to start.");
    }
  }

  private Path dataOf(int index) {
    return folder.path().resolve("node-" + index);
  }

  private String endpoint(int index) {
    return NodeCommand.LOOPBACK + ":" + (port + index);
  }
}
