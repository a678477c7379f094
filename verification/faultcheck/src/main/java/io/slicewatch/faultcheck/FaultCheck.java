package io.slicewatch.faultcheck;

import io.slicewatch.faultcheck.check.HistoryChecker;
import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.History;
import io.slicewatch.faultcheck.load.ClusterApi;
import io.slicewatch.faultcheck.load.HandOffs;
import io.slicewatch.faultcheck.load.HistoryRecorder;
import io.slicewatch.faultcheck.load.RecordedWorkload;
import io.slicewatch.faultcheck.local.ClusterUnderTest;
import io.slicewatch.faultcheck.local.FaultInjector;
import io.slicewatch.faultcheck.local.FaultKind;
import io.slicewatch.faultcheck.local.Soak;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line of {@code verification/faultcheck/run}. */
@Command(
    name = "verification/faultcheck/run",
    scope = CommandLine.ScopeType.INHERIT,
    showDefaultValues = true,
    exitCodeOnExecutionException = 3,
    footer = "Exit status 1 means that a promise was broken.")
public final class FaultCheck {
  /** As many as verification/faultcheck/run counts for {@code all}. */
  private static final int PARTS = 8;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT)
  boolean help;

  static final class Load {
    @Option(names = "--seed")
    long seed = 1;

    @Option(names = "--seconds")
    int seconds = 90;

    @Option(names = "--rate", description = "Events a second, on average.")
    int rate = 20_000;

    @Option(names = "--sources", description = "Emitters for the bulk of the load.")
    int sources = 32;

    @Option(names = "--settle", description = "Seconds that the cluster gets to catch up after.")
    int settleSeconds = 120;

    @Option(
        names = "--command",
        defaultValue = "${env:SLICEWATCH_COMMAND}",
        description = "The slicewatch command. 'record' can do without.")
    @Nullable Path command;

    // Puts the Python and Node emitters, and their agent, under the faults too. It is off because
    // it needs both languages and a checkout. Use it where you have those. See
    // journal/fault-check.md.
    @Option(
        names = "--scripts",
        description = "Python and Node send events too. It needs both, and a checkout's command.")
    boolean scripts;

    RecordedWorkload workload(Duration sourceWait, boolean shared, InetSocketAddress webhook) {
      return new RecordedWorkload(
          seed,
          Duration.ofSeconds(seconds),
          rate,
          sources,
          sourceWait,
          Duration.ofSeconds(settleSeconds),
          shared,
          webhook,
          command,
          scripts ? RecordedWorkload.Clients.ALL_AND_SCRIPTS : RecordedWorkload.Clients.ALL);
    }
  }

  /**
   * Each of these finds what the others cannot. They are off because they need tools and rights
   * that CI lacks. Turn them on wherever you have those. See journal/fault-check.md.
   */
  static final class Reach {
    @Option(
        names = "--partitions",
        description = "Give each node a network namespace, use TLS, and harm links too.")
    boolean partitions;

    @Option(
        names = "--shim",
        description = "Preload a library into each node, and harm clocks and syncs too.")
    boolean shim;

    @Option(
        names = "--disks",
        description = "Give each node a file system, and fill it and cut its power too.")
    boolean disks;

    @Option(
        names = "--part",
        paramLabel = "1.." + PARTS,
        description = "All three and --scripts, with one share of the faults. 'all' runs each.")
    int part;

    Set<FaultKind.Means> means() {
      return Arrays.stream(FaultKind.Means.values())
          .filter(means ->
              part > 0
                  || switch (means) {
                    case PARTITIONS -> partitions;
                    case SHIM -> shim;
                    case DISKS -> disks;
                  })
          .collect(Collectors.toSet());
    }
  }

  static final class Target {
    @Option(
        names = "--cluster",
        required = true,
        paramLabel = "HOST:PORT,...",
        showDefaultValue = CommandLine.Help.Visibility.NEVER)
    String cluster = "";

    @Option(
        names = "--credentials",
        paramLabel = "FILE",
        defaultValue = "${env:SLICEWATCH_CREDENTIALS}",
        description = "An admin's.")
    @Nullable Path credentials;

    ClusterApi api() throws IOException {
      return new ClusterApi(cluster, credentials);
    }
  }

  static final class Capturer {
    @Option(names = "--host", description = "The address at which 'capture' listens.")
    String host = "127.0.0.1";

    @Option(names = "--port", description = "The port at which 'capture' listens.")
    int port = 12_900;

    InetSocketAddress address() throws UnknownHostException {
      return new InetSocketAddress(InetAddress.getByName(host), port);
    }
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FaultCheck()).execute(arguments));
  }

  @Command(
      name = "record",
      description = "Replace a cluster's rules, load it, record a history and check that.")
  int record(
      @Mixin Load load,
      @Mixin Target target,
      @Option(
              names = "--source-wait",
              paramLabel = "SECONDS",
              defaultValue = "30",
              description = "The cluster's setting.")
          int sourceWaitSeconds,
      @Option(
              names = "--host",
              defaultValue = "127.0.0.1",
              description = "The name or address at which the nodes reach this machine's webhook.")
          String host,
      @Option(names = "--webhook-port", defaultValue = "0", description = "0 is any that is free.")
          int webhookPort,
      @Option(names = "--out", required = true, paramLabel = "FILE") Path out)
      throws IOException, InterruptedException {
    RecordedWorkload workload =
        load.workload(
            Duration.ofSeconds(sourceWaitSeconds), true, new InetSocketAddress(host, webhookPort));
    try (History history = new History(out)) {
      new HistoryRecorder(target.api(), history, workload).record(() -> {});
      return report(history.entries());
    }
  }

  @Command(name = "hold", description = "Hand keys to 'capture' with no tag, and count the alerts.")
  int hold(
      @Mixin Target target,
      @Mixin Capturer capturer,
      @Option(names = "--keys", paramLabel = "N", defaultValue = "100000") int keys,
      @Option(
              names = "--pause-us",
              paramLabel = "N",
              defaultValue = "0",
              description = "Microseconds between a hold and telling of it.")
          long pauseUs)
      throws IOException, InterruptedException {
    if (keys < 1) {
      System.err.println("hold needs at least one key");
      return 2;
    }
    Duration pause = Duration.of(pauseUs, ChronoUnit.MICROS);
    return new HandOffs(target.api()).hold(capturer.address(), keys, pause, System.out) ? 0 : 1;
  }

  @Command(name = "capture", description = "Capture the keys that one run of 'hold' hands over.")
  void capture(@Mixin Target target, @Mixin Capturer capturer) throws IOException {
    new HandOffs(target.api()).capture(capturer.address());
  }

  @Command(name = "check", description = "Check a history.")
  int check(
      @Parameters(paramLabel = "HISTORY") Path file,
      @Option(
              names = "--faults",
              paramLabel = "FILE",
              description = "Faults to report waits for, as lines of Unix seconds and a label.")
          @Nullable Path faults)
      throws IOException {
    List<Entry> history = new ArrayList<>(History.read(file));
    for (String line : faults == null ? List.<String>of() : Files.readAllLines(faults)) {
      String[] words = line.trim().split("\\s+", 2);
      if (words.length == 2) {
        long atMs = Math.round(Double.parseDouble(words[0]) * 1000);
        history.add(new Entry.Fault(words[1], atMs, atMs, false));
      }
    }
    return report(history);
  }

  @Command(name = "local", description = "Run nodes here, harm them under load, and check.")
  int local(
      @Mixin Load load,
      @Option(names = "--nodes", paramLabel = "N", defaultValue = "3") int nodes,
      @Option(names = "--memory", paramLabel = "SIZE", defaultValue = "2g") String memory,
      @Option(names = "--port", paramLabel = "P", defaultValue = "12000") int port,
      @Mixin Reach reach,
      @Option(
              names = "--faults",
              paramLabel = "FAULT",
              split = ",",
              description = "Only these, of: ${COMPLETION-CANDIDATES}.")
          @Nullable List<FaultKind> only,
      @Option(
              names = "--rounds",
              paramLabel = "N",
              defaultValue = "1",
              description = "More than one is a soak: runs of --seconds each, on one cluster.")
          int rounds,
      @Option(
              names = "--data",
              paramLabel = "DIR",
              description = "A new folder for the nodes, their logs and the history.")
          @Nullable Path data)
      throws IOException, InterruptedException {
    Path command = load.command;
    Set<FaultKind.Means> means = reach.means();
    load.scripts |= reach.part > 0;
    List<FaultKind> faultKinds =
        only != null
            ? only
            : IntStream.range(0, FaultKind.values().length)
                .filter(index -> reach.part == 0 || index % PARTS == reach.part - 1)
                .mapToObj(index -> FaultKind.values()[index])
                .filter(h -> h.isPossibleWith(means))
                .filter(h -> rounds == 1 || !h.sparesNobody())
                .toList();
    if (command == null
        || faultKinds.isEmpty()
        || nodes < 3
        || nodes > ClusterUnderTest.MOST_NODES
        || !faultKinds.stream().allMatch(h -> h.isPossibleWith(means))) {
      System.err.println(
          "local needs --command, 3 to 12 nodes, and the options that its faults need");
      return 2;
    }
    Path folder =
        data == null ? Files.createTempDirectory("faultcheck") : Files.createDirectory(data);
    System.err.println("the nodes' folders, their logs and the history are in " + folder);
    try (ClusterUnderTest cluster =
        new ClusterUnderTest(command, folder.toAbsolutePath(), port, memory, means)) {
      // A round ends with a list of all its verdicts, and those of earlier rounds may expire.
      Duration round = Duration.ofSeconds(2L * load.seconds + 3L * load.settleSeconds);
      cluster.found(nodes, rounds > 1 ? round : Duration.ofDays(1));
      boolean whole = reach.part > 0 || only != null;
      InetSocketAddress webhook =
          new InetSocketAddress(cluster.clientHost(), port + ClusterUnderTest.MOST_NODES);
      RecordedWorkload workload = load.workload(ClusterUnderTest.SOURCE_WAIT, false, webhook);
      FaultInjector injector = new FaultInjector(cluster, load.seed, rounds > 1);
      if (rounds > 1) {
        return new Soak(cluster, injector, faultKinds).run(rounds, workload, folder) ? 0 : 1;
      }
      try (History history = new History(folder.resolve("history.jsonl"))) {
        new HistoryRecorder(cluster.api(), history, workload)
            .record(() -> injector.run(faultKinds, workload.length(), whole, history));
        injector.requireHealth(history);
        return report(history.entries());
      }
    }
  }

  private static int report(List<Entry> history) {
    return HistoryChecker.report(history, System.out) ? 0 : 1;
  }
}
