package io.slicewatch.bench;

import static io.slicewatch.bench.Workload.MILLISECOND_NS;
import static io.slicewatch.bench.Workload.SECOND_NS;

import io.slicewatch.bench.PartTally.Count;
import io.slicewatch.bench.RunTimeline.Series;
import io.slicewatch.emitter.EmitterStats;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** One load process's share of a run: its sources, its players, and the verdicts on its keys. */
public final class Part {
  private static final long REPORT_NS = 5 * SECOND_NS;
  private static final long POLL_NS = 100 * MILLISECOND_NS;

  private static final long PROMISE_EVERY_MS = 50;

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
  private final Set<String> rules;

  /** Each makes a player, whose sources have been started, from the salt of the run's keys. */
  private final List<LongFunction<LoadPlayer>> playerMakers = new ArrayList<>();

  private final List<LoadSource> sources = new ArrayList<>();
  private final Expectations expectations;
  private final @Nullable Stragglers stragglers;
  private final PartTally tally = new PartTally();
  private long startNanos;
  private long clusterStartNs;

  /** Connects the part's sources. The first part also applies the rules. */
  public Part(Workload workload, int index, Target target, Consumer<String> log) {
    this.workload = workload;
    this.index = index;
    this.target = target;
    this.log = log;
    this.teams = Team.all(workload);
    this.rules = Team.ruleNames(workload);
    this.expectations =
        new Expectations(workload.warmupNs(), Stalls.of(workload), Churn.hostLossesNs(workload));
    this.stragglers =
        workload.has(Profile.STRAGGLERS) ? new Stragglers(workload, index, target) : null;
    Fleet.Starter starter = stragglers == null ? target::source : stragglers::source;
    if (index == 0) {
      target.applyRules(Team.rules(workload));
    }
    for (int i = 0; i < workload.playersPerPart(); i++) {
      int number = playerNumber(i);
      playerMakers.add(
          workload.shape() == null ? startTallyfin(number, starter) : startShape(number));
    }
    if (!awaitAll(sources.stream().map(LoadSource::connected).toList())) {
      throw new CannotStart("not every source could connect: " + problem());
    }
  }

  private LongFunction<LoadPlayer> startTallyfin(int number, Fleet.Starter starter) {
    Fleet fleet = new Fleet(workload, teams, number, starter);
    sources.addAll(fleet.sources());
    keepPromising(fleet.clock);
    return salt -> {
      Ids ids = new Ids(salt, index, workload.parts());
      return new Player(workload, number, fleet, teams, ids, expectations, target, log);
    };
  }

  private LongFunction<LoadPlayer> startShape(int number) {
    List<LoadSource> own = ShapePlayer.start(workload, number, target::source);
    sources.addAll(own);
    // Other sources' times are from one clock, so never out of order. But they have no tags, and a
    // look-up is uncertain whenever its match is within their bounds.
    if (own.getFirst() instanceof EmitterSource
        ? workload.shapeTraffic().mayRace()
        : workload.shape() == BenchShape.LOOK_UP) {
      expectations.allowRaces();
    }
    ShapePlayer.Expecting expecting =
        (identity, time, kind, atNs) -> expectations.expect(identity, time, kind, atNs, atNs);
    return salt -> new ShapePlayer(workload, number, own, salt, expecting);
  }

  private static void keepPromising(@Nullable ProducerClock clock) {
    if (clock != null) {
      var _ =
          Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
              .scheduleAtFixedRate(clock::promise, 0, PROMISE_EVERY_MS, TimeUnit.MILLISECONDS);
    }
  }

  /** Plays from a moment that all parts agree on, and checks the verdicts. */
  public PartTally play(Instant start) {
    Duration untilStart = Duration.between(Instant.now(), start);
    startNanos = System.nanoTime() + untilStart.toNanos();
    clusterStartNs = sources.getFirst().clusterTimeNs() + untilStart.toNanos();
    expectations.startAt(clusterStartNs);
    List<LoadPlayer> players = new ArrayList<>();
    List<CompletableFuture<Void>> playing = new ArrayList<>();
    long judgedNs;
    try (VerdictSubscriber subscriber =
        new VerdictSubscriber(target, expectations, rules, index, workload.parts())) {
      subscriber.start(startNanos, clusterStartNs, log);
      for (int i = 0; i < playerMakers.size(); i++) {
        LoadPlayer player = playerMakers.get(i).apply(start.toEpochMilli() + workload.seed());
        players.add(player);
        playing.add(inBackground("player-" + i, () -> player.play(startNanos, clusterStartNs)));
      }
      CompletableFuture<Void> metering = inBackground("meter", () -> meter(players));
      CompletableFuture<Void> watching = inBackground("status", this::watchCluster);
      if (stragglers != null) {
        stragglers.play(startNanos, log);
      }
      probeUntilDone(playing);
      tally.add(Count.MAX_PLAYED_MS, Math.max(workload.endNs(), nowNs()) / MILLISECOND_NS);
      metering.join();
      watching.join();
      if (stragglers != null) {
        stragglers.finish();
      }
      players.forEach(LoadPlayer::finish);
      closeSources();
      judgedNs = awaitVerdicts(players, subscriber);
    }
    expectations.addTo(tally, judgedNs);
    expectations.examples(judgedNs).forEach(log);
    for (LoadPlayer player : players) {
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
      LockSupport.parkNanos(
          Math.clamp(Math.abs(workload.endNs() - nowNs()), MILLISECOND_NS, POLL_NS));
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

  /** Measures this process, its events and its clock's bound. */
  private void meter(List<LoadPlayer> players) {
    Histogram clockErrorsUs = PartTally.newHistogram();
    long cpuMs = 0;
    long warmupEvents = 0;
    long emitted = 0;
    for (int second = 0; second * SECOND_NS <= workload.endNs(); second++) {
      sleepUntil(second * SECOND_NS);
      emitted = players.stream().mapToLong(LoadPlayer::emitted).sum();
      tally.add(Series.OFFERED, second, emitted);
      tally.add(Series.KEPT, second, players.stream().mapToLong(LoadPlayer::kept).sum());
      if (second == workload.warmupSeconds()) {
        cpuMs = ownCpuMs();
        warmupEvents = emitted;
      } else if (second > workload.warmupSeconds()) {
        long errorNs = sources.get(second % sources.size()).stats().clockErrorNs();
        clockErrorsUs.recordValue(Math.max(0, errorNs / 1000));
      }
    }
    tally.add(Count.MEASURED_EVENTS, emitted - warmupEvents);
    tally.add(Count.EMITTER_CPU_MS, ownCpuMs() - cpuMs);
    tally.add(Count.EMITTER_MEMORY_BYTES, Runtime.getRuntime().totalMemory());
    tally.add(Count.MAX_MEDIAN_CLOCK_ERROR_US, clockErrorsUs.getValueAtPercentile(50));
    tally.add(Count.MAX_CLOCK_ERROR_US, clockErrorsUs.getMaxValue());
  }

  /** In the first part, measures the cluster over the measured seconds. */
  private void watchCluster() {
    if (index != 0) {
      return;
    }
    ServerMeter server = new ServerMeter(target, rules, clusterStartNs, tally);
    int first = workload.warmupSeconds();
    int last = first + workload.seconds();
    for (int second = first; second <= last; second++) {
      boolean shown = (second - first) % (REPORT_NS / SECOND_NS) == 0 || second == last;
      boolean missed = nowNs() > (second + 1) * SECOND_NS && second != last;
      if (missed || !(shown || workload.has(Profile.OVERLOAD))) {
        continue;
      }
      sleepUntil(second * SECOND_NS);
      try {
        String reading = server.read(second);
        server.startCounting();
        if (shown && second > first) {
          log.accept("%4d s  %s".formatted(second, reading));
        }
      } catch (RuntimeException unreachable) {
        log.accept("cannot read the cluster's status: " + unreachable.getMessage());
      }
    }
    server.finish();
  }

  private void closeSources() {
    if (!awaitAll(sources.stream().map(LoadSource::closeAsync).toList())) {
      log.accept("not every source could close: " + problem());
    }
    for (LoadSource source : sources) {
      EmitterStats stats = source.stats();
      tally.add(Count.ACCEPTED, stats.accepted());
      tally.add(Count.REFUSED, stats.dropped() + stats.refused());
    }
  }

  /** Waits until the cluster has judged the whole run, and returns how far it has judged. */
  private long awaitVerdicts(List<LoadPlayer> players, VerdictSubscriber subscriber) {
    boolean longRun = workload.warmupSeconds() + workload.seconds() >= LONG_RUN_SECONDS;
    long lastEventNs = players.stream().mapToLong(LoadPlayer::latestNs).max().orElse(0);
    long lastNs = Math.max(expectations.latestNs(), lastEventNs + (longRun ? 30 * SECOND_NS : 0));
    sleepUntil(lastNs - clusterStartNs);
    long fromNs = nowNs();
    Ending ending = new Ending(lastNs, fromNs);
    while (!ending.isOver(
        progress(lastNs), expectations.alerts(), expectations.outstanding(), nowNs())) {
      LockSupport.parkNanos(5 * POLL_NS);
    }
    boolean read = readToEnd(subscriber);
    tally.add(Count.MAX_WAITED_MS, (nowNs() - fromNs) / MILLISECOND_NS);
    if (!ending.isComplete() || !read) {
      tally.add(Count.GAVE_UP, 1);
      tally.add(Count.MAX_BEHIND_MS, ending.behindMs());
    }
    return read ? ending.judgedNs() : Progress.UNKNOWN;
  }

  private Progress progress(long lastNs) {
    if (!target.tellsProgress()) {
      return expectations.outstanding() == 0 ? new Progress(lastNs, lastNs, 0) : Progress.NONE;
    }
    try {
      return Progress.of(target.status(), rules);
    } catch (RuntimeException unreachable) {
      log.accept("cannot read the cluster's status: " + unreachable.getMessage());
      return Progress.NONE;
    }
  }

  /** Waits until the subscriber has every verdict that is stored, and tells whether it has. */
  private boolean readToEnd(VerdictSubscriber subscriber) {
    // A false verdict may still be on its way to the log.
    sleepUntil(nowNs() + 3 * SECOND_NS / 2);
    long end = Long.MAX_VALUE;
    long cursor = subscriber.cursor();
    for (long movedNs = nowNs(); cursor < end && nowNs() - movedNs < Ending.PATIENCE_NS; ) {
      try {
        end = end == Long.MAX_VALUE ? target.verdictsEnd() : end;
      } catch (RuntimeException unreachable) {
        log.accept("cannot find the last verdict, and trying again: " + unreachable.getMessage());
      }
      LockSupport.parkNanos(POLL_NS);
      movedNs = subscriber.cursor() > cursor ? nowNs() : movedNs;
      cursor = subscriber.cursor();
    }
    return cursor >= end;
  }

  /** Waits for futures while more complete or events are accepted, and tells whether all did. */
  private boolean awaitAll(List<? extends CompletableFuture<?>> futures) {
    long left = futures.size();
    long accepted = 0;
    for (long progressNanos = System.nanoTime();
        left > 0 && System.nanoTime() - progressNanos < Ending.PATIENCE_NS; ) {
      LockSupport.parkNanos(POLL_NS / 5);
      long now = futures.stream().filter(future -> !future.isDone()).count();
      long acceptedNow = sources.stream().mapToLong(each -> each.stats().accepted()).sum();
      progressNanos = now < left || acceptedNow > accepted ? System.nanoTime() : progressNanos;
      accepted = acceptedNow;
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
