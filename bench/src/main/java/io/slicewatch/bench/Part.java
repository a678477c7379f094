package io.slicewatch.bench;

import static io.slicewatch.bench.Workload.MILLISECOND_NS;
import static io.slicewatch.bench.Workload.SECOND_NS;

import io.slicewatch.bench.Tally.Count;
import io.slicewatch.emitter.EmitterStats;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** One load process's share of a run: its sources, its players, and the verdicts on its keys. */
public final class Part {
  private static final long REPORT_NS = 5 * SECOND_NS;
  private static final long POLL_NS = 100 * MILLISECOND_NS;
  private static final long PATIENCE_NS = 60 * SECOND_NS;

  /** A lost settlement shows only at its hold's deadline. Runs of this length wait for the last. */
  private static final int LONG_RUN_SECONDS = 120;

  /** The cluster did not take all the sources. */
  public static final class CannotStart extends RuntimeException {
    private static final long serialVersionUID = 1;

    CannotStart(String message) {
      super(message);
    }
  }

  private final Workload workload;
  private final int index;
  private final Target target;
  private final Consumer<String> log;
  private final List<Team> teams;
  private final List<Fleet> fleets = new ArrayList<>();
  private final List<Source> sources = new ArrayList<>();
  private final Expectations expectations;
  private final @Nullable Stragglers stragglers;
  private final Tally tally = new Tally();
  private long startNanos;

  /** Connects the part's sources. The first part also applies the rules. */
  public Part(Workload workload, int index, Target target, Consumer<String> log) {
    this.workload = workload;
    this.index = index;
    this.target = target;
    this.log = log;
    this.teams = Team.all(workload);
    this.expectations = new Expectations(workload.warmupNs(), Stalls.of(workload));
    this.stragglers =
        workload.has(Profile.STRAGGLERS)
            ? new Stragglers(workload, index, target.destination())
            : null;
    Fleet.Starter starter = stragglers == null ? target::source : stragglers::source;
    if (index == 0) {
      target.applyRules(Team.rules(workload));
    }
    for (int i = 0; i < workload.playersPerPart(); i++) {
      fleets.add(new Fleet(workload, teams, playerNumber(i), starter));
      sources.addAll(fleets.getLast().sources());
    }
    if (!awaitAll(sources.stream().map(Source::connected).toList())) {
      throw new CannotStart("not every source could connect: " + problem());
    }
  }

  /** Plays from a moment that all parts agree on, and checks the verdicts. */
  public Tally play(Instant start) {
    Duration untilStart = Duration.between(Instant.now(), start);
    startNanos = System.nanoTime() + untilStart.toNanos();
    long clusterStartNs = sources.getFirst().clusterTimeNs() + untilStart.toNanos();
    List<Player> players = new ArrayList<>();
    List<CompletableFuture<Void>> playing = new ArrayList<>();
    try (Subscriber subscriber = new Subscriber(target, expectations, index, workload.parts())) {
      subscriber.start(startNanos, clusterStartNs, log);
      for (int i = 0; i < fleets.size(); i++) {
        Ids ids = new Ids(start.toEpochMilli() + workload.seed(), index, workload.parts());
        Player player =
            new Player(workload, playerNumber(i), fleets.get(i), teams, ids, expectations);
        players.add(player);
        playing.add(inBackground("player-" + i, () -> player.play(startNanos, clusterStartNs)));
      }
      CompletableFuture<Void> metering = inBackground("meter", () -> meter(players));
      if (stragglers != null) {
        stragglers.play(startNanos, log);
      }
      probeUntilDone(playing);
      tally.add(Count.MAX_PLAYED_MS, Math.max(workload.endNs(), nowNs()) / MILLISECOND_NS);
      metering.join();
      if (stragglers != null) {
        stragglers.finish();
      }
      closeSources();
      awaitVerdicts();
    }
    expectations.addTo(tally);
    expectations.examples().forEach(log);
    for (Player player : players) {
      tally.add(Count.EMITTED, player.emitted());
      tally.add(Count.MAX_PLAYER_LAG_MS, player.maxLagNs() / MILLISECOND_NS);
    }
    tally.add(Count.PARTS, 1);
    return tally;
  }

  private void probeUntilDone(List<CompletableFuture<Void>> playing) {
    AcceptProbe probe = new AcceptProbe(sources);
    long reportAtNs = REPORT_NS;
    long longestMs = 0;
    while (!playing.stream().allMatch(CompletableFuture::isDone)) {
      LockSupport.parkNanos(Math.clamp(workload.endNs() - nowNs(), MILLISECOND_NS, POLL_NS));
      probe.probe();
      long tookMs = probe.takeLongestMs();
      longestMs = Math.max(longestMs, tookMs);
      tally.add(Count.MAX_ACCEPT_MS, nowNs() > workload.warmupNs() ? tookMs : 0);
      if (nowNs() >= reportAtNs) {
        report(longestMs);
        reportAtNs += REPORT_NS;
        longestMs = 0;
      }
    }
    playing.forEach(CompletableFuture::join);
  }

  private void report(long acceptMs) {
    Histogram recent = expectations.takeRecent();
    log.accept(
        "%4d s  %,d alerts, p50 %d ms, p99 %d ms, longest %d ms; accepted within %d ms  %s"
            .formatted(
                nowNs() / SECOND_NS,
                recent.getTotalCount(),
                Result.millis(recent, 50),
                Result.millis(recent, 99),
                Result.millis(recent, 100),
                acceptMs,
                problem())
            .stripTrailing());
  }

  /** Measures this process, and in the first part the cluster, over the measured seconds. */
  private void meter(List<Player> players) {
    ServerMeter server = new ServerMeter(target);
    sleepUntil(workload.warmupNs() - POLL_NS);
    readServer(server, false);
    server.startCounting();
    sleepUntil(workload.warmupNs());
    long cpuMs = ownCpuMs();
    long emitted = players.stream().mapToLong(Player::emitted).sum();
    for (long atNs = workload.warmupNs(); atNs < workload.endNs(); ) {
      atNs = Math.min(workload.endNs(), atNs + REPORT_NS);
      sleepUntil(atNs);
      readServer(server, true);
    }
    tally.add(Count.MEASURED_EVENTS, players.stream().mapToLong(Player::emitted).sum() - emitted);
    tally.add(Count.EMITTER_CPU_MS, ownCpuMs() - cpuMs);
    tally.add(Count.EMITTER_MEMORY_BYTES, Runtime.getRuntime().totalMemory());
    tally.add(Count.MAX_CLOCK_ERROR_US, sources.getFirst().stats().clockErrorNs() / 1000);
    server.addTo(tally);
  }

  private void readServer(ServerMeter server, boolean show) {
    if (index != 0) {
      return;
    }
    try {
      String reading = server.read();
      if (show) {
        log.accept("%4d s  %s".formatted(nowNs() / SECOND_NS, reading));
      }
    } catch (RuntimeException unreachable) {
      log.accept("cannot read the cluster's status: " + unreachable.getMessage());
    }
  }

  private void closeSources() {
    if (!awaitAll(sources.stream().map(Source::closeAsync).toList())) {
      log.accept("not every source could close: " + problem());
    }
    for (Source source : sources) {
      EmitterStats stats = source.stats();
      tally.add(Count.ACCEPTED, stats.accepted());
      tally.add(Count.REFUSED, stats.dropped() + stats.refused());
    }
  }

  /** Waits for the planted violations as long as any come, and a while longer for false ones. */
  private void awaitVerdicts() {
    boolean longRun = workload.warmupSeconds() + workload.seconds() >= LONG_RUN_SECONDS;
    long lastDeadlineNs = longRun ? workload.endNs() + 30 * SECOND_NS : 0;
    sleepUntil(Math.max(expectations.lastPlannedNs(), lastDeadlineNs));
    long alerts = -1;
    long progressNs = 0;
    while (expectations.outstanding() > 0 && (alerts < 0 || nowNs() - progressNs < PATIENCE_NS)) {
      if (expectations.alerts() != alerts) {
        alerts = expectations.alerts();
        progressNs = nowNs();
      }
      LockSupport.parkNanos(POLL_NS);
    }
    sleepUntil(nowNs() + 3 * SECOND_NS / 2);
  }

  /** Waits for futures as long as more of them complete, and tells whether all did. */
  private static boolean awaitAll(List<? extends CompletableFuture<?>> futures) {
    long left = futures.size();
    for (long progressNanos = System.nanoTime();
        left > 0 && System.nanoTime() - progressNanos < PATIENCE_NS; ) {
      LockSupport.parkNanos(POLL_NS / 5);
      long now = futures.stream().filter(future -> !future.isDone()).count();
      progressNanos = now < left ? System.nanoTime() : progressNanos;
      left = now;
    }
    return left == 0 && futures.stream().noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  private String problem() {
    return sources.stream()
        .map(each -> each.stats().problem())
        .filter(text -> !text.isEmpty())
        .findFirst()
        .orElse("");
  }

  private int playerNumber(int inPart) {
    return inPart * workload.parts() + index;
  }

  private long nowNs() {
    return System.nanoTime() - startNanos;
  }

  private void sleepUntil(long atNs) {
    while (nowNs() < atNs) {
      LockSupport.parkNanos(atNs - nowNs());
    }
  }

  private static CompletableFuture<Void> inBackground(String name, Runnable task) {
    return CompletableFuture.runAsync(task, Thread.ofPlatform().daemon().name(name)::start);
  }

  private static long ownCpuMs() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
  }
}
