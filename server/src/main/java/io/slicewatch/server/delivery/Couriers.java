package io.slicewatch.server.delivery;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.server.api.ClusterAccess;
import io.slicewatch.server.api.VerdictLog;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * Runs the couriers that this node should. Verdicts are delivered by the verdict log's primary, and
 * so delivery fails over with it. Troubles are watched by every voter, since the trouble may be
 * that the others are gone. Two couriers for one destination, for a moment, only repeat a
 * notification.
 */
public final class Couriers {
  private final ClusterAccess cluster;
  private final String console;
  private final Map<Destination, Thread> running = new HashMap<>();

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
    boolean primary = map.log(LogChain.VERDICTS).primary().node() == cluster.node();
    boolean voter = map.voters().contains(cluster.node());
    List<Destination> wanted =
        (primary || voter ? Destination.allIn(map.settings()) : List.<Destination>of())
            .stream()
                .filter(destination ->
                    destination.topic() == Destination.Topic.TROUBLES ? voter : primary)
                .toList();
    serve(wanted, map.settings().clusterId());
  }

  private void serve(List<Destination> wanted, long id) {
    running.forEach((destination, thread) -> {
      if (!wanted.contains(destination)) {
        thread.interrupt();
      }
    });
    running.keySet().retainAll(wanted);
    String clusterId = HexFormat.of().toHexDigits(id);
    for (Destination destination : wanted) {
      running.computeIfAbsent(
          destination,
          _ ->
              Thread.ofVirtual()
                  .name("courier-" + destination)
                  .start(
                      new Courier(
                          VerdictLog.of(cluster),
                          destination,
                          () -> Receiver.of(destination, clusterId, console),
                          new TroubleWatch(cluster)::look)));
    }
  }
}
