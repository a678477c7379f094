package io.slicewatch.feeds.logs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.feeds.Nodes;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.traces.relay.RelayBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A relay of the files in one folder, on a clock that the test moves, and a stand-in for a lane.
 */
final class TailRig implements Nodes, AutoCloseable {
  static final Duration DELAY = Duration.ofSeconds(1);

  /** What the next call does in place of answering. */
  enum Kill {
    NONE,
    BEFORE_ARRIVAL,
    AFTER_ARRIVAL,
    /** The batch arrives just before the successor's first. */
    ON_THE_WAY
  }

  static final class Killed extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** A record, and what had been promised when it came. */
  record Arrival(String text, long timeNs, long promisedNs) {}

  record Gap(long fromNs, long untilNs, @Nullable String spelling) {
    boolean has(long timeNs) {
      return fromNs <= timeNs && timeNs <= untilNs;
    }
  }

  interface Action {
    void run() throws IOException;
  }

  final Path logs;
  final List<Arrival> arrivals = new ArrayList<>();
  final List<Gap> gaps = new ArrayList<>();
  long nowNs = 1_800_000_000_000_000_000L;
  long promisedNs;
  Kill kill = Kill.NONE;
  String boot = "first";
  String pattern = "*.log";
  String eventColumn = "event";
  String sourceColumn = TraceOptions.NO_COLUMN;
  boolean isFresh = true;
  boolean hasWholeSeconds;

  /** Whether the relay may inspect the processes that write. Only this one does. */
  boolean seesWriters;

  int mostBytes = RelayBatch.MAX_BYTES;

  final Path state;
  long position = RelayBatch.NO_POSITION;
  @Nullable Long bookmark;

  private @Nullable Action outage;
  private @Nullable RelayBatch onTheWay;
  private @Nullable LogRelay relay;

  TailRig(Path folder) throws IOException {
    this.logs = Files.createDirectories(folder.resolve("logs")).toRealPath();
    this.state = folder.resolve("state");
  }

  String event(Object key) {
    return "{\"event\":\"e\",\"time\":%d,\"k\":\"%s\"}\n".formatted(nowNs, key);
  }

  void write(String file, String text) throws IOException {
    Files.createDirectories(logs.resolve(file).getParent());
    Files.writeString(logs.resolve(file), text, CREATE, APPEND);
  }

  void move(String from, String to) throws IOException {
    Files.move(logs.resolve(from), logs.resolve(to));
  }

  void pass(Duration time) {
    nowNs += time.toNanos();
  }

  /** Sends one batch, with a new relay if none runs. */
  boolean step() throws IOException {
    pass(Duration.ofMillis(100));
    if (relay == null) {
      TraceOptions layout =
          new TraceOptions(
              eventColumn, "time", sourceColumn, "none", "none", null, null, false, null);
      TailSettings settings =
          new TailSettings(
              "logs",
              List.of(logs + "/" + pattern),
              state,
              layout,
              null,
              DELAY,
              Duration.ZERO,
              hasWholeSeconds,
              isFresh);
      relay = new LogRelay(settings, this, boot, this::deletedFiles, () -> nowNs);
    }
    try {
      return relay.step();
    } catch (Killed _) {
      close();
      return true;
    }
  }

  private DeletedFiles deletedFiles() {
    return DeletedFiles.of(seesWriters ? List.of(Path.of("/proc/self")) : List.of(), seesWriters);
  }

  /** Takes a step whose first call hangs while something happens. That may {@link #watch}. */
  void stepInAnOutage(Action meanwhile) throws IOException {
    outage = meanwhile;
    step();
  }

  /** Does what the relay's second thread does while a call hangs. */
  void watch() {
    pass(Duration.ofMillis(200));
    Objects.requireNonNull(relay).watch();
  }

  boolean isRunning() {
    return relay != null;
  }

  /** Rotates a file with the real logrotate. */
  void logrotate(String file, String... options) throws IOException {
    Path config = logs.resolveSibling("logrotate.conf");
    Files.writeString(
        config,
        "%s {\nmissingok\n%s\n}\n".formatted(logs.resolve(file), String.join("\n", options)));
    Files.setPosixFilePermissions(config, PosixFilePermissions.fromString("rw-r--r--"));
    shell("/usr/sbin/logrotate --force --state ../logrotate.state ../logrotate.conf");
  }

  /** Runs a command in the logs' folder, at other times of the file system's than all else. */
  void shell(String command) throws IOException {
    awaitTick();
    Process process =
        new ProcessBuilder("sh", "-ec", command)
            .directory(logs.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue()).as("%s: %s", command, output).isZero();
    awaitTick();
  }

  /**
   * Waits until files get later times than any so far. Their clock moves every few milliseconds.
   */
  void awaitTick() throws IOException {
    for (FileTime before = stamp(); stamp().equals(before); ) {
      Thread.onSpinWait();
    }
  }

  private FileTime stamp() throws IOException {
    Path probe = Files.createFile(logs.resolveSibling("tick"));
    FileTime time = Files.getLastModifiedTime(probe);
    Files.delete(probe);
    return time;
  }

  /** The files in the logs' folder that this process has open. */
  Set<Path> openFiles() throws IOException {
    Set<Path> open = new HashSet<>();
    for (Path descriptor : FilePatterns.entriesOf(Path.of("/proc/self/fd"))) {
      try {
        open.add(Files.readSymbolicLink(descriptor));
      } catch (NoSuchFileException closed) {
        // It was the listing's own, or another thread's.
      }
    }
    open.removeIf(path -> !path.startsWith(logs));
    return open;
  }

  /** Relays all that there is. */
  void run() throws IOException {
    for (int idle = 0; idle < 3; ) {
      idle = step() ? 0 : idle + 1;
    }
  }

  @Nullable String doubtOfOptions() {
    return relay == null ? null : relay.doubtOfOptions;
  }

  long ignoredLines() {
    return relay == null ? 0 : relay.ignoredLines();
  }

  /** Each record's key, or else all of it. */
  List<String> keys() {
    return arrivals.stream()
        .map(each -> each.text.replaceFirst("(?s)^\\{.*\"k\":\"(.*)\"}\\s*$", "$1"))
        .toList();
  }

  /** Ends the relay, which does nothing more at its end than a killed one. */
  @Override
  public void close() throws IOException {
    if (relay != null) {
      relay.close();
      relay = null;
    }
  }

  @Override
  public Nodes forLog(int nodesOn) {
    return this;
  }

  @Override
  public RelayBatch.Time time() {
    return new RelayBatch.Time(nowNs, 0);
  }

  @Override
  public RelayBatch.Receipt relay(RelayBatch batch) {
    Action meanwhile = outage;
    outage = null;
    try {
      if (meanwhile != null) {
        meanwhile.run();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (batch.header().from() == RelayBatch.NO_POSITION) {
      return take(batch);
    } else if (batch.encode().length > mostBytes) {
      throw new TooLarge("too large");
    } else if (onTheWay != null) {
      take(onTheWay);
      onTheWay = null;
    }
    Kill now = kill;
    kill = Kill.NONE;
    switch (now) {
      case NONE -> {
        return take(batch);
      }
      case AFTER_ARRIVAL -> take(batch);
      case ON_THE_WAY -> onTheWay = batch;
      case BEFORE_ARRIVAL -> {}
    }
    throw new Killed();
  }

  private RelayBatch.Receipt take(RelayBatch batch) {
    RelayBatch.Header header = batch.header();
    if (header.from() < 0 || (position >= 0 && header.from() != position)) {
      return new RelayBatch.Receipt(position, 0, 0, 0, 0, null, bookmark);
    }
    batch
        .records()
        .forEach(each ->
            arrivals.add(new Arrival(new String(each.value(), UTF_8), each.timeNs(), promisedNs)));
    header
        .losses()
        .forEach(loss ->
            gaps.add(
                new Gap(
                    loss.fromNs() > 0 ? loss.fromNs() : promisedNs + 1,
                    loss.untilNs(),
                    loss.spelling())));
    promisedNs = Math.max(promisedNs, header.promiseNs());
    position = header.next();
    bookmark = header.bookmark();
    return new RelayBatch.Receipt(position, 0, 0, 0, 0, null);
  }
}
