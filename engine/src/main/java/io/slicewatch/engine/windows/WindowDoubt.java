package io.slicewatch.engine.windows;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.engine.gaps.RuleGaps;
import io.slicewatch.rules.program.Timer;
import java.util.List;

/** What one binding's earlier steps leave open about its later ones, through its windows. */
final class WindowDoubt {
  static final long NO_TIME = Long.MIN_VALUE;

  private static final int IN_DOUBT = 1;

  /** Only a cluster at level 2 or above has anything for the tail. */
  private static final int HAS_TAIL = 2;

  /**
   * A series of steps that may change the instance of a rule that windows steer, each before the
   * last one's effect has timed out.
   *
   * @param isInDoubt whether the range of a window has left open what one of them did
   */
  record Run(long fromNs, long untilNs, boolean isInDoubt) {
    static final Run NONE = new Run(NO_TIME, NO_TIME, false);

    /** When its effect ends, as far as can be told at a time. */
    long endNs(WindowPlan plan, RuleGaps gaps, long nowNs) {
      return untilNs == NO_TIME
          ? NO_TIME
          : gaps.renewedUntilNs(plan.quietByNs(untilNs), plan::quietByNs, nowNs);
    }
  }

  Run run = Run.NONE;

  /**
   * The run before the last step. An instance that only a drop made has its deadlines judged late.
   */
  Run runBefore = Run.NONE;

  /** The dropped events that may be in a window, or have put the run in doubt. */
  List<Stretch> drops = List.of();

  /** The last step of the run that error bounds alone left open. */
  long racedNs = NO_TIME;

  /** The last moment at which a step may have come that another order would give other lines. */
  long unsettledUntilNs = NO_TIME;

  /** The last step that another order may have given a sum that overflows. */
  long frozenNs = NO_TIME;

  /** The event that has come before each such overflow, and so was not stopped by it, or 0. */
  long freezingEventId;

  /** No event named the binding before this, by a {@code new key}. It is kept only after a gap. */
  long mintedNs = NO_TIME;

  /** Whether a window held an event when an edit replaced the rule. */
  boolean wasLiveAtEdit;

  private boolean hasTail;

  /** Takes a step that may change the instance. */
  void extendRun(WindowPlan plan, RuleGaps gaps, long timeNs, boolean isOpen) {
    boolean goesOn = timeNs <= run.endNs(plan, gaps, timeNs);
    racedNs = goesOn ? racedNs : NO_TIME;
    run = new Run(goesOn ? run.fromNs : timeNs, timeNs, isOpen || (goesOn && run.isInDoubt));
  }

  /** Forgets what has been dismissed before a time, and the drops that no longer matter. */
  void review(WindowPlan plan, RuleGaps gaps, WindowLog[] logs, long timeNs) {
    if (!plan.version.isAtSecondLevel(timeNs)) {
      return;
    }
    long dropNs = NO_TIME;
    boolean isRunInDoubt = run.isInDoubt && timeNs <= run.endNs(plan, gaps, timeNs);
    for (WindowLog log : logs) {
      // Below level 2, a run kept no record of the drops that put it in doubt.
      boolean mayBeInRun =
          isRunInDoubt
              && log.lastDropNs != NO_TIME
              && !plan.version.isAtSecondLevel(log.lastDropNs);
      dropNs =
          (mayBeInRun ? run.fromNs : timeNs) < Times.plus(log.lastDropNs, log.keptNs())
              ? Math.max(dropNs, log.lastDropNs)
              : dropNs;
    }
    if (dropNs != NO_TIME && drops.isEmpty()) {
      drops = List.of(RuleGaps.unnamedDrop(plan.version, dropNs));
    } else if (dropNs == NO_TIME && !isRunInDoubt) {
      drops = List.of();
      if (frozenNs == NO_TIME) {
        return;
      }
    }
    long throughNs = gaps.dismissedThroughNs(timeNs);

    drops = gaps.undismissed(drops, timeNs);
    for (WindowLog log : logs) {
      log.lastDropNs = drops.isEmpty() ? NO_TIME : log.lastDropNs;
    }
    frozenNs = frozenNs <= throughNs ? NO_TIME : frozenNs;
    freezingEventId = frozenNs == NO_TIME ? 0 : freezingEventId;
    racedNs = racedNs <= throughNs ? NO_TIME : racedNs;
    if (racedNs == NO_TIME && drops.isEmpty()) {
      run = new Run(run.fromNs, run.untilNs, false);
    }
  }

  /** Keeps only what release 0.2.0 stores, so that it makes no difference when this is saved. */
  void forgetTail() {
    racedNs = impliedRacedNs();
    unsettledUntilNs = NO_TIME;
  }

  private long impliedRacedNs() {
    return run.isInDoubt ? run.untilNs : NO_TIME;
  }

  /** The time after which none of this matters. */
  long dueNs(WindowPlan plan, RuleGaps gaps, long cutNs) {
    long runNs =
        run.isInDoubt || plan.quietLifeNs != Timer.NEVER ? run.endNs(plan, gaps, cutNs) : NO_TIME;
    long mintNs = mintedNs == NO_TIME ? NO_TIME : Times.plus(mintedNs, plan.mintKeptNs());
    long raceNs =
        unsettledUntilNs == NO_TIME ? NO_TIME : Times.plus(unsettledUntilNs, WindowPlan.SLACK_NS);
    return frozenNs != NO_TIME ? Timer.NEVER : Math.max(runNs, Math.max(mintNs, raceNs));
  }

  /** Writes the part that comes before the logs. */
  void write(ByteWriter out) {
    hasTail =
        !drops.isEmpty()
            || wasLiveAtEdit
            || racedNs != impliedRacedNs()
            || Math.max(unsettledUntilNs, Math.max(frozenNs, mintedNs)) != NO_TIME;
    out.writeVarint(run.fromNs - NO_TIME);
    out.writeVarint(run.untilNs - NO_TIME);
    out.writeByte((run.isInDoubt ? IN_DOUBT : 0) | (hasTail ? HAS_TAIL : 0));
  }

  void writeTail(ByteWriter out) {
    if (hasTail) {
      out.writeAll(drops, (drop, to) -> to.writeBytes(drop.encode()));
      out.writeVarint(racedNs - NO_TIME);
      out.writeVarint(unsettledUntilNs - NO_TIME);
      out.writeVarint(frozenNs - NO_TIME);
      out.writeVarint(mintedNs - NO_TIME);
      out.writeByte(wasLiveAtEdit ? 1 : 0);
      out.writeVarint(freezingEventId);
    }
  }

  void read(ByteReader in) {
    long fromNs = in.readVarint() + NO_TIME;
    long untilNs = in.readVarint() + NO_TIME;
    int flags = in.readByte();
    run = new Run(fromNs, untilNs, (flags & IN_DOUBT) != 0);
    runBefore = run;
    hasTail = (flags & HAS_TAIL) != 0;
    racedNs = impliedRacedNs();
  }

  void readTail(ByteReader in) {
    if (hasTail) {
      drops =
          in.readAll(ByteReader::readBytes).stream()
              .map(bytes -> (Stretch) GapNotice.decode(bytes, 0, bytes.length))
              .toList();
      racedNs = in.readVarint() + NO_TIME;
      unsettledUntilNs = in.readVarint() + NO_TIME;
      frozenNs = in.readVarint() + NO_TIME;
      mintedNs = in.readVarint() + NO_TIME;
      wasLiveAtEdit = in.readByte() != 0;
      freezingEventId = in.readVarint();
    }
  }
}
