package io.slicewatch.simulator;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** Runs one seed, and prints its history. Watching a run does not change it. */
final class SeedReplay {
  private static final int LINE_CHARS = 400;

  private final Simulation simulation;
  private final List<String> shown;
  private final Set<String> lastMap = new HashSet<>();

  SeedReplay(Simulation simulation, List<String> shown) {
    this.simulation = simulation;
    this.shown = shown;
  }

  Outcome run() {
    SimulatedCluster cluster = simulation.cluster();
    cluster.world().network().addObserver(this::show);
    if (shown.contains("maps")) {
      cluster.onNewMap(this::showChanges);
    }
    if (shown.contains("rules")) {
      simulation.tenants().forEach(tenant -> System.out.println(tenant.rules().text()));
    }
    Outcome outcome = simulation.run();
    if (shown.contains("events")) {
      simulation
          .tenants()
          .forEach(tenant -> tenant.history().emissions().forEach(System.out::println));
    }
    if (shown.contains("verdicts")) {
      simulation.subscriber().verdicts().forEach(verdict -> System.out.println(verdict.toJson()));
    }
    System.out.println(outcome.report());
    return outcome;
  }

  private void show(Address from, Address to, Message message) {
    if (shown.contains("messages") || shown.contains(message.getClass().getSimpleName())) {
      print(name(from) + " > " + name(to) + " " + message);
    }
  }

  private void showChanges(ClusterMap map) {
    List<String> parts =
        Stream.of(
                List.of("voters " + map.voters()),
                map.members(),
                map.logs(),
                map.shards(),
                map.changes().stream()
                    .map(change ->
                        "change %d at %d, in force: %b"
                            .formatted(change.number(), change.effectiveNs(), change.inForce()))
                    .toList())
            .flatMap(List::stream)
            .map(Object::toString)
            .toList();
    parts.stream()
        .filter(part -> !lastMap.contains(part))
        .forEach(part -> print("map " + map.version() + " " + part));
    lastMap.stream()
        .filter(part -> part.startsWith("ShardCopy") && !parts.contains(part))
        .sorted()
        .forEach(part -> print("map " + map.version() + " no longer " + part));
    lastMap.clear();
    lastMap.addAll(parts);
  }

  private static String name(Address address) {
    return address.kind().name().toLowerCase(Locale.ROOT) + address.id() + "@" + address.node();
  }

  private void print(String line) {
    double seconds = simulation.cluster().world().elapsedNs() / 1e9;
    System.out.printf(
        Locale.ROOT,
        "%8.3f     %s%n",
        seconds,
        line.substring(0, Math.min(line.length(), LINE_CHARS)));
  }
}
