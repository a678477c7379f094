package io.slicewatch.feeds.logs;

import io.slicewatch.emitter.host.SourceHost;
import io.slicewatch.feeds.Nodes;
import io.slicewatch.feeds.RareWarning;
import io.slicewatch.feeds.Relay;
import io.slicewatch.feeds.logs.FollowedFiles.Marks;
import io.slicewatch.feeds.logs.TailState.Saved;
import io.slicewatch.traces.Declarations;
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
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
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
 */
public final class LogRelay implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogRelay.class);
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final Duration COUNT_EVERY = Duration.ofMinutes(1);

  /** A batch may pass this by one line, and by what is added to its lines. */
  private static final int MOST_BATCH_BYTES = Relay.BATCH_BYTES;

  private static final int LEAST_BATCH_BYTES = 4 << 10;
  private static final int MOST_SURPRISES = 3;

  private final TailSettings settings;
  private final FilePatterns patterns;
  private final Relay relay;
  private final TailState state;
  private final RelayedLog log;
  private final Declarations noTypes;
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

  /** Where a gap starts that the next batch is to tell of: 0 for the last promise. */
  private @Nullable Long lossFromNs;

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
        System::nanoTime);
  }

  LogRelay(TailSettings settings, Nodes nodes, String boot, LongSupplier nanoTime)
      throws IOException {
    this.settings = settings;
    this.nanoTime = nanoTime;
    this.patterns = new FilePatterns(settings.patterns());
    this.relay = new Relay(nodes);
    this.state = new TailState(settings.stateFolder(), boot, settings.patterns());
    this.noTypes = new Declarations(List.of(), settings.layout());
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
      if (!isTaken) {
        followed.close();
      }
    }
    return !isTaken || followed.hasBacklog();
  }

  private FollowedFiles start() throws IOException {
    RelayBatch.Receipt known = relay.ask(log);
    boolean isNew = known.position() == RelayBatch.NO_POSITION;
    boolean hadBegun = taken != null;
    position = Math.max(0, known.position());
    taken = state.find(known.position(), known.bookmark());
    lossFromNs = null;
    FollowedFiles followed = new FollowedFiles(patterns, settings, nanoTime);
    try {
      if (taken != null) {
        followed.resume(taken.marks());
      } else if (!isNew) {
        followed.startAtEnds();
        noteSurprise(hadBegun);
        lossFromNs = 0L;
      } else if (followed.startAtEnds() && (hadBegun || !settings.isFresh())) {
        LOG.info(
            "what the log files have so far is a gap for {}. If it does not matter, give --fresh",
            settings.types() == null ? "every rule, since there is no --types" : settings.types());
        lossFromNs = 1L;
      }
    } catch (IOException e) {
      followed.close();
      throw e;
    }
    return followed;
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
    followed.look(nowNs);
    LogLines lines =
        new LogLines(
            noTypes,
            nowNs,
            batchBytes == LEAST_BATCH_BYTES ? LEAST_BATCH_BYTES : Integer.MAX_VALUE);
    followed.read(lines, batchBytes, nowNs);
    List<RelayBatch.Loss> losses = losses(followed);
    Marks marks = followed.marks();
    Saved next = taken;
    if (next == null || !next.marks().equals(marks) || !losses.isEmpty()) {
      long number = ThreadLocalRandom.current().nextLong();
      next = new Saved(position + Math.max(1, lines.records.size()), number, marks);
      state.save(position, next);
    }
    RelayBatch.Receipt receipt =
        relay.receiptOf(
            new RelayBatch(header(followed, next, losses), lines.records), lines::placeOf);
    // A receipt has a bookmark only if the cluster was elsewhere, perhaps by an earlier try of
    // this.
    if (receipt.position() != next.position()
        || (receipt.bookmark() != null && receipt.bookmark() != next.number())) {
      return false;
    }
    if (next.position() > position) {
      state.taken(next);
    }
    taken = next;
    position = next.position();
    lossFromNs = null;
    batchBytes = Math.min(MOST_BATCH_BYTES, batchBytes + batchBytes / 8);
    count(followed, lines);
    return true;
  }

  private List<RelayBatch.Loss> losses(FollowedFiles followed) {
    List<RelayBatch.Loss> losses = new ArrayList<>();
    List<String> reasons = followed.takeLoss();
    reasons.forEach(why -> LOG.warn("there is a gap, since {}", why));
    if (lossFromNs != null || !reasons.isEmpty()) {
      losses.add(
          relay.lossUntilNow(lossFromNs == null ? 0 : lossFromNs, settings.timeError().toNanos()));
    }
    return losses;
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

  private void count(FollowedFiles followed, LogLines lines) {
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
  private @Nullable String doubtOfOptions(FollowedFiles followed, LogLines lines) {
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
  public void close() throws IOException {
    state.close();
    if (files != null) {
      files.close();
    }
  }
}
