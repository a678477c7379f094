package io.slicewatch.feeds.otlp;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.slicewatch.feeds.Relay;
import io.slicewatch.traces.Repeats;
import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.traces.relay.RelayedLog;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The receiver's own source. It has rules wait for the stated delay, and relays the records that
 * have no numbers. Nothing shows whether one of those is missing, so all its time is a gap.
 */
final class ReceiverLog {
  /** Each stretch of the gap is reported for each rule, so they are long. */
  private static final long STRETCH_NS = Duration.ofMinutes(10).toNanos();

  private static final long RENEW_BEFORE_NS = Duration.ofSeconds(5).toNanos();
  private static final int REMEMBERED_RECORDS = 1 << 20;

  /** These bits of a bookmark are random, so that a second receiver of this name shows. */
  private static final long MARK_BITS = 0xFFFF;

  private static final class Export {
    final List<OtlpRecord> records;
    final List<RelayBatch.Loss> losses;
    final CompletableFuture<Receipt> accepted = new CompletableFuture<>();
    Receipt outcome = Receipt.COUNTED;

    Export(List<OtlpRecord> records, List<RelayBatch.Loss> losses) {
      this.records = records;
      this.losses = losses;
    }
  }

  private record Unsent(OtlpRecord record, Export export) {}

  private final OtlpSettings settings;
  private final RelayedLog log;
  private final Relay relay;
  private final LongSupplier clock;
  private final OpenExports open;
  private final Repeats seen = new Repeats(REMEMBERED_RECORDS);

  /** Hashes of the type and time of the latest logs with no identity: all in {@link #seen}. */
  private final SequencedSet<Long> typesAndTimes = new LinkedHashSet<>();

  private final BlockingQueue<Export> waiting = new LinkedBlockingQueue<>();
  private final long mark = ThreadLocalRandom.current().nextLong() & MARK_BITS;

  /**
   * It rises by one for each record, and to the time in microseconds before which every request has
   * been dealt with. So a successor learns for how long senders have been turned away.
   */
  private long position;

  private boolean hasSent;
  private long received;

  /** No record that this receiver or a predecessor has relayed is later. */
  private long latestNs;

  /** Whether the cluster can decide about the records that {@link #seen} cannot. */
  private boolean clusterComparesIds;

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
    boolean isNew = kept.position() == RelayBatch.NO_POSITION;
    if (!isNew) {
      follow(kept);
    }
    gapUntilNs = isNew ? clock.getAsLong() - log.delayNs() - Protocol.MAX_ERROR_NS : 0;
  }

  private void follow(RelayBatch.Receipt predecessor) {
    position = predecessor.position();
    latestNs = Objects.requireNonNullElse(predecessor.bookmark(), 0L);
    seen.forgetUntil(new Repeats.Moment(latestNs, 0));
    open.followPredecessor(MICROSECONDS.toNanos(position));
  }

  /** Returns once the cluster has the records. Any thread may call it. */
  Receipt add(List<OtlpRecord> records) {
    return records.isEmpty() ? Receipt.COUNTED : await(new Export(records, List.of()));
  }

  /** Does the same for gaps. */
  void lose(List<RelayBatch.Loss> gaps) {
    await(new Export(List.of(), gaps));
  }

  private Receipt await(Export export) {
    waiting.add(export);
    return export.accepted.join();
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
    long settledUntilNs = open.settledUntilNs();
    waiting.drainTo(exports);
    Deque<Unsent> unsent = new ArrayDeque<>();
    List<Unsent> repeats = new ArrayList<>();
    long aheadNs = clock.getAsLong() + Protocol.MAX_AHEAD_NS;
    for (Export export : exports) {
      for (OtlpRecord record : export.records) {
        Repeats.Moment moment = new Repeats.Moment(Math.min(record.timeNs(), aheadNs), 0);
        latestNs = Math.max(latestNs, moment.timeNs());
        switch (seen.add(record.id(), received++, moment)) {
          case NO -> {
            boolean isInDoubt = !clusterComparesIds && seen.mayHaveForgotten(moment);
            unsent.add(
                new Unsent(
                    isInDoubt ? record.asGap("it may repeat one that has been forgotten") : record,
                    export));
          }
          case PERHAPS ->
              unsent.add(
                  new Unsent(record.asGap("it may repeat one that differs a little"), export));
          case YES -> repeats.add(new Unsent(record, export));
        }
      }
    }
    List<RelayBatch.Loss> gaps =
        exports.stream().flatMap(export -> export.losses.stream()).toList();
    do {
      List<Unsent> batch = new ArrayList<>();
      for (int bytes = 0; bytes < OtlpRecord.MAX_BYTES && !unsent.isEmpty(); ) {
        batch.add(unsent.remove());
        bytes += RelayBatch.sizeOf(batch.getLast().record.entry());
      }
      if (!send(batch, gaps, unsent.isEmpty() ? settledUntilNs : 0)) {
        return false;
      }
      gaps = List.of();
    } while (!unsent.isEmpty());
    for (Unsent repeat : repeats) {
      if (seen.wasRejected(repeat.record.id())) {
        Receipt again = Receipt.rejected(repeat.record, "it repeats one that was rejected");
        repeat.export.outcome = repeat.export.outcome.and(again);
      }
    }
    exports.forEach(export -> export.accepted.complete(export.outcome));
    return true;
  }

  private boolean send(List<Unsent> unsent, List<RelayBatch.Loss> gaps, long settledUntilNs) {
    List<OtlpRecord> records = unsent.stream().map(Unsent::record).toList();
    long unvouchedNs = Long.MIN_VALUE;
    Set<Integer> unnamed = new TreeSet<>();
    for (int i = 0; i < records.size(); i++) {
      OtlpRecord record = records.get(i);
      if (!record.hasIdentity()) {
        unnamed.add(i);
        if (noteTypeAndTime(record)) {
          unvouchedNs = Math.max(unvouchedNs, record.timeNs());
        }
      }
    }
    long nowNs = clock.getAsLong();
    if (!settings.isNumbered() && nowNs > gapUntilNs - RENEW_BEFORE_NS) {
      long fromNs = Math.min(nowNs, gapUntilNs);
      gapUntilNs = nowNs + STRETCH_NS;
      losses = List.of(new RelayBatch.Loss(RelayBatch.Cause.SAMPLED, fromNs, gapUntilNs));
    }
    // The first batch moves the position, which stops a predecessor.
    long next =
        Math.max(
            position + records.size() + (hasSent ? 0 : 1), NANOSECONDS.toMicros(settledUntilNs));
    // The cluster moves a whole second to its middle, and no record may be after the bookmark.
    long movedNs = settings.hasWholeSeconds() ? Protocol.MAX_ERROR_NS / 2 : 0;
    long bookmark = ((latestNs + movedNs) | MARK_BITS) + 1 + mark;
    // Records that were overtaken are out of their order, so equal times must race.
    long errorNs = Math.max(settings.timeError().toNanos(), settings.isNumbered() ? 1 : 0);
    RelayBatch.Header header =
        new RelayBatch.Header(
            log,
            position,
            next,
            errorNs,
            Math.max(0, settledUntilNs - log.delayNs()),
            0,
            Stream.concat(losses.stream(), gaps.stream()).toList(),
            false,
            bookmark,
            open.isInGrace() ? RelayBatch.ANY_TIME : null,
            new RelayBatch.Ids(
                records.stream()
                    .map(record -> record.id().hash().getLeastSignificantBits())
                    .toList(),
                Math.max(seen.forgotten().timeNs(), unvouchedNs),
                RelayBatch.Ids.VERSION,
                unnamed));
    RelayBatch batch =
        new RelayBatch(
            header.inWholeSecondsIf(settings.hasWholeSeconds()),
            records.stream().map(OtlpRecord::entry).toList());
    RelayBatch.Receipt receipt = relay.receiptOf(batch, index -> records.get(index).describe());
    if (!hasSent && records.isEmpty() && receipt.position() != next) {
      // The predecessor still runs, and has moved on since it was asked.
      follow(receipt);
      return send(unsent, gaps, 0);
    }
    for (int i = 0; i < unsent.size(); i++) {
      Receipt outcome = Receipt.of(records.get(i), i, receipt);
      if (outcome.rejected() > 0) {
        seen.reject(records.get(i).id());
      }
      Export export = unsent.get(i).export;
      export.outcome = export.outcome.and(outcome);
    }
    position = receipt.position();
    hasSent = true;
    clusterComparesIds |= receipt.uncounted() != null;
    return position == next && Objects.requireNonNullElse(receipt.bookmark(), bookmark) == bookmark;
  }

  /**
   * Returns whether another log had them. This one may then be its retry with other attributes,
   * which a lane can rule out only while it remembers that time.
   */
  private boolean noteTypeAndTime(OtlpRecord record) {
    long hash = OtlpIds.ofTypeAndTime(record.type(), record.timeNs());
    boolean wasKnown = typesAndTimes.contains(hash);
    typesAndTimes.addLast(hash);
    if (typesAndTimes.size() > REMEMBERED_RECORDS) {
      typesAndTimes.removeFirst();
    }
    return wasKnown;
  }
}
