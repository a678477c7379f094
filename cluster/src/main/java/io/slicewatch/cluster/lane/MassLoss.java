package io.slicewatch.cluster.lane;

import static io.slicewatch.engine.gaps.GapNotice.Stretch.MOST_KEYED_DROPS;

import java.util.concurrent.TimeUnit;

/**
 * Decides which of a lane's drops are mass loss: those past the first thousand in a row of one
 * source, or of the whole lane in one second of event time. They are logged as a gap with a size,
 * and their keys are forgotten, so that losing events is cheaper than checking them.
 */
final class MassLoss {
  private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);

  /** Sources that are behind report their drops late, so this many seconds are counted at once. */
  private static final int COUNTED_SECONDS = 256;

  /** A loss has ended when it has not grown for this long. */
  private static final long PAUSE_NS = TimeUnit.SECONDS.toNanos(10);

  /** The first drops of a source, until it has this many in a row, are strays. */
  private static final int SHORTEST_RUN = 4;

  /** Counts drops by the second of their event time. */
  private static final class Rate {
    private final long[] seconds = new long[COUNTED_SECONDS];
    private final long[] drops = new long[COUNTED_SECONDS];

    /** Adds drops, and returns those of their second so far or of the one before, if more. */
    long add(long count, long timeNs) {
      long second = timeNs / SECOND_NS;
      drops[slot(second)] = dropsIn(second) + count;
      seconds[slot(second)] = second;
      return Math.max(dropsIn(second), dropsIn(second - 1));
    }

    private long dropsIn(long second) {
      return seconds[slot(second)] == second ? drops[slot(second)] : 0;
    }

    private static int slot(long second) {
      return Math.floorMod(second, COUNTED_SECONDS);
    }
  }

  private final Rate all = new Rate();

  /** Counted apart too, so that one source's loss does not cost the others the keys of theirs. */
  private final Rate strays = new Rate();

  private long lostEvents;
  private long goesOnUntilNs;

  /**
   * Counts some drops of a source, and tells whether they are part of a mass loss.
   *
   * @param timeNs the time of the last of them
   * @param isInOne whether they lie wholly in a mass loss of their types that is logged already
   */
  boolean includes(Source source, long stated, long timeNs, boolean isInOne, long nowNs) {
    long count = Math.clamp(stated, 1, Integer.MAX_VALUE);
    source.dropsInARow += count;
    long most = Math.max(source.dropsInARow, all.add(count, timeNs));
    // Its size includes the drops that led up to it, although those kept their keys.
    lostEvents = nowNs < goesOnUntilNs ? lostEvents + count : most;
    boolean isStray = source.dropsInARow < SHORTEST_RUN;
    boolean isMassLoss =
        isStray ? strays.add(count, timeNs) > MOST_KEYED_DROPS : isInOne || most > MOST_KEYED_DROPS;
    goesOnUntilNs = isMassLoss ? nowNs + PAUSE_NS : goesOnUntilNs;
    return isMassLoss;
  }

  /** The size of the latest loss so far. */
  long lostEvents() {
    return lostEvents;
  }
}
