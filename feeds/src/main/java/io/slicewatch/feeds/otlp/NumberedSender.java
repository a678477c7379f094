package io.slicewatch.feeds.otlp;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.feeds.RareWarning;
import io.slicewatch.feeds.Relay;
import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.traces.relay.RelayedLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Relays one sender's numbered records. It is a source, whose position in the cluster is its next
 * number, so any receiver can take any request. One thread uses it at a time.
 *
 * <p>Records that follow missing numbers are relayed at once, but the promise waits for those
 * numbers until they are late. Only this receiver knows which they are. The bookmark says that
 * there are some, so any other receiver makes them a gap.
 */
final class NumberedSender {
  /** The type of a sender's last record. */
  private static final String CLOSE = "slicewatch.close";

  /** How much earlier a record may be than one with a lower number. */
  private static final long DISORDER_NS = Duration.ofSeconds(1).toNanos();

  /** A sender has a record every second or so, and this allows for its pauses. */
  private static final long BETWEEN_RECORDS_NS = Duration.ofSeconds(10).toNanos();

  // A bookmark is the complement of a sum: the latest time of any record, rounded up to the grain,
  // a hash of the receiver's types, and these flags. Release 0.2.0 wrote that time alone. Logs hold
  // it.
  private static final long GRAIN_NS = 1_000_000;
  private static final long AWAITS_NUMBERS = 1;
  private static final long HAS_LOST_NUMBERS = 2;
  private static final long HAS_CLOSED = 4;
  private static final long FLAGS = 7;

  /**
   * What all of a receiver's senders share.
   *
   * @param unordered relays records that are placed by their times alone
   * @param loses makes gaps for the receiver's types, in its own log
   */
  record Shared(
      OtlpSettings settings,
      LongSupplier clock,
      Function<List<OtlpRecord>, Receipt> unordered,
      Consumer<List<RelayBatch.Loss>> loses,
      RareWarning missing,
      RareWarning reused) {}

  /**
   * The numbers from {@code first} up to that of the record {@code after} them.
   *
   * @param promiseNs what the records before them promise, or 0 if another receiver had those
   * @param filled those that have come since
   */
  private record Hole(
      long first, OtlpRecord after, long promiseNs, long untilNs, Set<Long> filled) {
    boolean has(OtlpRecord record) {
      return record.sequence() >= first && record.sequence() < after.sequence();
    }
  }

  private final Shared shared;
  private final RelayedLog log;
  private final Relay relay;
  private final long typesHash;
  private final List<Hole> holes = new ArrayList<>();
  private final List<RelayBatch.Loss> losses = new ArrayList<>();
  private long position = RelayBatch.NO_POSITION;
  private long latestNs;

  /** What the last record promises, once no number before it is awaited. */
  private long promiseNs;

  private boolean hasLostNumbers;
  private long sentNs;

  /** A heartbeat may follow the close, and must not have rules wait for the sender again. */
  private boolean hasClosed;

  /**
   * From this number on, one that is neither awaited nor still to come is known to have counted.
   */
  private long wholeFrom;

  /**
   * A receiver with other types has passed numbers before this, and may have ignored their records.
   */
  private long foreignUntil;

  NumberedSender(String name, Shared shared, Relay relay) {
    this.shared = shared;
    this.log = shared.settings.logOf(name);
    this.relay = relay;
    String types = new TreeSet<>(shared.settings.types()).toString();
    this.typesHash = Math.floorMod(Hashing.komihash5_0().hashCharsToLong(types), GRAIN_NS) & ~FLAGS;
  }

  /** Returns once the cluster has each record, or a gap in its place. */
  Receipt add(List<OtlpRecord> records) {
    if (position == RelayBatch.NO_POSITION) {
      adopt(relay.ask(log));
    }
    Receipt outcome = Receipt.COUNTED;
    NavigableMap<Long, OtlpRecord> unsent = new TreeMap<>();
    List<OtlpRecord> clashing = new ArrayList<>();
    for (OtlpRecord record : records) {
      OtlpRecord same = unsent.putIfAbsent(record.sequence(), record);
      if (same != null && same.timeNs() != record.timeNs()) {
        clashing.add(record);
      }
    }
    while (unsent.ceilingKey(position) != null) {
      List<OtlpRecord> run = firstRun(unsent.tailMap(position, true));
      RelayBatch.Receipt receipt = send(run);
      for (int i = 0; receipt != null && i < run.size(); i++) {
        unsent.remove(run.get(i).sequence());
        outcome = outcome.and(Receipt.of(run.get(i), i, receipt));
      }
    }
    List<OtlpRecord> overtaken = new ArrayList<>();
    List<OtlpRecord> foreign = new ArrayList<>();
    for (OtlpRecord record : unsent.values()) {
      if (holes.stream()
          .anyMatch(hole -> hole.has(record) && !hole.filled.contains(record.sequence()))) {
        overtaken.add(record);
      } else if (record.timeNs() > latestNs) {
        clashing.add(record);
      } else if (record.sequence() < foreignUntil) {
        foreign.add(record);
      } else if (record.sequence() < wholeFrom) {
        outcome = outcome.and(Receipt.rejected(record, "it came too late, unless it is a repeat"));
      }
    }
    outcome =
        outcome.and(shared.unordered.apply(overtaken)).and(lose(clashing)).and(refuse(foreign));
    hasClosed |= closes(overtaken);
    holes.forEach(hole ->
        overtaken.stream().filter(hole::has).forEach(each -> hole.filled.add(each.sequence())));
    if (holes.removeIf(hole -> hole.first + hole.filled.size() == hole.after.sequence())
        || !losses.isEmpty()) {
      sendState();
    }
    return outcome;
  }

  /** Whether the cluster has yet to be told what became of some missing numbers. */
  boolean awaitsNumbers() {
    return !holes.isEmpty() || !losses.isEmpty();
  }

  /**
   * Makes a gap of the numbers that would be late by now.
   *
   * @param settledUntilNs every request that arrived before this has been dealt with
   */
  void giveUpOnLateNumbers(long settledUntilNs) {
    while (!holes.isEmpty() && holes.getFirst().untilNs + log.delayNs() < settledUntilNs) {
      Hole hole = holes.removeFirst();
      shared.missing.warn(
          "records %d to %d of %s have not arrived, and are a gap"
              .formatted(hole.first, hole.after.sequence() - 1, log.name()));
      long untilNs = hole.untilNs + 2 * DISORDER_NS;
      losses.add(
          hole.first > 0
              ? new RelayBatch.Loss(RelayBatch.Cause.OVERFLOW, hole.promiseNs, untilNs)
              : new RelayBatch.Loss(RelayBatch.Cause.LATE, startNs(hole), untilNs));
      hasLostNumbers = true;
      wholeFrom = Math.max(wholeFrom, hole.after.sequence());
      sendState();
    }
    // While it waits for numbers, the sender is not silent.
    if (!losses.isEmpty()
        || (!holes.isEmpty() && shared.clock.getAsLong() - sentNs > DISORDER_NS)) {
      sendState();
    }
  }

  /** A time before the sender's first record, which is missing. */
  private static long startNs(Hole hole) {
    long records = Math.min(hole.after.sequence(), hole.untilNs / BETWEEN_RECORDS_NS);
    long statedNs = hole.after.startNs() <= hole.untilNs ? hole.after.startNs() : 0;
    return Math.max(
        1, Math.max(statedNs, hole.untilNs - records * BETWEEN_RECORDS_NS) - 2 * DISORDER_NS);
  }

  private void sendState() {
    RelayBatch.Receipt receipt;
    do {
      receipt = send(List.of());
    } while (receipt == null);
  }

  /** Gives null if another receiver had moved the position, so that nothing was taken. */
  private RelayBatch.@Nullable Receipt send(List<OtlpRecord> run) {
    long nowNs = timeAfter(run);
    List<Hole> awaited = new ArrayList<>(holes);
    if (!run.isEmpty() && run.getFirst().sequence() > position) {
      long afterNs = run.getFirst().timeNs();
      long untilNs = afterNs < promiseNs ? nowNs : Math.min(afterNs, nowNs);
      awaited.add(new Hole(position, run.getFirst(), promiseNs, untilNs, new HashSet<>()));
    }
    long next = run.isEmpty() ? position : run.getLast().sequence() + 1;
    long newestNs =
        run.stream()
            .mapToLong(each -> Math.min(each.timeNs(), nowNs + DISORDER_NS))
            .reduce(latestNs, Math::max);
    // A record that is dated in the future says nothing of how far its sender has got.
    long ownNs =
        run.reversed().stream()
            .mapToLong(OtlpRecord::timeNs)
            .filter(timeNs -> timeNs <= nowNs + DISORDER_NS)
            .limit(1)
            .map(timeNs -> Math.min(timeNs, nowNs) - DISORDER_NS)
            .reduce(promiseNs, Math::max);
    boolean closes = hasClosed || closes(run);
    long flags =
        (awaited.isEmpty() ? 0 : AWAITS_NUMBERS)
            | (hasLostNumbers ? HAS_LOST_NUMBERS : 0)
            | (closes ? HAS_CLOSED : 0);
    long bookmark = ~(Math.ceilDiv(newestNs, GRAIN_NS) * GRAIN_NS + typesHash + flags);
    RelayBatch.Header header =
        new RelayBatch.Header(
            log,
            position,
            next,
            shared.settings.timeError().toNanos(),
            Math.max(0, awaited.isEmpty() ? ownNs : awaited.getFirst().promiseNs),
            0,
            List.copyOf(losses),
            closes && awaited.isEmpty(),
            bookmark,
            awaited.isEmpty() ? null : RelayBatch.ANY_TIME,
            RelayBatch.Ids.NONE);
    RelayBatch batch =
        new RelayBatch(
            header.inWholeSecondsIf(shared.settings.hasWholeSeconds()),
            run.stream().map(OtlpRecord::entry).toList());
    RelayBatch.Receipt receipt = relay.receiptOf(batch, index -> run.get(index).describe());
    if (receipt.position() != next
        || Objects.requireNonNullElse(receipt.bookmark(), bookmark) != bookmark) {
      adopt(receipt);
      return null;
    }
    holes.addAll(awaited.subList(holes.size(), awaited.size()));
    losses.clear();
    position = next;
    latestNs = newestNs;
    promiseNs = ownNs;
    hasClosed = closes;
    sentNs = nowNs;
    return receipt;
  }

  /** The present. If records seem to be from the future, this host may have been suspended. */
  private long timeAfter(List<OtlpRecord> run) {
    long nowNs = shared.clock.getAsLong();
    boolean isBehind = run.stream().anyMatch(record -> record.timeNs() > nowNs + DISORDER_NS);
    return isBehind ? relay.latestNs() : nowNs;
  }

  /** Goes on from where another receiver, or an earlier one, has left the sender. */
  private void adopt(RelayBatch.Receipt kept) {
    long bookmark = Objects.requireNonNullElse(kept.bookmark(), 0L);
    long knownNs = latestNs;
    boolean hasMoved = kept.position() > position;
    position = Math.max(0, kept.position());
    long flags = bookmark < 0 ? ~bookmark & FLAGS : 0;
    latestNs = bookmark < 0 ? ~bookmark / GRAIN_NS * GRAIN_NS : bookmark;
    if (hasMoved && bookmark < 0 && ~bookmark % GRAIN_NS - flags != typesHash) {
      foreignUntil = position;
      if (knownNs > 0) {
        loseForeignSince(knownNs);
      }
    }
    hasLostNumbers |= (flags & (AWAITS_NUMBERS | HAS_LOST_NUMBERS)) != 0;
    hasClosed |= (flags & HAS_CLOSED) != 0;
    wholeFrom = hasLostNumbers ? position : 0;
    if ((flags & AWAITS_NUMBERS) != 0) {
      long untilNs = latestNs + 2 * DISORDER_NS;
      losses.add(RelayBatch.Loss.sinceThePromise(RelayBatch.Cause.OVERFLOW, untilNs));
    }
  }

  private Receipt refuse(List<OtlpRecord> foreign) {
    if (foreign.isEmpty()) {
      return Receipt.COUNTED;
    }
    loseForeignSince(foreign.stream().mapToLong(OtlpRecord::timeNs).min().orElseThrow());
    return new Receipt(foreign.size(), whyForeign());
  }

  /** The sender's own log has the other receiver's types, so a gap in that would not do. */
  private void loseForeignSince(long timeNs) {
    shared.reused.warn(whyForeign());
    long untilNs = latestNs + 2 * DISORDER_NS;
    shared.loses.accept(
        List.of(
            RelayBatch.Loss.sinceThePromise(RelayBatch.Cause.LATE, untilNs),
            new RelayBatch.Loss(
                RelayBatch.Cause.LATE, Math.max(1, timeNs - 2 * DISORDER_NS), untilNs)));
  }

  private String whyForeign() {
    return "records of %s are a gap, since a receiver with other --types has had their numbers. Give all its receivers the same"
        .formatted(log.name());
  }

  /** Whether it may go on at a receiver with other types, so that this one must not forget it. */
  boolean isContested() {
    return foreignUntil > 0 && !hasClosed;
  }

  private static boolean closes(List<OtlpRecord> records) {
    return records.stream().anyMatch(record -> record.type().equals(CLOSE));
  }

  /** The first records, for as long as no number is missing and they fit in a batch. */
  private static List<OtlpRecord> firstRun(NavigableMap<Long, OtlpRecord> bySequence) {
    List<OtlpRecord> run = new ArrayList<>();
    int bytes = 0;
    for (OtlpRecord record : bySequence.values()) {
      if (!run.isEmpty()
          && (record.sequence() != run.getLast().sequence() + 1 || bytes >= OtlpRecord.MAX_BYTES)) {
        break;
      }
      run.add(record);
      bytes += RelayBatch.sizeOf(record.entry());
    }
    return run;
  }

  private Receipt lose(List<OtlpRecord> clashing) {
    if (clashing.isEmpty()) {
      return Receipt.COUNTED;
    }
    String message =
        "%s is a gap, since %s has used that number already. Each process needs its own %s"
            .formatted(clashing.getFirst().describe(), log.name(), ExportReader.SOURCE);
    shared.reused.warn(message);
    long fromNs = clashing.stream().mapToLong(OtlpRecord::timeNs).min().orElseThrow();
    losses.add(relay.lossUntilNow(fromNs - DISORDER_NS, DISORDER_NS));
    return new Receipt(clashing.size(), message);
  }
}
