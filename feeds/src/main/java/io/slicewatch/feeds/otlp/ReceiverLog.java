package io.slicewatch.feeds.otlp;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.slicewatch.feeds.Relay;
import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.traces.relay.RelayedLog;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;

/**
 * The receiver's own source. It has rules wait for the stated delay, and relays the records that
 * have no numbers. Nothing shows whether one of those is missing, so all its time is a gap.
 */
final class ReceiverLog {
  /** Each stretch of the gap is reported for each rule, so they are long. */
  private static final long STRETCH_NS = Duration.ofMinutes(10).toNanos();

  private static final long RENEW_BEFORE_NS = Duration.ofSeconds(5).toNanos();
  private static final int REMEMBERED_RECORDS = 1 << 20;

  /** Positions advance at random, so that a second receiver of this name cannot keep in step. */
  private static final int LONGEST_STRIDE = 1 << 20;

  private record Export(List<OtlpRecord> records, CompletableFuture<Boolean> accepted) {}

  private final OtlpSettings settings;
  private final RelayedLog log;
  private final Relay relay;
  private final LongSupplier clock;
  private final OpenExports open;
  private final SeenRecords seen;
  private final BlockingQueue<Export> waiting = new LinkedBlockingQueue<>();
  private long position;
  private long gapUntilNs;

  /** Every batch repeats the latest stretch, and a lane logs that once in each of its terms. */
  private List<RelayBatch.Loss> losses = List.of();

  /** Waits for the cluster to say where the last receiver of this name stopped. */
  ReceiverLog(OtlpSettings settings, Relay relay, LongSupplier clock, OpenExports open) {
    this.settings = settings;
    this.log = settings.receiverLog();
    this.relay = relay;
    this.clock = clock;
    this.open = open;
    RelayBatch.Receipt kept = relay.ask(log);
    position = Math.max(0, kept.position());
    seen = new SeenRecords(REMEMBERED_RECORDS, Objects.requireNonNullElse(kept.bookmark(), 0L));
    boolean isNew = kept.position() == RelayBatch.NO_POSITION;
    gapUntilNs = isNew ? clock.getAsLong() - log.delayNs() - Protocol.MAX_ERROR_NS : 0;
  }

  /** Returns once the cluster has the records. Any thread may call it. */
  void add(List<OtlpRecord> records) {
    if (!records.isEmpty()) {
      Export export = new Export(records, new CompletableFuture<>());
      waiting.add(export);
      export.accepted.join();
    }
  }

  /**
   * Sends what is waiting, or after a moment only a promise.
   *
   * @return false if another receiver has this name
   */
  boolean step() throws InterruptedException {
    List<Export> exports = new ArrayList<>();
    Export first = waiting.poll(Relay.PROMISE_EVERY.toNanos(), NANOSECONDS);
    if (first != null) {
      exports.add(first);
    }
    long promiseNs = open.settledUntilNs() - log.delayNs();
    waiting.drainTo(exports);
    Deque<OtlpRecord> unsent = new ArrayDeque<>();
    long aheadNs = clock.getAsLong() + Protocol.MAX_AHEAD_NS;
    for (Export export : exports) {
      for (OtlpRecord record : export.records) {
        switch (seen.add(record.id(), Math.min(record.timeNs(), aheadNs))) {
          case NO -> unsent.add(record);
          case PERHAPS -> unsent.add(record.asGap("it may repeat one that has been forgotten"));
          case YES -> {}
        }
      }
    }
    do {
      List<OtlpRecord> batch = new ArrayList<>();
      for (int bytes = 0; bytes < OtlpRecord.MAX_BYTES && !unsent.isEmpty(); ) {
        batch.add(unsent.remove());
        bytes += RelayBatch.sizeOf(batch.getLast().entry());
      }
      if (!send(batch, unsent.isEmpty() ? promiseNs : 0)) {
        return false;
      }
    } while (!unsent.isEmpty());
    exports.forEach(export -> export.accepted.complete(true));
    return true;
  }

  private boolean send(List<OtlpRecord> records, long promiseNs) {
    long nowNs = clock.getAsLong();
    if (!settings.isNumbered() && nowNs > gapUntilNs - RENEW_BEFORE_NS) {
      long fromNs = Math.min(nowNs, gapUntilNs);
      gapUntilNs = nowNs + STRETCH_NS;
      losses = List.of(new RelayBatch.Loss(RelayBatch.Cause.SAMPLED, fromNs, gapUntilNs));
    }
    long next = position + records.size() + ThreadLocalRandom.current().nextInt(LONGEST_STRIDE);
    RelayBatch.Header header =
        new RelayBatch.Header(
            log,
            position,
            next,
            settings.timeError().toNanos(),
            promiseNs,
            0,
            losses,
            false,
            seen.latestNs());
    RelayBatch batch = new RelayBatch(header, records.stream().map(OtlpRecord::entry).toList());
    position = relay.send(batch, index -> records.get(index).describe());
    return position == next;
  }
}
