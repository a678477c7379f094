package io.slicewatch.server;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.node.NodeAgent;
import io.slicewatch.cluster.node.NodeConfig;
import io.slicewatch.cluster.node.ProcessStatus;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.services.Programs;
import io.slicewatch.server.api.Api;
import io.slicewatch.server.api.ClusterAccess;
import io.slicewatch.server.api.LimitedTokens;
import io.slicewatch.server.api.PostWarmUp;
import io.slicewatch.server.console.Console;
import io.slicewatch.server.delivery.Couriers;
import io.slicewatch.server.delivery.DestinationRoutes;
import io.slicewatch.server.disk.DataFolder;
import io.slicewatch.server.disk.FileDisk;
import io.slicewatch.server.http.Arrivals;
import io.slicewatch.server.http.HttpBudget;
import io.slicewatch.server.http.HttpRoute;
import io.slicewatch.server.http.HttpService;
import io.slicewatch.server.net.Port;
import io.slicewatch.server.process.Fatal;
import io.slicewatch.server.process.Machine;
import io.slicewatch.server.runtime.NodeRuntime;
import io.slicewatch.server.security.ClusterKey;
import io.slicewatch.server.security.Guard;
import io.slicewatch.server.security.LocalUser;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One running node. It must survive being killed at any moment, so it saves nothing when its
 * process ends. Given notice, it only hands its logs over first, which spares their alerts a pause.
 */
public final class Node {
  /**
   * How a node takes its place in a cluster.
   *
   * @param founding given only at the first start of the cluster
   * @param seedsAreCurrent whether the seeds are right even where the stored map differs
   */
  public record Entry(
      Membership membership, NodeConfig.@Nullable Founding founding, boolean seedsAreCurrent) {}

  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /** Docker kills a process 10 s after asking it to end, and other supervisors wait longer. */
  private static final Duration LONGEST_HAND_OVER = Duration.ofSeconds(8);

  private final DataFolder folder;
  private final NodeSettings settings;
  private final @Nullable Guard guard;
  private final Port port;
  private volatile @Nullable ClusterMap map;

  /**
   * Takes the port, so that a node that cannot listen fails before it joins anything.
   *
   * @param key the cluster's key, without which the node listens only on loopback
   */
  public Node(DataFolder folder, NodeSettings settings, @Nullable ClusterKey key)
      throws IOException {
    InetSocketAddress address = listenAddress(settings, key);
    this.folder = folder;
    this.settings = settings;
    this.guard = key == null ? null : new Guard(key);
    this.port =
        new Port(address, settings.asMember(0, folder.path()).cores(), maxConnections(key != null));
  }

  /** Refuses an address that would be unsafe without credentials. */
  static InetSocketAddress listenAddress(NodeSettings settings, @Nullable ClusterKey key)
      throws IOException {
    InetSocketAddress address = settings.listenAddress();
    if (key == null && !address.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          address.getHostString()
              + " is not a loopback address, so the node needs --credentials."
              + " Make them with 'slicewatch credentials create DIR'");
    }
    if (key == null && !LocalUser.isSupported()) {
      throw new IllegalArgumentException(
          "this system does not say which user owns a connection, so the node needs --credentials");
    }
    return address;
  }

  /**
   * Each connection takes a descriptor and some memory, and more with TLS. At this limit they take
   * about a fifth of the heap, and with TLS as much as a heap again outside it.
   */
  private static long maxConnections(boolean secured) {
    long heapPerConnection = secured ? 48 << 10 : 16 << 10;
    return Math.min(Machine.openFileLimit(), Runtime.getRuntime().maxMemory() / heapPerConnection);
  }

  /** A node's routes, less the console's. A test compares them with {@code openapi.json}. */
  public static List<HttpRoute> routes(ClusterAccess cluster) {
    return Stream.of(
            Api.routes(cluster),
            new DestinationRoutes(cluster).routes(),
            new BackupRoutes(cluster).routes())
        .flatMap(List::stream)
        .toList();
  }

  /**
   * Records the settings and membership in the folder, and starts the agent and the services.
   *
   * @param contacts where else to look for the cluster, should the members that it knows be gone
   */
  public void start(Entry entry, List<String> contacts) throws IOException {
    Membership membership = entry.membership();
    StoredState state = StoredState.of(folder);
    state.requireNoOtherThan(membership.clusterId());
    // A local cluster can have new ports and an emptied folder at once.
    long folderId = entry.seedsAreCurrent() ? 0 : FolderIdentity.of(folder, state);
    settings.write(folder);
    membership.write(folder);
    if (guard != null) {
      guard.revoke(membership.revokedTokens());
    }
    Member self =
        settings
            .asMember(membership.node(), folder.path())
            .withFolder(folderId)
            .with(Member.Abilities.own(port.maxSources()));
    FileDisk disk = new FileDisk(folder.state(), Fatal::stop);
    NodeRuntime runtime = new NodeRuntime(membership.clusterId(), self, disk, guard, Fatal::stop);
    if (entry.seedsAreCurrent()) {
      runtime.peers().pinEndpoints(membership.seeds());
    }
    NodeConfig config =
        new NodeConfig(
            membership.clusterId(), self, membership.seeds(), contacts, entry.founding());
    ClusterAccess cluster = startAgent(runtime, config);
    Couriers couriers =
        new Couriers(cluster, (guard == null ? "http://" : "https://") + self.endpoint());
    couriers.resume(membership.clusterId(), membership.toldOfTroubles().values());
    Revocations revocations =
        guard == null ? null : new Revocations(guard, runtime.listeners(), cluster);
    Consumer<ClusterMap> follow =
        newer -> {
          if (revocations != null) {
            revocations.follow(newer);
          }
          if (map == null) {
            PostWarmUp.startInBackground();
          }
          map = newer;
          runtime.peers().setFolders(newer.members());
          couriers.follow(newer);
        };
    runtime.spawn(
        ProcessStatus.address(self.id()),
        context ->
            new ProcessKeeper(context, runtime, folder, port, membership, follow, revocations));
    Arrivals arrivals =
        new Arrivals(
            port.handshakeStarts(),
            swept -> {
              runtime.tell(PostDesk.address(self.id()), swept);
              if (swept.lately() != null) {
                runtime.tell(Address.agent(self.id()), swept);
              }
            },
            upload -> runtime.tell(PostDesk.address(self.id()), upload));
    HttpService http =
        new HttpService(
            Stream.concat(routes(cluster).stream(), Console.routes().stream()).toList(),
            guard,
            (route, token) -> {
              if (route.takesEvents()) {
                cluster.awaitStart();
              }
              if (revocations != null) {
                revocations.catchUp(route, token);
              }
            },
            HttpBudget.forNode(self.memoryBytes()),
            arrivals);
    Port.Services services =
        new Port.Services(runtime.peers(), runtime.listeners(), http::install, guard);
    arrivals.start(port.loop(), port.openedNs());
    port.serve(services);
    cluster.ruleSamples().start();
    if (revocations != null) {
      revocations.start();
    }
    Runtime.getRuntime().addShutdownHook(new Thread(() -> handOver(runtime)));
    LOG.info(
        "Node {} listens on {}{}, with {} cores and {} MiB",
        self.id(),
        self.endpoint(),
        guard == null ? "" : " with TLS",
        self.cores(),
        self.memoryBytes() >> 20);
  }

  private ClusterAccess startAgent(NodeRuntime runtime, NodeConfig config) {
    AtomicReference<@Nullable Programs> programs = new AtomicReference<>();
    runtime.spawn(
        Address.agent(runtime.node()),
        context -> {
          NodeAgent agent = new NodeAgent(context, config);
          programs.set(agent.services().programs());
          return agent;
        });
    ClusterAccess cluster = new ClusterAccess(runtime, () -> map);
    runtime
        .listeners()
        .setGate((token, lane, hello) ->
            LimitedTokens.objectionTo(cluster, programs.get(), token, lane, hello));
    return cluster;
  }

  private static void handOver(NodeRuntime runtime) {
    String outcome =
        runtime
            .ask(Address.agent(runtime.node()), new OperatorRequest.HandOver(), LONGEST_HAND_OVER)
            .handle((reply, _) ->
                reply instanceof OperatorReply.Done
                    ? "has handed over its logs"
                    : "leaves its logs to fail over")
            .join();
    LOG.info("Node {} stops, and {}", runtime.node(), outcome);
  }
}
