package io.slicewatch.faultcheck.local;

import io.slicewatch.faultcheck.check.HistoryChecker;
import io.slicewatch.faultcheck.check.Timings;
import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.History;
import io.slicewatch.faultcheck.load.HistoryRecorder;
import io.slicewatch.faultcheck.load.RecordedWorkload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import tools.jackson.databind.JsonNode;

/**
 * Records and checks one round after another on the same cluster, so that no history outgrows
 * memory. Each round ends with a calm under load, in which the cluster is measured. Memory is that
 * of the first node, whose process lives through every round, since a restart would hide a leak.
 */
public final class Soak {
  /** The first part of a calm, in which the last fault's moves and backlog are worked off. */
  private static final Duration RECOVERY = Duration.ofSeconds(15);

  private static final int SAMPLES = 30;
  private static final double FLAT = 1.25;

  private record Sample(double residentBytes, double heapBytes, double diskBytes) {}

  private record Round(
      int nodes,
      double uptimeSeconds,
      double residentMb,
      double heapMb,
      double diskMb,
      long p99Ms) {}

  private final ClusterUnderTest cluster;
  private final FaultInjector injector;
  private final List<FaultKind> faultKinds;
  private final List<Round> rounds = new ArrayList<>();
  private final List<Sample> samples = new ArrayList<>();
  private double uptimeSeconds;
  private long fromMs;
  private long untilMs;

  public Soak(ClusterUnderTest cluster, FaultInjector injector, List<FaultKind> faultKinds) {
    this.cluster = cluster;
    this.injector = injector;
    this.faultKinds = faultKinds;
  }

  /** Returns whether every round passed. Only the histories of those that failed are kept. */
  public boolean run(int count, RecordedWorkload first, Path folder)
      throws IOException, InterruptedException {
    List<Integer> failed = new ArrayList<>();
    RecordedWorkload workload = first;
    for (int round = 1; round <= count; round++) {
      Path file = folder.resolve("history-" + round + ".jsonl");
      if (play(workload, file)) {
        Files.delete(file);
      } else {
        failed.add(round);
      }
      System.out.print(this);
      workload = workload.next(failed.contains(round));
    }
    System.out.println(failed.isEmpty() ? "PASSED every round" : "FAILED rounds " + failed);
    return failed.isEmpty();
  }

  private boolean play(RecordedWorkload workload, Path file)
      throws IOException, InterruptedException {
    try (History history = new History(file)) {
      new HistoryRecorder(cluster.api(), history, workload)
          .record(() -> {
            injector.run(
                faultKinds,
                workload.length().minus(RECOVERY).minusSeconds(SAMPLES),
                false,
                history);
            calm();
          });
      injector.requireHealth(history);
      note(history.entries());
      return HistoryChecker.report(history.entries(), System.out);
    }
  }

  private void calm() throws InterruptedException {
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

  /** The least heap is the nearest to what a collection leaves. */
  private void note(List<Entry> history) {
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
