package io.slicewatch.simulator.cluster;

import io.slicewatch.cluster.log.RestoredMarks;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.MapUpdate;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.node.NodeAgent;
import io.slicewatch.cluster.node.NodeConfig;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The nodes of one cluster. Each runs a real {@link NodeAgent}, which starts all the rest. */
public final class SimulatedCluster {
  private final SimulatedWorld world;
  private final Shape shape;
  private final int zones;
  private final long clusterId;
  private final Map<Integer, Member> members = new TreeMap<>();
  private final List<Consumer<ClusterMap>> mapListeners = new ArrayList<>();
  private final Map<Integer, Map<String, String>> ruleFiles = new HashMap<>();
  private final Map<Integer, FakePort> ports = new HashMap<>();
  private @Nullable Operator porter;
  private long calls;
  private ClusterMap map;

  /** Founds a cluster. */
  public SimulatedCluster(SimulatedWorld world, Shape shape, Map<String, String> ruleFiles) {
    this(world, shape, ruleFiles, 0);
  }

  /** Founds a cluster whose nodes are dealt round so many zones, or name none. */
  public SimulatedCluster(
      SimulatedWorld world, Shape shape, Map<String, String> ruleFiles, int zones) {
    this(world, shape, ruleFiles, zones, Release.highestLevel());
  }

  /** Founds such a cluster at some level, as an earlier release would have. */
  public SimulatedCluster(
      SimulatedWorld world, Shape shape, Map<String, String> ruleFiles, int zones, int level) {
    this.zones = zones;
    this.world = world;
    this.shape = shape;
    this.clusterId = world.newRandom().nextLong();
    long retentionNs = Settings.defaults(clusterId).verdictRetentionNs();
    // No simulated application runs before its cluster does.
    Map<String, String> values = new TreeMap<>(Map.of(Settings.NO_PAST, ""));
    if (shape.isCrowded()) {
      values.put(Settings.CROWD, "1");
    }
    Settings settings = new Settings(clusterId, shape.sourceWait().toNanos(), retentionNs, values);
    this.map = ClusterMap.empty(settings).withVersion(-1);
    world.network().addObserver(this::observe);
    for (int node = 0; node < shape.nodes(); node++) {
      addMember(world.addHost(node));
    }
    NodeConfig.Founding founding =
        new NodeConfig.Founding(
            settings,
            List.copyOf(members.values()),
            ruleFiles,
            shape.lanes(),
            shape.shards(),
            level);
    members.keySet().forEach(node -> startAgent(node, founding));
  }

  public SimulatedWorld world() {
    return world;
  }

  public Shape shape() {
    return shape;
  }

  /** The newest map that any node has acted on. */
  public ClusterMap map() {
    return map;
  }

  /** A change's rules in full, which the map keeps only while the change is recent. */
  public Map<String, String> ruleFilesOf(Change change) {
    return Objects.requireNonNull(ruleFiles.get(change.number()));
  }

  public void onNewMap(Consumer<ClusterMap> listener) {
    mapListeners.add(listener);
  }

  /** The hosts of the nodes that have not been given up for good. */
  public List<Host> hosts() {
    return members.keySet().stream().map(world::host).toList();
  }

  public List<String> endpoints() {
    return members.values().stream().map(Member::endpoint).toList();
  }

  /** Gives every node an HTTP port from now on. */
  public void openPorts() {
    if (porter == null) {
      porter = new Operator(this);
      hosts().stream().filter(Host::running).forEach(this::openPort);
    }
  }

  /** The port of a node that runs. */
  public FakePort port(Host node) {
    return Objects.requireNonNull(ports.get(node.id()));
  }

  /** A number for a caller's address that no other has had. */
  long nextCall() {
    return calls++;
  }

  private void openPort(Host node) {
    if (porter != null) {
      ports.put(node.id(), new FakePort(node, porter));
    }
  }

  /** Whether every log has been opened. */
  public boolean isReady() {
    return !map.logs().isEmpty()
        && map.logs().stream().allMatch(log -> log.open().epoch() != Segment.FOUNDING);
  }

  /** Starts a node again on its disk, unless it runs or has been given up. */
  public void boot(Host host) {
    if (!host.running() && members.containsKey(host.id())) {
      host.boot();
      startAgent(host.id(), null);
    }
  }

  /** Starts a node that the controller has admitted, on a fresh host. */
  public void start(int node, String endpoint) {
    addMember(world.addHost(node, endpoint));
    startAgent(node, null);
  }

  /** Ends a node for good. */
  public void giveUp(Host host) {
    host.losePower();
    members.remove(host.id());
  }

  /** The machine of a node, which depends on its endpoint alone. */
  public String machineOf(String endpoint) {
    return "machine-" + Integer.parseInt(endpoint.replaceAll("host-|:.*", "")) % shape.machines();
  }

  private void addMember(Host host) {
    String endpoint = host.endpoint();
    members.put(
        host.id(),
        Member.of(host.id(), endpoint, machineOf(endpoint), 2, shape.memoryBytes())
            .withZone(zones == 0 ? "" : "zone-" + host.id() % zones));
  }

  private void startAgent(int node, NodeConfig.@Nullable Founding founding) {
    Map<Integer, String> seeds = new TreeMap<>();
    members.forEach((id, member) -> seeds.put(id, member.endpoint()));
    Member self = Objects.requireNonNull(members.get(node));
    NodeConfig config = new NodeConfig(clusterId, self, seeds, founding);
    world.host(node).spawn(Address.agent(node), context -> new NodeAgent(context, config));
    openPort(world.host(node));
  }

  /** Restarts every node on a copy of its disk, which is marked as the manual says. */
  public void restore(List<FakeDisk.Image> copies) {
    hosts().forEach(Host::losePower);
    for (Host host : hosts()) {
      Map<String, byte[]> files = new TreeMap<>(copies.get(host.id()).files());
      List.copyOf(files.keySet()).stream()
          .map(path -> path.replaceFirst("/[^/]+$", ""))
          .filter(RestoredMarks::isSegment)
          .forEach(segment -> files.put(segment + "/" + RestoredMarks.NAME, new byte[1]));
      host.disk().restore(new FakeDisk.Image(files));
      boot(host);
    }
    believeOlderMaps();
  }

  /** After every disk was put back from a copy, the maps that follow may be older. */
  public void believeOlderMaps() {
    map = map.withVersion(0);
  }

  private void observe(Address from, Address to, Message message) {
    if (message instanceof MapUpdate update && update.map().version() > map.version()) {
      map = update.map();
      map.changes().forEach(change -> ruleFiles.putIfAbsent(change.number(), change.ruleFiles()));
      mapListeners.forEach(listener -> listener.accept(map));
    }
  }
}
