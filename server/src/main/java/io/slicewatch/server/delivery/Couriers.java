package io.slicewatch.server.delivery;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.server.api.ClusterAccess;
import io.slicewatch.server.api.Mute;
import io.slicewatch.server.api.RulesInForce;
import io.slicewatch.server.api.VerdictLog;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs the couriers that this node should. Verdicts are delivered by the verdict log's primary, and
 * so delivery fails over with it. Troubles are watched by every voter, since the trouble may be
 * that the others are gone. One that has reported that goes on after it has lost its vote. Two
 * couriers for one destination, for a moment, only repeat a notification. The primary also runs the
 * {@link ResolutionRepeater}.
 */
public final class Couriers {
  private record Running(Thread thread, TroubleWatch watch) {}

  private final ClusterAccess cluster;
  private final String console;
  private final Map<Destination, Running> running = new HashMap<>();
  private volatile Map<String, List<Mute>> mutesByRule = Map.of();
  private @Nullable Settings followed;
  private @Nullable Thread repeater;

  /** Alerts link to the console at this address, which has no path. */
  public Couriers(ClusterAccess cluster, String console) {
    this.console = console;
    this.cluster = cluster;
  }

  /** Serves stored destinations until the first map, which a node gets only from a leader. */
  public synchronized void resume(long clusterId, Collection<String> stored) {
    serve(stored.stream().map(Destination::parse).toList(), clusterId);
  }

  /** Starts and stops couriers. It does not block. */
  public synchronized void follow(ClusterMap map) {
    if (map.logs().isEmpty()) {
      return;
    }
    if (!map.settings().equals(followed)) {
      followed = map.settings();
      mutesByRule = Mute.allIn(followed).stream().collect(Collectors.groupingBy(Mute::rule));
    }
    serve(wanted(map, cluster.node(), this::hasStoodIn), map.settings().clusterId());
    if (map.member(cluster.node()) == null) {
      running.values().forEach(courier -> courier.watch.leave());
    }
    boolean isPrimary = isPrimary(map, cluster.node());
    if (isPrimary && repeater == null) {
      repeater = startRepeater();
    } else if (!isPrimary && repeater != null) {
      repeater.interrupt();
      repeater = null;
    }
  }

  private Thread startRepeater() {
    LongSupplier clusterNs =
        () -> requireNonNull(cluster.viewWithRules().services()).clock().nowNs();
    return Thread.ofVirtual()
        .name("resolution-repeater")
        .start(
            new ResolutionRepeater(
                VerdictLog.forItsPrimary(cluster), this::resolvingRules, clusterNs));
  }

  private Set<String> resolvingRules() {
    return RulesInForce.programOf(cluster.viewWithRules()).rules().stream()
        .filter(RuleVersion::resolves)
        .map(RuleVersion::name)
        .collect(Collectors.toSet());
  }

  private static boolean isPrimary(ClusterMap map, int node) {
    LogChain verdicts = map.findLog(LogChain.VERDICTS);
    return verdicts != null && verdicts.primary().node() == node;
  }

  /** The destinations that a node serves. */
  static List<Destination> wanted(ClusterMap map, int node, Predicate<Destination> hasStoodIn) {
    boolean primary = isPrimary(map, node);
    boolean voter = map.voters().contains(node);
    return Destination.allIn(map.settings()).stream()
        .filter(destination ->
            destination.topic() == Destination.Topic.TROUBLES
                ? voter || hasStoodIn.test(destination)
                : primary)
        .toList();
  }

  private boolean hasStoodIn(Destination destination) {
    Running courier = running.get(destination);
    return courier != null && courier.watch.hasStoodIn();
  }

  private void serve(List<Destination> wanted, long id) {
    running.forEach((destination, courier) -> {
      if (!wanted.contains(destination)) {
        courier.thread.interrupt();
      }
    });
    running.keySet().retainAll(wanted);
    String clusterId = HexFormat.of().toHexDigits(id);
    wanted.forEach(
        destination -> running.computeIfAbsent(destination, _ -> start(destination, clusterId)));
  }

  private Running start(Destination destination, String clusterId) {
    TroubleWatch watch = new TroubleWatch(cluster.node());
    VerdictLog log =
        destination.topic() == Destination.Topic.TROUBLES
            ? VerdictLog.of(cluster)
            : VerdictLog.forItsPrimary(cluster);
    IntSupplier level = () -> cluster.map().level();
    Courier courier =
        new Courier(
            log,
            destination,
            new RefusedVerdicts(
                log, destination.name(), () -> level.getAsInt() >= Release.THIRD_LEVEL),
            () -> Receiver.of(destination, log, clusterId, console, this::isMuted, level),
            () -> watch.look(cluster),
            this::isMuted);
    return new Running(Thread.ofVirtual().name("courier-" + destination).start(courier), watch);
  }

  private boolean isMuted(VerdictBatch batch) {
    return Mute.anyCovers(mutesByRule.getOrDefault(batch.model().rule().name(), List.of()), batch);
  }
}
