package io.slicewatch.faultcheck.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.faultcheck.history.Entry;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The clients that read verdicts, over HTTP and through the {@code alerts} command. */
final class Readers {
  private final RunContext run;
  private final LongSupplier clusterTimeNs;
  private final long firstCursor;
  private final AtomicLong furthestCursor = new AtomicLong();
  private final Map<String, Integer> counts = new ConcurrentHashMap<>();

  Readers(RunContext run, LongSupplier clusterTimeNs) throws InterruptedException {
    this.run = run;
    this.clusterTimeNs = clusterTimeNs;
    firstCursor = run.api.insist("GET", "/v1/verdicts?from=end", "").cursor("End");
  }

  /** Follows until interrupted. It changes node when it must, or with {@code roam} every page. */
  void follow(String name, String firstNode, boolean roam) throws InterruptedException {
    counts.put(name, 0);
    String node = firstNode;
    long cursor = firstCursor;
    while (true) {
      ClusterApi.Answer page = run.api.get(node, "/v1/verdicts?wait_ms=1000&from=" + cursor);
      if (page.status() == 200) {
        page.body().lines().forEach(line -> saw(name, line));
        cursor = page.cursor("Next");
        furthestCursor.accumulateAndGet(cursor, Math::max);
      } else {
        Thread.sleep(50);
      }
      if (roam || page.status() != 200) {
        node = run.api.anyNode();
      }
    }
  }

  /** Starts {@code alerts}, with these options too. */
  Process alerts(Path command, String... options) throws IOException {
    List<String> words = new ArrayList<>(List.of(command.toString(), "alerts", "--json"));
    words.add("--from=" + firstCursor);
    words.addAll(List.of(options));
    return run.api
        .asClient(new ProcessBuilder(words))
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  void follow(String name, Process alerts) throws IOException {
    counts.put(name, 0);
    try (BufferedReader lines = alerts.inputReader(UTF_8)) {
      lines.lines().forEach(line -> saw(name, line));
    }
  }

  /** Asks nodes where the log ends until interrupted, which a deposed primary would get wrong. */
  void askForEnds() throws InterruptedException {
    while (true) {
      String node = run.api.anyNode();
      long read = furthestCursor.get();
      ClusterApi.Answer page = run.api.get(node, "/v1/verdicts?from=end");
      if (page.status() == 200) {
        run.history.add(
            new Entry.LogEnd(node, System.currentTimeMillis(), read, page.cursor("End")));
      }
      Thread.sleep(200);
    }
  }

  /** Whether every follower has had equally many verdicts. */
  boolean level() {
    return Collections.min(counts.values()).equals(Collections.max(counts.values()));
  }

  /** Records the whole list from each node that gives one, and from the command. */
  void list() throws IOException, InterruptedException {
    for (String node : run.api.nodes()) {
      listFrom(node);
    }
    Path command = run.workload.command();
    if (command != null) {
      Process alerts = alerts(command);
      List<Integer> lines = alerts.inputReader(UTF_8).lines().map(run.history::line).toList();
      run.history.add(
          alerts.waitFor() == 0
              ? new Entry.Listed("alerts", lines)
              : new Entry.Stuck("the last 'alerts' exited with " + alerts.exitValue()));
    }
  }

  private void listFrom(String node) throws InterruptedException {
    List<Integer> lines = new ArrayList<>();
    long end = Long.MAX_VALUE;
    for (long cursor = firstCursor; cursor < end; ) {
      ClusterApi.Answer page = run.api.get(node, "/v1/verdicts?from=" + cursor);
      if (page.status() != 200) {
        return;
      }
      page.body().lines().map(run.history::line).forEach(lines::add);
      cursor = page.cursor("Next");
      end = Math.min(end, page.cursor("End"));
    }
    run.history.add(new Entry.Listed(node, lines));
  }

  private void saw(String follower, String line) {
    long timeNs = clusterTimeNs.getAsLong();
    run.history.add(
        new Entry.Seen(follower, System.currentTimeMillis(), timeNs, run.history.line(line)));
    counts.merge(follower, 1, Integer::sum);
  }
}
