package io.slicewatch.emitter.sender;

import io.slicewatch.wire.Protocol;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells when, by the cluster's clock, a moment on the host's monotonic clock was. It is a {@link
 * ClockHistory} for a program that takes its own readings, and any thread may use it. The first
 * reading must come before any question.
 */
public final class ClockReadings {
  /** A stretch of cluster time, or of differences between the two clocks. */
  public record Span(long earliestNs, long latestNs) {
    public long middleNs() {
      return earliestNs + (latestNs - earliestNs) / 2;
    }
  }

  /** What some readings come to: cluster time less monotonic time, at a moment. */
  public record Summary(long monotonicNs, Span offset) {
    /** Returns whether the monotonic clock must have stopped since an earlier summary. */
    boolean showsStopSince(Summary earlier) {
      long driftNs = Protocol.driftNs(monotonicNs - earlier.monotonicNs);
      return monotonicNs > earlier.monotonicNs
          && offset.earliestNs > earlier.offset.latestNs + driftNs;
    }

    /** Gives the most that the offset has moved by since an earlier summary, if it must have. */
    public Optional<ClockShift> shiftSince(Summary earlier) {
      long roseNs = offset.latestNs - earlier.offset.earliestNs;
      long fellNs = earlier.offset.latestNs - offset.earliestNs;
      return roseNs >= 0 && fellNs >= 0
          ? Optional.empty()
          : Optional.of(new ClockShift(monotonicNs, Math.max(0, roseNs), Math.max(0, fellNs)));
    }
  }

  /**
   * How far the monotonic clock was ahead of CLOCK_MONOTONIC_RAW at some moment, give or take
   * {@code doubtNs}. Only a time daemon changes that, and it is the same for all of a host's
   * processes.
   */
  public record Lead(long leadNs, long doubtNs) {}

  /** Nothing here has watched for slews before this moment. */
  private long watchedFromNs = Long.MIN_VALUE;

  private @Nullable Lead leadAtStart;
  private final ClockHistory history;
  private final ClockHistory.Interval interval = new ClockHistory.Interval();
  private List<ClockShift> earlierShifts = List.of();

  /** Takes what shows slews, as {@link Platform#unslewedNs} and {@link Platform#unseenSlewPpm}. */
  public ClockReadings(LongSupplier unslewedNs, IntSupplier unseenSlewPpm) {
    history = new ClockHistory(new Slews(System::nanoTime, unslewedNs, unseenSlewPpm));
  }

  /**
   * Says that earlier moments, which other processes took, may have been followed by any slew.
   *
   * @param lead the lead now, if this process can read it
   */
  public synchronized void startWatching(@Nullable Lead lead) {
    history.watchForSlews();
    watchedFromNs = System.nanoTime();
    leadAtStart = lead;
  }

  /** Call this several times a second, also while no reading comes. */
  public synchronized void watchForSlews() {
    history.watchForSlews();
  }

  /** Adds the time that a node gave between two moments, which are later than all before. */
  public synchronized void add(long askedNs, long answeredNs, long timeNs, long errorNs) {
    history.expectNodeError(errorNs);
    history.add(askedNs, answeredNs, timeNs - errorNs - answeredNs, timeNs + errorNs - askedNs);
  }

  /** Adds a summary that is later than all readings so far, as one reading. */
  public synchronized void add(Summary summary) {
    history.add(
        summary.monotonicNs,
        summary.monotonicNs,
        summary.offset.earliestNs,
        summary.offset.latestNs);
  }

  /**
   * Adds the first reading of a process, with the last of an earlier process. Nobody watched the
   * clock between them, so a change of the offset may have been a stop or a quick slew.
   */
  public synchronized void resume(Summary earlier, Summary first) {
    if (first.showsStopSince(earlier)) {
      add(earlier);
    } else if (first.offset.earliestNs > earlier.offset.latestNs
        || first.offset.latestNs < earlier.offset.earliestNs) {
      long ofEarliestNs = first.offset.earliestNs - earlier.offset.earliestNs;
      long ofLatestNs = first.offset.latestNs - earlier.offset.latestNs;
      history.movedBefore(
          Math.abs(ofEarliestNs) > Math.abs(ofLatestNs) ? ofEarliestNs : ofLatestNs);
    }
    add(first);
  }

  /** Takes the shifts that earlier processes saw, before any reading that this one has. */
  public synchronized void allowFor(List<ClockShift> shifts) {
    earlierShifts = List.copyOf(shifts);
  }

  /** Returns whether a reading has come since a moment, so that {@link #find} can place it. */
  public synchronized boolean confirms(long monotonicNs) {
    return history.confirms(monotonicNs);
  }

  /** Returns when a confirmed moment truly was. */
  public Span find(long monotonicNs) {
    return find(monotonicNs, null);
  }

  /** The same, and more closely for a moment from before this process if its lead was noted. */
  public synchronized Span find(long monotonicNs, @Nullable Lead lead) {
    history.find(monotonicNs, interval);
    long slewNs = unwatchedSlewNs(monotonicNs, lead);
    return widened(monotonicNs, interval.earliestNs - slewNs, interval.latestNs + slewNs);
  }

  /** Returns how far, beyond drift, the clock may have been slewed from a moment to the watch. */
  private long unwatchedSlewNs(long monotonicNs, @Nullable Lead lead) {
    long unwatchedNs = Math.max(watchedFromNs, monotonicNs) - monotonicNs;
    long mostNs = ClockHistory.mostSlewNs(unwatchedNs);
    if (lead == null || leadAtStart == null) {
      return mostNs;
    }
    double movedNs =
        Math.abs((double) lead.leadNs - leadAtStart.leadNs) + lead.doubtNs + leadAtStart.doubtNs;
    return Math.max(0, Math.min((long) movedNs - Protocol.driftNs(unwatchedNs) / 2, mostNs));
  }

  /** Returns the earliest that any moment can have been. */
  public synchronized long earliestAt(long monotonicNs) {
    long earliestNs = history.earliestAt(monotonicNs) - unwatchedSlewNs(monotonicNs, null);
    return widened(monotonicNs, earliestNs, earliestNs).earliestNs;
  }

  private Span widened(long monotonicNs, long earliestNs, long latestNs) {
    long roseNs = 0;
    long fellNs = 0;
    for (ClockShift shift : earlierShifts) {
      if (monotonicNs < shift.byMonotonicNs()) {
        roseNs += shift.roseNs();
        fellNs += shift.fellNs();
      }
    }
    return new Span(earliestNs - roseNs, latestNs + fellNs);
  }

  /** Sums up the readings, as of the last. */
  public synchronized Summary summary() {
    long lastNs = history.lastAnsweredNs();
    return new Summary(lastNs, new Span(history.lowAt(lastNs), history.likelyHighAt(lastNs)));
  }
}
