package io.slicewatch.cli;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.node.NodeAgent;
import io.slicewatch.cluster.node.NodeConfig;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.server.disk.FileDisk;
import io.slicewatch.server.net.Port;
import io.slicewatch.server.process.Machine;
import io.slicewatch.server.runtime.NodeRuntime;
import io.slicewatch.server.security.ClusterKey;
import io.slicewatch.server.security.Guard;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Three nodes inside this process, for a {@link NodeRehearsal}. They have real sockets and files,
 * but their own cluster ID and key, ports that the system chooses on loopback, and no HTTP.
 */
final class RehearsalCluster implements AutoCloseable {
  private static final int NODES = 3;
  private static final int LANES = 6;
  private static final int SHARDS = 2;

  /** About half of the lanes have this many sources, which then send tentative frames. */
  private static final String CROWD = "6";

  private static final long MEMORY_BYTES = 256L << 20;
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private record Running(Port port, NodeRuntime runtime, FileDisk disk) {
    void stop() {
      port.close();
      runtime.close();
      disk.close();
    }
  }

  private final List<Port> ports = new ArrayList<>();
  private final List<Running> running = new ArrayList<>();
  private final Map<Integer, String> endpoints = new TreeMap<>();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private long cursor;

  void start(Path folder, String rules, @Nullable ClusterKey key) throws IOException {
    InetAddress loopback = InetAddress.ofLiteral(NodeCommand.LOOPBACK);
    List<Member> members = new ArrayList<>();
    for (int id = 0; id < NODES; id++) {
      ports.add(new Port(new InetSocketAddress(loopback, 0), 1, Machine.openFileLimit() / NODES));
      endpoints.put(id, NodeCommand.LOOPBACK + ":" + ports.getLast().number());
      members.add(Member.of(id, endpoints().getLast(), "machine-" + id, 1, MEMORY_BYTES));
    }
    long clusterId = new SecureRandom().nextLong();
    Settings settings = Settings.defaults(clusterId).withValues(Map.of(Settings.CROWD, CROWD));
    var founding =
        new NodeConfig.Founding(settings, members, Map.of("all.rules", rules), LANES, SHARDS);
    for (Member member : members) {
      Guard guard = key == null ? null : new Guard(key);
      FileDisk disk = new FileDisk(folder.resolve("node-" + member.id()), this::fail);
      NodeRuntime runtime = new NodeRuntime(clusterId, member, disk, guard, this::fail);
      Port port = ports.get(member.id());
      running.add(new Running(port, runtime, disk));
      NodeConfig config = new NodeConfig(clusterId, member, endpoints, founding);
      runtime.spawn(Address.agent(member.id()), context -> new NodeAgent(context, config));
      port.serve(
          new Port.Services(
              runtime.peers(),
              runtime.listeners(),
              http -> {
                var _ = http.close();
              },
              guard));
    }
  }

  private void fail(String what, Throwable cause) {
    failure.compareAndSet(null, new IOException(what, cause));
  }

  /** Throws if a node has met what would have stopped its process. */
  void check() throws IOException {
    if (failure.get() instanceof IOException failed) {
      throw failed;
    }
  }

  /** Whether every node would let a source in. */
  boolean isReady() {
    return running.stream()
        .map(Running::runtime)
        .map(node -> ask(node, Address.agent(node.node()), new OperatorRequest.GetView()))
        .allMatch(
            answer -> answer instanceof OperatorReply.NodeView view && view.notReady() == null);
  }

  List<String> endpoints() {
    return List.copyOf(endpoints.values());
  }

  /** Reads on in the verdict log as a subscriber does, and gives how many violations it found. */
  int readViolations() {
    NodeRuntime reader = running.getFirst().runtime;
    int violations = 0;
    if (ask(reader, Address.agent(reader.node()), new OperatorRequest.GetView())
            instanceof OperatorReply.NodeView view
        && view.map() != null
        && ask(
                reader,
                view.map().log(LogChain.VERDICTS).primary(),
                VerdictMessage.Read.inOrder(cursor, 1 << 20, 0))
            instanceof VerdictMessage.Page page) {
      cursor = page.next();
      for (byte[] batch : page.batches()) {
        for (VerdictBatch each = new VerdictBatch(batch); each.next(); ) {
          violations += each.verdict().isViolation() ? 1 : 0;
        }
      }
    }
    return violations;
  }

  private static @Nullable Object ask(NodeRuntime from, Address to, Message question) {
    return from.ask(to, question, PATIENCE).handle((answer, _) -> answer).join();
  }

  void stall(Duration length) {
    running.forEach(node -> node.runtime.stall(length));
  }

  /** Stops a node without notice, so that its logs fail over. */
  void loseANode() {
    running.removeLast().stop();
    ports.removeLast();
  }

  @Override
  public void close() {
    ports.stream().skip(running.size()).forEach(Port::close);
    running.forEach(Running::stop);
  }
}
