package io.slicewatch.cluster.services;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Shares a node's cores among its copies. Any of the node's threads may call it.
 *
 * <p>There is one rule. A copy that alerts wait for <em>leads</em>, and all other work is
 * <em>spare</em>: a trailing twin, a new copy, a checkpoint, and reading the log for any of those.
 * While a leading copy has a backlog and less than a core, spare work rests. A thread's priority
 * cannot do this, since it could not be raised again when a copy takes the lead. See
 * journal/one-scheduler.md.
 */
public final class CpuPriority {
  /** A leading copy with less than this to work off is keeping up. */
  private static final long BEHIND_NS = TimeUnit.MILLISECONDS.toNanos(150);

  /** A copy that gets this much would gain nothing if others rested. */
  private static final double WHOLE_CORE = 0.85;

  /** A shortage lasts this long after it was last seen, which covers a leading copy's next turn. */
  private static final long SHORTAGE_NS = TimeUnit.MILLISECONDS.toNanos(600);

  /** Spare work still gets a sixteenth of the time, so that nothing stops it for good. */
  private static final int RESTS_A_TURN = 15;

  private static final long LONGEST_REST_NS = TimeUnit.SECONDS.toNanos(2);

  private volatile boolean wasEverShort;
  private volatile long shortNs;

  /** When each leading copy was last short, unless it has caught up since. */
  private final Map<Long, Long> shortNsByCopy = new ConcurrentHashMap<>();

  /** Takes the event time that a leading copy's turn left undone, and its share of a core. */
  public void leadingTurnEnded(long copy, long backlogNs, double cores, long nowNs) {
    if (backlogNs > BEHIND_NS && cores < WHOLE_CORE) {
      shortNs = nowNs;
      wasEverShort = true;
      shortNsByCopy.put(copy, nowNs);
    }
  }

  /**
   * A copy is on time, and has nothing left to do. Spare work may have been all that held it up,
   * and would leave the core idle if it went on resting.
   */
  public void caughtUp(long copy) {
    shortNsByCopy.remove(copy);
  }

  /** Whether a leading copy has just been short of CPU. */
  public boolean isShortOfCpu(long nowNs) {
    return wasEverShort && nowNs - shortNs < SHORTAGE_NS;
  }

  /** How long spare work should rest, after a turn that took so long. */
  public long restNs(long turnNs, long nowNs) {
    if (!isShortOfCpu(nowNs)) {
      return 0;
    }
    shortNsByCopy.values().removeIf(atNs -> nowNs - atNs >= SHORTAGE_NS);
    return shortNsByCopy.isEmpty() ? 0 : Math.min(RESTS_A_TURN * turnNs, LONGEST_REST_NS);
  }
}
