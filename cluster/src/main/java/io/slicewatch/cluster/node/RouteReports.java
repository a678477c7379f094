package io.slicewatch.cluster.node;

import io.slicewatch.cluster.feed.RouteSample;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Passes the lanes' samples on to the leader. Hundreds of lanes would take most of its machine with
 * their packets, so in a large cluster only a jump in the load goes at once. The rest wait for the
 * heartbeat, and share its packet.
 */
final class RouteReports {
  private static final double JUMP = 2;

  private final Consumer<RouteSample> toLeader;
  private final Map<Integer, RouteSample> waiting = new TreeMap<>();

  /** By lane, the highest recent rate that the leader has been told. */
  private final Map<Integer, Double> toldSteps = new HashMap<>();

  RouteReports(Consumer<RouteSample> toLeader) {
    this.toLeader = toLeader;
  }

  void take(RouteSample sample, boolean isLarge) {
    if (isLarge && sample.stepsPerSecond() <= JUMP * toldSteps.getOrDefault(sample.lane(), 0.0)) {
      waiting.put(sample.lane(), sample);
    } else {
      waiting.remove(sample.lane());
      send(sample);
    }
  }

  /** Call this with each heartbeat. */
  void sendWaiting() {
    toldSteps.replaceAll((_, steps) -> steps / JUMP);
    waiting.values().forEach(this::send);
    waiting.clear();
  }

  private void send(RouteSample sample) {
    toldSteps.merge(sample.lane(), sample.stepsPerSecond(), Math::max);
    toLeader.accept(sample);
  }
}
