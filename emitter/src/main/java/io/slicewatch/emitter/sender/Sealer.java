package io.slicewatch.emitter.sender;

import io.slicewatch.emitter.spool.ClockNote;
import io.slicewatch.emitter.spool.Records;
import io.slicewatch.emitter.spool.Spool;
import io.slicewatch.emitter.spool.SpoolReader;
import io.slicewatch.wire.DropReason;
import io.slicewatch.wire.Protocol;
import org.jspecify.annotations.Nullable;

/**
 * The sender's side of one source's times. It <em>seals</em> each record in turn, by making its
 * time final and giving it error bounds, and says what can be promised.
 *
 * <p>Sealing raises a stamp to the record before it, and past any promise made while its {@code
 * emit} was under way. The event then counts as happening at that later moment, which is still
 * within the call. Neither takes it beyond what {@link SourceClock#tag} returns afterwards.
 *
 * <p>A late bound needs a reading that was asked for after the event. A frame's own arrival can be
 * that reading: its records are sealed <em>tentatively</em>, and go with the late bounds that an
 * arrival by {@link #latestArrivalNs} would prove, which the lane checks. The spool never holds
 * those, so whoever sends such a record again must first confirm it like any other. See
 * journal/tentative-frames.md.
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
  private final boolean isBridge;
  private final boolean adopted;
  private final ClockHistory.Interval interval = new ClockHistory.Interval();
  private final SteadyBound early = new SteadyBound();
  private final SteadyBound late = new SteadyBound();

  /** What the dead process knew, if this one has adopted its spool. */
  private final @Nullable ClockNote deadOnesNote;

  /** The slew that this process had seen when the source was first tended, or -1. */
  private long slewedAtStartNs = -1;

  /** No record that is not sealed yet counts as happening before this moment. */
  private long floorMonotonicNs = Long.MIN_VALUE;

  private long lastSealedNs;

  /** The latest time that a tag has given to a record with a time of its own. */
  private long taggedNs;

  Sealer(Spool spool, SourceClock clock, ClusterTime time, boolean adopted) {
    this.spool = spool;
    this.clock = clock;
    this.time = time;
    this.history = time.history();
    this.ownTimes = spool.source().ownTimes();
    this.isBridge = spool.kind().isBridge();
    this.adopted = adopted;
    this.deadOnesNote = adopted ? ClockNote.of(spool) : null;
  }

  /** Leaves an adopter what is known of the clock. Call it after each look for slews. */
  void noteClock() {
    if (adopted || !needsReadings()) {
      return;
    }
    long slewedNs = history.slewedNs();
    slewedAtStartNs = slewedAtStartNs < 0 ? slewedNs : slewedAtStartNs;
    if (!time.isMeasured() || time.hasSlept()) {
      ClockNote.withoutReading(slewedNs - slewedAtStartNs, history.slewsMeasuredNs())
          .writeTo(spool);
      return;
    }
    long readNs = history.lastAnsweredNs();
    new ClockNote(
            readNs,
            history.lowAt(readNs),
            history.likelyHighAt(readNs),
            slewedNs - slewedAtStartNs,
            time.monotonicNs())
        .writeTo(spool);
  }

  /** Returns whether sealing this source's records takes readings of the cluster's clock. */
  boolean needsReadings() {
    return !ownTimes && spool.hasOrigins();
  }

  /** Returns whether a record is sealed, or can be without another reading. */
  boolean canSeal(SpoolReader.Cursor record) {
    if (record.isTentative()) {
      long monotonicNs = record.tentativeMonotonicNs(time.monotonicNs());
      return isOfAnotherClock(monotonicNs) || history.confirms(monotonicNs);
    } else if (record.isSealed()) {
      return true;
    }
    convert(record);
    return !hasMoment(record) || history.confirms(monotonicNs(record));
  }

  /** Returns whether a record has yet to be sealed, and was emitted after a moment. */
  boolean isNewerThan(SpoolReader.Cursor record, long monotonicNs) {
    return hasMoment(record) && monotonicNs(record) > monotonicNs;
  }

  /** Returns whether the last reading is good enough for a tentative frame at this moment. */
  boolean canSealTentatively(long sendingNs) {
    return !adopted
        && !clock.isProvisional()
        && time.isFreshAt(sendingNs, true)
        && !history.hasSlewed();
  }

  /**
   * Returns how early a frame that is sent at a moment can arrive, unless the clock has run fast.
   */
  long earliestArrivalNs(long sendingNs) {
    return sendingNs + history.lowAt(history.lastAnsweredNs());
  }

  long latestArrivalNs(long sendingNs) {
    return sendingNs + history.likelyHighAt(history.lastAskedNs()) + time.arrivalSlackNs();
  }

  /**
   * Seals a record for which {@link #canSeal} does not hold, for a frame that is sent at a moment.
   * Returns false if it must wait for a reading.
   */
  boolean sealTentatively(SpoolReader.Cursor record, long sendingNs) {
    if (!hasMoment(record) || record.kind() > Records.LOST || isNewerThan(record, sendingNs)) {
      return false;
    }
    long monotonicNs = monotonicNs(record);
    long timeNs = finalTimeNs(record);
    long earliestNs = history.earliestAt(monotonicNs);
    long neededNs = Math.max(0, timeNs - earliestNs);
    long roomNs = timeNs - spool.earliestNs();
    long steadyNs = early.cover(neededNs, timeNs);
    long earlyNs = steadyNs <= roomNs ? steadyNs : Records.roundUp(neededNs);
    // There is no room in it for a lift, which is what makes a bound exact.
    if (earlyNs > roomNs || timeNs > latestNs(monotonicNs, sendingNs)) {
      return false;
    }
    floorMonotonicNs = monotonicNs;
    spool.anchor(monotonicNs, earliestNs);
    record.sealTentatively(timeNs, earlyNs, monotonicNs);
    return true;
  }

  /** Returns the late bound of a tentative record, in the frame that it was sealed for. */
  long tentativeLateNs(SpoolReader.Cursor record, long sendingNs) {
    long latestNs = latestNs(record.tentativeMonotonicNs(sendingNs), sendingNs);
    return late.cover(latestNs - record.timeNs(), record.timeNs());
  }

  private long latestNs(long monotonicNs, long sendingNs) {
    long ageNs = sendingNs - monotonicNs;
    return latestArrivalNs(sendingNs) - ageNs + Protocol.driftNs(ageNs);
  }

  /** Finishes sealing a tentative record for which {@link #canSeal} holds. Its time stays. */
  void confirm(SpoolReader.Cursor record) {
    long timeNs = record.timeNs();
    long earlyNs = record.earlyNs();
    long monotonicNs = record.tentativeMonotonicNs(time.monotonicNs());
    if (isOfAnotherClock(monotonicNs)) {
      record.seal(timeNs, earlyNs, Records.roundUp(Protocol.V2_ERROR_NS), 0);
      return;
    }
    history.find(monotonicNs, interval);
    allowForUnwatchedSlewLate(monotonicNs);
    // The early bound was proved by the reading before, unless this one shows that to be wrong.
    boolean isRefuted = interval.contradicted || timeNs - earlyNs > interval.latestNs;
    boolean ranFast =
        history.hasReadingBefore(monotonicNs)
            && interval.earliestNs < history.earliestAt(monotonicNs);
    long earliestNs = interval.earliestNs - Records.MOMENT_GRAIN_NS;
    if (isRefuted) {
      spool.lowerEarliest(earliestNs);
    }
    long liftNs = isRefuted || ranFast ? Math.max(0, timeNs - earlyNs - earliestNs) : 0;
    record.seal(
        timeNs, earlyNs, late.cover(Math.max(0, interval.latestNs - timeNs), timeNs), liftNs);
  }

  private long finalTimeNs(SpoolReader.Cursor record) {
    return Math.max(record.timeNs(), Math.max(1, spool.floorNs()));
  }

  /** Turns a provisional stamp into a time, now that the cluster's is known. */
  void convert(SpoolReader.Cursor record) {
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
      stampNs = !ownTimes ? emittedNs : keepsOwnTime ? ownNs : SourceClock.UNDATED;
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
  void seal(SpoolReader.Cursor record) {
    long timeNs = finalTimeNs(record);
    long beganNs = record.kind() == Records.BLIND ? record.causeNs() : timeNs;
    if (isJump(record)) {
      sealJump(record, timeNs);
    } else if (hasMoment(record)) {
      sealMeasured(record, timeNs, beganNs);
    } else if (isBridge) {
      long errorNs = Records.roundUp(spool.ownErrorNs());
      record.seal(timeNs, errorNs, errorNs, Math.max(0, beganNs - relayedNs(record, errorNs)));
    } else {
      long errorNs = Records.roundUp(ownTimes ? spool.ownErrorNs() : Protocol.V2_ERROR_NS);
      boolean lifted = errorNs > 0 && record.origin() > 0 && record.kind() != Records.BLIND;
      long liftNs = lifted ? Math.max(0, timeNs - record.origin()) : 0;
      sealWithinPromises(record, timeNs, beganNs, errorNs, errorNs, liftNs);
      passStretch(record, timeNs - errorNs);
    }
  }

  /** Returns when a bridge's record happened. An exact time stays so if only a tag lifts it. */
  private long relayedNs(SpoolReader.Cursor record, long errorNs) {
    if (record.kind() == Records.BLIND) {
      return spool.earliestNs() > 0 ? spool.earliestNs() + errorNs : Long.MAX_VALUE;
    } else if (record.origin() <= 0) {
      return Long.MAX_VALUE;
    } else if (errorNs == 0 && !record.isFuture()) {
      taggedNs = Math.max(taggedNs, record.causeNs() + 1);
    }
    return Math.max(record.origin(), taggedNs);
  }

  /**
   * Only a clock that was ahead can have promised too much, or a caller whose own times were
   * dropped. Any other jump starts after the promises, also those of events that got in just before
   * its record.
   */
  private void sealJump(SpoolReader.Cursor record, long timeNs) {
    if (!record.wasBehind()) {
      spool.lowerEarliest(record.origin());
    }
    // A lift is exact, where a bound is rounded up.
    long liftNs = Math.max(0, timeNs - Math.max(record.origin(), spool.earliestNs()));
    record.seal(timeNs, 0, Records.roundUp(record.causeNs() - timeNs), liftNs);
  }

  private void sealMeasured(SpoolReader.Cursor record, long timeNs, long beganNs) {
    floorMonotonicNs = monotonicNs(record);
    history.find(floorMonotonicNs, interval);
    long leastNs = interval.earliestNs - history.mostSlewAfterNs(floorMonotonicNs, deadOnesNote);
    allowForUnwatchedSlewLate(floorMonotonicNs);
    if (isAnchored(floorMonotonicNs)) {
      long anchoredNs = spool.anchoredEarliestNs(floorMonotonicNs);
      interval.contradicted = anchoredNs > interval.latestNs;
      interval.earliestNs = interval.contradicted ? interval.earliestNs : anchoredNs;
    } else if (!adopted) {
      spool.anchor(floorMonotonicNs, interval.earliestNs);
    }
    allowForUnwatchedSlewEarly(floorMonotonicNs, leastNs);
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

  /**
   * The clock may have been slewed between an adopted record and the adopter's next reading. So the
   * record may be as late as such a slew allows, unless the dead process's last reading proves
   * less.
   */
  private void allowForUnwatchedSlewLate(long monotonicNs) {
    if (adopted) {
      ClockNote note = deadOnesNote;
      long mostNs = interval.latestNs + history.mostSlewAfterNs(monotonicNs, note);
      long provedNs =
          note == null || !note.hasReading()
              ? mostNs
              : monotonicNs + note.highNs() + movedSinceNs(note, monotonicNs);
      interval.latestNs = Math.max(interval.latestNs, Math.min(provedNs, mostNs));
    }
  }

  /** The same for how early it may be, where a slew allows {@code leastNs}. */
  private void allowForUnwatchedSlewEarly(long monotonicNs, long leastNs) {
    if (adopted) {
      ClockNote note = deadOnesNote;
      long provedNs =
          note == null || !note.hasReading()
              ? leastNs
              : monotonicNs + note.lowNs() - movedSinceNs(note, monotonicNs);
      interval.earliestNs = Math.min(interval.earliestNs, Math.max(provedNs, leastNs));
      // Only a slew that was seen is reason to go back on a promise.
      interval.contradicted |= note != null && note.slewedNs() > ClockHistory.HARMLESS_SLEW_NS;
    }
  }

  /** Returns the most that the offset moved by between a note's reading and a moment. */
  private static long movedSinceNs(ClockNote note, long monotonicNs) {
    long awayNs = Math.abs(monotonicNs - note.readNs());
    return Protocol.driftNs(awayNs)
        + Math.min(note.slewedNs(), ClockHistory.mostSlewNs(awayNs))
        + ClockHistory.mostSlewNs(monotonicNs - note.watchedUntilNs());
  }

  /** What follows a blind stretch is after its end, so a run of stretches still moves promises. */
  private void passStretch(SpoolReader.Cursor record, long earliestEndNs) {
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
      SpoolReader.Cursor record,
      long timeNs,
      long beganNs,
      long earlyNs,
      long lateNs,
      long liftNs) {
    long roomNs = Math.max(0, beganNs - spool.earliestNs());
    if (earlyNs + liftNs <= roomNs) {
      record.seal(timeNs, earlyNs, lateNs, liftNs);
    } else {
      record.seal(timeNs, 0, lateNs, roomNs);
    }
  }

  /** Takes note of a sealed record that is about to be sent, perhaps again. */
  void passed(SpoolReader.Cursor sealed) {
    lastSealedNs = Math.max(lastSealedNs, sealed.timeNs());
    spool.raiseFloor(sealed.timeNs());
    if (!isBridge) {
      spool.raiseEarliest(earliestFrom(sealed, false));
    }
  }

  /** Returns a time that neither this record nor any later one can truly be earlier than. */
  long earliestFrom(SpoolReader.Cursor record, boolean isTentative) {
    if (record.isSealed()) {
      long marginNs = needsReadings() ? PROMISE_MARGIN_NS + record.earlyNs() / 2 : 0;
      return record.beganNs() - record.earlyNs() - record.liftNs() - marginNs;
    } else if (record.kind() != Records.BLIND && hasMoment(record)) {
      promiseFrom(monotonicNs(record), record.timeNs(), isTentative);
    }
    return spool.earliestNs();
  }

  /**
   * Returns a time that no record can truly be earlier than, if all so far are sealed.
   *
   * @param monotonicNs a moment from before the ring was seen to hold no more
   * @param ownPromiseNs the application's promise, and {@code activity} the ring's, at that moment
   */
  long earliestAfterAll(long monotonicNs, long ownPromiseNs, long activity, boolean isTentative) {
    if (ownTimes) {
      return Math.max(earliestAfter(ownPromiseNs), spool.earliestNs());
    }
    clock.quietSince(lastSealedNs, activity);
    floorMonotonicNs = Math.max(floorMonotonicNs, monotonicNs);
    promiseFrom(monotonicNs, time.fromMonotonic(monotonicNs), isTentative);
    return spool.earliestNs();
  }

  /** Returns the earliest that an event which keeps the application's promise can truly be. */
  long earliestAfter(long ownPromiseNs) {
    long promisedNs = Math.min(ownPromiseNs, time.nowNs() + Protocol.MAX_AHEAD_NS / 2);
    return ownPromiseNs == 0 ? 0 : promisedNs + 1 - Records.roundUp(spool.ownErrorNs());
  }

  private void promiseFrom(long monotonicNs, long stampNs, boolean isTentative) {
    if (!adopted && time.isFreshAt(monotonicNs, isTentative)) {
      long earliestNs = Math.min(stampNs, history.earliestAt(monotonicNs));
      spool.anchor(monotonicNs, earliestNs);
      long errorNs = Math.max(0, time.fromMonotonic(monotonicNs) - earliestNs);
      long promisedNs = earliestNs - PROMISE_MARGIN_NS - errorNs / 2;
      spool.raiseFloor(promisedNs);
      spool.raiseEarliest(promisedNs);
    }
  }

  private boolean hasMoment(SpoolReader.Cursor record) {
    return needsReadings()
        && record.origin() < 0
        && !isOfAnotherClock(Records.monotonicNs(record.origin()));
  }

  /** A dead process whose moments are still to come had another monotonic clock than this one. */
  private boolean isOfAnotherClock(long monotonicNs) {
    return adopted && monotonicNs > time.monotonicNs() + Records.MOMENT_GRAIN_NS;
  }

  private long monotonicNs(SpoolReader.Cursor record) {
    return Math.max(floorMonotonicNs, Records.monotonicNs(record.origin()));
  }

  /** A record of a jump has the two ends of its stretch as its origin and its cause. */
  static boolean isJump(SpoolReader.Cursor record) {
    return record.kind() == Records.KEYLESS && record.reason() == DropReason.CLOCK;
  }
}
