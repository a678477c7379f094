package io.slicewatch.cli;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.emitter.SpoolAgent;
import io.slicewatch.emitter.host.Credentials;
import io.slicewatch.server.Membership;
import io.slicewatch.server.Node;
import io.slicewatch.server.NodeSettings;
import io.slicewatch.server.StoredState;
import io.slicewatch.server.disk.DataFolder;
import io.slicewatch.server.process.HeapGauge;
import io.slicewatch.server.process.HeapWarmUp;
import io.slicewatch.server.process.Machine;
import io.slicewatch.server.security.ClusterKey;
import io.slicewatch.server.security.Role;
import java.io.IOException;
import java.io.OutputStream;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Runs one node, and holds the commands about members. */
@Command(
    name = "node",
    description = {
      "Run one node in the foreground.",
      "With only --data it runs as it last did. An empty folder needs --init, --join or --bootstrap."
    },
    subcommands = {
      MemberCommands.Drain.class,
      MemberCommands.CanStop.class,
      MemberCommands.Vouch.class,
      MemberCommands.MarkRestored.class,
      MemberCommands.GiveUp.class,
      MemberCommands.OverrideVoters.class
    })
final class NodeCommand implements Callable<Integer> {
  static final int DEFAULT_PORT = 7400;
  static final String LOOPBACK = "127.0.0.1";

  /** A node that is given this much memory is meant for a heavy load. */
  private static final long LARGE_BYTES = 8L << 30;

  private static final long LEAST_BYTES_TO_REHEARSE = 3L << 29;

  /** A node that joins waits a minute for the first, which may still be rehearsing. */
  static final Duration LONGEST_REHEARSAL = Duration.ofSeconds(90);

  @Option(names = "--data", paramLabel = "DIR", description = "The node's folder.")
  @Nullable Path data;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The port for HTTP, emitters and peers. Default: 7400.")
  @Nullable Integer port;

  @Option(
      names = "--join",
      paramLabel = "HOST:PORT,...",
      description =
          "On an empty folder, join this cluster, in place of any member that had this address. On any other, look there for the node's own cluster.")
  @Nullable String join;

  @Option(
      names = "--init",
      description = "On an empty folder, start a new cluster. Give it once, to one node.")
  boolean init;

  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT,...",
      description =
          "Like --join, with one list of all the nodes for each of them. The first starts a new cluster only if every one answers and is empty.")
  @Nullable String bootstrap;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "The name or address at which others reach this node. Default: 127.0.0.1.")
  @Nullable String host;

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description = "The address to listen on. Default: that of --host.")
  @Nullable String bind;

  // Brings TLS and tokens. It is off so that a cluster on loopback needs no set-up, and a node
  // without it listens nowhere else. Turn it on for any other address, or on a machine that has
  // other users. See journal/local-users.md.
  @Option(
      names = "--credentials",
      paramLabel = "FILE",
      description = "The cluster's node.credentials. Any address but loopback needs it.")
  @Nullable Path credentials;

  // Keeps two copies off nodes that fail together. It is not needed by default, since a node works
  // out its own host. Set it where the unit of failure is larger, as for VMs on one host or a rack.
  // See journal/machine-names.md.
  @Option(
      names = "--machine",
      paramLabel = "NAME",
      description =
          "Equal for nodes that can fail together. Default: equal for all on one host, in containers or not.")
  @Nullable String machine;

  // Spreads copies and voters over zones, so that one of three can be lost. It is off because a
  // node cannot know its zone, and copies in two zones pay for traffic between them. Set it on
  // every
  // node of a cluster that spans three or more. See journal/zones.md.
  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "Equal for machines that can fail together, such as a rack or a cloud's zone.")
  @Nullable String zone;

  // Keeps nodes on one machine from each starting threads for all its cores; the gain has not been
  // measured. It is off because a node usually has its machine or container to itself. Set it when
  // it does not. See journal/switches.md.
  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "This node's share of the cores. Default: all.")
  @Nullable Integer cores;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Units.Memory.class,
      description = "This node's share of the memory, such as 16g. Default: all but 256m.")
  @Nullable Long memoryBytes;

  @Option(
      names = "--rehearse",
      negatable = true,
      description =
          "Play load through a private cluster first, for up to 90 s, so that real load finds compiled code. Default: at the first start of a node that has a machine to itself, or --memory of 8g or more.")
  @Nullable Boolean rehearse;

  @Mixin FoundingOptions foundingOptions;

  // It keeps `up` from leaving nodes behind when it is killed. It is off because a node under a
  // supervisor has no standard input, and would end at once. See journal/switches.md.
  /** Only {@link LocalCluster} gives this. The node then ends when its standard input does. */
  @Option(names = "--local", hidden = true)
  @Nullable String local;

  @Override
  public Integer call() throws IOException {
    if (data == null) {
      throw CommandFailure.badInput("name the node's folder with --data DIR");
    }
    try {
      run(data);
    } catch (DataFolder.Unusable e) {
      throw CommandFailure.badInput(String.valueOf(e.getMessage()));
    }
    return 0;
  }

  private void run(Path path) throws IOException {
    checkOptions(Membership.read(path) != null, path);
    try (DataFolder folder = DataFolder.open(path)) {
      NodeSettings settings = settings(NodeSettings.read(path));
      ClusterKey key;
      Node node;
      try {
        key = settings.credentials() == null ? null : ClusterKey.read(settings.credentials());
        boolean isEmpty = Membership.read(path) == null && StoredState.of(folder).isEmpty();
        HeapGauge.start();
        warmUp(folder, settings, key, isEmpty);
        if (bootstrap != null) {
          init = isEmpty && Bootstrap.shouldFound(ClusterOption.parse(bootstrap), settings, key);
          join = init ? null : bootstrap;
          if (!isEmpty && !foundingOptions.arguments().isEmpty()) {
            System.err.println(
                "note: the cluster keeps what it was founded with, whatever "
                    + String.join(" ", foundingOptions.arguments())
                    + " says. "
                    + FoundingOptions.HOW_TO_CHANGE);
          }
        }
        node = new Node(folder, settings, key);
      } catch (UnknownHostException e) {
        // Names may not resolve yet at boot, and a supervisor restarts after this status.
        throw CommandFailure.unfinished("this node's name does not resolve: " + e.getMessage());
      } catch (IllegalArgumentException e) {
        throw CommandFailure.badInput(String.valueOf(e.getMessage()));
      }
      node.start(
          entry(Membership.read(path), StoredState.of(folder), settings, key),
          join == null ? List.of() : ClusterOption.parse(join));
      SpoolAgent.startInNode(
          settings.endpoint(),
          key == null ? null : Credentials.parse(key.clientFile(ClusterKey.newToken(Role.EMIT))));
      if (local != null) {
        System.in.transferTo(OutputStream.nullOutputStream());
        Runtime.getRuntime().halt(0);
      }
      new CompletableFuture<Void>().join();
    }
  }

  /** A node that restarts is needed at once, and warms up on the backlog that it finds. */
  private void warmUp(
      DataFolder folder, NodeSettings settings, @Nullable ClusterKey key, boolean isNew)
      throws IOException {
    Long memory = settings.memoryBytes();
    boolean isLarge = local == null && memory != null && memory >= LARGE_BYTES;
    boolean hasAMachine =
        key != null
            && settings.isReachable()
            && Objects.requireNonNullElse(settings.cores(), Integer.MAX_VALUE) >= Machine.cores()
            && Objects.requireNonNullElse(memory, Machine.memoryBytes()) >= LEAST_BYTES_TO_REHEARSE;
    if (isLarge || hasAMachine) {
      HeapWarmUp.startInBackground();
    }
    if (rehearse != null ? rehearse : isNew && (isLarge || hasAMachine)) {
      NodeRehearsal.runIn(folder.path().resolve("rehearsal"), key != null, LONGEST_REHEARSAL);
    }
  }

  private void checkOptions(boolean member, Path path) {
    if (init && join != null) {
      throw CommandFailure.badInput("give --init or --join, not both");
    }
    if (bootstrap != null && (init || join != null)) {
      throw CommandFailure.badInput("--bootstrap takes the place of --init and --join");
    }
    if (local == null && init && member) {
      throw CommandFailure.badInput(path + " is a member of a cluster already. Leave out --init");
    }
    if (local == null && !init && join == null && bootstrap == null && !member) {
      throw CommandFailure.badInput(
          path + " holds no node. Give --join HOST:PORT to join a cluster, or --init to start one");
    }
    if (!foundingOptions.arguments().isEmpty() && !init && bootstrap == null) {
      throw CommandFailure.badInput(
          "--source-wait, --keep-verdicts, --no-past, --lanes and --shards go with --init. "
              + FoundingOptions.HOW_TO_CHANGE);
    }
    if (port != null && (port < 1 || port > 65_535)) {
      throw CommandFailure.badInput("--port must be from 1 to 65535");
    }
    if (cores != null && cores < 1) {
      throw CommandFailure.badInput("--cores must be at least 1");
    }
    if (host != null
        && (!host.matches("[\\w.:-]+") || host.equals("0.0.0.0") || host.equals("::"))) {
      throw CommandFailure.badInput(
          "--host must be a name or address that others can reach. To listen on every address, add --bind 0.0.0.0");
    }
    if (machine != null && !machine.matches("[\\w.:/-]{1,200}")) {
      throw CommandFailure.badInput("--machine takes letters, digits and . : / - _");
    }
    if (zone != null && !zone.matches("[\\w.:/-]{0,200}")) {
      throw CommandFailure.badInput("--zone takes letters, digits and . : / - _");
    }
  }

  private NodeSettings settings(@Nullable NodeSettings stored) {
    NodeSettings last =
        stored != null
            ? stored
            : new NodeSettings(LOOPBACK, DEFAULT_PORT, null, null, null, null, null, null);
    return new NodeSettings(
        host != null ? host : last.host(),
        port != null ? port : last.port(),
        bind != null ? bind : last.bind(),
        machine != null ? machine : last.machine(),
        zone != null ? zone : last.zone(),
        cores != null ? cores : last.cores(),
        memoryBytes != null ? memoryBytes : last.memoryBytes(),
        credentials != null ? credentials.toAbsolutePath() : last.credentials());
  }

  private Node.Entry entry(
      @Nullable Membership stored,
      StoredState state,
      NodeSettings settings,
      @Nullable ClusterKey key)
      throws IOException {
    LocalCluster.Place place = local == null ? null : LocalCluster.Place.parse(local);
    if (place != null && join == null) {
      return localEntry(place, stored, settings);
    }
    if (stored != null) {
      return new Node.Entry(stored, null, false);
    }
    if (join != null) {
      state.requireKnown();
      return new Node.Entry(
          join(
              ClusterOption.parse(join),
              state.clusterId(),
              settings.asMember(0, requireNonNull(data)),
              key),
          null,
          false);
    }
    state.requireEmpty();
    long clusterId = new SecureRandom().nextLong();
    return new Node.Entry(
        new Membership(clusterId, 0, Map.of(0, settings.endpoint()), Set.of()),
        foundingOptions.founding(clusterId, List.of(settings.asMember(0, requireNonNull(data)))),
        false);
  }

  private Node.Entry localEntry(
      LocalCluster.Place place, @Nullable Membership stored, NodeSettings settings) {
    if (stored != null && stored.clusterId() != place.clusterId()) {
      throw CommandFailure.badInput(data + " belongs to another cluster");
    }
    Member self = settings.asMember(place.node(), requireNonNull(data));
    List<Member> members = new ArrayList<>();
    place
        .endpoints()
        .forEach((id, endpoint) ->
            members.add(Member.of(id, endpoint, self.machine(), self.cores(), self.memoryBytes())));
    Membership membership =
        new Membership(
            place.clusterId(),
            place.node(),
            place.endpoints(),
            stored == null ? Set.of() : stored.revokedTokens(),
            stored == null ? Map.of() : stored.toldOfTroubles());
    return new Node.Entry(
        membership, init ? foundingOptions.founding(place.clusterId(), members) : null, true);
  }

  /** Asks until the cluster answers, since its first node may still be starting. */
  private static Membership join(
      List<String> cluster, @Nullable Long expected, Member self, @Nullable ClusterKey key)
      throws IOException {
    ClusterClient client = ClusterClient.ofNode(cluster, key);
    Map<String, Object> request =
        new TreeMap<>(
            Map.of(
                "endpoint",
                self.endpoint(),
                "machine",
                self.machine(),
                "cores",
                self.cores(),
                "memory_bytes",
                self.memoryBytes()));
    request.put("lowest_level", Release.lowestLevel());
    request.put("highest_level", Release.highestLevel());
    if (expected != null) {
      request.put("cluster", HexFormat.of().toHexDigits(expected));
    }
    JsonNode joined = client.call("POST", "/v1/nodes/join", request);
    Map<Integer, String> seeds = new TreeMap<>();
    joined
        .path("seeds")
        .forEachEntry((id, endpoint) -> seeds.put(Integer.valueOf(id), endpoint.asString()));
    return new Membership(
        HexFormat.fromHexDigitsToLong(joined.path("cluster").asString()),
        joined.path("node").asInt(),
        seeds,
        Set.of());
  }
}
