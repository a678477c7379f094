package io.slicewatch.feeds.logs;

import io.slicewatch.emitter.host.SourceHost;
import io.slicewatch.feeds.Nodes;
import io.slicewatch.feeds.RareWarning;
import io.slicewatch.feeds.Relay;
import io.slicewatch.feeds.logs.TailState.Saved;
import io.slicewatch.feeds.logs.WatchedFiles.Sighting;
import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.traces.relay.RelayedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Relays a host's log files as one source, whose position stands for an offset in each of them.
 *
 * <p>The cluster takes a batch only if it starts at the position where the last one ended, and the
 * {@link TailState} has the offsets for that position. So no line counts twice, and none is left
 * out, wherever the agent is killed. Where there are no offsets for the cluster's position, it goes
 * on from the files' ends, after a gap.
 *
 * <p>A call waits for as long as the cluster is away, so a second thread watches the files
 * meanwhile. The files and the state are touched only under this object's lock, which no call is
 * made with.
 */
public final class LogRelay implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogRelay.class);
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final Duration COUNT_EVERY = Duration.ofMinutes(1);

  /** A batch may pass this by one line, and by what is added to its lines. */
  private static final int MOST_BATCH_BYTES = Relay.BATCH_BYTES;

  private static final int LEAST_BATCH_BYTES = 4 << 10;
  private static final int MOST_SURPRISES = 3;

  /**
   * The backlog of an agent that ended this long ago, without ever reaching a cluster, is a gap.
   */
  private static final Duration OLDEST_ORIGIN = Duration.ofMinutes(15);

  private final TailSettings settings;
  private final WatchedFiles watched;
  private final Relay relay;
  private final TailState state;
  private final RelayedLog log;
  private final LongSupplier nanoTime;
  private final RareWarning trouble = new RareWarning(LOG);
  private final Map<String, RareWarning> misnamed = new HashMap<>();

  /** What the last batch suggested to be wrong with the options, if anything. */
  @Nullable String doubtOfOptions;

  /** Null until they have been put where the cluster's position says. */
  private @Nullable FollowedFiles files;

  /** The last batch that the cluster has taken. Null while it has had none from these files. */
  private @Nullable Saved taken;

  private long position;

  /**
   * Null unless the next batch is the first from a {@link TailOrigin}. That has these gaps and a
   * promise, and no lines, since a gap for a line starts at the last promise.
   */
  private @Nullable List<RelayBatch.Loss> opening;

  private boolean isOriginOwn;
  private boolean isClosed;
  private long promisedNs;
  private long lookedNanos;

  private int batchBytes = MOST_BATCH_BYTES;
  private int surprises;
  private long surprisedNanos;
  private long relayedLines;
  private long ignoredLines;
  private long countedNanos;

  /**
   * Waits until no other agent has the same state.
   *
   * @throws IllegalArgumentException if a pattern is malformed
   */
  public LogRelay(TailSettings settings, Nodes nodes) throws IOException {
    this(
        settings,
        nodes,
        Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip(),
        DeletedFiles::ofTheHost,
        System::nanoTime);
  }

  LogRelay(
      TailSettings settings,
      Nodes nodes,
      String boot,
      Supplier<DeletedFiles> deletedFiles,
      LongSupplier nanoTime)
      throws IOException {
    this.settings = settings;
    this.nanoTime = nanoTime;
    FilePatterns patterns = new FilePatterns(settings.patterns());
    this.relay = new Relay(nodes);
    this.state = new TailState(settings.stateFolder(), boot, settings.patterns());
    this.watched =
        new WatchedFiles(
            patterns, settings.stateFolder().toRealPath(), deletedFiles, state.seen(), nanoTime);
    this.countedNanos = nanoTime.getAsLong();
    this.log =
        new RelayedLog(
            settings.name(),
            0,
            settings.types(),
            settings.layout(),
            settings.delay().toNanos(),
            SourceHost.OF_PROCESS,
            false,
            null,
            true,
            null);
  }

  /**
   * Runs until it is interrupted, and says once when the rules have begun to wait for the files.
   */
  public void run(Consumer<String> out) throws InterruptedException {
    Thread watcher = Thread.ofPlatform().daemon().name("log-watcher").start(this::keepWatching);
    try {
      keepRelaying(out);
    } finally {
      watcher.interrupt();
    }
  }

  private void keepWatching() {
    try {
      while (true) {
        Thread.sleep(LOOK_EVERY);
        watch();
      }
    } catch (InterruptedException _) {
      // The relay has ended.
    }
  }

  /** Looks at the files, unless a batch has just done so. */
  synchronized void watch() {
    if (!isClosed && nanoTime.getAsLong() - lookedNanos > LOOK_EVERY.toNanos() * 3 / 2) {
      try {
        watched.look();
        state.save(watched.seen());
      } catch (IOException e) {
        trouble.warn("the log files cannot be watched: " + e);
      }
    }
  }

  private void keepRelaying(Consumer<String> out) throws InterruptedException {
    for (boolean isReady = false; ; ) {
      long startNanos = System.nanoTime();
      boolean hasMore = false;
      try {
        hasMore = step();
      } catch (IOException e) {
        trouble.warn("rules wait, since the log files cannot be followed: " + e);
      }
      if (!isReady && taken != null && files != null) {
        isReady = true;
        out.accept("ready: following %d log files as %s".formatted(files.count(), log.name()));
      }
      Thread.sleep(hasMore ? Duration.ZERO : LOOK_EVERY.minusNanos(System.nanoTime() - startNanos));
    }
  }

  /** Sends one batch, and tells whether the next is due at once. */
  boolean step() throws IOException {
    FollowedFiles followed = files != null ? files : start();
    // Unless the batch is taken, the offsets are ahead of the cluster.
    boolean isTaken = false;
    try {
      isTaken = send(followed);
    } catch (Nodes.TooLarge refused) {
      if (batchBytes == LEAST_BATCH_BYTES) {
        throw refused;
      }
      batchBytes = Math.max(LEAST_BATCH_BYTES, batchBytes / 2);
    } finally {
      files = isTaken ? followed : null;
    }
    return !isTaken || followed.hasBacklog();
  }

  private FollowedFiles start() throws IOException {
    synchronized (this) {
      if (state.hasMarks()) {
        watched.look();
        state.save(watched.seen());
      } else {
        var _ = origin();
      }
    }
    RelayBatch.Receipt known = relay.ask(log);
    boolean hadBegun = taken != null;
    position = Math.max(0, known.position());
    synchronized (this) {
      taken = state.find(known.position(), known.bookmark());
    }
    opening = null;
    if (taken != null) {
      return new FollowedFiles(watched, settings, taken.marks(), taken.completeNs(), nanoTime);
    }
    TailOrigin origin = origin();
    long fromNs = relay.earliestNs() - (nanoTime.getAsLong() - origin.fromNanos());
    long untilNs = origin.untilNanos() - nanoTime.getAsLong() + relay.latestNs();
    long errorNs = settings.timeError().toNanos();
    if (known.position() != RelayBatch.NO_POSITION) {
      noteSurprise(hadBegun);
      opening = List.of(RelayBatch.Loss.sinceThePromise(RelayBatch.Cause.LATE, untilNs + errorNs));
    } else if (promisedNs > 0) {
      LOG.warn("there is a gap, since the cluster has forgotten {}", log.name());
      opening = List.of(new RelayBatch.Loss(RelayBatch.Cause.LATE, promisedNs, untilNs + errorNs));
    } else {
      opening = origin.losses(settings, fromNs, untilNs);
      if (!opening.isEmpty()) {
        LOG.info(
            "the events that the log files have so far are a gap. If they do not matter, give --fresh");
      }
    }
    return new FollowedFiles(watched, settings, origin.marks(), fromNs, nanoTime);
  }

  /** Gives the origin that has been saved, or else saves one. */
  private synchronized TailOrigin origin() throws IOException {
    TailOrigin saved = state.origin();
    boolean isAlike = saved != null && saved.settings().equals(settings.toString());
    if (saved != null
        && isAlike
        && (isOriginOwn || nanoTime.getAsLong() - saved.fromNanos() < OLDEST_ORIGIN.toNanos())) {
      isOriginOwn = true;
      return saved;
    }
    TailOrigin origin = TailOrigin.take(watched, settings, nanoTime);
    origin = isAlike ? origin.withMore() : origin;
    state.save(origin, watched.seen());
    isOriginOwn = true;
    return origin;
  }

  private void noteSurprise(boolean hadBegun) {
    LOG.warn(
        "there is a gap, since {} has no offsets for where the cluster has got to. The host has"
            + " restarted, the patterns have changed, or a disk was lost or restored",
        settings.stateFolder());
    long nowNanos = nanoTime.getAsLong();
    surprises = nowNanos - surprisedNanos > COUNT_EVERY.toNanos() ? 0 : surprises;
    surprisedNanos = nowNanos;
    if (hadBegun && ++surprises >= MOST_SURPRISES) {
      throw new IllegalArgumentException(
          "another agent relays log files as " + log.name() + ". Give each its own --name");
    }
  }

  private boolean send(FollowedFiles followed) throws IOException {
    long nowNs = relay.earliestNs();
    LogRecords lines =
        new LogRecords(
            settings.layout(),
            nowNs,
            batchBytes == LEAST_BATCH_BYTES ? LEAST_BATCH_BYTES : Integer.MAX_VALUE);
    List<RelayBatch.Loss> losses = new ArrayList<>(Objects.requireNonNullElse(opening, List.of()));
    List<Sighting> accountedFor = List.of();
    boolean hasLoss = false;
    Saved next = taken;
    synchronized (this) {
      if (opening == null) {
        followed.read(lines, batchBytes, nowNs);
        lookedNanos = nanoTime.getAsLong();
        accountedFor = watched.unmarked();
        hasLoss = watched.sendLosses();
      }
      TailMarks marks = followed.marks();
      if (next == null || !next.marks().equals(marks) || hasLoss) {
        long number = ThreadLocalRandom.current().nextLong();
        long end = position + Math.max(1, lines.records.size());
        next = new Saved(end, number, marks, followed.completeNs());
        state.save(position, next, watched.seen());
      } else {
        state.save(watched.seen());
      }
    }
    if (hasLoss) {
      losses.add(relay.lossSinceThePromise(settings.timeError().toNanos()));
    }
    RelayBatch.Header header = header(followed, next, losses);
    RelayBatch.Receipt receipt =
        relay.receiptOf(new RelayBatch(header, lines.records), lines::placeOf);
    // A receipt has a bookmark only if the cluster was elsewhere, perhaps by an earlier try of
    // this.
    if (receipt.position() != next.position()
        || (receipt.bookmark() != null && receipt.bookmark() != next.number())) {
      return false;
    }
    boolean hasMoved = next.position() > position;
    taken = next;
    position = next.position();
    promisedNs = Math.max(promisedNs, header.promiseNs());
    opening = null;
    synchronized (this) {
      followed.taken();
      watched.taken(accountedFor);
      if (hasMoved) {
        state.taken(next, watched.seen());
      }
    }
    batchBytes = Math.min(MOST_BATCH_BYTES, batchBytes + batchBytes / 8);
    count(followed, lines);
    return true;
  }

  private RelayBatch.Header header(
      FollowedFiles followed, Saved next, List<RelayBatch.Loss> losses) {
    return new RelayBatch.Header(
            log,
            position,
            next.position(),
            settings.timeError().toNanos(),
            Math.max(0, followed.completeNs() - log.delayNs()),
            0,
            losses,
            false,
            next.number(),
            followed.hasBacklog() ? Long.valueOf(RelayBatch.ANY_TIME) : null,
            null)
        .inWholeSecondsIf(settings.hasWholeSeconds());
  }

  private void count(FollowedFiles followed, LogRecords lines) {
    relayedLines += lines.records.size();
    ignoredLines += lines.ignored;
    doubtOfOptions = doubtOfOptions(followed, lines);
    if (doubtOfOptions != null) {
      misnamed.computeIfAbsent(doubtOfOptions, _ -> new RareWarning(LOG)).warn(doubtOfOptions);
    }
    if (lines.ignored > 0
        && (ignoredLines == lines.ignored
            || nanoTime.getAsLong() - countedNanos >= COUNT_EVERY.toNanos())) {
      countedNanos = nanoTime.getAsLong();
      LOG.info(
          "since the start, {} lines were relayed, and {} were ignored as no events",
          relayedLines,
          ignoredLines);
    }
  }

  /** With a wrong name in an option, rules would go on as if the services did nothing. */
  private @Nullable String doubtOfOptions(FollowedFiles followed, LogRecords lines) {
    if (relayedLines == 0 && followed.count() == 0) {
      return "no file matches %s so far. Is --tail right?".formatted(settings.patterns());
    } else if (relayedLines == 0 && lines.ignoredObjects > 0) {
      return "no line so far has its type in the member '%s', so none is an event. Is --event-column right?"
          .formatted(settings.layout().eventColumn());
    }
    return lines.hasUntimed
        ? "a line has no member '%s', so it is a gap if it is an event. Is --time-column right?"
            .formatted(settings.layout().timeColumn())
        : null;
  }

  long ignoredLines() {
    return ignoredLines;
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    state.close();
    watched.close();
  }
}
