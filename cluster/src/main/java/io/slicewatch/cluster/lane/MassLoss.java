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

  private final long[] seconds = new long[COUNTED_SECONDS];
  private final long[] drops = new long[COUNTED_SECONDS];
  private long lostEvents;
  private long goesOnUntilNs;

  /**
   * Counts some drops of a source, and tells whether they are part of a mass loss.
   *
   * @param timeNs the time of the last of them
   */
  boolean includes(Source source, long stated, long timeNs, long nowNs) {
    long count = Math.clamp(stated, 1, Integer.MAX_VALUE);
    long second = timeNs / SECOND_NS;
    long inSecond = dropsIn(second) + count;
    seconds[slot(second)] = second;
    drops[slot(second)] = inSecond;
    source.dropsInARow += count;
    long most = Math.max(source.dropsInARow, inSecond);
    // Its size includes the drops that led up to it, although those kept their keys.
    lostEvents = nowNs < goesOnUntilNs ? lostEvents + count : most;
    boolean isMassLoss = most > MOST_KEYED_DROPS || dropsIn(second - 1) > MOST_KEYED_DROPS;
    goesOnUntilNs = isMassLoss ? nowNs + PAUSE_NS : goesOnUntilNs;
    return isMassLoss;
  }

  /** The size of the latest loss so far. */
  long lostEvents() {
    return lostEvents;
  }

  private long dropsIn(long second) {
    return seconds[slot(second)] == second ? drops[slot(second)] : 0;
  }

  private static int slot(long second) {
    return Math.floorMod(second, COUNTED_SECONDS);
  }
}
