package io.slicewatch.engine.order;

import io.slicewatch.engine.Times;
import java.util.BitSet;
import java.util.function.LongPredicate;
import java.util.function.LongToDoubleFunction;

/** How much memory one inbox's windows may take, and so how long they are. */
final class WindowSizes {
  /** Bounds the time that one call takes, and keeps a sort inside the processor's cache. */
  static final int MOST_WINDOW_EVENTS = 32_768;

  private static final int LEAST_WINDOW_EVENTS = 2048;

  /** A filter sorts nothing, so its window may grow to this many times its surroundings. */
  private static final int FILTERED_SURROUNDINGS = 12;

  /** Unless its bounds are wide, it then holds about this many windows' events. */
  private static final int FILTERED_WINDOWS = 4;

  /** A window's arrays, here and in the engine, for each event that it is meant to hold. */
  private static final int WINDOW_BYTES_PER_EVENT = 1024;

  /** A window of large events may always take this much. */
  private static final long LEAST_WINDOW_BYTES = 2 << 20;

  /** The types that each have less than this part of a crowd are tried without the others. */
  private static final int LIGHT_TYPE_PARTS = 16;

  private static final int LARGE_WINDOW_SHARES = 2;

  /** A window that fills the memory must settle this part of its events, or it is a crowd. */
  private static final int LEAST_SETTLED_PARTS = 4;

  /** The same, where the rest are only scanned. */
  private static final int LEAST_SETTLED_PARTS_OF_SKETCHES = 64;

  /** A long filtered window takes this part of the room at most, since it may all be sorted too. */
  private static final int LONG_PARTS = 6;

  /** Scanning this many hashes around an event costs about a tenth of its step. */
  private static final int SCANNED_PER_SETTLED = 2;

  // What part of its limit a guess at such a window aims for, and the least that is accepted.
  private static final double GUESSED_FULLNESS = 0.95;
  private static final double LEAST_FULLNESS = 0.7;

  int windowEvents = MOST_WINDOW_EVENTS;
  long windowBytes = Long.MAX_VALUE;
  long crowdBytes = Long.MAX_VALUE;
  int crowdSharers = 1;

  /** See {@link Inbox#limitCrowds}. */
  void limitCrowds(long bytes, int sharers) {
    crowdBytes = bytes;
    crowdSharers = sharers;
    windowBytes = Math.min(windowBytes, bytes / sharers);
  }

  /** Sizes later windows to take no more than this much memory. */
  void fit(long maxBytes) {
    windowEvents =
        Math.clamp(maxBytes / WINDOW_BYTES_PER_EVENT, LEAST_WINDOW_EVENTS, MOST_WINDOW_EVENTS);
    windowBytes = Math.min(crowdBytes / crowdSharers, Math.max(LEAST_WINDOW_BYTES, maxBytes));
  }

  /** Starts the account of a pass that borrows memory as it goes. */
  PassLoan loan(RoomClaim claim, BitSet outgrown) {
    long shareBytes = Math.min(windowBytes, Long.MAX_VALUE / LARGE_WINDOW_SHARES);
    return new PassLoan(claim, LARGE_WINDOW_SHARES * shareBytes, crowdBytes, outgrown);
  }

  /** Whether the events of one type are among the main ones of a crowd. */
  boolean isHeavy(HeldView ofType, long afterNs, long untilNs) {
    return ofType.weight(afterNs, untilNs, crowdSharers) > crowdBytes / LIGHT_TYPE_PARTS;
  }

  boolean isCrowd(HeldView view, long afterNs, long untilNs) {
    return crowdBytes != Long.MAX_VALUE && view.weight(afterNs, untilNs, crowdSharers) > crowdBytes;
  }

  /** Whether a stretch is so far over a window's share that its arrays must not be kept. */
  boolean isLarge(HeldView view, long afterNs, long untilNs) {
    return crowdBytes != Long.MAX_VALUE
        && view.weight(afterNs, untilNs, 1) / LARGE_WINDOW_SHARES > windowBytes;
  }

  /** Whether a window that is sorted whole would be large even if it settled next to nothing. */
  boolean hasLargeSurroundings(HeldView view, long cutNs) {
    return crowdBytes != Long.MAX_VALUE
        && isLarge(
            view, view.lookBackNs(cutNs), Times.plus(cutNs, view.bounds(cutNs, cutNs).spanNs()));
  }

  /**
   * Makes a window at least as long as its surroundings, which are work too and settle nothing. It
   * does not become large by that.
   */
  long lengthened(HeldView view, Cohort cohort, long untilNs, boolean isFiltered) {
    long afterNs = view.lookBackNs(cohort.cutNs());
    long beyondNs = 2 * view.bounds(untilNs, untilNs).spanNs();
    long aroundNs = cohort.cutNs() - afterNs + beyondNs;
    long wantedNs = Times.plus(cohort.cutNs(), aroundNs);
    if (isFiltered && untilNs < cohort.stopNs()) {
      long worthNs = Times.plus(cohort.cutNs(), FILTERED_SURROUNDINGS * aroundNs);
      int mostEvents = FILTERED_WINDOWS * windowEvents;
      wantedNs = Times.plus(cohort.cutNs(), Inbox.SETTLED_PER_SURROUNDINGS * aroundNs);
      // A short remainder would have surroundings as long as this window's.
      boolean leavesLittle =
          Times.plus(wantedNs, (wantedNs - cohort.cutNs()) / 2) > cohort.stopNs();
      long boundedNs = view.lastWithAtMost(mostEvents, cohort.cutNs(), worthNs);
      wantedNs = leavesLittle ? cohort.stopNs() : Math.max(wantedNs, boundedNs);
    }
    LongPredicate isSmall = ns -> !isLarge(view, afterNs, Times.plus(ns, beyondNs));
    long endNs = Math.clamp(wantedNs, untilNs, Math.max(untilNs, cohort.stopNs()));
    return endNs > untilNs && isSmall.test(untilNs)
        ? HeldView.lastTime(untilNs, endNs, isSmall)
        : endNs;
  }

  /**
   * Returns where a window ends whose surroundings are only scanned, so that it need hardly grow
   * with them. It does grow with those of them that the last pass had to decode. It ends at the cut
   * if the next instant is too large.
   */
  long endAmongSketches(HeldView view, Cohort cohort, PassFilter filter) {
    long cutNs = cohort.cutNs();
    long usualEvents = (long) FILTERED_WINDOWS * windowEvents;
    long neededEvents = Inbox.SETTLED_PER_SURROUNDINGS * filter.decodedAround();
    long worthEvents = Math.min(2 * usualEvents, filter.scannedAround() / SCANNED_PER_SETTLED);
    long mostEvents = Math.max(usualEvents, Math.max(neededEvents, worthEvents));
    long mostBytes =
        neededEvents <= usualEvents ? windowBytes : Math.max(windowBytes, crowdBytes / LONG_PARTS);
    double matchesPerEvent = filter.matchesPerEvent();
    HeldView decoding = view.as(Holding.DECODED);
    LongToDoubleFunction fullness =
        ns ->
            Math.max(
                (double) view.events(cutNs, ns) / (double) mostEvents,
                matchesPerEvent * (double) decoding.weight(cutNs, ns, 1) / (double) mostBytes);
    double whole = fullness.applyAsDouble(cohort.stopNs());
    if (whole <= 1) {
      return cohort.stopNs();
    }
    // Events are mostly spread evenly, and each look at a time searches every batch.
    long guessNs = cutNs + (long) ((double) (cohort.stopNs() - cutNs) * GUESSED_FULLNESS / whole);
    double guessed = fullness.applyAsDouble(guessNs);
    return guessed <= 1 && guessed >= LEAST_FULLNESS
        ? guessNs
        : HeldView.lastTime(cutNs, cohort.stopNs(), ns -> fullness.applyAsDouble(ns) <= 1);
  }

  /** Whether so little would be settled that the same events would be sorted many times over. */
  boolean settlesLittle(HeldView view, long afterNs, long cutNs, long horizonNs) {
    int parts =
        view.holding == Holding.SKETCHED ? LEAST_SETTLED_PARTS_OF_SKETCHES : LEAST_SETTLED_PARTS;
    long settledNs = Times.plus(horizonNs, -view.bounds(horizonNs, horizonNs).lateNs());
    long lastNs = view.lookOnNs(horizonNs);
    return view.weight(afterNs, lastNs, crowdSharers) > crowdBytes / 2
        && ((double) settledNs - (double) cutNs) * parts < (double) lastNs - (double) afterNs
        && view.weight(cutNs, Math.max(cutNs, settledNs), 1)
            < view.weight(afterNs, lastNs, 1) / parts;
  }
}
