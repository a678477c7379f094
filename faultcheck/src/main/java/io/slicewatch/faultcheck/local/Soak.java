package io.slicewatch.faultcheck.local;

import io.slicewatch.faultcheck.check.Timings;
import io.slicewatch.faultcheck.history.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import tools.jackson.databind.JsonNode;

/**
 * Measures a cluster under load in the calm that ends each round of faults, and says whether the
 * figures stay flat. Memory is that of the first node, whose process lives through every round,
 * since a restart would hide a leak.
 */
public final class Soak {
  /** The first part of a calm, in which the last fault's moves and backlog are worked off. */
  private static final Duration RECOVERY = Duration.ofSeconds(15);

  private static final int SAMPLES = 30;
  private static final double FLAT = 1.25;
  public static final Duration CALM = RECOVERY.plusSeconds(SAMPLES);

  private record Sample(double residentBytes, double heapBytes, double diskBytes) {}

  private record Round(
      int nodes,
      double uptimeSeconds,
      double residentMb,
      double heapMb,
      double diskMb,
      long p99Ms) {}

  private final LocalCluster cluster;
  private final List<Round> rounds = new ArrayList<>();
  private final List<Sample> samples = new ArrayList<>();
  private double uptimeSeconds;
  private long fromMs;
  private long untilMs;

  public Soak(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Leaves the cluster alone for {@link #CALM}, and samples its status. */
  public void calm() throws InterruptedException {
    Thread.sleep(RECOVERY);
    samples.clear();
    fromMs = System.currentTimeMillis();
    for (int i = 0; i < SAMPLES; i++) {
      JsonNode status = cluster.status();
      JsonNode first = cluster.describe(status, 0);
      if (first.has("resident_bytes")) {
        uptimeSeconds = first.path("uptime_seconds").asDouble();
        samples.add(
            new Sample(
                first.path("resident_bytes").asDouble(),
                first.path("heap_bytes").asDouble(),
                status
                    .path("nodes")
                    .valueStream()
                    .mapToDouble(node -> node.path("disk_used_bytes").asDouble(0))
                    .sum()));
      }
      Thread.sleep(1000);
    }
    untilMs = System.currentTimeMillis();
  }

  /** Ends a round. The least heap is the nearest to what a collection leaves. */
  public void note(List<Entry> history) {
    rounds.add(
        new Round(
            cluster.members().size(),
            uptimeSeconds,
            samples.stream().mapToDouble(Sample::residentBytes).max().orElse(0) / 1e6,
            samples.stream().mapToDouble(Sample::heapBytes).min().orElse(0) / 1e6,
            samples.stream().mapToDouble(Sample::diskBytes).max().orElse(0) / 1e6,
            Timings.alertP99Ms(history, fromMs, untilMs)));
  }

  @Override
  public String toString() {
    StringBuilder text =
        new StringBuilder("ROUND  NODES  FIRST NODE UP  RESIDENT     HEAP  ALL DISKS  ALERT P99\n");
    for (int i = 0; i < rounds.size(); i++) {
      Round r = rounds.get(i);
      text.append(
          "%5d  %5d  %11.0f s  %5.0f MB  %4.0f MB  %6.0f MB  %6d ms%n"
              .formatted(
                  i + 1,
                  r.nodes(),
                  r.uptimeSeconds(),
                  r.residentMb(),
                  r.heapMb(),
                  r.diskMb(),
                  r.p99Ms()));
    }
    if (rounds.size() >= 3) {
      text.append(trend("resident memory", Round::residentMb));
      text.append(trend("heap", Round::heapMb));
      text.append(trend("disk", Round::diskMb));
      text.append(trend("alert p99", Round::p99Ms));
    }
    return text.toString();
  }

  /** Compares the last third of the rounds with the third before. The first is the warm-up. */
  private String trend(String name, ToDoubleFunction<Round> figure) {
    int third = rounds.size() / 3;
    double ratio =
        mean(rounds.size() - third, third, figure) / mean(rounds.size() - 2 * third, third, figure);
    return "%s %s: the last third is %.2f times the middle third%n"
        .formatted(name, ratio <= FLAT ? "is flat" : "GROWS", ratio);
  }

  private double mean(int first, int count, ToDoubleFunction<Round> figure) {
    return rounds.subList(first, first + count).stream().mapToDouble(figure).sum() / count;
  }
}
