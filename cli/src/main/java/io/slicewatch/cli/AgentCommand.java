package io.slicewatch.cli;

import io.slicewatch.emitter.SpoolAgent;
import io.slicewatch.feeds.clients.ClientAgent;
import io.slicewatch.feeds.logs.LogRelay;
import io.slicewatch.feeds.logs.TailSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Relays the spools that this host's emitters cannot send themselves. */
@Command(
    name = "agent",
    sortOptions = false,
    description = {
      "Send the events of this host's Python, Node and Go emitters, and the last events of Java"
          + " processes that die here. With --tail, also send the lines of its log files.",
      "Run one on each host, as the applications' user. It runs until it is stopped, and then waits"
          + " for the emitters to end, sends the rest of their events and closes their sources."
    })
final class AgentCommand implements Callable<Integer> {
  private static final long POLL_NS = 20_000_000;

  /** An emitter that is used after its close starts a new source, a moment later. */
  private static final long LULL_NS = 300_000_000;

  @Mixin ClusterOption cluster;

  @Option(
      names = "--spool-dir",
      paramLabel = "DIR",
      defaultValue = "${env:SLICEWATCH_SPOOL_DIR}",
      description = "Where the emitters keep spools. Default: $SLICEWATCH_SPOOL_DIR, or theirs.")
  @Nullable Path spoolDirectory;

  // Lets one agent serve pods that run as different users. It is off because every user can then
  // write to the folder. Turn it on for a DaemonSet. See journal/pods-that-die.md.
  @Option(
      names = "--all-users",
      description = "Let every user keep spools in --spool-dir. The agent must run as root.")
  boolean allUsers;

  @Option(
      names = "--drain",
      paramLabel = "DURATION",
      converter = Units.Time.class,
      description =
          "How long it goes on after SIGTERM or SIGINT while emitters are left. Default: 25s.")
  Duration drain = Duration.ofSeconds(25);

  @Mixin TailOptions tail;

  private volatile boolean hasFailed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    TailSettings logFiles = tail.settings();
    CompletableFuture<Runnable> onStop = new CompletableFuture<>();
    // A signal may come while the agent starts, and the hook then waits for that to end.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> onStop.join().run()));
    try {
      BlockedSignals.exitOnNext();
      String addresses = String.join(",", cluster.endpoints());
      Path named =
          spoolDirectory == null || spoolDirectory.toString().isEmpty() ? null : spoolDirectory;
      if (allUsers && named == null) {
        throw CommandFailure.badInput("--all-users needs --spool-dir");
      } else if (allUsers && named != null) {
        ClientAgent.openToAllUsers(named);
      }
      SpoolAgent spools =
          SpoolAgent.start(addresses, cluster.credentials(), spoolDirectory, System.out::println);
      System.err.println("watching for the spools of dead processes");
      ClientAgent clients =
          new ClientAgent(named, allUsers, RelayCalls.of(cluster), Terminal::println);
      onStop.complete(() -> {
        if (!hasFailed) {
          Runtime.getRuntime().halt(drain(clients, spools));
        }
      });
      if (logFiles == null) {
        clients.run();
      } else {
        runBoth(clients, logFiles);
      }
    } finally {
      hasFailed = true;
      onStop.complete(() -> {});
    }
    return 0;
  }

  /** Runs until one of the two fails. */
  private void runBoth(ClientAgent clients, TailSettings logFiles)
      throws IOException, InterruptedException {
    CompletableFuture<Void> failure = new CompletableFuture<>();
    BiConsumer<String, Callable<?>> start =
        (name, work) ->
            Thread.ofPlatform()
                .daemon()
                .name(name)
                .start(() -> {
                  try {
                    work.call();
                  } catch (Throwable e) {
                    failure.completeExceptionally(e);
                  }
                });
    start.accept(
        "clients",
        () -> {
          clients.run();
          return 0;
        });
    start.accept(
        "log-files",
        () -> {
          try (LogRelay logs = new LogRelay(logFiles, RelayCalls.of(cluster))) {
            logs.run(Terminal::println);
          }
          return 0;
        });
    try {
      failure.get();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IllegalArgumentException wrong ->
            throw CommandFailure.badInput(String.valueOf(wrong.getMessage()));
        case RuntimeException other -> throw other;
        case IOException other -> throw other;
        case null, default -> throw new IllegalStateException(e);
      }
    }
  }

  /**
   * Waits while the other threads send, and gives the exit status. The source of an emitter that
   * still runs is never closed, since its later events would then be missed without a gap.
   */
  private int drain(ClientAgent clients, SpoolAgent spools) {
    System.err.println("stopping once the emitters have ended, or in " + Units.textOf(drain));
    long startNs = System.nanoTime();
    long busyNs = startNs;
    while (!clients.handOver()) {
      boolean isBusy = clients.hasOpenSources() || spools.hasSpoolsLeft();
      long nowNs = System.nanoTime();
      boolean isTimeUp = Duration.ofNanos(nowNs - startNs).compareTo(drain) >= 0;
      busyNs = isBusy ? nowNs : busyNs;
      if (isBusy && isTimeUp) {
        System.err.println(
            "slicewatch: some emitters still run or have unsent events, so their sources stay open."
                + " Start another agent on the same folder, or they may become gaps");
        return CommandFailure.UNFINISHED;
      } else if (isTimeUp || nowNs - busyNs >= LULL_NS) {
        return 0;
      }
      LockSupport.parkNanos(POLL_NS);
    }
    System.err.println("another agent has taken over");
    return 0;
  }
}
