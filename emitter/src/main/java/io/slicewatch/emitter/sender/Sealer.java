package io.slicewatch.emitter.sender;

import io.slicewatch.emitter.spool.Records;
import io.slicewatch.emitter.spool.RingReader;
import io.slicewatch.emitter.spool.Spool;
import io.slicewatch.wire.DropReason;
import io.slicewatch.wire.Protocol;

/**
 * The sender's side of one source's times. It <em>seals</em> each record in turn, by making its
 * time final and giving it error bounds, and says what can be promised.
 *
 * <p>Sealing raises a stamp to the record before it, and past any promise made while its {@code
 * emit} was under way. The event then counts as happening at that later moment, which is still
 * within the call. Neither takes it beyond what {@link SourceClock#tag} returns afterwards.
 */
final class Sealer {
  /** Guessed times are kept, for the sake of their tags, if the wall clock was this close. */
  private static final long GOOD_GUESS_NS = 250_000_000;

  /** A lift this small goes into the bound, which costs no bytes. */
  private static final long SMALL_LIFT_NS = 200_000;

  /** A promise stays this far back, so that later records' bounds can be rounded up. */
  private static final long PROMISE_MARGIN_NS = 1_000_000;

  private final Spool spool;
  private final SourceClock clock;
  private final ClusterTime time;
  private final ClockHistory history;
  private final boolean ownTimes;
  private final boolean adopted;
  private final ClockHistory.Interval interval = new ClockHistory.Interval();
  private final SteadyBound early = new SteadyBound();
  private final SteadyBound late = new SteadyBound();

  /** No record that is not sealed yet counts as happening before this moment. */
  private long floorMonotonicNs = Long.MIN_VALUE;

  private long lastSealedNs;

  Sealer(Spool spool, SourceClock clock, ClusterTime time, boolean adopted) {
    this.spool = spool;
    this.clock = clock;
    this.time = time;
    this.history = time.history();
    this.ownTimes = spool.source().ownTimes();
    this.adopted = adopted;
  }

  /** Returns whether sealing this source's records takes readings of the cluster's clock. */
  boolean needsReadings() {
    return !ownTimes && spool.hasOrigins();
  }

  /** Returns whether a record is sealed, or can be without another reading. */
  boolean canSeal(RingReader.Cursor record) {
    if (record.isSealed()) {
      return true;
    }
    convert(record);
    return !hasMoment(record) || history.confirms(monotonicNs(record));
  }

  /** Turns a provisional stamp into a time, now that the cluster's is known. */
  void convert(RingReader.Cursor record) {
    long moment = record.timeNs();
    if (moment >= 0) {
      return;
    }
    long emittedNs = time.fromMonotonic(Records.monotonicNs(moment));
    long ownNs = ownTimes ? record.origin() : SourceClock.NONE;
    long tag = record.causeNs();
    long stampNs;
    if (record.kind() == Records.BLIND) {
      stampNs = emittedNs;
    } else if (Math.max(ownNs, tag) - emittedNs > Protocol.MAX_AHEAD_NS) {
      record.markFuture();
      boolean keepsOwnTime = ownNs - emittedNs <= Protocol.MAX_AHEAD_NS;
      stampNs = !ownTimes ? emittedNs : keepsOwnTime ? ownNs : clock.ownPromiseNs() + 1;
    } else if (ownTimes) {
      stampNs = Math.max(ownNs, tag + 1);
    } else {
      long guessErrorNs = Math.abs(time.guessAt(0) - time.fromMonotonic(0));
      boolean keepsGuess =
          clock.gaveGuessedTag() && guessErrorNs <= GOOD_GUESS_NS && record.origin() > 0;
      long unliftedNs = keepsGuess ? record.origin() : emittedNs;
      stampNs = Math.max(unliftedNs, tag + 1);
    }
    clock.stayFrom(stampNs);
    record.restamp(stampNs, ownTimes ? ownNs : moment);
  }

  /** Seals a record for which {@link #canSeal} holds. The start of a blind stretch is set. */
  void seal(RingReader.Cursor record) {
    long timeNs = Math.max(record.timeNs(), Math.max(1, spool.floorNs()));
    long beganNs = record.kind() == Records.BLIND ? record.causeNs() : timeNs;
    if (isJump(record)) {
      sealJump(record, timeNs);
    } else if (hasMoment(record)) {
      sealMeasured(record, timeNs, beganNs);
    } else {
      long errorNs = Records.roundUp(ownTimes ? spool.ownErrorNs() : Protocol.V2_ERROR_NS);
      boolean lifted = errorNs > 0 && record.origin() > 0 && record.kind() != Records.BLIND;
      long liftNs = lifted ? Math.max(0, timeNs - record.origin()) : 0;
      sealWithinPromises(record, timeNs, beganNs, errorNs, errorNs, liftNs);
      passStretch(record, timeNs - errorNs);
    }
  }

  /**
   * Only a clock that was ahead can have promised too much, or a caller whose own times were
   * dropped. Any other jump starts after the promises, also those of events that got in just before
   * its record.
   */
  private void sealJump(RingReader.Cursor record, long timeNs) {
    if (!record.wasBehind()) {
      spool.lowerEarliest(record.origin());
    }
    // A lift is exact, where a bound is rounded up.
    long liftNs = Math.max(0, timeNs - Math.max(record.origin(), spool.earliestNs()));
    record.seal(timeNs, 0, Records.roundUp(record.causeNs() - timeNs), liftNs);
  }

  private void sealMeasured(RingReader.Cursor record, long timeNs, long beganNs) {
    floorMonotonicNs = monotonicNs(record);
    history.find(floorMonotonicNs, interval);
    if (isAnchored(floorMonotonicNs)) {
      long anchoredNs = spool.anchoredEarliestNs(floorMonotonicNs);
      interval.contradicted = anchoredNs > interval.latestNs;
      interval.earliestNs = interval.contradicted ? interval.earliestNs : anchoredNs;
    } else if (!adopted) {
      spool.anchor(floorMonotonicNs, interval.earliestNs);
    }
    if (interval.contradicted) {
      spool.lowerEarliest(interval.earliestNs);
    }
    long earliestNs =
        record.kind() == Records.BLIND
            ? spool.earliestNs()
            : Math.max(interval.earliestNs, spool.earliestNs());
    long unliftedNs = Math.min(beganNs, interval.latestNs + SMALL_LIFT_NS);
    long earlyNs = early.cover(Math.max(0, unliftedNs - earliestNs), timeNs);
    long lateNs = late.cover(Math.max(0, interval.latestNs - timeNs), timeNs);
    long liftNs = Math.max(0, beganNs - earliestNs - earlyNs);
    sealWithinPromises(record, timeNs, beganNs, earlyNs, lateNs, liftNs);
    passStretch(record, Math.min(timeNs, interval.earliestNs) - PROMISE_MARGIN_NS);
  }

  /** What follows a blind stretch is after its end, so a run of stretches still moves promises. */
  private void passStretch(RingReader.Cursor record, long earliestEndNs) {
    if (record.kind() == Records.BLIND) {
      spool.raiseEarliest(earliestEndNs);
    }
  }

  /** An adopter's readings cannot show whether the host was suspended before the first of them. */
  private boolean isAnchored(long monotonicNs) {
    return adopted
        && !history.hasReadingBefore(monotonicNs)
        && spool.anchoredEarliestNs(monotonicNs) != 0;
  }

  /** Rounding must not take a record back past what earlier ones allowed to be promised. */
  private void sealWithinPromises(
      RingReader.Cursor record, long timeNs, long beganNs, long earlyNs, long lateNs, long liftNs) {
    long roomNs = Math.max(0, beganNs - spool.earliestNs());
    if (earlyNs + liftNs <= roomNs) {
      record.seal(timeNs, earlyNs, lateNs, liftNs);
    } else {
      record.seal(timeNs, 0, lateNs, roomNs);
    }
  }

  /** Takes note of a sealed record that is about to be sent, perhaps again. */
  void passed(RingReader.Cursor sealed) {
    lastSealedNs = Math.max(lastSealedNs, sealed.timeNs());
    spool.raiseFloor(sealed.timeNs());
    spool.raiseEarliest(earliestFrom(sealed));
  }

  /** Returns a time that neither this record nor any later one can truly be earlier than. */
  long earliestFrom(RingReader.Cursor record) {
    if (record.isSealed()) {
      long marginNs = needsReadings() ? PROMISE_MARGIN_NS + record.earlyNs() / 2 : 0;
      return record.beganNs() - record.earlyNs() - record.liftNs() - marginNs;
    } else if (record.kind() != Records.BLIND && hasMoment(record)) {
      promiseFrom(monotonicNs(record), record.timeNs());
    }
    return spool.earliestNs();
  }

  /**
   * Returns a time that no record can truly be earlier than, if all so far are sealed.
   *
   * @param monotonicNs a moment from before the ring was seen to hold no more
   * @param ownPromiseNs the application's promise, and {@code activity} the ring's, at that moment
   */
  long earliestAfterAll(long monotonicNs, long ownPromiseNs, long activity) {
    if (ownTimes) {
      long promisedNs = Math.min(ownPromiseNs, time.nowNs() + Protocol.MAX_AHEAD_NS / 2);
      return Math.max(promisedNs + 1 - Records.roundUp(spool.ownErrorNs()), spool.earliestNs());
    }
    clock.quietSince(lastSealedNs, activity);
    floorMonotonicNs = Math.max(floorMonotonicNs, monotonicNs);
    promiseFrom(monotonicNs, time.fromMonotonic(monotonicNs));
    return spool.earliestNs();
  }

  private void promiseFrom(long monotonicNs, long stampNs) {
    if (!adopted && time.isFreshAt(monotonicNs)) {
      long earliestNs = Math.min(stampNs, history.earliestAt(monotonicNs));
      spool.anchor(monotonicNs, earliestNs);
      long errorNs = Math.max(0, time.fromMonotonic(monotonicNs) - earliestNs);
      long promisedNs = earliestNs - PROMISE_MARGIN_NS - errorNs / 2;
      spool.raiseFloor(promisedNs);
      spool.raiseEarliest(promisedNs);
    }
  }

  /** A dead process whose moments are still to come had another monotonic clock than this one. */
  private boolean hasMoment(RingReader.Cursor record) {
    return needsReadings()
        && record.origin() < 0
        && !(adopted && Records.monotonicNs(record.origin()) > time.monotonicNs());
  }

  private long monotonicNs(RingReader.Cursor record) {
    return Math.max(floorMonotonicNs, Records.monotonicNs(record.origin()));
  }

  /** A record of a jump has the two ends of its stretch as its origin and its cause. */
  static boolean isJump(RingReader.Cursor record) {
    return record.kind() == Records.KEYLESS && record.reason() == DropReason.CLOCK;
  }
}
