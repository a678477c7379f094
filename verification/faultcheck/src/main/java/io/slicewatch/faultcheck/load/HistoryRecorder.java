package io.slicewatch.faultcheck.load;

import static io.slicewatch.faultcheck.history.Timestamps.SECOND;

import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.History;
import io.slicewatch.faultcheck.history.TimeSpan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Plays a workload to a cluster, and writes down what its clients send and get back. */
public final class HistoryRecorder {
  private static final int EVENTS_PER_THREAD = 100_000;

  /** No timer of faultcheck.rules that can fail is longer. */
  private static final long LONGEST_DEADLINE_NS = 5 * SECOND;

  private static final long DAY_NS = 86_400 * SECOND;

  /** Work that runs beside the load. */
  @FunctionalInterface
  public interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final RunContext run;
  private final List<Thread> writers = new ArrayList<>();
  private final List<Thread> watchers = new ArrayList<>();

  public HistoryRecorder(ClusterApi api, History history, RecordedWorkload workload) {
    run = new RunContext(api, history, workload);
  }

  /** Records one run. The load goes on until its time is up and {@code faults} has returned. */
  public void record(Task faults) throws IOException, InterruptedException {
    RuleEditor.apply(run.api, 1, 1);
    // It only tells the time, and no rule waits for it.
    RecordedSource clock = run.connect("clock", EventType.named("unused").key("key"));
    clock.emitter.connected().join();
    Readers readers = new Readers(run, clock.emitter::clusterTimeNs);
    Path command = run.workload.command();
    Map<String, Process> commands =
        command == null
            ? Map.of()
            : Map.of(
                Entry.Seen.AHEAD,
                readers.alerts(command, "--follow"),
                "alerts --follow, in order",
                readers.alerts(command, "--follow", "--show-cursor"));
    Path checkout =
        run.workload.clients() == RecordedWorkload.Clients.ALL_AND_SCRIPTS ? command : null;
    try (FlakyWebhook webhook = new FlakyWebhook(run);
        Scripts scripts = checkout == null ? null : new Scripts(run, checkout);
        ChatAndPager services = checkout == null ? null : new ChatAndPager(run);
        LoggedWarehouse warehouse =
            checkout == null
                ? null
                : new LoggedWarehouse(run, checkout, clock.emitter::clusterTimeNs)) {
      commands.forEach((name, alerts) -> start(name, () -> readers.follow(name, alerts)));
      startWatchers(readers);
      watchers.add(start("clock errors", () -> watchClock(clock.emitter)));
      int threads = Math.ceilDiv(run.workload.eventsPerSecond(), EVENTS_PER_THREAD);
      List<PaymentLoad> payments = new ArrayList<>();
      for (int i = 0; i < threads; i++) {
        payments.add(new PaymentLoad(run, i, threads));
      }
      Shop shop = new Shop(run);
      VanishingSources vanishing = new VanishingSources(run);
      Overflow overflow = new Overflow(run);
      Rewordings rewordings = run.workload.isBasic() ? null : new Rewordings(run);
      long beganMs = System.currentTimeMillis();
      run.history.add(
          new Entry.Began(
              History.VERSION,
              run.id,
              beganMs,
              clock.emitter.clusterTimeNs(),
              run.workload.shared()));
      System.err.println("playing run " + run.id + " from " + beganMs);
      startWriters(payments);
      writers.add(start("shop", shop::play));
      writers.add(start("quotes", shop::postQuotes));
      writers.add(start("shipments", shop::postShipments));
      writers.add(start("vanishing sources", vanishing::play));
      writers.add(start("overflowing source", overflow::play));
      if (rewordings != null) {
        startRequesters(rewordings, clock);
      }
      if (scripts != null) {
        writers.add(start("scripts", scripts::play));
      }
      if (warehouse != null) {
        writers.add(start("warehouse", warehouse::play));
        writers.add(start("warehouse's operator", warehouse::operate));
      }
      faults.run();
      long limitNs = finishWriters(beganMs);
      settle(
          clock.emitter.clusterTimeNs() + LONGEST_DEADLINE_NS,
          limitNs,
          () -> readers.level() && webhook.level());
      webhook.remove();
      if (services != null) {
        services.finish(limitNs);
      }
      readers.list();
      run.history.add(new Entry.Ended(System.currentTimeMillis()));
      watchers.forEach(Thread::interrupt);
      commands.values().forEach(alerts -> alerts.toHandle().destroy());
      if (warehouse != null) {
        warehouse.retire(limitNs);
      }
    } finally {
      run.stop();
      writers.forEach(Thread::interrupt);
      watchers.forEach(Thread::interrupt);
      commands.values().forEach(alerts -> alerts.toHandle().destroy());
      clock.emitter.close();
    }
  }

  /** Ends the load when its time is up, and gives the limit for the cluster to catch up. */
  private long finishWriters(long beganMs) throws InterruptedException {
    long leftMs = beganMs + run.workload.length().toMillis() - System.currentTimeMillis();
    Thread.sleep(Math.max(0, leftMs));
    run.stop();
    long limitNs = System.nanoTime() + run.workload.settle().toNanos();
    for (Thread writer : writers) {
      if (!writer.join(Duration.ofNanos(limitNs - System.nanoTime()))) {
        run.history.add(new Entry.Stuck(writer.getName() + " could not finish"));
      }
    }
    return limitNs;
  }

  private void startRequesters(Rewordings rewordings, RecordedSource clock) {
    writers.add(
        start("keyed", new TickPoster(run, "keyed", RetriedPosts.Choice.RANDOM_WITH_KEYS)::count));
    writers.add(start("rewordings", rewordings::edit));
    writers.add(start("knocks", rewordings::knock));
    writers.add(start("bad posts", () -> BadPosts.play(run, clock.emitter::clusterTimeNs)));
  }

  private void startWatchers(Readers readers) {
    List<String> nodes = run.api.nodes();
    watchers.add(start("first", () -> readers.follow("first", nodes.getFirst(), false)));
    watchers.add(start("last", () -> readers.follow("last", nodes.getLast(), false)));
    watchers.add(start("roaming", () -> readers.follow("roaming", nodes.getFirst(), true)));
    watchers.add(start("ends", readers::askForEnds));
    watchers.add(start("inspector", () -> StatusInspector.watch(run)));
    watchers.add(
        start(
            "acknowledgements",
            () -> {
              while (true) {
                run.watchSources();
                Thread.sleep(25);
              }
            }));
  }

  /** All of a process's emitters share their measure of the cluster's clock. */
  private void watchClock(Emitter emitter) throws InterruptedException {
    while (true) {
      long errorNs = 0;
      for (int i = 0; i < 20; i++) {
        errorNs = Math.max(errorNs, emitter.stats().clockErrorNs());
        Thread.sleep(10);
      }
      long beforeNs = System.nanoTime();
      long timeNs = emitter.clusterTimeNs();
      TimeSpan own = new TimeSpan(beforeNs, System.nanoTime());
      run.history.add(new Entry.ClockError(timeNs, errorNs));
      errorNs = Math.max(errorNs, emitter.stats().clockErrorNs());
      run.history.add(
          new Entry.Clocked(own, TimeSpan.at(timeNs).widened(Math.min(errorNs, DAY_NS))));
    }
  }

  private void startWriters(List<PaymentLoad> payments) {
    payments.forEach(share -> writers.add(start("payments", share::play)));
    for (String name : List.of("poster-a", "poster-b")) {
      writers.add(start(name, new TickPoster(run, name, RetriedPosts.Choice.RANDOM)::count));
    }
    writers.add(start("relay", new TickPoster(run, "relay", RetriedPosts.Choice.RANDOM)::relay));
    writers.add(start("batons", () -> Batons.play(run)));
    writers.add(start("straggler", () -> Straggler.play(run)));
    writers.add(start("restarting source", () -> Restarts.restart(run)));
    writers.add(start("killed source", () -> Restarts.kill(run)));
    writers.add(start("doors", () -> RuleEditor.play(run)));
    writers.add(start("gates", () -> RuleEditor.passGates(run)));
    writers.add(start("rule edit", () -> RuleEditor.editMidway(run)));
  }

  /** Waits until status says that every rule has been judged past the end, and readers agree. */
  private void settle(long endNs, long limitNs, BooleanSupplier level) throws InterruptedException {
    String last;
    int calm = 0;
    do {
      Thread.sleep(500);
      ClusterApi.Answer status = run.api.get(run.api.anyNode(), "/v1/status");
      last = status.body();
      if (status.status() == 200) {
        calm = status.judgedNs() > endNs && level.getAsBoolean() ? calm + 1 : 0;
      }
      if (calm == 4) {
        return;
      }
    } while (System.nanoTime() - limitNs < 0);
    run.history.add(new Entry.Stuck("the cluster or a follower did not catch up: " + last));
  }

  private Thread start(String name, Task task) {
    return Thread.ofPlatform()
        .daemon()
        .name(name)
        .start(() -> {
          try {
            task.run();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          } catch (IOException | RuntimeException e) {
            run.history.add(new Entry.Stuck(name + " stopped: " + e));
          }
        });
  }
}
