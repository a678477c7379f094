package io.slicewatch.emitter.sender;

import io.slicewatch.emitter.spool.Records;
import io.slicewatch.emitter.spool.Ring;
import io.slicewatch.emitter.spool.Spool;
import io.slicewatch.emitter.spool.SpoolReader;
import io.slicewatch.wire.BlockWriter;
import io.slicewatch.wire.DataFrame;
import io.slicewatch.wire.DropReason;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Reply;
import io.slicewatch.wire.Request;
import io.slicewatch.wire.SourceInfo;
import io.slicewatch.wire.Values;
import io.slicewatch.wire.WireException;
import org.jspecify.annotations.Nullable;

/**
 * One source's records between the ring and the lane: it seals them, turns them into blocks, says
 * what can be promised, and frees them when they are acknowledged.
 */
final class Outbox {
  /** A block stops growing here, so it ends within one more record. */
  static final int BLOCK_BYTES = 128 << 10;

  static final int MAX_BLOCK_BYTES =
      BLOCK_BYTES + Protocol.MAX_EVENT_BYTES + 2 * BlockWriter.MAX_OVERHEAD_BYTES;

  /** For more of the ring than this, a reading costs next to nothing, and gives tighter bounds. */
  private static final int MOST_TENTATIVE_BYTES = 32 << 10;

  /** How wrong the time of a source's start is taken to be, if it had no reading of the clock. */
  private static final long ROUGH_START_NS = 2_000_000_000L;

  /** A lane takes an earlier one to mean that the source has had no event. */
  private static final long EARLIEST_START_NS = 2;

  /** A record of a jump starts no longer before it than this, so that its bound can reach it. */
  private static final long OLDEST_JUMP_NS = 60_000_000_000L;

  private final Spool spool;
  private final SourceClock clock;
  private final ClusterTime time;
  private final Sealer sealer;
  private final @Nullable Ring ring;
  private final @Nullable OverflowBackoff overflowBackoff;
  private final @Nullable RefusedTimes refusedTimes;
  private final @Nullable BridgePromises bridgePromises;
  private final SpoolReader reader;
  private final SpoolReader.Cursor next;
  private final BlockWriter block = new BlockWriter();
  private final long openedMonotonicNs;
  private long sentSequence;

  /** How many types its last hello declared. */
  private int greetedTypes;

  private long acknowledgedEvents;
  private long acknowledgedDrops;
  private long reportedBlindDrops;

  /** The ring is null for a spool whose writers are dead. */
  Outbox(Spool spool, SourceClock clock, ClusterTime time, @Nullable Ring ring) {
    this.spool = spool;
    this.greetedTypes = spool.source().schemas().size();
    this.clock = clock;
    this.time = time;
    this.sealer = new Sealer(spool, clock, time, ring == null);
    this.ring = ring;
    this.overflowBackoff =
        ring == null || spool.source().ownTimes() ? null : new OverflowBackoff(ring, clock);
    this.refusedTimes =
        ring != null && spool.source().ownTimes() ? new RefusedTimes(ring, clock) : null;
    this.bridgePromises = spool.kind().isBridge() ? new BridgePromises(spool) : null;
    this.reader = new SpoolReader(spool, ring == null);
    this.next = reader.cursor();
    this.openedMonotonicNs = time.monotonicNs();
    if (ring != null && clock.isProvisional()) {
      noteStart(Math.min(time.guessAt(openedMonotonicNs), time.lastKnownOnHostNs()));
    }
  }

  /** If a reboot takes the records, the gap for them starts here. */
  private void noteStart(long roughNs) {
    if (!spool.source().ownTimes()) {
      spool.guessStart(Math.max(EARLIEST_START_NS, roughNs - ROUGH_START_NS));
    }
  }

  @Nullable RefusedTimes refusedTimes() {
    return refusedTimes;
  }

  /** Returns the sequence number of the next record to send. */
  long nextSequence() {
    return next.sequence();
  }

  long acknowledgedSequence() {
    return reader.acknowledged().sequence();
  }

  long acknowledgedEvents() {
    return acknowledgedEvents;
  }

  /** Counts acknowledged records of drops, and the drops that have no record of their own. */
  long drops() {
    return acknowledgedDrops + blindDrops();
  }

  private long blindDrops() {
    return ring == null ? 0 : ring.blindDrops();
  }

  long bytesInFlight() {
    return next.position() - reader.acknowledged().position();
  }

  /** Returns whether this process has sent the next record before. It may yet arrive. */
  boolean isResending() {
    return next.sequence() < sentSequence;
  }

  boolean hasUnsent() {
    return next.hasRecord();
  }

  /** Returns whether the next record can be sent without another reading of the clock. */
  boolean hasSendable() {
    return next.hasRecord() && !needsHello() && sealer.canSeal(next);
  }

  /** Returns whether the next record is of a type that the last hello lacked, or may be. */
  boolean needsHello() {
    return next.hasRecord()
        && greetedTypes < spool.source().schemas().size()
        && (next.schemaIndex() < 0 || next.schemaIndex() >= greetedTypes);
  }

  /** Returns whether the next record is ready, but later than the lane will take. */
  boolean isOutOfCredit(long creditNs) {
    if (creditNs == Reply.Credit.UNLIMITED || !hasSendable()) {
      return false;
    }
    seal(next);
    return !isCovered(creditNs);
  }

  private boolean isCovered(long creditNs) {
    return Reply.Credit.covers(creditNs, next.beganNs(), next.earlyNs() + next.liftNs());
  }

  boolean needsReadings() {
    return sealer.needsReadings();
  }

  /** Returns a mark for {@link #isAcknowledged} that covers everything emitted so far. */
  long mark() {
    // A blind stretch will be the first record of the next chunk.
    return reader.isBlind() ? reader.tailPosition() + Long.BYTES + 1 : reader.tailPosition();
  }

  boolean isAcknowledged(long mark) {
    reader.acknowledged().hasRecord();
    return reader.acknowledged().position() >= mark;
  }

  /** Returns whether all of a closed ring's records are acknowledged. */
  boolean isDrained() {
    return isAcknowledged(reader.tailPosition());
  }

  /** Returns whether drops at the ring's end have no record. */
  boolean isBlind() {
    return reader.isBlind();
  }

  /** Returns whether a dead process left such drops, or its records had to be given up. */
  boolean hasLostRecords() {
    return ring == null && isBlind();
  }

  Request.Hello hello(long stampNs, int handle, int visit, long firstSequence) {
    SourceInfo source = spool.source();
    greetedTypes = source.schemas().size();
    return new Request.Hello(
        stampNs, handle, source, visit, firstSequence, promiseNs() + 1, spool.kind(), false);
  }

  /** Returns how the source ends, given whether it may lack events for a reason of the caller's. */
  Request.Ending ending(boolean mayLackEvents) {
    boolean isUnknown = mayLackEvents || isBlind();
    if (spool.endsInPause()) {
      return isUnknown ? Request.Ending.PAUSED_WITH_UNKNOWN_TAIL : Request.Ending.PAUSED;
    } else if (isUnknown) {
      return Request.Ending.UNKNOWN_TAIL;
    }
    return ring == null ? Request.Ending.ADOPTED : Request.Ending.CLEAN;
  }

  /** Returns whether the source has emitted nothing, and no lane can know of it. */
  boolean isUnheardOf() {
    return spool.lane() == Spool.NO_LANE && isDrained() && !isBlind();
  }

  /** Returns whether a frame that is sent now may go without a reading first. */
  boolean canBeTentative(long nowNs, long creditNs, boolean isLinkSlow) {
    return !isResending()
        && sealer.canSealTentatively(nowNs)
        && (!hasUnsent()
            || isOutOfCredit(creditNs)
            || (creditNs >= time.fromMonotonic(nowNs)
                && !isLinkSlow
                && reader.tailPosition() - next.position() <= MOST_TENTATIVE_BYTES));
  }

  /** Returns whether every record up to a moment has been sent. */
  boolean hasSentUpTo(long monotonicNs) {
    return !next.hasRecord() || sealer.isNewerThan(next, monotonicNs);
  }

  /**
   * Writes the next records as a frame's block of about {@code budgetBytes}, and returns what
   * {@link DataFrame#finish} takes as its end.
   */
  int writeBlock(
      DataFrame frame, byte[] target, int budgetBytes, long creditNs, boolean isTentative) {
    block.reset();
    long sendingNs = frame.stampNs();
    int end = frame.blockOffset();
    long latestArrivalNs = Long.MAX_VALUE;
    while (end - frame.blockOffset() < budgetBytes && next.hasRecord() && !needsHello()) {
      if (sealer.canSeal(next)) {
        seal(next);
      } else if (isTentative && sealer.sealTentatively(next, sendingNs)) {
        sealer.passed(next);
      } else {
        break;
      }
      if (!isCovered(creditNs)) {
        break;
      }
      latestArrivalNs = next.isTentative() ? sealer.latestArrivalNs(sendingNs) : latestArrivalNs;
      long lateNs = next.isTentative() ? sealer.tentativeLateNs(next, sendingNs) : next.lateNs();
      block.bound(next.earlyNs(), lateNs);
      end = writeRecord(target, end, next.timeNs());
      next.advance();
    }
    sentSequence = Math.max(sentSequence, next.sequence());
    return isTentative
        ? frame.expectArrival(end, sealer.earliestArrivalNs(sendingNs), latestArrivalNs)
        : end;
  }

  private int writeRecord(byte[] target, int at, long timeNs) {
    int type = next.schemaIndex();
    int kind = next.kind();
    block.cause(next.liftNs(), next.causeNs(), next.tagGiver());
    if (kind == Records.BLIND) {
      return block.unknown(
          target, at, type, next.causeNs(), timeNs, next.blindDrops(), DropReason.OVERFLOW);
    } else if (RefusedTimes.isRecordOfOne(next)) {
      return block.refusedTime(target, at, timeNs, next.causeNs());
    } else if (kind == Records.KEYLESS) {
      return block.unknown(
          target, at, type, timeNs, timeNs, isOfOneEvent(next) ? 1 : 0, next.reason());
    } else if (kind == Records.LOST) {
      return next.copyBody(target, block.lost(target, at, type, timeNs, next.reason()));
    } else if (next.isFuture()) {
      return copyKeys(target, block.lost(target, at, type, timeNs, DropReason.FUTURE));
    } else if (kind == Records.TRACED) {
      return next.copyBody(target, block.tracedEvent(target, at, type, timeNs));
    }
    return next.copyBody(target, block.event(target, at, type, timeNs));
  }

  /** Blind stretches, jumps and refused times stand for no one event. */
  private static boolean isOfOneEvent(SpoolReader.Cursor record) {
    return record.schemaIndex() >= 0
        || (record.kind() == Records.KEYLESS && record.reason() == DropReason.MALFORMED);
  }

  private int copyKeys(byte[] target, int to) {
    next.copyBody(target, to);
    int from = to + (next.kind() == Records.TRACED ? Protocol.TRACE_ID_BYTES : 0);
    for (EventSchema.Field field : spool.source().schemas().get(next.schemaIndex()).fields()) {
      int length = Values.length(field.type(), target, from);
      if (field.type() == FieldType.KEY) {
        System.arraycopy(target, from, target, to, length);
        to += length;
      }
      from += length;
    }
    return to;
  }

  private void seal(SpoolReader.Cursor record) {
    if (!record.isSealed()) {
      if (record.kind() == Records.BLIND) {
        long drops = blindDrops();
        record.describeBlindStretch(Math.max(1, spool.floorNs()), drops - reportedBlindDrops);
        reportedBlindDrops = drops;
      }
      sealer.seal(record);
    } else if (record.isTentative()) {
      sealer.confirm(record);
    }
    sealer.passed(record);
  }

  /**
   * Adds the record of a stretch in which a clock jumped.
   *
   * @param awaitedFromNs where the lane began to wait for the source, or 0
   */
  Ring.Outcome appendJump(Ring live, long earliestNs, long latestNs, long awaitedFromNs) {
    boolean ownTimes = spool.source().ownTimes();
    int shape = Records.shape(Records.KEYLESS, -1, DropReason.CLOCK);
    shape |= ownTimes || time.wasAheadAt(earliestNs) ? 0 : Records.WAS_BEHIND;
    long untilNs = latestNs + (ownTimes ? Protocol.MAX_AHEAD_NS : 0);
    long stamp = Math.max(clock.latestStamp(), clock.ownPromiseNs());
    // A source that has named no time yet is placed where its lane began to wait for it.
    stamp = stamp > 0 ? stamp : Math.max(awaitedFromNs, earliestNs - OLDEST_JUMP_NS);
    return live.append(shape, stamp, Math.max(1, earliestNs), untilNs, new byte[0], 0, 0);
  }

  /** Converts provisional stamps, now that the cluster's time is known. */
  void settleClock() {
    if (clock.isProvisional()) {
      long end = reader.tailPosition();
      for (SpoolReader.Cursor record = reader.cursor();
          record.hasRecord() && record.position() < end;
          record.advance()) {
        sealer.convert(record);
      }
      clock.settle(reader.isBlind());
      if (ring != null) {
        noteStart(time.fromMonotonic(openedMonotonicNs));
      }
    }
  }

  /**
   * Returns a time that every record from {@link #nextSequence} on truly happened after, or will.
   */
  long promiseNs() {
    return promiseNs(false);
  }

  /** The same, for a frame that is tentative or is not. */
  long promiseNs(boolean isTentative) {
    if (bridgePromises != null) {
      noteBridgesPromise();
      next.hasRecord();
      return Math.max(0, bridgePromises.earliestAt(next.position()) - 1);
    }
    // These are read before the tail: whatever is claimed after that look comes after them.
    long monotonicNs = time.monotonicNs();
    long ownPromiseNs = clock.ownPromiseNs();
    long activity = ring == null ? 0 : ring.activity();
    long earliestNs;
    if (next.hasRecord()) {
      if (sealer.canSeal(next)) {
        seal(next);
      }
      earliestNs = sealer.earliestFrom(next, isTentative);
    } else if (ring != null && next.isAtTail()) {
      earliestNs = sealer.earliestAfterAll(monotonicNs, ownPromiseNs, activity, isTentative);
    } else {
      earliestNs = spool.earliestNs();
    }
    return Math.max(0, earliestNs - 1);
  }

  private void noteBridgesPromise() {
    if (bridgePromises != null && ring != null && !clock.isProvisional()) {
      // The promise is read before the tail: whatever is claimed after that look comes after it.
      long earliestNs = sealer.earliestAfter(clock.ownPromiseNs());
      bridgePromises.add(mark(), earliestNs);
      reader.acknowledged().hasRecord();
      bridgePromises.acknowledged(reader.acknowledged().position());
    }
  }

  /** Call this every tick. */
  void tend() {
    noteBridgesPromise();
    sealer.noteClock();
    if (overflowBackoff != null) {
      overflowBackoff.watch();
    }
  }

  /** The lane is applying backpressure. */
  void heldBack() {
    if (overflowBackoff != null) {
      overflowBackoff.heldBack();
    }
  }

  /** Sends again from a sequence number, or from the first unacknowledged one if that is later. */
  void rewind(long sequence) {
    long target = Math.min(sequence, next.sequence());
    next.moveTo(reader.acknowledged());
    next.skipTo(target);
  }

  /**
   * Frees every record below a sequence number.
   *
   * @param isFlushing whether a caller waits for acknowledgements
   * @throws WireException if there never were that many
   */
  void acknowledge(long sequence, boolean isFlushing) {
    SpoolReader.Cursor record = reader.acknowledged();
    long beganNs = 0;
    while (record.sequence() < sequence) {
      if (!record.hasRecord() || !record.isSealed()) {
        throw new WireException("the lane acknowledged events that were never sent");
      }
      if (record.kind() <= Records.TRACED && !record.isFuture()) {
        acknowledgedEvents++;
      } else if (isOfOneEvent(record)) {
        acknowledgedDrops++;
      }
      beganNs = record.beganNs();
      record.advance();
    }
    if (overflowBackoff != null) {
      overflowBackoff.acknowledged(beganNs, record.hasRecord(), reader.isBlind(), isFlushing);
    }
    reader.free(ring == null ? chunk -> {} : ring::release);
    if (next.sequence() <= record.sequence()) {
      next.moveTo(record);
    }
    if (ring != null) {
      ring.endBlindStretch();
    }
    if (refusedTimes != null) {
      refusedTimes.write();
    }
  }
}
