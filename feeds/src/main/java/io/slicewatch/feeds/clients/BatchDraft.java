package io.slicewatch.feeds.clients;

import io.slicewatch.emitter.host.TimeNamespace;
import io.slicewatch.emitter.sender.ClockReadings;
import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.traces.relay.RelayedLog;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Turns lines of an emitter's log into a batch, by giving their moments the cluster's times.
 *
 * <p>An event keeps the time that its emitter gave it, since tags that the emitter has handed out
 * depend on that. Its error bound is how far that time may be from its moment.
 */
final class BatchDraft {
  /**
   * What earlier batches have settled.
   *
   * @param momentNs no later line counts as happening before this. One that was stamped earlier was
   *     not yet written then, so its {@code emit} was still under way
   * @param droppedUntilNs the moment of the last drop that the cluster knows of
   */
  record Settled(long momentNs, long promiseNs, long droppedUntilNs) {
    static Settled atStart(long droppedUntilNs) {
      return new Settled(Long.MIN_VALUE, 0, droppedUntilNs);
    }

    /** The cluster keeps the moment with the log's position, for the next agent. */
    @Nullable Long bookmark() {
      return momentNs == Long.MIN_VALUE ? null : momentNs - TimeNamespace.SHIFT_NS;
    }

    Settled resumedFrom(long bookmark) {
      return new Settled(bookmark + TimeNamespace.SHIFT_NS, 0, droppedUntilNs);
    }
  }

  /** A batch has one bound, so an event whose own is wider by over this starts another. */
  private static final long SHARED_ERROR_NS = 5_000_000;

  static final int MOST_LOSSES = 100;

  private final ClockReadings clock;
  private final long readNs;
  private final long promisedNs;
  private final long resumedNs;
  private final OptionalLong damageFromNs;
  private final List<RelayBatch.Entry> records = new ArrayList<>();
  private final List<RelayBatch.Loss> losses = new ArrayList<>();
  private long momentNs;
  private long droppedUntilNs;
  private long firstErrorNs;
  private long errorNs;

  /**
   * Starts a batch of lines that were read by {@code readNs}, which the clock has confirmed.
   *
   * @param damageFromNs the earliest that a damaged line can be from, unless that is the last
   *     promise
   */
  BatchDraft(ClockReadings clock, Settled settled, long readNs, OptionalLong damageFromNs) {
    this.damageFromNs = damageFromNs;
    this.clock = clock;
    this.readNs = readNs;
    this.promisedNs = settled.promiseNs();
    this.momentNs = settled.momentNs();
    this.resumedNs = settled.momentNs();
    this.droppedUntilNs = settled.droppedUntilNs();
  }

  /** Adds a line, or returns false if it must start the next batch. */
  boolean add(ClientFolder.Line line) {
    if (losses.size() >= MOST_LOSSES) {
      return false;
    }
    switch (line) {
      case ClientFolder.Event event -> {
        return addEvent(event);
      }
      case ClientFolder.Drops drops -> addDrops(drops);
      case ClientFolder.Damage _ -> loseAllSince(damageFromNs);
    }
    return true;
  }

  /** Adds a line, but of an event only that it was lost. */
  void addAsLost(ClientFolder.Line line) {
    if (line instanceof ClientFolder.Event event) {
      lose(event.momentNs(), event.momentNs());
    } else {
      add(line);
    }
  }

  private boolean addEvent(ClientFolder.Event event) {
    long atNs = Math.clamp(event.momentNs(), Math.min(momentNs, readNs), readNs);
    ClockReadings.Span truth = clock.find(atNs, event.lead());
    // An emitter that has not had the agent's offset goes by its wall clock, which may be anything.
    boolean isPlausible =
        event.timeNs() >= truth.earliestNs() - Protocol.MAX_ERROR_NS
            && event.timeNs() <= truth.latestNs() + Protocol.MAX_AHEAD_NS;
    // An earlier agent's promise is known only to be before the moment that it had settled.
    long leastNs =
        promisedNs == 0 && event.momentNs() < resumedNs ? truth.latestNs() : promisedNs + 1;
    long timeNs = Math.max(isPlausible ? event.timeNs() : truth.middleNs(), leastNs);
    long ownErrorNs = Math.max(timeNs - truth.earliestNs(), truth.latestNs() - timeNs);
    if (event.momentNs() > readNs) {
      // Its emitter has another monotonic clock, so it may be from any time since the last promise.
      long fromNs = damageFromNs.orElse(promisedNs);
      ownErrorNs = Math.max(Protocol.MAX_ERROR_NS + 1, fromNs > 0 ? timeNs - fromNs : 0);
    }
    if (records.isEmpty()) {
      firstErrorNs = ownErrorNs;
    } else if (ownErrorNs > 2 * firstErrorNs + SHARED_ERROR_NS
        || (ownErrorNs > Protocol.MAX_ERROR_NS) != (errorNs > Protocol.MAX_ERROR_NS)) {
      return false;
    }
    momentNs = atNs;
    errorNs = Math.max(errorNs, ownErrorNs);
    records.add(new RelayBatch.Entry(timeNs, event.json()));
    return true;
  }

  /** Adds drops, unless the cluster has been told of them. */
  void addDrops(ClientFolder.Drops drops) {
    if (drops.lastNs() > droppedUntilNs) {
      lose(Math.max(drops.firstNs(), droppedUntilNs), drops.lastNs());
      droppedUntilNs = drops.lastNs();
    }
  }

  /** Says that events were dropped between two moments. Their tags may have put them later. */
  void lose(long firstNs, long lastNs) {
    long atNs = Math.clamp(lastNs, Math.min(momentNs, readNs), readNs);
    long untilNs = clock.find(atNs).latestNs() + Math.max(0, lastNs - atNs) + Protocol.MAX_AHEAD_NS;
    losses.add(
        RelayBatch.Loss.since(RelayBatch.Cause.OVERFLOW, clock.earliestAt(firstNs), untilNs));
  }

  /** Says that events were dropped at unknown moments, since the last promise or a later time. */
  void loseSomeSince(OptionalLong timeNs) {
    long untilNs = clock.find(readNs).latestNs() + Protocol.MAX_AHEAD_NS;
    lose(RelayBatch.Cause.OVERFLOW, timeNs, untilNs);
  }

  /** Says that anything may have been lost until now, from the last promise or a later time. */
  void loseAllSince(OptionalLong timeNs) {
    long untilNs = clock.find(readNs).latestNs();
    lose(RelayBatch.Cause.DIED, timeNs, untilNs);
  }

  private void lose(RelayBatch.Cause cause, OptionalLong fromNs, long untilNs) {
    losses.add(
        fromNs.isPresent()
            ? RelayBatch.Loss.since(cause, Math.min(fromNs.getAsLong(), untilNs), untilNs)
            : RelayBatch.Loss.sinceThePromise(cause, untilNs));
  }

  /** Says that the log had no more lines at a moment. */
  void endedAt(long emptyNs) {
    momentNs = Math.max(momentNs, emptyNs);
  }

  Settled settled() {
    long earliestNs = momentNs == Long.MIN_VALUE ? 0 : clock.earliestAt(momentNs) - 1;
    return new Settled(momentNs, Math.max(promisedNs, earliestNs), droppedUntilNs);
  }

  RelayBatch toBatch(RelayedLog log, long from, long next, long promiseNs, boolean closes) {
    return new RelayBatch(
        new RelayBatch.Header(
            log, from, next, errorNs, promiseNs, 0, losses, closes, settled().bookmark()),
        records);
  }
}
