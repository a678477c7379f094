package io.slicewatch.feeds.otlp;

import io.slicewatch.feeds.RareWarning;
import io.slicewatch.feeds.Relay;
import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.traces.relay.RelayedLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Relays numbered records. Each sender is a source, whose position in the cluster is its next
 * number, so this keeps nothing, and any receiver can take any request. Any thread may use it.
 */
final class NumberedSenders {
  /** The type of a sender's last record. */
  private static final String CLOSE = "slicewatch.close";

  /** How much earlier a record may be than one with a lower number. */
  private static final long DISORDER_NS = Duration.ofSeconds(1).toNanos();

  private static final Logger LOG = LoggerFactory.getLogger(NumberedSenders.class);

  private final OtlpSettings settings;
  private final LongSupplier clock;
  private final RareWarning missing = new RareWarning(LOG);
  private final RareWarning reused = new RareWarning(LOG);

  NumberedSenders(OtlpSettings settings, LongSupplier clock) {
    this.settings = settings;
    this.clock = clock;
  }

  /** Returns once the cluster has each of a sender's records, or a gap in its place. */
  void add(String sender, List<OtlpRecord> records, Relay relay) {
    RelayedLog log = settings.logOf(sender);
    NavigableMap<Long, OtlpRecord> bySequence = new TreeMap<>();
    List<OtlpRecord> clashing = new ArrayList<>();
    RelayBatch.Receipt kept = relay.ask(log);
    long position = Math.max(0, kept.position());
    long latestNs = Objects.requireNonNullElse(kept.bookmark(), 0L);
    for (OtlpRecord record : records) {
      OtlpRecord same = bySequence.putIfAbsent(record.sequence(), record);
      if ((same != null && same.timeNs() != record.timeNs())
          || (record.sequence() < position && record.timeNs() > latestNs)) {
        clashing.add(record);
      }
    }
    while (position <= bySequence.lastKey() || !clashing.isEmpty()) {
      List<OtlpRecord> run = firstRun(bySequence.tailMap(position, true));
      List<RelayBatch.Loss> losses = lossesBefore(run, position, clashing);
      long next = run.isEmpty() ? position : run.getLast().sequence() + 1;
      long lastNs = run.isEmpty() ? 0 : Math.min(run.getLast().timeNs(), clock.getAsLong());
      latestNs = run.stream().mapToLong(OtlpRecord::timeNs).reduce(latestNs, Math::max);
      RelayBatch.Header header =
          new RelayBatch.Header(
              log,
              position,
              next,
              settings.timeError().toNanos(),
              Math.max(0, lastNs - DISORDER_NS),
              0,
              losses,
              !run.isEmpty() && run.getLast().type().equals(CLOSE),
              latestNs);
      RelayBatch batch = new RelayBatch(header, run.stream().map(OtlpRecord::entry).toList());
      RelayBatch.Receipt receipt = relay.receiptOf(batch, index -> run.get(index).describe());
      position = receipt.position();
      if (receipt.bookmark() == null) {
        clashing.clear();
      } else {
        latestNs = Math.max(latestNs, receipt.bookmark());
      }
    }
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

  private List<RelayBatch.Loss> lossesBefore(
      List<OtlpRecord> run, long position, List<OtlpRecord> clashing) {
    List<RelayBatch.Loss> losses = new ArrayList<>();
    if (!run.isEmpty() && run.getFirst().sequence() > position) {
      OtlpRecord after = run.getFirst();
      missing.warn(
          "records %d to %d of %s have not arrived, and are a gap"
              .formatted(position, after.sequence() - 1, after.sender()));
      long untilNs = Math.min(after.timeNs(), clock.getAsLong()) + 2 * DISORDER_NS;
      losses.add(new RelayBatch.Loss(RelayBatch.Cause.OVERFLOW, 0, untilNs));
    }
    if (!clashing.isEmpty()) {
      OtlpRecord first = clashing.getFirst();
      reused.warn(
          "%s is a gap, since %s has used that number already. Each process needs its own %s"
              .formatted(first.describe(), first.sender(), ExportReader.SOURCE));
      long fromNs = clashing.stream().mapToLong(OtlpRecord::timeNs).min().orElseThrow();
      losses.add(
          new RelayBatch.Loss(
              RelayBatch.Cause.LATE,
              Math.max(1, fromNs - DISORDER_NS),
              clock.getAsLong() + DISORDER_NS));
    }
    return losses;
  }
}
